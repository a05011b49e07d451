# Batched pulls

## Problem

In an incident many people drill down at once. With 50 users who each sent one fleet-wide pull every 10 s to 4,000 edges, 38 of 250 pulls were complete. Three limits refused the rest: 1.5 rounds a second in a coordinator, and on a hot edge 60 MiB of samples and 64 KiB of replies a second, which are 5 and 3.5 pulls.

## Decisions

- **A batch is in the transport.** Each query keeps its own request, reply, digest check and cache entry, so no bound or rule of coverage changes, and an edge of an earlier release answers the same requests one by one. A range is never batched, since an edge replies to a batch at once.
- **A follower asks through its leader** for the edges that it does not reach. Repeating the whole round at the leader would double the work for as long as one edge is dead.
- **The edge tests the filter on its packed records.**

## Question for several machines

On one 32-core machine the simulated edges count for 21 to 26 cores, and the live answer is 0.7 to 1.5 s later under the pulls. Is it later if the coordinators have their own cores? And does the [budget of queries](query-budget.md) protect it there, where a third of a machine is what it says?

## Results

`bench/peak -edges 4000 -users 50`, on `steady`, with the users spread over three coordinators. Half of the pulls filter by a customer, and half by a range of ports that matches most packets. Each row is one run of 250 pulls.

| Machines | Version | Complete | Median, p99, s | Freshness without pulls, s | With them |
| --- | --- | --- | --- | --- | --- |
| One of 32 cores | Before | 225 | 0.73, 2.8 | 0.56 to 0.61 | 0.66 to 1.49 |
| | After | 250 | 0.57, 1.7 | 0.50 to 0.51 | 1.25 to 1.50 |
| | After, another seed, on a contended host | 250 | 0.94, 3.4 | 0.59 to 0.60 | 1.14 to 2.08 |
| Three of 4 cores, and eight of 8 for the edges | After | 250 | 0.52, 1.8 | 0.21 to 0.36 | 0.32 to 0.61 |
| | After, again | 250 | 0.35, 1.3 | 0.35 to 0.41 | 0.26 to 0.35 |

With their own cores, the coordinators answer about as early as without pulls: the median freshness is 0.34 s over ten epochs, against 0.36 s over four. This benchmark is milder than the one that completed 38 of 250, since the earlier code completes 225 of it.

On one machine, the coordinators took 14 to 19 core-seconds an epoch both before and after, for a ninth more pulls. With users spread over three coordinators few rounds wait together, so most of the gain is from the higher limits, and the batches bound the messages that those permit. The changes were not measured apart.

The edges' counting is the cost: about 4 core-seconds for each pull. On a hot edge's epoch, a pull for one customer now takes 6 ms, and one that matches most packets still 60 ms, of which the hash table and the keys are half.

## Not built: skipping edges by their summary

A summary is rounded, so the absence of a customer from it does not show that the edge has no such sample. Skipping those edges would make a small customer's count too low in a complete answer. It is valid only for a table that rounded nothing, or with a list of the present customers in each summary, which would cost uplink in every epoch. The edge's own test of its records saves most of the same work.
