# testcatch-1: a port that joined during a reading discarded a bridge's audit

**Found by** the review of the last fixes.

**How it showed.** A stable port of a captured bridge forwarded 3,000 frames in each epoch, while about four idle ports a second joined. Some epochs were complete, with bounds of 0 to 0 and no log line.

**Cause.** The edge reads `/proc/net/dev` and then dumps the links. A port that only the dump had made the reading fail. Every failed reading discarded the audit, and an epoch without an audit was complete.

**Fix.** The review's patch skipped the new port. The same loss had five more causes, so no path now discards an audit silently:

| Event | Now |
| --- | --- |
| A port is newer than `/proc/net/dev`. | It counts from its initial counters at the next reading. |
| A port or the interface is renamed. | Its counters come from rtnetlink, by index. |
| A port's deletion is under way: it is unlisted, or is a veth whose counters have decreased. | It keeps its baseline and counts as removed. The announcement adds its last packets. |
| A device beneath the interface is deleted after the dump. | The reading omits it. |
| The counters or the links cannot be read. | The open epochs are missing with `dead_input`, and the edge logs why. A failed read of `/proc/net/dev` or of the stack between boundaries is only skipped, since the counters are cumulative. |
| A driver resets its counters. | The open epochs are missing with `dead_input`. |

I considered keeping the interval across a reset. The packets since the previous reading are unknown, so the loss would be no upper bound. A driver that reports 0 for one reading would also turn its lifetime packets into loss.

**Tests.** `TestAuditSurvivesPortChangeDuringAReading`, `TestAuditSurvivesDeletionThatIsUnderWay`, `TestAuditSurvivesRenameOfTheInterface`, `TestStackOmitsDeviceThatIsDeletedAfterTheDump`, `TestFailedComparisonMarksTheEpoch` and [`bridge_starting_ports.py`](../process-tests.md). The reset is simulated; no physical NIC was tested.

**Cost.** A reset of a NIC's counters makes one or two epochs missing. An edge that cannot read `/proc/self/net/dev` is always missing; it used to run unchecked, with a warning. A reading makes one more netlink request for each renamed or vanished port.

**What stays.** Without options, the script adds and deletes about 1,000 ports in an epoch. That exceeds the buffer of [testlinks-2](testlinks-2-lost-announcements.md), so a healthy bridge is missing with `dead_input`, before and after this fix. With 120 ports in an epoch, the loss was exact and the healthy bridge complete.
