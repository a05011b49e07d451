# inputs-3, inputs-4 and K16: the comparison with the interface's counters missed large differences

The review of the inputs found inputs-3 and inputs-4. K16 was in the manual.

## How it showed

| ID | Trigger | Complete answer |
| --- | --- | --- |
| inputs-3 | A stall of 170 ms, or a restart, just before a boundary | The next epoch had an upper bound of 94 for 2,000 packets that XDP dropped. |
| inputs-4 | 40,000 segments in 1,000 buffers | An upper bound of 45 for 35,000 unseen packets, and a lower bound of 29,772 for 0 sent ones. Reported loss was also too low. |
| K16 | A steady difference below 1% | Every epoch was short. |

## Causes and fixes

**inputs-3.** The margin is the traffic since the newest settled reading. Without the reading at 100 ms before the boundary, that was 3 or 10 s old. The edge now takes a second reading 50 ms after the first in that case. A stall while the edge waits 50 ms for queued packets had the same effect on the ended epoch, so the difference then stands as first read (`TestStallDuringComparisonDoesNotWidenMargin`).

**inputs-4.** Not knowing whether a device counts buffers or segments, each check assumed whichever hid more, so every added segment cancelled a packet. `countingRule` now derives what is certain from the device's kind and offload features, and the program counts the added segments of TCP and of UDP apart.

| Option | Decision |
| --- | --- |
| Learn the device's way from balanced intervals | Not for every device. A virtual one mixes both ways, in a ratio that changes, and a wrong guess would make a healthy host partial for good. |
| Use the bytes as a second equation | No. A short packet is as long as the repeated headers. |
| Read the features | Chosen. On egress they show which buffers the kernel splits first. |
| Learn one bit for a NIC's driver, on egress | Chosen, because no feature states it. It needs TSO for both IP versions and no qdisc that splits, and is unlearned by an interval that contradicts it. |

The loss was the fewest packets that the difference could be. It is now the most: the added segments count while the device's way is unknown, and bytes that may be buffers count as segments of 48 bytes. `count_drop` now counts the buffers that generic XDP drops, so they no longer depend on the driver's counters.

**K16.** Each epoch had its own margin. Consecutive epochs that differ in the same way are now also compared as one run, with one margin. A steady 0.2% is reported from its sixth epoch on, and then in every epoch until one balances.

## What stays

- A single burst below the margin, and the first epochs of a small steady difference. At the moment of a reading, a packet that the driver has counted and that is still queued looks like one that was dropped. Later traffic only replaces it with other queued packets, so no bound is certain without a limit on the queueing time. I considered the least difference of several readings within 50 ms, and did not build it: one descheduled virtual CPU would make a healthy host partial.
- On ingress, a device that delivers buffers itself and also runs GRO, such as virtio with `rx-gro-hw`, can hide up to one short unseen packet for each added segment. Its counters fit both explanations. A second attempt looked for the difference in the buffer: one that virtio delivers has a `gso_segs` of 0, and one from GRO has its count. That was not built. Recent kernels fill in the field before the program runs (`qdisc_pkt_len_segs_init` in `sch_handle_ingress`), and on a veth the sender's TCP has always set it.
- A steady difference below the margin on the egress of a bridge or VXLAN. The counters include each flooded copy, which the program sees once, and none counts the copies. The ports' received packets, less the bridge's own, would show forwarding without copies, but they also include the frames that a healthy bridge drops or consumes, such as LLDP.

`TestLimitAuditMissesSingleBurstBelowMargin` and `TestLimitAuditMissesLargeBurstWithLateCounters` show the first, `TestKnownBugSegmentsHideUnseenPacketsOnDeviceWithGRO` the second, and `TestLimitAuditMissesLastingDifferenceBesideFloodedCopies` the third.

## Tests and cost

`TestMissedReadingDoesNotWidenNextEpochsMargin`, `TestOffloadedTrafficHidesNoUnseenPackets`, `TestOffloadedTrafficHidesNoExcess`, `TestLossAllowsForEverySegmentOfUnseenBuffers`, `TestAuditLearnsThatDriverCountsSegments` and `TestAuditReportsLastingDifferenceBelowMargin`. No physical NIC was available, so the rules for one ran only in simulation.

An epoch after a stall is sealed 50 ms later. The program has one more addition for each offloaded buffer. Loss on a virtual device with offloads can be overstated about 30 times, for full-size frames. The maps keep their layout, so an upgrade still continues the open epoch.

The same change stops a false loss after an interface had another name during a reading: its counters read as 0, and then grew by their whole value (`TestRenameDuringReadingIsNoDifference`).

## Fixed later: packets that segments hide

The counters fit both explanations, so the bounds now hold both. The interface's packets beyond the program's buffers, up to the added segments, are ambiguous packets: 2,000 for 2,000 dropped ones in `TestBoundsAllowForPacketsThatSegmentsHide`. As loss they would degrade every virtio host with an XDP program. They are added only while something can take packets first: a bridge, an XDP program or an earlier TCX program, at this boundary or at the last one with such a difference. Adding them always would widen the bounds of every healthy virtio host. The margins are inherent, and are now under "Limits of live capture" in `docs/inputs.md`.
