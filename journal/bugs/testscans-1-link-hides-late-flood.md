# testscans-1: a broken link between two leaders hid late floods

**Found by** the review of the fixes of late alerts. It was a regression of the fix of testbook-1.

**Symptom.** While the machines of two shards' leaders could not reach each other, a spooled flood on the second shard gave neither an alert nor an error. Both shards had their quorums, and answers were complete. After 30 minutes the flood was lost for good.

**Cause.** Only a leader served `ReadRevisions` and `ReadLateArrivals`, and their callers ignore a failure.

**Fix.** A follower forwards both calls to its leader, and fails if it has none. It still never answers from its own state.

**Tests.** `TestLateSummariesAreNoticedWhileTwoLeadersCannotReachEachOther` and [`leader_link_hides_late_flood.py`](../process-tests.md). `TestOnlyTheLeaderListsRevisions` expected an error from every follower, and now expects it from a member that has no leader.

**Cost.** A further hop within the call's 500 ms, while the link is down.
