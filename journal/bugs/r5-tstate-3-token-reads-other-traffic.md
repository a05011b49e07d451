# tstate-3: a customer's token read other customers' traffic after a late map

**Found by** the tester of the changes to the catalog and the store, on real processes.

**Symptom.** A customer with 160 packets had the upper bound 126,017 in a complete answer, beside a neighbour with 124,432. With a shard that was cut off past the retention, the bound gave away that shard's total.

**Cause.** The [fix of late maps](../late-customer-maps.md) adds the omitted traffic to the undecided loss, and a token got an operator's bounds.

**First fix, replaced.** The engine took all undecided loss out of a token's bounds whenever a map had changed and an edge was degraded. The upper bound then did not hold and did not say so, and an unchanged customer who shares an address got a partial answer.

**Fix.** `interval.Scope.Reassigned` holds the omitted traffic apart from the undecided fragments, in history and in the shards' replies. An unchanged customer owns none of it, whoever asks. For a changed customer's token, the engine leaves it out and sets `upper_unknown`. CSV and Parquet then have no upper bound, and a percentile takes the step as a gap.

**Rejected.** A huge number as the upper bound would have reached every format without further code, and would have flattened each chart.

**Tests.** `TestCustomerTokenReadsNoOtherTrafficUnderALateMap`, `TestLateMapLeavesTheBoundsAndTheShareOfAnUnchangedCustomer`.

**Cost.** 16 bytes in each scope in memory, and stored fields only in a table with a late map. A program that ignores `upper_unknown` sees only `partial`, as for a missing edge.

Every row of a shard's reply has a scope, so rankings copy more. In five alternating runs of `BenchmarkTopAcrossShards` on an idle machine, the top 10 ports of 18 shards took a median of 786 µs (706 to 1,285) against 713 µs (656 to 728) at 069217c1, and allocated 3% more. When cached, they took 345 µs against 323. The slowest run waited for its host's processors. The figures include all changes since that release, and the 70 µs are far below a round trip between shards, so they stay.

In three alternating runs against 069217c1, with all other changes since then, 18 of 20 benchmarks of queries had overlapping ranges. The top 10 ports across shards took 850 to 949 µs against 721 to 822, and 362 to 505 against 288 to 349 when cached.
