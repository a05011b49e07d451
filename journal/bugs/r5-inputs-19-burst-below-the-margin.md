# inputs-19: live capture missed a burst that XDP dropped

Found by the tester of inputs; it was the known limit D28. An XDP program dropped 1,000 packets beside 20,000 a second, and their port read 0 (0 to 54), complete.

## Cause

The audit reports only a difference that 100 ms of packets in flight cannot explain, and forgot a smaller one.

## Fix

While a bridge, an XDP program or an earlier TCX program can take packets, an unproved difference of over 10 packets raises every upper bound, in packets and in bytes. It does not degrade the edge, since packets in flight cause it too.

## Test and cost

`TestBoundsHoldABurstBelowTheMarginWhileXDPIsAttached`. On such a host, upper bounds grow by the packets that were in flight at the boundary, up to six times over for full frames.

## What remains

A driver that refreshes its counters every 2 s differs by up to 20% in healthy epochs. Adding that to every key would make the bounds useless, so such a driver keeps the old rule. It was [narrowed later](r5-J27-D28-allowances-of-the-audit.md).
