# record-4 and K38: an edge between two shards

**Found by** the review that recorded clients' requests (record-4), and by a hung run of the model test (K38).

## record-4

**Symptom.** A leader hung, its shard elected another, and a region was then moved. The region's edges went back to the hung leader for 15 s.

**Cause.** The successor announces term 0 to a moved edge, so the hung leader's stale announcement had the highest term again.

**Fix.** Every announcement also has the shard and its real term. The edge ignores one that another link of the same shard exceeds. It keeps no record of this: a remembered term of a restored member would block the live leader for good.

**Rejected.** Clearing every lower term needs no field, but terms of two shards are unrelated, and it would discard the new shard's leader.

**Test.** `TestHungLeaderStaysSupersededAfterAMove`.

## K38

**Symptom.** Two shards whose catalogs disagreed each sent the edge to the other. An edge without the rate limit opened 8,500 connections in 30 s.

**Cause.** A redirection listed only the other shard, so the edge closed its connection to the sender.

**Fix.** The sender lists itself too, and only the owner's list removes it. This also covers released edges.

**Test.** `TestRedirectingShardListsItselfAndItsTerm`. `TestEitherShardTakesSummariesAcrossAMoveAndBack` asserted the former list, and now asserts the exact lists of both the sender and the owner.

**Cost.** An edge can keep idle streams to a former shard until its leader next sends a configuration.
