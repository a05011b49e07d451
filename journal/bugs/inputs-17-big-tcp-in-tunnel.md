# inputs-17: BIG TCP in a tunnel on a nonstandard port had the outer keys

Found by the review of the inputs. Of 108.3 MB on port 443 inside VXLAN on port 5555, the complete answer had 0.38 MB, and the total lacked 5%.

On a nonstandard port, the eBPF program and the parser both recognize a tunnel by the inner packet's length. A buffer above 64 KiB states 0 there and in its UDP header.

The program now expects 0 if the length does not fit into 16 bits. The parser does not know the buffer's length, and accepts inner TCP in a datagram of length 0, which only a listed balancer can trigger.

`TestCountsBigTCPInTunnel` shows it. The cost is one comparison for each tunnelled sample.
