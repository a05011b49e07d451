# inputs-5: UDP buffers to a tunnel's port had wrong totals

Found by the review of the inputs. A QUIC server with `UDP_SEGMENT` replied to a client on port 6081, and the complete answer had 2,000 of 2,200 packets and 18% too many bytes. Ports 4789 and 8472 were alike.

The eBPF program took these ports for a tunnel without a look at the payload, so it counted payload as headers that each segment repeats.

The walk now remembers where the UDP payload starts, and returns there unless it reaches an IP header whose length ends with the buffer. I first meant to probe fixed offsets, as on other ports, but that would have lost VLAN tags and MPLS labels inside the tunnel.

`TestDatagramsToTunnelPortRepeatOnlyTheirOwnHeaders` shows it. The walk, which runs for offloaded buffers other than plain TCP, has one more length check for each IP header.
