# testinputs-4: a healthy bridge was partial for good

Found by the review of the changes to the inputs. The [fix of K16](inputs-3-4-K16-audit-margins.md) caused it.

## How it showed

A bridge with 4 ports forwarded nothing and sent 500 packets/s. With STP on, or with one broadcast a second, its egress had `counted_loss` of 20 or 30 packets in every epoch.

## Cause

A bridge is compared with the sum of its ports, which count BPDUs and each flooded copy. One epoch's margin hid both, until the audit began to add up a lasting difference.

## Fix

A bridge with STP is allowed one frame a second for each port, in both directions. On egress, unseen packets are not added up over epochs for a bridge. The same holds for VXLAN, which counts a copy for each remote; that case comes from reading, and ran only with simulated counters.

Rejected: the allowance for every bridge, since one with 200 ports and no STP would hide 200 forwarded packets a second. Counting the flooded packets was not tried: it needs a change to the eBPF program, which also cannot tell an unknown unicast address.

## Test and cost

`TestAuditAllowsForControlFramesAndFloodedCopies` and [`bridge_control_frames.py`](../process-tests.md).

On such an egress, a steady difference below one epoch's margin goes unnoticed again. Flooded copies above that margin are still loss, as they were before K16's fix. A bridge costs one more netlink request in each epoch.
