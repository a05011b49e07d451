# alerts-15 and K32: late epochs were dropped without an alert or an error

**Found by** the review of the alerts, with an outage of 16 minutes and a rule on `dst_addr`. The three pulls of K32 were known, and the order of late epochs was a lead.

**Cause.** A pull reaches back 15 minutes and rises were retained for 10, against the promised 30. An epoch counted as evaluated after any lasting error, or three incomplete pulls in 75 s. A key had only three runs, so epochs that arrived out of order lost a `for`.

**Fix.** Rises are retained for 30 minutes. An incomplete pull is repeated four times in 13 minutes. A key has up to 12 runs. An epoch that is out of reach, or an outage of over 30 minutes, gives the rule an error for 10 minutes.

Retaining the tables for 30 minutes was rejected by calculation: one rule's 4 MB an epoch would take 740 MB on each coordinator. A flood that only a table shows is therefore still missed after 15 minutes, with that error.

**Tests.** `TestRiseFiresLateBeyondTheReachOfAPull`, `TestEdgeThatAnswersOnlyTheFourthPullIsCounted`, `TestEpochThatIsTooOldGivesItsRuleAnError`, `TestLateEpochsInAnyOrderSatisfyFor`.

**Cost.** Five pulls in place of three for an epoch whose edge stays unreachable. A new leader reads three times as many rises, within the same limits of bytes.

**K32 at first stayed open.** With the default retention, a summary that is over 30 minutes late is never merged into its epoch. History has it only in sums of a minute, without edge scopes or filters, so I took it that a rule cannot be evaluated there: a flood of one epoch at five times the threshold is under it in that minute.

**Fixed: the miss was silent.** Each shard's leader now notes, by direction, region and edge, the last summary with counts that it has accepted after 30 minutes or after the retention. The first shard's leader polls for the scopes of its rules every 2 s, outside the evaluation, and gives those rules the same error for 10 minutes. `TestSummaryThatIsTooLateGivesTheRulesOfItsEdgeAnError` shows it on two shards.

Two designs without a new call between coordinators were rejected on paper. The revisions of the late epochs name no edge, so the rules of every other region would get the error. And an edge that returns after 30 minutes may only have been switched off.

[`too_late_summary.py`](../process-tests.md) shows it on real processes. The notes are in memory, so a leader that is replaced before the next poll loses them. A shard of the previous release has none.

**testdates-2.** The review of that fix cut a shard off for 36 minutes. The shard accepted a flood on time, so it noted nothing, and a fleet rule had neither an alert nor an error. An evaluation now stores since when its answers have lacked a shard, and has the error once that is 30 minutes ago (`TestShardThatIsAbsentForHalfAnHourGivesTheRuleAnError`). So a shard that stays down gives the fleet's rules an error until it returns.

## Late alerts from the minutes of history

**Fix.** A minute's mean over the threshold proves that one of its epochs was over it. The shards' notes now also have the first late epoch, and a rule evaluates those minutes of history 30 s after the last arrival. So it does after an outage or a partition of over 30 minutes. The position of this scan is in the replicated state: in the leader's memory, a write that fails would have lost the alert and advanced the position.

An idle edge's backlog must not repeat the alerts of its whole time. The state therefore keeps the last epoch of each dropped alert for 25 hours. Looking each key up in the stored firings was rejected on paper, since that decodes up to 50,000 records for each key and minute. Minutes before a threshold was lowered are left out.

The model test refused the first version, whose alert gave the mean as the rate of the minute's first epoch. The alert now says that it is a mean, and the model accepts a late alert if that mean is over the threshold.

**Tests.** `TestFloodThatArrivesAfterHalfAnHourFiresOnce`, `TestFloodEarlyInALongOutageFiresLate`, `TestLateMinuteDoesNotRepeatALiveAlert`, `TestLateMinuteDoesNotFireUnderALaterThreshold`, `TestFloodThatArrivesAfterTheRetentionFiresLate` on two shards, and [`flood_after_retention.py`](../process-tests.md).

**Cost.** One range query for each rule and late minute, for 100 ms of each step. The state has one entry for each key that fired in the last day, up to 25,600. A late alert can repeat one that is beyond that limit. [Later finds](testlate-3-minute-scan.md) concern restores, upgrades and absent shards.

**What remains.** The rule's error marks both cases.

- A minute cannot show a flood whose mean is under the threshold, a `for`, or one edge (`TestKnownBugFloodThatNoMinuteProvesFiresNothingAfterHalfAnHour`). The other edges' summaries of that epoch are deleted, so the epoch's sum no longer exists.
- History has no table for a rule that pulls, and the edges have deleted their samples after 15 minutes (later [narrowed by the sample rows](r5-D46-late-flood-beyond-a-pull.md)). The late edges could spool their tables, but the other edges' are gone after a minute, and keeping them takes the 740 MB above.
