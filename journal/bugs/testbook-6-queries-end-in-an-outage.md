# testbook-6: edges stopped counting windows in a long outage of the first shard

**Found by** the review that checked a record of alerts against the promises.

**How it showed.** A burst on shard 1, 10.5 minutes into an outage of the first shard, gave its `window` rule neither a late alert nor an error. A burst 20 seconds into the outage fired one.

**Cause.** A coordinator dropped its standing queries 10 minutes after the last poll, in case it had missed their removal. Rises are retained for 30 minutes, and only an outage longer than that gives an error. The queries were also only in memory, so a leader that restarted during an outage of any length took them from its edges.

**Fix.** The lease is gone. Instead, the first shard's leader polls also while no rule has a query: once it has read the rules in its term, and every 10 minutes. Each shard's leader stores its queries in the blob `standing-queries`, and a leader that has not been polled since its start applies those.

**Rejected on paper.** A lease of 30 minutes would still lose the bursts in the last 30 minutes of a longer outage. A new leader must not poll before its first step, since the empty poll would discard every edge's baseline.

**Tests.** `TestPolledQueriesOutlastAnOutageAndOverrideStoredOnes`, `TestQueriesOutlastARestartWithoutTheFirstShardUntilTheirRemoval`, and `long_outage_hides_burst.py` and `leader_link_hides_burst.py --long` (since [replaced](../process-tests.md)).

**Cost.** One command in each shard for each change of the queries, and a read of that blob each second on its leader. A restarted leader's edges can be without queries for up to a second. A leader of release 2b44958 keeps its lease.
