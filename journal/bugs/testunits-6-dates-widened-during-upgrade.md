# testunits-6: dates that a shard widens during an upgrade are never passed on

**Found by** the review of the systemd units and the catalog's fixes.

**Symptom.** `--as-of`, `--since` or a leave raced with summaries on one shard while another ran release 2b44958. After the upgrade, that shard's coordinators gave a complete 440, and the others a complete 200.

**Cause.** A shard [lists the dates that it widens](campaign-delayed-removal.md) only from feature version 3, since members of the earlier release would not.

**Fix.** At feature version 3, the leader of each further shard sends the first shard the dates of all its edges, 4,096 in a request. The first shard commits those that are wider than its own, as `delayed_ends`. That also repairs what the earlier release has widened. Each process does so once when it leads, and again after a recovery of the first shard. No replicated command changes.

It cannot undo a correction. The sender has applied every correction up to its version, and the first shard refuses a request with wider dates for an edge that has changed since. The sender then repeats it from its newer catalog.

| Option | Why not |
| --- | --- |
| List the widened edges before feature version 3 | The earlier release lists none, so the members of a shard would differ. |
| List every edge in the change that raises the version | Each entry would have to return in a change, and autoscaling leaves millions. |
| List the edges whose dates meet their summaries | An upgrade can outlast the retention. |

**Tests.** `TestEveryShardAdoptsAnEndThatWasWidenedBeforeTheUpgrade`, which fails without the fix, `TestComparisonPassesOnOnlyWiderDates`, and [`widened_dates.py`](../process-tests.md) and [`leave_races_with_summary.py`](../process-tests.md) with `--upgrade`.

**Cost.** About 60 bytes for each edge of a shard's last 31 days, once for each process that leads it. A cluster whose dates agree commits nothing.

**What remains.** Until the upgrade has finished, the other shards' coordinators omit those summaries. A start is lowered by at most 31 days before the comparison.

**Replaced.** The first shard now makes that comparison itself, once, before feature version 4. See [the fences](../edge-fences.md#the-upgrade).
