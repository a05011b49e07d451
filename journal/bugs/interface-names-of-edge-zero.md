# History stored every interface name under edge 0

**Found by** [the closing check](../final-checks.md), in one of four runs.

**Trigger.** An edge leaves a shard, by a move or a removal, and its summaries there expire. A coordinator that has not cached its names then reads that time by `interface`.

**Symptom.** The edge's traffic had the key `#894259ba` in place of the name. After a move, a complete answer had both keys, so the name's count was short: 7,490 packets of 12,209, with equal bounds. A `count` of the name was as short.

**Cause.** `ScanInterfaceNames` read `Report.Edge`, which an aggregate's stored reports leave 0. Every test passed through the fallback that reads a recent summary. My first guess was that a restore had dropped the keys, until a dump showed their edge.

**Fix.** It reads the roster's ID. No release has stored such names.

**Test.** `TestInterfaceNamesOutlastTheSummaries`.
