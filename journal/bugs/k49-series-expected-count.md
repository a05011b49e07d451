# K49: a series point expects 38 of 39 edge-epochs

- **Found by:** the tester of the record, in 15 answers of one run.
- **How it showed:** on a cut-off shard with a pending join and a pending leave, a partial point's `expected_count` lacked one edge-epoch.
- **Cause:** a pending join is in no roster, and so in no count of edge-epochs. An answer says so with `roster_unconfirmed`, and a point had no such field. That run's record is gone, but the same state gives the same symptom in the test: 12 for 13 until the first shard returns. The pending leave has no part in it.
- **Fix:** a point has `roster_unconfirmed`. The record's checker now applies to such a point the rule that it had for answers: the count may be short, if the point is partial.
- **Test:** `TestPointLacksAPendingJoinOnlyWhileItIsUnconfirmed` and `TestSeriesShareExcludesExpiredAndUnconfirmedSteps`.
- **Cost:** none.
- **Rejected:** counting pending joins. A cut-off shard cannot know the right count: it lacks the hosts that have joined through other shards, and a token that was revoked as leaked adds none.
