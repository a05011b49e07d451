# K31: a distant shard falls back (open)

**Known** as a duplicate notification at a round trip of 700 ms between shards. It had no test.

I suspected the 500 ms of `revisionsTimeout`, and planned to let those calls outlast a step. A delay in the test cluster's network showed a wider cause. Every poll of a member times out after `PollTimeout`, also 500 ms, so the shard counts as unreachable for all reads. Its rules have an error, only its fallback notifies, and it has no late alerts. At 400 ms all is well.

**Not fixed.** `PollTimeout` also bounds the error of a clock reading, and how long a read waits for a dead shard. A longer one would slow every failover, and a timeout for each peer needs a new design of the polls.

**Tests.** `TestDistantShardDoesNotFallBackAndHasLateAlerts`, `TestKnownBugShardBeyondThePollTimeoutFallsBackForGood`.
