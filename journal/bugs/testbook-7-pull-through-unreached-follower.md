# testbook-7: a follower that an edge could not reach emptied other shards' pulls

**Found by** the review that checked a record of alerts against the promises.

**How it showed.** An edge of shard 1 could not reach one healthy follower. A coordinator of shard 0 that had last called that follower named the edge as `pull_timeout` in every pull. The answers were marked as partial.

**Cause.** A member pulls over its own streams, and a call starts with the member that last replied, also if that reply lacked edges.

**Fix, in part.** The pulls of rules and admins, and the draws for evidence, go to the other shard's leader first. Every edge that reports reaches that.

**Still open.** A reader's pull, and any pull through the unreached follower itself, stays partial. The rate limit of pulls is per coordinator, so sending all of them to the leader would leave a healthy cluster a third of its capacity. That was rejected on paper, as was a second attempt on another member, for which a pull that has timed out has no time left.

**Tests.** `TestAdminPullsAnotherShardThroughItsLeader` and [`unreached_follower_empties_pulls.py`](../process-tests.md). `TestKnownBugFollowerPullsOnlyTheEdgesThatReachIt` shows the rest. The draws have no test of their own.

**Cost.** The privileged pulls of all other shards share one leader's rate limit and processors.
