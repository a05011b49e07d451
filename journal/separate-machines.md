# Edges and coordinators on separate machines

## Questions

On one 32-core machine the simulated edges take the cores that the coordinators need, exactly at the boundary. That has left four questions open.

1. Does a flood on 300 and on 4,000 edges stay within its goals, also if the leader is killed in its first epoch? On one machine the generator grew to 16 cores, and one run had no complete answer for two epochs.
2. How much more CPU do real edges of `global` cost the coordinators than replayed ones? One machine gave 1.6 to 5.1. And which share of the direct bytes do relays leave?
3. Are answers with relays as fresh as without them at 18,000 edges?
4. Does a returning member delay the answers of 4,000 edges? It was measured with 300.

## Method

Three coordinator machines had 4 virtual AMD EPYC cores each, 2 ms from each other and from the edges. `loadgen` ran on 8-core machines, with its spools in memory, and `loadgen check` on one more. The build is 37483f50 unless stated. Each run had a new seed, apart from the replayed fleet's. Hosts withheld from 0 to over 30% of a machine, and that changed within minutes. A stalled machine's edges report `paused`, and the epoch then never reaches 99.9%. **Every total was exact over the covered edges in every run**, also in those.

## The flood

`flood-all`, with 300 edges on six machines and 4,000 on eleven. Each figure is the worst of four flooded epochs, against the mean before them. The kill is 5 s into the flood. CPU and memory are the busiest machine's, and include the checker's polls.

| | Goal | 300 | 300, leader killed | 4,000 | 4,000, leader killed |
| --- | --- | --- | --- | --- | --- |
| Uplink, times | 1.6 | 1.48, 1.49, 1.49 | 1.48 each | 1.45, 1.47, 1.45 | 1.45 each |
| Memory, times | 2.2 | 1.6, 1.5, 1.7 | 1.7, 1.7, 1.6 | 2.1, 1.6, 2.0 | 1.8, **2.3**, **2.5** |
| CPU, times | 2.5 | 2.1, 1.8, **2.7** | 2.5, **3.4**, 2.4 | **2.7**, 1.2, 1.8 | 1.1, **2.7**, **3.6** |
| Freshness of the first epoch, s | 2.5 | 2.1, 0.7, 1.0 | 1.9, 0.7, 1.4 | 1.9, 0.9, 1.4 | 0.8, 0.9, 1.6 |
| Of the later ones, s | 2 | 2.0, 1.4, **2.3** | 1.4, 1.6, 1.1 | 1.4, 0.9, **3.6** | 0.8, 0.9, **3.0** |
| Elections | 0 | 0 | The one | 0 | The one |

With a kill, the worst CPU is the new leader's first epoch, which also merges the previous one and restores its planner. The ratio of 1.1 had a disturbed baseline. Of the six epochs over 2 s, four arrived late from the generator. In the other two, of one run, the commit took 2 s.

**The generator needs more cores than it seemed.** With 300 edges on two 4-core machines, every flooded epoch took 2.4 to 4.1 s, all of it before the summaries were sent: 150 edges sealed their full tables on four cores. With 4,000 on six machines, one of which lost 30% to its host, up to 217 edges were `paused` in three of four flooded epochs, in both finished runs.

## Real edges against their replay

`global` with 10,000 edges, of which 100 never report, in one shard. Real edges and their relays ran on nine machines. The figures are core-seconds an epoch of all three members, over six epochs, and the three kinds of run alternated.

| | Runs | Ratio |
| --- | --- | --- |
| Real edges with relays | 10.7, 10.4, 9.1 | |
| Their replay | 6.5, 6.1, 5.9 | **1.63, 1.70, 1.55** |
| The same two over six further epochs, without the checker | 11.5, 9.7, 8.9; and 6.7, 5.9, 6.2 | 1.70, 1.64, 1.44 |
| Real edges without relays | 12.5, 11.6, 10.5 | |
| Real edges and replay with the cheaper planner of 3d4f2c7d, and history coarsened 256 times | 13.5, 7.4, 7.1; and 4.9, 5.8, 5.6 | 2.8, 1.28, 1.27 |

Planning is over half of the difference: 1.8 to 2.1 core-seconds against 0.2, because replayed edges send no hints. Sample rows, plans and lists that are sent, and the collector are most of the rest. In the run with 2.8, edges stalled, and the checker polled for 20 s in two epochs. The next run had two such epochs too, and the last none.

**Relays leave 0.66, 0.68 and 0.66 of the direct bytes**, against a goal of 0.72: 36.4 to 37.4 MB an epoch instead of 55.0, with sample rows. At 100,000 edges, the replay has 0.71. The median freshness was 2.1, 2.1 and 1.7 s with relays, and 1.7, 1.3 and 1.2 s without.

A wrong guess: that three machines could host these edges. They take about 200 core-seconds an epoch, and consecutive slices are uneven, since the last ninth has the small sites, which sample most. 100,000 real edges would take several hundred cores, and were not run.

## Relays at 18,000 edges

`steady` in three shards, with relays and direct edges in turn. Each cell is the median and the worst freshness of six epochs, in seconds.

| Machines for the edges | Direct | Relays |
| --- | --- | --- |
| 6 | 1.51, 2.0 | 1.27, 2.0 |
| 6 | 0.87, 2.7 | 1.21, 1.6 |
| 6 | 0.83, 1.6 | Up to 1,424 edges `paused` |
| 5 | Up to 1,805 edges `paused` | 4.9, 8.1 |
| 11, at 3d4f2c7d | 0.84, 1.2 | 1.05, 2.1 |
| 11, at 3d4f2c7d | 1.94, 4.7 | 1.39, 4.4 |

**The goal of no worse is not met**: the undisturbed direct runs take 0.85 s, and the best with relays 1.05 to 1.27. Relays shared their machines with 1,600 or more edges, whose feeds are encoded at the boundary, so real sites may do better. Relays left 0.26 of the bytes, and 0.7 of the busiest machine's CPU.

## A returning member

4,000 edges of `steady` on two 4-core machines. As in [`bench/member-faults`](returning-member.md#measurements), the state is 5,000 MiB of filler, and the member returns with a disk that lacks a tenth of it and everything that the cluster has stored.

| | Runs |
| --- | --- |
| Sent, of 5.44 GB | 712, 707 and 705 MB |
| Until the installation, s | 99, 71, 73 |
| Worst freshness before, s | 1.7, 1.2, 1.9 |
| Worst freshness meanwhile, s | 1.6, 1.1, **over 20** |

In the third run the returning member had been the leader. Its edges' machine then ran at 31 of 40 core-seconds, and up to 20 edges were `paused` for three epochs. The member's old disk has no roster, so it refused every edge once an epoch: 8 MB of handshakes, which a member with a two-day-old roster would not cause. The leader's CPU rose from 2.5 to about 8 core-seconds an epoch.

## A long outage

History [caught up at 36 times real time](one-summary-path.md#figures) before it had a disk budget and presampling. Does it still reach 25? That takes one idle 32-core machine.

At 4c958c7d, `go run ./bench/outage -seed 39201 -outage 90m` healed 539 epochs in 127 s, or **42.5 times real time**, with exact totals in 222 ranges. Live answers took at most 0.26 s, and no edge led by more than 8 epochs. That is one run, with coordinators of 8 cores. The disk was too small for six hours, and the build reported 2 TB to history's budget.
