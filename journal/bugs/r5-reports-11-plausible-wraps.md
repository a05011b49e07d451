# reports-11, the rest: a byte counter that wrapped to a plausible value

Left open by the [first fix](r5-reports-3-4-9-11-14-records.md). 3,500,000 packets of 1,500 bytes were 272 bytes each, and complete.

## Cause

Only a mean below the shortest packet was taken for a wrap. That test also used 46 bytes for 20, so a healthy flow of over 466,000 bare TCP segments was degraded.

## Fix

A counter of 32 bits can have wrapped only if the record's packets, at their longest, hold 2^32 more bytes than it states. `boundWrappedBytes` adds those multiples to the upper bounds, and degrades the edge. A healthy flow of full frames never has that room.

The longest packet is the record's `maximumIpTotalLength`. Otherwise it is 1,522 bytes until the exporter has shown a longer mean in any record, and then `max_packet_bytes`.

| Rejected | Why |
| --- | --- |
| Always `max_packet_bytes` | With the default of 9,216, each healthy record of over 556,000 full frames is degraded, which is 111 Mbit/s for a minute. |
| The record's duration | No record states the link's speed, and 800 Gbit/s excludes only flows of under 43 ms. |

## Test and cost

`TestByteCounterThatMayHaveWrappedHasBounds`. A record of over 2.8 million short packets with a 32-bit counter now degrades its epoch, although it may be right.

## What remains

The very first jumbo frames of an exporter can wrap to a mean of 1,522 bytes or less in a record of under 2.8 million packets. That record equals a healthy one (`TestKnownBugWrapOfAnExportersFirstJumboFramesIsComplete`).
