# testwire-9: egress that Open vSwitch recirculates was a complete 0

**Found by** the second review of the inputs, with Open vSwitch 3.1 and its userspace datapath.

**How it showed.** A bridge with a stateful firewall forwarded 5,000 packets in an epoch. Their egress was complete, with an upper bound of 39.

**Cause.** Open vSwitch fixes a sample's output before the recirculation, when the packet has none. It then states a discard for an unknown reason, as for a real drop. Since [inputs-8](inputs-2-sflow-directions.md), the edge omitted every discard from egress.

**Fix.** From a source that is no interface, such a sample names no output. Like a flooded frame beside a list of interfaces, it is loss by `unknown_interface` from 4 samples in an epoch. Ingress is unchanged, and so are discards with another reason.

| Option | Why not |
| --- | --- |
| Count the sample as egress, as the previous release did | A dropped flood would be complete egress again. |
| Add it to the ambiguous packets | A firewalled bridge would have a complete total of nearly 0, and nothing would name the cause. |
| Compare every port's counters | They are late, and have a tolerance of 10%. |

**Tests.** The cases about recirculation in `TestCountsEachPacketOnceInOneDirection`, and [`ovs_conntrack_egress.py`](../process-tests.md).

**Cost.** The egress of a bridge that really drops packets is degraded too, and a dropped flood can fire the loss alert of an egress rule. The two kinds of sample are the same bytes, so no fix is possible. `TestLimitDropsOfABridgeDegradeItsEgress` shows it.

What stays is inherent, and is now under "Limits" in `docs/sflow.md`.
