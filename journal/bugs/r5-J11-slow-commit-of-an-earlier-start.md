# J11: a slow commit of `fleet update --since` left a cut-off shard complete

**Found by** reading, in an earlier round. It was reproduced only now, by stalling the first shard's syncs for 50 s between the announcement and the correction.

**Symptom.** The other shard refreshed its catalog during the stall, and was then cut off. It answered as complete without the edge, which the first shard expected.

**Cause.** The announcement expired by its date. Nothing bounds the time that a proposed change takes to commit.

**Fix.** From feature version 5, an announcement lasts until a change ends it. The first shard's leader commits that once the date has passed, and a correction is refused after it. Both are in one log, so a shard that has the end has every correction.

**Test.** `TestSlowCommitOfAnEarlierStartLeavesNoCutOffShardComplete`.

**Cost.** One more change for each earlier start in a cluster of several shards.
