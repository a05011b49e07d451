# inputs-9: a VXLAN device and its lower device counted each packet twice

Found by the review of the inputs. `--interface wire0,overlay` was accepted, and 800 packets gave a complete total of 1,600.

The overlap check read only `IFLA_LINK`, and VXLAN states its device in an attribute of its own. A VXLAN, Geneve or GRE tunnel without a device had the same fault.

`findUnderlays` now returns that device, or else the device of the route to the tunnel's remote address. The audit follows the same stack, so on egress the drops of that device are an excess of the tunnel, as those of a VLAN's parent are. WireGuard and tunnels whose endpoints come from a forwarding database state neither; the manual says so.

`TestRefusesTunnelWithInterfaceThatCarriesIt` shows it. The cost is one route query at each boundary for a captured tunnel.
