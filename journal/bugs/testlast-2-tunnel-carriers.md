# testlast-2 and K22: more tunnels that counted twice beside their carrier

The review of the last fixes found testlast-2. `external` mode was known.

**How it showed.** `--interface wire0,overlay` gave a complete 1,600 for 800 packets if the VXLAN's forwarding entries used `nhid` or `via`, if a rule selected the route by the source address, or in `external` mode.

**Cause.** The [overlap check](inputs-9-tunnel-and-underlay.md) took "no carrier found" for "no carrier", and its route query was not the one that the kernel makes. By reading, it also knew only one path of a multipath route, and ignored the entries of a VXLAN with `dev`, which the kernel routes by the table.

**Fix.** A kernel tunnel that states neither a device nor a remote is refused beside every device that a route could use, and beside the devices beneath those. That leaves loopback, the other ports of its own bridge, and other such tunnels. For the rest, the query has the source address and returns every path, and the entries' devices and nexthops are read.

| Option | Why not |
| --- | --- |
| Apply the one rule to `nhid` and `via` too | A healthy EVPN host would become missing when a remote host is multihomed. |
| Apply it to TUN and TAP | A hypervisor lists its guests' TAP devices beside its own port, and nothing tells those from a tunnel's. |
| Look for the tunnel's outer packets in the samples | Anybody could make the edge missing with packets to port 4789. |

**Tests.** `TestRefusesTunnelWithInterfaceThatCarriesIt`, `TestRefusesTunnelWithEachPathOfItsRoute`, `TestRefusesTunnelWithoutEndpointBesideAnyPossibleCarrier` and [`vxlan_forwarding_database.py`](../process-tests.md).

**Cost.** An `external` tunnel beside a routed interface that does not carry it is refused too, and needs an edge of its own. An edge that lists any VXLAN with another interface reads the forwarding databases in each epoch. With `nhid`, it takes the forwarding nexthops of all VXLAN devices for each one's.

**What stays.** A tunnel in user space (`TestKnownBugUserSpaceTunnelCountsTwiceBesideItsCarrier`). Packets that take another path than the route to the remote: a rule can select by each packet's mark or port, and the network decides where packets arrive (`TestKnownBugTunnelIsAcceptedBesideAnInterfaceThatOnlyReceivesIt`). Only refusing every tunnel beside every routed interface would cover those, and with them every router that lists its LAN port and a tunnel.

**Replaced later** by [a declaration](../distinct-interfaces.md). The edge no longer reads forwarding databases.
