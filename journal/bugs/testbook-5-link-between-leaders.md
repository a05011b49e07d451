# testbook-5: a broken link between two leaders silenced `window` rules

**Found by** the review that checked a record of alerts against the promises.

**How it showed.** The link between the machines of the two shards' leaders was down. Both shards kept their quorums, and answers were complete. A burst on an edge of shard 1 gave its `window` rule neither an alert nor an error.

**Cause.** An edge takes its queries from its shard's leader, and reports only to that. The first shard's leader polled each coordinator directly, and took the reply of any member as proof that the shard's edges could report.

**Fix.** After a failed poll of a member of another shard, the poll goes through the other members (`ForwardStandingPoll`), until the direct link works again. The cursor is the polled member's on both routes, so nothing is skipped. If both routes fail, and the other members have named no other leader for 12 seconds, the rule has an error. That also covers a shard of which only a minority replies.

**Rejected on paper.** A follower that passes every poll to its leader would triple the reports of a healthy cluster, and mix the cursors of two logs. A new field in `PollStanding` would make a member of release 2b44958 answer with its own reports; it refuses a new method instead. That release also cannot state in its reply whether it leads, but its `ReportStatus` names the leader. The monitor's stored reports can name a dead leader for long, so the poller asks anew.

**Tests.** `TestWindowRuleFiresWhileTwoLeadersCannotReachEachOther`, `TestWindowRuleHasAnErrorWhileOnlyAFollowerOfItsShardReplies` and [`leader_link_hides_burst.py`](../process-tests.md).

**Cost.** A new call between coordinators, and none in a healthy cluster. Until the first shard's leader has noticed a silent link, a report can wait for one poll's timeout of 6 seconds. Followers of release 2b44958 forward nothing, so there the rule has the error.
