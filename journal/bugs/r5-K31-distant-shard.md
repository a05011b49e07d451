# K31: a distant shard falls back

**Known** as a duplicate notification at a round trip of 700 ms between shards. It had no test.

I suspected the 500 ms of `revisionsTimeout`, and planned to let those calls outlast a step. A delay in the test cluster's network showed a wider cause. Every poll of a member times out after `PollTimeout`, also 500 ms, so the shard counts as unreachable for all reads. Its rules have an error, only its fallback notifies, and it has no late alerts. At 400 ms all is well.

A longer `PollTimeout` was rejected: it also bounds the error of a clock reading, and how long a read waits for a dead shard.

**Fix.** A poll of another shard still counts as failed after its timeout, but its call continues for up to 1.25 s. A late reply replaces the failure, and the member's next timeout is 1.5 times that round trip. The calls for revisions use the same timeout. Polls within a shard, which read the clocks, keep 500 ms, and a member that fails for 1.25 s returns to it.

**Test.** `TestDistantShardDoesNotFallBackAndHasLateAlerts`, at 400 ms, 700 ms and 1 s: live and late alerts, complete answers, and `status`. No script exists.

**Cost.** Nothing while every reply takes under 333 ms. Otherwise a round of polls, and `status`, wait for the distant shard. A dead member has up to three polls outstanding instead of one.

**Limit.** Round trips over 1 s are not supported, since a read of another shard has 2 s.
