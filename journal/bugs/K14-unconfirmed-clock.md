# K14, testcore-1, testcore-4, testcore-8, testcore-12: summaries under a wrong clock

**Found by** the work on the clock check (K14, as a documented limit), and the review of the core (the others). Scripts: [`k14_offline_edge_wrong_clock.py`](../process-tests.md), [`edge_forgets_clock_offset.py`](../process-tests.md), [`slow_clock_withdraws_summaries.py`](../process-tests.md), [`slow_probe_hides_clock_offset.py`](../process-tests.md) and [`lone_coordinator_clock.py`](../process-tests.md).

**Symptoms.**
- K14: an edge that started 20 s ahead and reached no coordinator spooled a burst into the wrong epoch. Both epochs read as complete.
- testcore-1: an edge that knew of its offset forgot it when its streams ended, with the same effect.
- testcore-4: a replacement machine whose clock was 50 s behind sent empty `clock_offset` summaries for epochs that the old machine had reported. Each conflict withdrew an acknowledged summary.
- testcore-8: one probe with a round trip of 7 s hid an offset of 4 s for a minute.
- testcore-12: after a power loss, one coordinator returned first with a wrong clock. Every edge took it for a majority, and discarded its counts.

**Cause.** The edge compared clocks only when an epoch closed, and took "no reading" for "no offset". With an offset, it still named epochs by its own clock.

**Fix.** A summary that is sealed under an unconfirmed clock is held in the spool, with that clock's distance from the host's uptime. When a leader has stated its time, the edge checks that clock, and sends the summary or a `clock_offset` replacement. It sends nothing for an epoch that had really ended before its process started. It takes two coordinators to condemn a clock, and each of two that disagree states its own. A slow reply is replaced by up to three further probes; to refuse slow readings altogether would have held a distant edge's summaries for good.

| Option | Why not |
| --- | --- |
| Check the whole spool against the offset at the first contact | The clock may have been corrected meanwhile (`--corrected`), or have been right at first. |
| The process's monotonic clock | A restart during the outage would make the earlier run's summaries unverifiable. `CLOCK_BOOTTIME` outlasts it. |
| Hold every summary that is sealed without a live reading | A reboot during an outage would then discard the whole spool of an edge whose clock was known to be right. |
| Encode the replacement when it is needed | The epoch loop owns the random source, and a second run would give other bytes, and so a conflict. It is stored with the summary. |
| For testcore-4, let the coordinator ignore a clock summary that conflicts | A second host with the same credential and a wrong clock would never be noticed. |

The first version skipped such epochs only while the clock was off, and still failed the script of testcore-4: the step that corrects the clock seals the open epoch as `clock_step`.

The review of this change found four losses in it, with [`lone_clock_condemns_held.py`](../process-tests.md) (testedge-1), [`held_summary_withdraws_after_reboot.py`](../process-tests.md) (testedge-2), [`slow_clock_reboot_withdraws.py`](../process-tests.md) (testedge-4) and [`reboot_discards_held_spool.py`](../process-tests.md) (testedge-5).

- I had let any leader's reading decide, on the guess that a leader has a quorum's clocks. But the reading could be from when it was alone, and a quorum of two takes the earlier clock. Edges with right clocks discarded their held spools.
- After a reboot the edge sent the replacement. If a read-only disk had kept it from recording that it sent the summary, that withdrew an acknowledged one. So did a replacement machine with a slow clock. It now sends nothing.
- The confirmation ended with the process, so a restart and then a reboot in one outage lost the epochs between them. It is now stored.

**Tests.** `TestOnlyAMajorityChangesTheClockForEdges`, `internal/edge/clock_test.go`, `TestSlowReplyDoesNotHideAnOffset` and `TestHeldPayloadIsNotSentAndOutlastsARewrite`.

**Cost.** The spool has a fourth kind of record. A held summary is written twice. A host that boots twice within one outage, or a process that starts twice in it on a system without a boot ID, loses those epochs, although its clock may have been right: nothing can verify it. An edge that is connected does no more work.

**Third pass (testsecond-1).** The review of the follow-up changes put an edge and a coordinator on one machine, whose clock came back 20 s ahead. Two readings were needed to condemn a clock, and one, or a tie, to confirm it, so the shifted epochs were complete. A tie, or a lone coordinator that does not lead, now only keeps an earlier confirmation (`TestOnlyALeaderOrAMajorityOfReadingsConfirmsAClock`). My first version trusted any leader at once, and the script still failed: the wrong coordinator won the election before the edge had dialed the others. A lone leader now counts after 25 s. Cost: an edge that boots and reaches only the leader is late by that time, and one that boots while two coordinators disagree and the third is down is missing until the tie ends. A leader with a wrong clock still confirms an equally wrong edge that reaches no other coordinator.

## Drift during an outage

A confirmed clock that drifted while the edge was cut off shifted its epochs, and they were complete. At 50 ppm it takes about 3 hours to be 500 ms off.

**Fix.** A confirmation lasts 1,000 s, since NTP regards no clock as working that drifts by over 500 ppm. Later summaries are held, with the uptime of the confirmation. At the edge's return, the offset is interpolated for each epoch, and only those past the tolerance are replaced. To judge them all by the last offset would have lost a whole day for 6 ppm. Without the 1,000 s, coordinators that all return from a short power loss with wrong clocks would have condemned the spools of the fleet.

**Tests.** `TestDriftDuringAnOutageMarksOnlyTheShiftedEpochs`. No script has run this with real processes.

**Cost.** After 1,000 s of an outage, summaries are written twice. A shifted epoch is now missing, where it was counted. Two wrong coordinator clocks at the end of such an outage make its later epochs missing.

## What remains, and why

- A drift of over 500 ppm in an outage's first 1,000 s (`TestKnownBugDriftDuringAnOutageIsUnmarked`, at 2,000 ppm). Those summaries are not held, for the reason above. The fix had deleted this test, although its case was still unmarked.
- A drift before a reboot (`TestKnownBugDriftBeforeARebootIsUnmarked`). The reboot ends the only clock that could be compared. Marking all such epochs would lose the spool of every host that reboots in a long outage, nearly all of whose clocks are right.
- A drift that NTP has slewed away (`TestKnownBugDriftThatIsSlewedBackIsUnmarked`). Linux slews the uptime too, so the edge's return shows no offset. `CLOCK_MONOTONIC_RAW` is not slewed, but it only shows that the two rates differed for a time. A changing oscillator that NTP has followed gives the same readings as a steady one that NTP has left, so marking by it would discard right epochs. It was not built.
- Two boots in one outage (`TestKnownBugSecondOfflineBootLosesTheEpochsOfTheFirst`). The first boot's clock met no coordinator, and nothing links it to the second's. A right clock after the second boot proves nothing: a host without a battery, or one whose first boot was set by hand, leaves the same files. The epochs are therefore missing, which is the safe answer.

## Marking what cannot be verified

The second and third of those cases, and the leader of the third pass, are fixed. I had seen only two outcomes for a summary, complete or missing, and both were too costly. There is a third: keep the counts, and degrade the edge as `clock_unverified`.

- **A reboot.** The held epochs from 1,000 s after the last confirmation get the mark. An outage of under 1,000 s, or one without a reboot, marks nothing.
- **A slew.** Marking every slew of over 500 ms, as first proposed, would mark healthy hosts: NTP corrects an ordinary oscillator by 30 ppm, which is 500 ms after 4.6 hours. Only the slew's distance from a straight line between the confirmation and the edge's return counts. That is the clock's offset if the oscillator was steady. If it was not, a right epoch is degraded: by calculation that needs its rate to change by 23 ppm in the middle of a day's outage.
- **A lone leader** now says whether another member's clock agrees with its own. Without that, it confirms no clock.

| Option for the mark | Why not |
| --- | --- |
| State the epoch's packets as counted loss | It needs no new format, but names the wrong cause, and suggests bounds that a shift does not have. |
| A flag of each direction's header | Those are varints, so the mark would change the summary's length, and removing it would need a parse. |
| Compare marked and unmarked bytes as they are | A summary can be sent before its release is durable. After a power loss its marked copy would conflict with it, and withdraw an acknowledged summary. The store therefore compares without the mark. |

**Tests.** `TestDriftThatIsSlewedBackMarksTheShiftedEpochs`, `TestRebootMarksTheEpochsThatMayHaveDrifted` and `TestMarkedSummaryIsADuplicateOfTheUnmarkedOne`. A drift of over 500 ppm and two boots in one outage are now limits of the fault model. The first has no test, since it asserted only that limit.
