# testlate-3, -4, -5 and -7: the scan of history's minutes repeated and lost alerts

**Found by** the review of the late alerts, in the [scan of minutes](alerts-15-late-epochs-skipped.md).

| ID | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 3 | A restore of the first shard notified again of the floods since the backup. | The backup's last epoch was taken for the start of an outage. | While a recovery is unconfirmed, that gap starts no scan. The spools still do, and so do the [other shards' leaders](testfollow-1-2-3-falling-revisions.md), which know the real outage. | `TestRestoreRepeatsNoOldAlertAndEvaluatesSpooledMinutes` |
| 4 | After an upgrade, an idle edge's backlog repeated old alerts. | Release 2b44958 forgets an alert 30 minutes after its end. | A rule's first evaluation by this release limits its scans to the time that the state remembers. | `TestLateMinuteDoesNotRepeatAnAlertOfThePreviousRelease` |
| 5 | A minute's alert said that its rate was unknown. | A range counts only the edges that cover all its epochs. | Such an alert always has its rate, which has passed the threshold. | `TestLateMinuteHasARateIfNoEdgeCoversAllOfIt` |
| 7 | A late flood fired nothing if its shard was down during the scan. | The partial answer counted as the minute's evaluation. | The scan is repeated from the first such minute once the newest epoch has every shard. | `TestLateMinuteIsEvaluatedAgainWhenItsShardIsBack` |

The scripts are `restore_repeats_alerts.py` and `upgrade_repeats_alerts.py` (since [replaced](../process-tests.md)), and [`scan_skips_absent_shard.py`](../process-tests.md).

**Rejected on paper.** An answer's `roster_unconfirmed` as the sign of a restore: an unreachable shard with a join token sets it too, so a real outage would lose its scan. Waiting at a minute until its shard is back: that blocks the floods of the other shards.

**Cost.** A flood is not evaluated in minutes if it is over 30 minutes older than the upgrade, or if it is in a gap before a restore that no shard reports. The rule has the error about late traffic in both cases, and release 2b44958 fires neither. After a restore, a late summary can still repeat a lost alert of its minutes, since nothing records that alert.

**Open: a restore repeats alerts.** An alert that fired after the backup fires again as a late one, if its epoch is in the last 30 minutes or in a minute that is scanned (`TestKnownBugRestoreRepeatsAnAlertSinceTheBackup`). Only the first shard records alerts, so the restored state is the same whether the lost one had notified of a flood or had failed just before. Skipping those epochs would lose the only alert in the second case. Alertmanager cannot tell either, since it forgets a resolved alert.

**Unrecorded minutes (fixed).** This was a lead, and is shown only in a Go test. After the restore of an old backup, history takes minutes to catch up, and a minute that was `not_recorded` counted as evaluated. Such a minute is now repeated like one that lacks a shard (`TestUnrecordedLateMinuteIsEvaluatedAgainForAnHour`). Some are never recorded, as in a region that an edge has since moved into, so that ends after an hour. Until then the scan is repeated every 30 s, within its 100 ms of each step.

**Late tables that follow the scan (fixed below the cutoff).** A summary that history has yet to record reads as `no_summary`, so the scan cannot tell it from an absent one. The shard's leader can: each poll compares the late revisions with history's markers. An arrival whose minutes were still unrecorded after 20 s gets a new time once they are recorded, which repeats its scan and renews the rule's error. Postponing the scan was rejected on paper, since one shard's history would then block the floods of the others. `TestLateFloodFiresIfHistoryRecordsItAfterTheScan` shows it; no script does. A poll reads up to one marker for each late minute, while arrivals are pending.

**Open.** With a retention of over 30 minutes, an epoch that is still stored has no late tables, and is recorded again instead. The poll does not track that, and the rule has only the error. `TestKnownBugScanIsNotRepeatedForAStoredEpochThatHistoryRecordsLater` is the expected failure, on a scripted cluster. A version on a coordinator showed the bug too, but twice timed out under the race detector: its scan was due for a retry, and the clock of the test stood still.

**Reopened by refill, and fixed.** Edges send a restored shard every summary since its backup, and each was a late summary to the rules, so [`restore_repeats_alerts.py`](../process-tests.md) failed again. The edge now marks a [refill](../refill.md#alerts), which starts no scan.
