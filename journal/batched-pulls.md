# Batched pulls

## Problem

In an incident many people drill down at once. With 50 users who each sent one fleet-wide pull every 10 s to 4,000 edges, 38 of 250 pulls were complete. Three limits refused the rest: 1.5 rounds a second in a coordinator, and on a hot edge 60 MiB of samples and 64 KiB of replies a second, which are 5 and 3.5 pulls.

## Decisions

- **A batch is in the transport.** Each query keeps its own request, reply, digest check and cache entry, so no bound or rule of coverage changes, and an edge of an earlier release answers the same requests one by one. A range is never batched, since an edge replies to a batch at once.
- **A follower asks through its leader** for the edges that it does not reach. Repeating the whole round at the leader would double the work for as long as one edge is dead.
- **The edge tests the filter on its packed records.**

## Question for several machines

On one 32-core machine the simulated edges count for 21 to 26 cores, and the live answer is 0.7 to 1.5 s later under the pulls. Is it later if the coordinators have their own cores? And does the [budget of queries](query-budget.md) protect it there, where a third of a machine is what it says?
