# inputs-2, inputs-8, inputs-15: sFlow samples in the wrong direction

Found by the review of the inputs, with constructed datagrams.

## How it showed

Complete answers had twice the ingress if an ifIndex was 2^30 or more, or if an output port sampled a packet and discarded it. A bridge's discards counted as egress.

## Cause

`isInterface` applied the limit of the compact format to the expanded one. Any sample without an output interface was taken for ingress. A source that is no interface counted in both directions whatever its sample stated.

## Fix

An ifIndex may be up to 2^31 - 1. A discarded packet is never egress. A sample without an output is of egress if its input is another data source, and of unknown direction if its own source is only known to sample on egress.

The suggested rule, egress whenever the input differs from the source's port, was not taken: the input may be a subinterface of that port, or a LAG whose ID in the LAG record is not its ifIndex. Those ingress samples would have vanished.

Reading the version 5 specification's structures showed four more mistakes:

- At a source that is no interface, a packet that the device creates counted as ingress, and one that it consumes as egress.
- With `interfaces`, such a source's flooded packets were dropped without a mark. From 4 samples in an epoch they are loss. Marking every one would make an ordinary LAN's broadcasts degrade the edge.
- Counters that were cleared above 2^31 read as a wraparound, and so as loss. The counter sample's number tells the two apart.
- A vendor's structure whose length is no multiple of 4 made its datagram undecodable, because XDR's padding was not skipped.

## Test and cost

New cases of `TestCountsEachPacketOnceInOneDirection` and `TestDecodesEachSampleOnce`, and `TestClearedCountersAreNoLoss`. Each sample costs a few more map look-ups.
