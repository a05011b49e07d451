# J27, D28 and the rest of inputs-19: what the audit's allowances hid

Known from the manual, and from [the first fix of inputs-19](r5-inputs-19-burst-below-the-margin.md).

## Control frames and flooded copies

The audit allows for the control frames of a bond or a bridge, and for the flooded copies on the egress of a bridge or VXLAN device. As many unseen packets were in no bound.

They are still no loss, but a difference of over 10 packets now raises the upper bounds: on a bridge in both directions, on the egress of VXLAN, and on the ingress of a bond behind XDP or TCX. The cost is that the real control frames and copies raise them too. The test is `TestBoundsHoldWhatControlFramesAndFloodedCopiesMayHide`.

A bond without such a program keeps its allowance (`TestKnownBugControlFramesOfABondHidePacketsThatBypassIt`). Fast LACP sends 20 frames in an epoch on two members, so 4,000 such hosts would add 80,000 packets to every key's bound. Subtracting the kernel's count of LACP frames would fix it. I did not build that, since the test kernel has no bonds.

On egress, the difference is taken against the program's segments. Ports that count whole buffers can therefore still hide one short packet for each further segment.

## Late counters

The audit compared counters that were up to 2 s old with the program's totals at the boundary. It now uses the first reading that certainly follows their refresh. In a simulation of three periods at every phase, it finds each burst of 14.5% of an epoch, where it needed up to 25%. The reported loss is now measured between the readings around both refreshes; before, a drifting phase could make it too low. The test is `TestAuditBoundsABurstOfASeventhWithLateCounters`.

A smaller burst stays unmarked (`TestKnownBugAuditMissesBurstOfATwentiethWithLateCounters`), since readings are half a second apart. The proved bound of a healthy epoch is about a tenth of its traffic, which would make every key's bound useless. By the measured cost of a reading, one every 50 ms would take about 0.9% of a core. Even then, the last 2 s of an epoch reach the counters only after its seal, so a whole fix also needs late evidence for live capture.
