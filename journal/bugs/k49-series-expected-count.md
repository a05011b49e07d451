# K49: a series point expects 38 of 39 edge-epochs

- **Found by:** the review of the record, in 15 answers of one run.
- **How it showed:** on a cut-off shard with a pending join and a pending leave, a partial point's `expected_count` lacked one edge-epoch.
- **Cause:** a pending join is in no roster, and so in no count of edge-epochs. An answer says so with `roster_unconfirmed`, and a point had no such field. That run's record is gone, but the same state gives the same symptom in the test: 12 for 13 until the first shard returns. The pending leave has no part in it.
- **Fix:** a point has `roster_unconfirmed`. The record's checker now applies to such a point the rule that it had for answers: the count may be short, if the point is partial.
- **Test:** `TestPointLacksAPendingJoinOnlyWhileItIsUnconfirmed` and `TestSeriesShareExcludesExpiredAndUnconfirmedSteps`.
- **Cost:** none.
- **Rejected:** counting pending joins. A cut-off shard cannot know the right count: it lacks the hosts that have joined through other shards, and a token that was revoked as leaked adds none.

## Seen again

A user's record had 38 or 41 for 39 in 16 of 3,802 points, all partial. That record was not available, so a cluster of two shards was polled in virtual time while hosts joined and left, and each point was compared with the later count of its time.

| Run | Points | Points whose count differed |
| --- | --- | --- |
| Joins, some by a host that is cut off from every coordinator | 10,952 | Only while such a host had sent nothing, which no coordinator can know |
| Joins, partitions between the shards and power cuts | 8,308 | 70, all with `roster_unconfirmed` |
| The same with leaves | 8,134 | 188, of which **40 lacked the mark** |

- **Cause:** the mark was set on the cut-off shard, and for an unreachable shard without edges in the scope. If that shard had edges, they were missing, which made the point partial, and nothing said that its pending joins were not in `expected_count`.
- **Fix:** such a point has `roster_unconfirmed` if the shard has a join token for the scope (`TestPointIsUnconfirmedWhileAJoinableShardIsUnreachable`).
- **Rejected:** the same mark on an answer, which already names the unreachable shard. It would stop alerts from resolving, and make the covered share 0.
- **Not reproduced:** a count that is too high. A leave that only the unreachable shard knows would give one, and gets the same mark.
