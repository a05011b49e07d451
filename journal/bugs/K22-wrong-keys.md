# K22: four kinds of packet with a wrong key

All four were known from the design notes. None is marked.

## Fixed: IPv6 over MPLS that was read as a pseudowire

MPLS states no payload type. The parser took a payload for Ethernet if bytes 12 to 15 announced IP or ARP, and those are in the middle of an IPv6 source address. So `2001:db8:800:4500::/56` always counted as `none`.

If byte 6 is a common IPv6 next header, the Ethernet reading now needs more: a valid or zero IPv4 checksum, a common next header of its own, or the rest of an ARP header. The cases of `TestParse` named "IPv6 source like" and "pseudowire like" show both sides. Only MPLS payloads that pass the first test pay for it.

Some byte sequences are valid in both readings, so a rest remains: sources that spell a VLAN tag and an EtherType, or that also pass the second test.

## Fixed: the bounds of a /24 or /48 that spans geolocation records

Summaries hold only the prefix, so the traffic of its parts is unknown. All of it was in both bounds of the value with the most addresses: a system that owns a quarter of a /24 had a complete 0 to 0.

The estimate stays. The prefix is now in the upper bound of each of its values, including `none` for addresses without a record, and in no lower bound. I had expected that to need a new column in rankings across shards. It does not: each row already has its own loss and excess, and the regrouped table adds the split prefixes to those. A filter that all of a prefix's values pass, or none, changes no bound.

Alert rules still fire on the old attribution. They fire on a lower bound, so a flood from a split prefix would have fired nothing.

`TestBoundsAllowForEachRecordOfASplitPrefix` shows it. A key with much traffic from split prefixes can now miss its target. With a database for each field, a key of both allows for every pair of a prefix's values. A coordinator of the previous release answers with the old bounds.

Rankings, alert rules and evidence followed [later](testdates-1-split-prefix-hides-a-key.md).

## Fixed: WireGuard beside the interface that carries it

Both counted each packet, since the [overlap check](inputs-9-tunnel-and-underlay.md) knew no device beneath WireGuard. It now reads the peers' endpoints, and looks up their routes with the interface's firewall mark. The edge refuses such a pair, and is missing if a peer appears or roams there later. Refusing WireGuard beside every other interface was rejected: a router may list it with its LAN port.

`TestFindsRoutesOfWireGuardPeers` and `TestRefusesWireGuardWithInterfaceThatCarriesIt` show it. The second needs WireGuard in the kernel, and ran on Linux 6.12.

An edge that lists WireGuard and another interface makes one route query for each peer in each epoch. The kernel's reply has the private key, which the edge overwrites and never decodes. An interface that was created in another namespace sends from there, which it does not state, so it is refused if this namespace routes a peer through a listed interface.

A VXLAN device without `dev` or `remote` had the same fault. The remotes in its forwarding database are now looked up likewise, as a case of `TestRefusesTunnelWithInterfaceThatCarriesIt` shows. [Other tunnels](testlast-2-tunnel-carriers.md) followed.

## Not fixed

| Packet | Why |
| --- | --- |
| Plain UDP from a balancer that looks like a tunnel | A client's own tunnel that the balancer forwards, and the balancer's tunnel, can be the same bytes from the same address. No function of the packet is right for both. |
| Cilium's direct server return, after the SYN | The packet does not name the service. Two services with one backend give the same bytes. Only a table of connections could tell, and an edge lacks the SYN of a connection that is older than it, or that sFlow did not sample. |

`TestLimitTunnelKeysDependOnStateOutsideThePacket` shows them.

## Fixed later: the rest of IPv6 over MPLS

The IPv6 header states the frame's length, and a pseudowire has that length only by chance. My first version read a whole frame of that length as IPv6. The existing tests refuted it: the last two bytes of a virtual MAC address are small, so a pseudowire got an invented prefix, and a cut copy other keys than its frame. The sample now keeps the key `none`, and is loss if the whole frame has that length. A stated payload below 8 bytes is no IPv6 packet, unless it has no next header. The cost is false loss for one frame length of a pseudowire without a control word, if its destination MAC address starts with 6 and ends below the MTU. `TestIPv6OverMPLSThatSpellsAPseudowireIsLoss` shows it.

Tunnels beside their carriers now need [a declaration](../distinct-interfaces.md). The two wrong keys are inherent, and are in `docs/inputs.md`.
