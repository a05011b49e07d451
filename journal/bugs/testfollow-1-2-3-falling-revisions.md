# testfollow-1, testfollow-2 and testfollow-3: late floods were missed when another shard lost an epoch

**Found by** the review of the fixes of the late alerts, who also proposed the change. Commit 20de742e has -1 and -3 too.

**Symptom.** An edge delivered a flood a minute late, after another shard had been restored from an earlier backup, or had deleted that epoch under a shorter retention. No alert fired, and no rule had an error.

**Cause.** An epoch is evaluated again when the sum of its revisions over the shards exceeds the highest that was evaluated. When one shard's part vanished, as many late summaries were ignored as it had edges.

**Fix.** The stored value follows the sum down.

**Tests.** `TestFloodIsNotifiedLateAfterItsEpochHasLostSummaries`, [`spooled_flood_after_shard_restore.py`](../process-tests.md) and [`flood_with_unequal_retentions.py`](../process-tests.md).

**Cost.** By reading, a shard that returns, or one failed reading of its revisions, has up to 180 epochs evaluated again.

## A loss and a gain in one step (testfollow-3), and false errors (testtail-1)

**Symptom.** A spool that arrived just as another shard stopped was still missed, since the sum stayed equal. And the review of the fix above found a regression: with a `retention` of a minute, a shard that returned after 25 s listed epochs that the other had deleted. They looked revised, so every rule said for 10 minutes that traffic was reported too late. After an upgrade, a rule that pulls did so with any retention, since release 2b44958 stores no counts of summaries (a lead, shown only in a Go test).

**Fix.** The state also has each shard's revision as of the epoch's last evaluation, and keeps that of an absent shard. An epoch is revised if a reachable shard has another one. A revised epoch is evaluated whatever the sum is, and an expired epoch gives the error only if it is revised. A rule that pulls goes by its own counts where it has them, because a restored shard can regain its revision with other summaries.

**Rejected on paper.** The review's highest evaluated sum as the limit for the error: after a restore or a deletion, real gains stay below it, as in testfollow-1. Replacing the sums altogether: an answer that lacks a shard states only its sum, and the previous release reads them.

**Tests.** `TestFloodIsNotifiedLateIfAnotherShardStopsInTheSameStep`, `TestExpiredEpochOfAReturningShardIsAnErrorOnlyIfItHasGainedASummary`, `TestEpochBeforeAnUpgradeIsAnErrorOnlyIfAReturningShardHasGainedASummary`, `TestEpochBeyondAPullIsAnErrorIfItsScopeHasGainedASummaryAtTheSameRevision`, [`spooled_flood_after_shard_restore.py --down`](../process-tests.md) and [`flapping_shard_alerts.py`](../process-tests.md).

**Cost.** By calculation, the state grows by about 3 kB, and 2 kB for each shard. If a shard is unreachable in the first step after an upgrade, its earlier revisions are unknown, so its return can still give a rule that pulls the error.

## A restore that ends a long outage (testfollow-2)

**Symptom.** If a restore ended an outage of the first shard of over 30 minutes, a flood on another shard fired no rule of its region. The rule had an error.

**Cause.** A backup does not show when the outage began, so the gap since it starts no scan (testlate-3). The other shards had accepted their summaries on time, and reported no late arrival.

**Fix.** The first shard's leader polls each shard's leader every 2 s, so that one knows the outage: it is the time without a poll, within its own term. Until the restore is confirmed, it reports a time of over 30 minutes as a late arrival for the scopes of its edges.

**Rejected on paper.** The review suggested scanning the fleet's late arrivals for every rule. One idle edge's backlog would then repeat the lost alerts of all regions, and a first shard without edges would start no scan.

**Tests.** `TestFloodOnAnotherShardFiresLateIfARestoreEndsTheOutage` and [`restore_skips_outage_flood.py`](../process-tests.md). My first version of the test moved the clock before the second shard's leader had noted its term.

**After the switch to activation.** Both halves, this report and the suppression of the backup's gap, asked whether the roster was unconfirmed. A copy evaluates no rule, so `recover activate && fleet confirm` could pass before the first evaluation: the outage went unreported, and the gap since the backup was scanned, which repeats old alerts. I found it by reading, after [`restore_skips_outage_flood.py`](../process-tests.md) had failed once at a load average of 250; that run kept no logs, so its cause may also be an election. `TestOnlyTheOutageFiresLateIfTheConfirmationFollowsTheActivationAtOnce` failed in 2 of 2 runs. Both halves now compare the generation of the first shard's activation: the alert state stores the one that wrote it, and each shard keeps the one of the last poll. I rejected "for 10 minutes after the activation", since a generation is the time of the restore, on a clock that `--after` can overrule.

**What remains.** That time is in memory. If the other shard changes its leader during the outage, the minutes before are not evaluated, and the rule has only the error (`TestKnownBugRestoreSkipsTheOutageBeforeAnotherShardsNewTerm`). Replicating it would cost a write every few seconds on each shard, and a new command.
