# testconnect-10: an edge on a VLAN device left the tag out of its bytes

Found by the review of the connectors, on Linux 6.12 under QEMU.

## How it showed

300 frames of 68 bytes gave a complete total of 19,200 bytes on the VLAN device, and 20,400 on its parent.

## Cause and fix

The program adds a tag that the kernel holds beside the buffer. On a VLAN device, the kernel has removed it before the ingress hook, and sets it after the egress hook. The edge now adds 4 bytes for each VLAN in the interface's chain of parents to every sample, total and excess. It does so outside the program, so the maps keep their layout for an upgrade, and the comparison with the interface's counters is unchanged.

A bridge or bond with VLAN devices as ports still has the bytes of its own frames, since its ports can differ.

## Test and cost

`TestMeasuresTagsOfVLANsAndTheirParents` and `TestHiddenTagsCountInTotalsAndSamples`. [`vlan_device_omits_tag.py`](../process-tests.md) needs a kernel with VLANs, and so is not in the list of cases. The cost is one addition for each sample.
