# A tunnel beside another interface needs a declaration

## The problem

An edge that lists a tunnel and the interface that carries it counts each packet twice. Four fixes tried to find the carrier: by `dev` and `remote`, by WireGuard's peers, by a VXLAN's forwarding database, and by the age of its entries. Two cases still gave a complete 2 for 1: a TUN or TAP device, and packets that arrive by another path than the route to their remote. The inference had also bred a bug, in which one stray sender kept an edge missing.

## Options

| Option | Result |
| --- | --- |
| Infer more | No state of the kernel says where a packet will arrive. |
| Refuse every such pair | A router could not list WireGuard with its LAN port. |
| Refuse it without `distinct_interfaces` (chosen) | Both open cases are refused. The queries of forwarding databases, nexthops and WireGuard's configuration are deleted, and the edge no longer receives WireGuard's private keys. |
| The same, and keep those queries as proofs | A stray sender would still discard all of an edge's counts, and WireGuard from another namespace would still be refused wrongly, with no way to declare otherwise. |

What the device itself states is still a proof that no declaration overrides: its parent, its master, its `dev`, and the route to its `remote`. The comparison with the interface's counters needs those anyway.

A kernel tunnel beneath a listed interface needs the declaration too, or a bridge with a VXLAN port would count twice beside its uplink. An unlisted TAP port does not: a guest that starts would otherwise make a running edge missing.

## Cost

A false declaration is no longer caught for WireGuard, or for a VXLAN without `dev` and `remote`. A stray sender's packets count on both interfaces, where they used to make the edge missing: 102 for 101 frames in `TestStrayTunnelSenderLeavesDeclaredInterfacesCounting`. The kernel does deliver them on both, and a firewall ends that.

The test kernel lacks WireGuard, Geneve and GRE, so their cases of `TestTunnelBesideAnotherInterfaceRequiresDeclaration` and `TestRefusesTunnelWithInterfaceThatCarriesIt` were skipped.
