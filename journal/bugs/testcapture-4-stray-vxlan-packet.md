# testcapture-4: one stray VXLAN packet kept an edge missing

Found by the review of capture, as a regression of [testlast-2](testlast-2-tunnel-carriers.md).

**How it showed.** An edge listed its uplink and a VXLAN on another interface. After one packet of that VXLAN arrived on the uplink, every later epoch was missing with `dead_input`.

**Cause.** The kernel learned a forwarding entry whose remote is routed by the uplink, and keeps it for 300 s. The overlap check took each entry for traffic.

**Fix.** A learned entry counts only if the kernel has used or updated it within 20 s, which covers the epoch that the check follows. With `nolearning` an arriving packet refreshes no entry, so all count. This also helps a VXLAN without `dev`, which had the fault before.

Skipping every learned entry was the other option. It would count a real remote's packets twice in a complete answer.

**Tests.** `TestLearnedEntryShowsACarrierOnlyWhileItIsUsed`, which also shows that the kernel refreshes the entry, and [`vxlan_with_device.py --stray`](../process-tests.md).

**Cost.** A stray packet still makes about three epochs missing, and an edge refuses to start in those 20 s. A sender that goes on keeps it missing, since its packets do count twice. A firewall on the port, or `nolearning`, avoids both.

**What stays.** `TestKnownBugSteadyStrayTunnelSenderKeepsTheEdgeMissing` shows the steady sender. It is marked. No complete answer is possible: the kernel accepts those packets, so both programs count them, and neither can tell them from the packets of a real remote.

| Option | Why not |
| --- | --- |
| Report an excess instead of a missing epoch | The entry has no counter. The only bound is the tunnel's whole count, which makes the lower bounds useless, and the answer is still partial. |
| Skip the tunnel's outer packets on the other interface | Those that the kernel drops later, as in a firewall, would then be in no count. A flood to that port could hide. |

**Replaced later** by [a declaration](../distinct-interfaces.md). The edge no longer reads forwarding databases.
