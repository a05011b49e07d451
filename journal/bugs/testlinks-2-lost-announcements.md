# testlinks-2: a bridge lost a deleted port's last frames when many links changed

**Found by** the review of the last fixes, as a missed case of [testconnect-12](testconnect-12-bridge-ports.md).

**How it showed.** If 8 or more containers stopped between two readings of a captured bridge, the 3,000 frames of a port that was deleted after them were a complete 0. So were those of a TAP device.

**Cause.** The kernel's announcements overflowed the socket's default buffer. The edge then proved no excess, but reported nothing.

**Fix.** The buffer has 16 MiB, which by that count holds the announcements of about 500 containers. After an overflow, a captured bridge is missing with `dead_input`, and the edge logs why. Marking only if a known port has vanished would miss one that came and went.

**Tests.** `TestAuditIncludesDeletedPortAfterManyAnnouncements`, `TestBridgeIsMissingAfterLostAnnouncements` and [`bridge_announcement_overflow.py`](../process-tests.md).

**Cost.** Up to 16 MiB of kernel memory for each direction, only while announcements wait. An overflow makes one or two epochs missing.
