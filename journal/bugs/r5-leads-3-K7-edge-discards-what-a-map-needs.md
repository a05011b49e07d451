# leads-3, K7: an edge discarded what a later map needs

**Found by** the tester of leads (leads-3), and known as K7.

**How it showed.** An edge that started with an empty data directory while its shard was down had 0 of 300 packets by customer, for good. A cut-off edge had only bounds for the customers that a new map changed.

**Cause.** The summary was final at the seal, under whatever map the edge had. For the same reason, an edge without a configuration dropped the totals of its interfaces, which need feature version 4.

**Fix.** The edge holds such a summary, keeps its samples, and [seals it again](../recounts.md) under the leader's schema. That entry has the cost and what remains. Without a configuration it keeps the interfaces, and holds the summary until a leader accepts them.

**Tests.** `TestEdgeWithoutAnyMapCountsByCustomerOnceItHasOne`, `TestCutOffEdgeCountsUnderTheMapThatItGetsLate`, and those of `internal/edge/recount`. The model of `test/model` now requires a recounted epoch to be exact.
