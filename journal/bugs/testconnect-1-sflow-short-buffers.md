# testconnect-1: a buffer below the MTU counted as one packet

Found by the review of the connectors, with constructed datagrams.

## How it showed

A host with `mtu` sent GSO buffers that were no longer than that MTU, such as 1,200 and 200 bytes, or six segments of 1,200 bytes at `mtu: 9000`. The answers were complete, with an upper bound of 867,347 for 1.6 and 4.8 million packets.

## Cause

The [allowance for short segments](inputs-7-sflow-short-segments.md) began at the Ethernet MTU, and only once a frame had passed `mtu`. Both rules are from before `min_mtu`, and kept a switch's frames exact.

## Fix

`mtu` states that the exporter samples buffers, so every frame above `min_mtu` gets the allowance from the start. A full Ethernet frame is exempt, like any other multiple of a full segment. An exporter without `mtu` that has shown a buffer had the same gap; its short frames now widen the bounds, and do not degrade it.

## Test and cost

`TestBoundsHoldSegmentsOfShortBuffers` and [`sflow_short_buffers.py`](../process-tests.md). A single packet between `min_mtu` and `mtu`, such as a QUIC datagram of 1,350 bytes, now adds one packet to the upper bounds. `min_mtu` removes that where the segments are known.

**Open: short buffers without `mtu`.** The second review of the inputs sent TCP in writes of 6,000 bytes past pmacct, and got a complete 4,980 for 25,009 packets. Such a buffer has the same sample as a jumbo frame, and no longer one had shown that the exporter samples buffers. No fix is possible from the samples. Allowing for segments in every long frame would make the upper bounds of each switch with jumbo frames up to eight times its counts. `mtu` avoids it, and `max_packet_bytes: 1518` marks it. `TestKnownBugShortBufferCountsAsAJumboFrame` shows it.

## Fixed later, by a declaration

See [sFlow declarations](../sflow-declarations.md). `TestLongFrameIsLossUnlessItsKindIsDeclared` replaces the expected failure.
