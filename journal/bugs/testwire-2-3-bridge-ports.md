# testwire-2 and testwire-3: a bridge's first, last and moved ports

Found by the review of the edge, in the fix of [testconnect-12](testconnect-12-bridge-ports.md).

**testwire-2.** Two ports joined an empty bridge and forwarded 3,000 frames, and the answer was a complete 0. So it was if the last ports left. A reading without a port counted as a failure, which reset the audit. Such a reading now has the unchanged total. Packets that the host sends to a bridge without ports are therefore an excess, which is right: none is on the wire (`TestExcessOfBridgeWithoutPortsIncludesHiddenTags`).

**testwire-3.** A device came from another namespace and joined an idle bridge, which then had a loss of 300,000 packets. A device that the last reading lacked counted from 0. The review saw no exact fix, but the kernel's announcement of the device has its counters, and it is down at that time. It now counts from those. If announcements overflow, it counts from 0, which only widens the bound.

**Tests.** `TestAuditIncludesFirstAndLastPortsOfBridge`, `TestAuditOmitsEarlierPacketsOfMovedPort`, and `bridge_first_ports.py` and `bridge_moved_port.py` (since [replaced](../process-tests.md)).
