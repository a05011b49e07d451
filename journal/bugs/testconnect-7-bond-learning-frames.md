# testconnect-7: a healthy bond with VLANs was partial for good

Found by the review of the connectors, on Linux 6.12 under QEMU.

## How it showed

A `balance-alb` bond with two members and six VLANs had `counted_loss` of 126 to 140 packets on egress in every epoch.

## Cause and fix

In that mode and in `balance-tlb`, each member sends a learning frame in every `lp_interval`, and another for each VLAN and macvlan above the bond. They bypass the program. The audit allowed 3 frames a second, and it [adds up a lasting difference](inputs-3-4-K16-audit-margins.md). It now allows for those devices too, on egress only. It cannot see one in another network namespace, so many of those still make the bond partial.

## Test and cost

`TestBondAllowsForLearningFramesOfItsVLANs`, on a constructed topology. [`bond_learning_frames.py`](../process-tests.md) needs a kernel with bonds and VLANs, and so is not in the list of cases. Such a bond can hide as many more unseen packets as its allowance exceeds its real learning frames.
