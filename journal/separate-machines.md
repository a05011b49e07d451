# Edges and coordinators on separate machines

## Questions

On one 32-core machine the simulated edges take the cores that the coordinators need, exactly at the boundary. That has left four questions open.

1. Does a flood on 300 and on 4,000 edges stay within its goals, also if the leader is killed in its first epoch? On one machine the generator grew to 16 cores, and one run had no complete answer for two epochs.
2. How much more CPU do real edges of `global` cost the coordinators than replayed ones? One machine gave 1.6 to 5.1. And which share of the direct bytes do relays leave?
3. Are answers with relays as fresh as without them at 18,000 edges?
4. Does a returning member delay the answers of 4,000 edges? It was measured with 300.
