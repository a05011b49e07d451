# The record of an outage

**Problem.** Each epoch without a summary had its own record of about 40 bytes for each edge, and its own roll-ups. A shard of 1,000 edges recorded 165 such epochs a second, so 30 days took 26 minutes. Three days took 1 GB, which stayed: the cutoff follows the monotonic clock and the stored epochs, and nothing expires before it.

**Options.** Only the chosen one was built.

| Option | Why not |
| --- | --- |
| Record no empty epoch further than a retention beyond the cutoff | The outage would stay `not_recorded` for as long as it had lasted, and the index cannot have holes. |
| A list of empty runs in the index, without markers | A spooled summary can arrive for any epoch of a run. Splitting the run would race with the jobs of its other epochs, and roll-ups, days, late tables and amendments would each need a second path. |
| A marker that only says "empty", with gaps from the roster | History carries each missing edge's last load from epoch to epoch, beyond its summaries and any restart. That chain would end, and with it the estimate of the missing traffic. |
| Only whole empty hours | A shard that stays silent would still store each new epoch in full, three days behind its cutoff. |
| **A marker for each period, which names one shared record** | Chosen. It is only a compression: a test compares every answer with that of the full records. |

A template is addressed by its content, because an amendment records an epoch again while later ones still name the old roster.

| With 1,000 edges, on real processes | Before | After |
| --- | --- | --- |
| Three days without summaries, used disk | Over 500 MB, and the coordinator exits | 4 MiB |
| 30 days, until no epoch is `not_recorded` | 26 minutes, extrapolated | Under the 30 s after which the script first asks; 3 core-seconds in all |

The cost still grows with the epochs, by under 100 bytes each. A shard whose roster changes in every epoch of an outage gains nothing.

**Mistake.** The first version multiplied a part's gaps by its runs after `joinMarkers` had extended those. The comparison with full records found it: 724 missing epochs in a range of 720.
