# inputs-10: a failover left the old exporter expected

Found by the review of the inputs, with constructed datagrams.

## How it showed

After a failover to a standby supervisor, with another uptime and other numbers, every epoch was partial, also after a restart of the edge.

## Cause

The new stream looks like a second device behind the same relay, and was stored as one.

## Fix

It still starts as a new exporter. If an earlier one of the same agent and sender has stopped without overlapping it, the new one takes that one's device and roster entry, and the silence between them is loss. It is not stored until that is decided, so a restart in between leaves one entry. It inherits the learned time, which would otherwise open the first minute to unknown senders again.

Taking it for a restart at once was rejected: two real devices would then reset each other's state with every datagram.

## Test and cost

`TestSuccessorReplacesStoppedExporter` and `TestSecondDeviceBehindRelayReplacesNone`. A second entry that an earlier release stored must be removed by hand.
