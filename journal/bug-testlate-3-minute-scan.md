# testlate-3, -4, -5 and -7: the scan of history's minutes repeated and lost alerts

**Found by** the tester of the late alerts, in the [scan of minutes](bug-alerts-15-late-epochs-skipped.md).

| ID | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 3 | A restore of the first shard notified again of the floods since the backup. | The backup's last epoch was taken for the start of an outage. | While a recovery is unconfirmed, that gap starts no scan. The spools still do, and they cover the real outage. | `TestRestoreRepeatsNoOldAlertAndEvaluatesSpooledMinutes` |
| 4 | After an upgrade, an idle edge's backlog repeated old alerts. | Release 2b44958 forgets an alert 30 minutes after its end. | A rule's first evaluation by this release limits its scans to the time that the state remembers. | `TestLateMinuteDoesNotRepeatAnAlertOfThePreviousRelease` |
| 5 | A minute's alert said that its rate was unknown. | A range counts only the edges that cover all its epochs. | Such an alert always has its rate, which has passed the threshold. | `TestLateMinuteHasARateIfNoEdgeCoversAllOfIt` |
| 7 | A late flood fired nothing if its shard was down during the scan. | The partial answer counted as the minute's evaluation. | The scan is repeated from the first such minute once the newest epoch has every shard. | `TestLateMinuteIsEvaluatedAgainWhenItsShardIsBack` |

The scripts are `restore_repeats_alerts.py` and `upgrade_repeats_alerts.py` in `test/finds/record`, and `test/finds/alerts/scan_skips_absent_shard.py`.

**Rejected on paper.** An answer's `roster_unconfirmed` as the sign of a restore: an unreachable shard with a join token sets it too, so a real outage would lose its scan. Waiting at a minute until its shard is back: that blocks the floods of the other shards.

**Cost.** A flood is not evaluated in minutes if it is over 30 minutes older than the upgrade, or if it is in a gap before a restore for which no summary arrives late. The rule has the error about late traffic in both cases, and release 2b44958 fires neither. After a restore, a late summary can still repeat a lost alert of its minutes, since nothing records that alert.
