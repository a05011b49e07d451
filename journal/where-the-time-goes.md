# Where the time goes in `global`

## Question

Do three 8-core machines answer for the 100,000 edges of `global` within 2.5 s and 21 core-seconds an epoch, over the worldwide network, and which phase is furthest from its limit? One machine cannot tell: 21 coordinators and 300,000 connections then share its cores, memory and disk with the load, replication costs no network, and no machine can lose power alone.

## Method

- **Machines.** Virtual AMD EPYC machines with 8 cores and 32 GiB, with six shards and the control shard. Twelve 4-core machines [replayed](../docs/internals/loadgen.md#replay) epochs 3 and 4 of `global`, seed 1: 470 MB an epoch, on 300,000 connections. One more ran `loadgen check --profiles`, which prints every figure below.
- **Network.** Half of the edges had a round trip of 30 ms and 0.1% loss, a third 120 ms and 0.3%, and a sixth 250 ms and 1%. The coordinators were 2 ms apart.
- **What differs from the target.** The machines talk through a tunnel in user space, on one thread of their own cores. It carries 270 to 305 MB/s each way between idle machines, not 10 Gbit/s, and only with packets of 60,000 bytes, so a summary is one packet. Under load, the tunnel and the machine's supervisor take 1.3 to 1.5 cores, and the host withholds 2% to 15%. That leaves about 56 of a machine's 80 core-seconds.
- **Seal** is each edge's time in the simulation, without the sync of its spool.

## The limit

A machine leads 33,333 edges, with 157 MB and about 51 million entries. It receives 470 MB and sends 313 MB.

| Work, at the best rate measured in isolation | All edges | Half |
| --- | --- | --- |
| One read and one write for each edge, 31 µs | 1.0 core-s | 0.5 |
| Three synced copies, 2 ms/MB | 1.0 | 0.5 |
| AES of 783 MB | 0.3 | 0.15 |
| Decoding and adding, 35 ns an entry | 1.8 | 0.9 |
| **CPU before the answer, and that on 8 cores** | **4.1 core-s, 0.5 s** | **2.1, 0.26 s** |
| The same again for the regions' tables of history | 1.8 | 0.9 |
| **CPU of an epoch** | **5.9 core-s** | **3.0** |
| Receiving at 280 MB/s (at 10 Gbit/s) | **1.7 s** (0.4 s) | **0.84 s** (0.2 s) |
| A far edge whose packet is lost: 1.5 round trips. Those are 0.17% of the edges, and freshness counts 99.9%. | 0.4 s | 0.4 s |

The phases overlap, so the limit of freshness is the largest of these: 1.7 s here, and 0.5 s on the target's network.

## First table

**All 100,000 edges overload the three machines**, at f0204ceb and at fc6e76b1. At the latter, two of six epochs were fresh after 19.8 s and four not within 20 s. All six became complete, with exact totals. The machines used all 56 core-seconds and 22 GB, and the checker's scrapes timed out. The table is therefore of **the same roster with every second edge reporting**, at 58508bd9: 50,000 summaries and 238 MB an epoch, over five epochs, all exact.

| | Measured | Limit |
| --- | --- | --- |
| Freshness: median, worst | 2.09 s, 2.18 s | 0.84 s |
| CPU of a machine before 90% are merged | 6.0 to 7.6 core-s | 2.1 |
| CPU of a machine in an epoch | 33 to 48 core-s | 3.0 |
| Memory | 10 to 11.5 GB | |

| Seconds from the epoch's end until | Half | 90% | 99% | Last | Long tail |
| --- | --- | --- | --- | --- | --- |
| Sealed | 0.0002 | 0.0004 | 0.002 | 0.025 | 0.02 |
| Sent and read | 0.23 | 0.54 | 1.17 | 3.4 | 2.9 |
| Validated | 0.24 | 0.54 | 1.17 | 3.4 | 2.9 |
| Committed | 0.72 | 1.09 | 1.34 | 3.4 | 2.3 |
| Merged | 1.06 | 1.69 | 1.95 | 3.4 | 1.7 |
| A shard's answer is ready | 2.08 | 2.31 | | 2.4 | 0.1 |
| A shard has recorded history | 14.7 | 27.9 | | over 30 | |

| Single operations, ms | Typical | Slowest 1% |
| --- | --- | --- |
| Sync of the log | 3 | 52 |
| Commit of an entry | 159 | 972 |
| Round of the merge | 6 | 563 |
| A query's read barrier | 5 | 121 |

| Share of the three machines' cores | Computing | Network | Disk | Waiting |
| --- | --- | --- | --- | --- |
| Until 90% are merged (1.69 s) | 40% | 7% | 1% | 51% |
| The whole epoch | 41% | 4% | 4% | 52% |

*Waiting* includes the tunnel and the supervisor, about 15 points. The median summary waits 0.23 s for the network, 0.004 s for validation, 0.48 s for its commit and 0.34 s for the merge. The commit waits for the tunnel and not for the disk: a sync takes 3 ms of its 159.

**Why the last were last.** The last summaries were late already when they arrived, at 2.0 to 4.1 s, and each later phase added nothing to them. That is TCP's retransmission timeout after repeated loss. They are under 0.1%, so they do not set freshness. The last shard was another one in each epoch, with the same 39 to 41 MB and the same arrivals as the first, and merged up to 1.2 s later: its merge waited behind the other leader of its machine. History is last because it has more work than an epoch has time.

**Where the 39 core-seconds of an epoch go:** history on the leaders 12.1, flushes and compactions of its 560 MB 3.1, garbage collection 3.0, planning 2.5 and key lists 0.8, the merge 2.4, replication and apply about 3, validation 0.9, and reading and answering edges 1.6.

**The overload is a cliff.** Once history is an epoch late, that epoch has left the cache, and history and queries read, parse and merge it again in new memory: 11.4 and 9.3 core-seconds, with 2.8 GB of sums and 3.1 GB of summaries live. History's tables also add about 350 MB an epoch to the tunnel. Edges then time out after 15 s and reconnect.

## Second table

By 64ab4252, history has a budget and writes less, connections and the merge take less memory, and [costly rankings are shared](shared-rankings.md). 1% of the edges never report. **There are no relays**: a replayed edge has no unrounded counts to feed one, and 100,000 real edges need about 150 more cores.

**Three machines are still overloaded** (42779393), so the same fleet also ran on six, in twelve shards. Each column is one run of eight epochs, and every total was exact.

| | Three machines | Limit | Six machines | Limit |
| --- | --- | --- | --- | --- |
| Freshness: median, worst | Over 20 s | 1.7 s | 2.2 s, 2.7 s | 0.84 s |
| CPU of a machine before 90% are merged | 21 to 24 core-s | 4.1 | 3.5 to 6.7 | 2.1 |
| CPU of a machine in an epoch | 55 to 63 core-s on the busiest | 5.9 | 9 to 25, with a mean of 17 | 3.0 |
| Memory | 11 GB, rising to 20 | | 6.5 to 7.7 GB | |

The six machines' CPU is from the profiles, two minutes after the measured epochs. In those the busiest machine fell from 49 to 28 core-seconds, with the checker's polls, while history caught up with the start.

| Seconds until: half, 90%, last | Three machines | Six machines |
| --- | --- | --- |
| Sealed | 0.0002, 0.0004, 0.025 | The same |
| Sent and read | 0.58, 2.5, 12 | 0.30, 0.73, 4.9 |
| Validated | 0.72, 9.3, 18 | 0.32, 0.75, 4.9 |
| Committed | 1.4, 6.9, over 10 | 0.67, 1.34, 4.1 |
| Merged | 2.0, 4.8, 25 | 0.79, 1.57, 4.1 |
| A shard's answer is ready | 4.1, 5.5, never | 2.09, 2.32, 2.4 |
| A shard has recorded history | Over 30 | 4.3, 5.5, 5.9 |

Each figure is a median over the epochs, and a phase counts only the summaries that have reached it. A later phase can therefore show an earlier time, above all in the overload, where 70% to 91% did.

| Single operations: typical, slowest 1%, in ms | Three machines | Six machines |
| --- | --- | --- |
| Sync of the log | 7, 333 | 3, 54 |
| Commit of an entry | 764, 3,800 | 225, 995 |
| Round of the merge | 52, 4,100 | 11, 247 |
| `count`, with 500 clients | | 29, 431 |
| `top`, with 500 clients | | 33, 523 |

| Share of the cores until 90% are merged | Computing | Network | Disk | Waiting |
| --- | --- | --- | --- | --- |
| Three machines, 4.8 s | 47% | 10% | 2% | 41% |
| Six machines, 1.57 s | 35% | 7% | 2% | 56% |

**Why the last were last.** A slower machine. All twelve shards received 38 to 41 MB. Machine `e` took 8.9 core-seconds an epoch and `c` 22.8 for that same work. A shard of `e` was first in five of six epochs, and one of `c` or `f` last in five, 0.9 to 1.2 s later. The shards then wait until 2 s for their last edges, whose packets were lost.

**Where the 17 core-seconds go:** history 3.7, the merge 2.9, reading and validating 1.8, garbage collection 1.4, planning and key lists 1.2, replication and apply 1.5, replies to edges 0.7, and compactions 0.4.

**Replay against real edges.** On `global` with 2,000 edges, alternating on one 8-core machine, the leader took 3.5, 3.1 and 4.2 core-seconds an epoch with real edges, and 1.9, 2.3 and 2.2 with the replay: a ratio of 1.6 between the medians. The real edges crowded the same cores, and made the checker poll for 2.3 s instead of 0.2. Profiles of all three members without polls give 1.4. Planning differs most, 0.14 against 0.02, because replayed edges send no hints. So the six machines would take about 25 to 28 core-seconds each with real edges, and three would need 50 to 55, against a goal of 21.

## At the limits, on six machines

Each row is one run at 64ab4252, with 1% of the edges missing. A client sends a `top` or a `count` every 2 s. No answer in any of them had a wrong total.

| Case | Epochs | Freshness: median, worst, s | Busiest machine, core-s | Result |
| --- | --- | --- | --- | --- |
| 500 clients | 12 | 2.2, 3.0 | 37 to 52 | No query failed. Before [shared rankings](shared-rankings.md), the cluster stopped answering. |
| The same, and 2,750 edges with the largest site are silent for 40 s | 7 | 2.9, 4.9 | 48 to 54 | No query failed, and the backfill completed every epoch. The worst epochs followed the site's return. |
| A machine loses power 4 s into an epoch, and returns after 57 s; no clients | 10 | 2.5, 4.2 | 35 to 54 | Two elections, and every epoch complete. Two of its seven coordinators lost their unsynced writes. |
| `global-flood-all`, its first two flooded epochs repeated; no clients | 6 | 2.9, 3.0 | 39 to 51 | 587 MB an epoch, 1.24 times the calm bytes. |
| **A machine loses power under 500 clients** | 39 | 2.2 to 4.1 before; then none within 20 s | 62 to 66 | **The cluster did not recover in the 7 minutes that the clients continued**, although the machine returned after 91 s. 41% of all queries failed, and a machine reached 33 GB. |

In the last case the run was ended without an audit, so only its live answers were checked. No run has therefore lasted 100 epochs through all these faults.

**Why it does not recover.** An answer names every missing edge. While two shards are absent those are 17,500, and soon 75,000, so a fleet-wide query builds and encodes megabytes. On a machine of the *healthy* group, that took 8 of 29 core-seconds. Its shards then fall behind too, miss their timeouts, and lengthen the lists further. Reads of epochs that have left the cache add their merges. The queue of such queries counts them as cheap, and admits 512 at once in each coordinator. What is missing is a budget: charge a query for the gaps that it lists, and refuse it with a hint at `omit=missing`, or state a whole absent shard as one gap. Neither is built.

## What stood in the way after the second table

- **Three machines lack the CPU.** Twice the six machines' mean is 34 core-seconds, and the slowest virtual machine would need 46 to 50 of the 56 that it has. One late epoch then starts the cliff above. Dedicated cores and a real network may hold it, which was not measured.
- **Every entry is decoded three times** on the leader: to validate it, for the shard's tables, and for its region's history. Those three take 7.4 of the 17 core-seconds, against a limit of 1.8.
- **Half of the time to the answer is the commit and the last packets**, while the cores wait. Here that is the tunnel. On a real network it would be measured anew.
- **The fleet's top prefixes take up to 0.6 s more** after 99% are merged, typically 0.3, for the second round of their ranking.

## Third table

**Question.** History, the direct path and relays now take less CPU, answers abridge their missing edges, and queries have a CPU budget. Do three machines carry `global` with relays, and do they recover from a power loss under 500 clients, over 100 epochs?

**Three machines now carry the replay**, at 7abb32ea. 646 sites have relays, and bundle 90,154 of the 99,000 reporting edges. No checked total was wrong. The method differs from the above in these points:

- **The disks have 32 GiB**, so `retention` was 3m, and the build reported a disk of 2 TB to history's budget. That settled at a coarsening of 8, or 16 on a shard.
- **Two clusters ran at once**, with six 8-core load machines each. The first ran the 100 epochs below. The second ran this table, and its loss applied only to what the edges sent. The coordinators were 3 ms apart.
- **The replay file was simulated on 22 machines**, in 9 minutes. Each ran the whole planner, sealed its own sites, and exchanged the summaries after each epoch. That patch is not kept: nine tenths of its time was the planner and the arrivals, which every machine repeated.

Each column is one run, without clients. CPU includes the checker's polls.

| | Relays, 8 epochs | Limit | Direct, 6 epochs | Relays in `global-flood-all`, 12 epochs |
| --- | --- | --- | --- | --- |
| Received in an epoch, MB | 338 | | 476 | 556 |
| Freshness: median, worst, s | 2.0, 2.1 | 1.2 | 3.5, 4.6 | 3.1, 5.2 |
| CPU of each machine in an epoch, core-s | 18.5, 17.7, 14.7 | 3.6 | 32, 29, 25 | 33, 32, 27 |
| The same before 90% are merged | 4.5 to 4.8 | 2.3 | | |
| Memory, GB | 8.0 | | 9.5 | 13.0 |

The limit is the first one's with 0.72 of the bytes and entries, and a tenth of the reads and writes. In the flood only 5,400 edges stay in bundles. Another direct run, with history coarsened 256 times, took 5.5 s, at worst 7.0, and 38 to 52 core-seconds on its busiest machine, in the first two minutes after its start.

| Seconds until: half, 90%, last | Relays | Direct |
| --- | --- | --- |
| Sealed | 0.000, 0.000, 0.011 | The same |
| Sent and read | 0.36, 1.04, 2.8 | 0.38, 1.20, 8.5 |
| Validated | 0.42, 1.06, 2.8 | 0.40, 1.20, 8.5 |
| Committed | 0.60, 1.07, 2.8 | 0.87, 1.80, 8.5 |
| Merged | 0.85, 1.27, 2.8 | 1.01, 1.97, 8.5 |
| A shard's answer is ready | 1.90, 2.26, 2.4 | 2.61, 2.80, 2.8 |
| A shard has recorded history | 3.2, 3.7, 4.1 | 7.8, 8.4, 8.5 |

| Single operations: typical, slowest 1%, in ms | Relays | Direct |
| --- | --- | --- |
| Sync of the log | 3, 32 | 2, 31 |
| Commit of an entry | 68, 472 | 186, 1,006 |
| Round of the merge | 7, 410 | 4, 232 |

| Share of the cores, with relays | Computing | Network | Disk | Waiting |
| --- | --- | --- | --- | --- |
| Until 90% are merged, 1.27 s | 40% | 4% | 1% | 55% |
| The whole epoch | 18% | 2% | 1% | 80% |

**Why the last were last.** They arrived last. All shards received 55 to 57 MB, and in 35 of 48 cases a shard had merged 99% within 0.1 s of reading them. Machine `b` had the last shard in seven of eight epochs, and its host withheld the most CPU, up to 10 core-seconds in an epoch.

**Where the 15.9 profiled core-seconds go:** history 2.8, the merge 2.6, replication and apply 2.2, planning 1.8 and key lists 0.8, garbage collection 1.6, reading 1.0, validation 0.8, compactions 0.8, Go's scheduler 0.7, and replies 0.7. Of the 4.6 before 90% are merged, the merge has 2.1.

**Replay against real edges.** `bench/members/run.sh` ran `global` with 2,000 edges and relays on four 8-core machines, once each way. The three members took 1.9, 2.4, 2.4 and 5.1 times the CPU with real edges. Those edges overloaded their machine: in two runs that I read, answers took 2.5 and 4.9 s instead of 0.3, and the checker polled meanwhile. So these ratios are too high by an unknown part. The earlier 1.6 gives **27 core-seconds against the goal of 21**, 1.9 gives 31, and 2.4 gives 41.

**Disk.** `status` extrapolated 0.74 TB of history after 30 days and 1.6 TB after 13 months, at a coarsening of 8. The first cluster showed the same at first, and 0.56 and 1.2 TB later. A replay has no new keys and no sample rows, so these are too low; the [estimate from new keys](history-presampling.md#the-disk-of-global) is 2.3 TB without coarsening. The summaries of the default `retention` add 61 GB. The goal of 2 TB is therefore kept by coarsening, not at the same accuracy.

## 100 epochs through faults, on three machines

One run with relays, 1% of the edges missing, and 500 clients that each sent a query every 2 s. A machine that lost power was also cut off, so its peers got no reset. Two of its seven coordinators lost their unsynced writes. About every minute, an audit read 5 to 10 older epochs, which adds about 10 core-seconds to one epoch. Hosts withheld up to 24 of a machine's 80 core-seconds.

| Epochs | Count | Freshness: median, worst, s | Busiest machine, core-s | Memory, GB |
| --- | --- | --- | --- | --- |
| No fault | 64 | 1.7, 2.9 | 23 to 36 | 12.9 |
| `b` is down for 90 s | 9 | 2.4, 8.3 | 36 to 61 | 15.4 |
| It catches up, and leads again after 40 s | 6 | 2.4, 5.4 | 37 to 54 | 14.0 |
| 2,876 edges with the largest site are silent for 60 s; freshness of the others | 6 | 2.1, 2.9 | 33 to 43 | 13.6 |
| They backfill | 3 | 1.7, 2.9 | 36 to 57 | 16.3 |
| `a`, which also leads the control shard, is down for 59 s | 6 | 3.3, 9.0 | 30 to 65 | 15.8 |
| It catches up, and leads again after 35 s | 6 | 2.4, 4.6 | 36 to 57 | 13.8 |
| **All** | 100 | 1.9, with a p99 of 8.3; 82 within 2.5 | | |

- **The cluster recovered each time, under the clients.** The first epoch after a power loss took 8.3 and 9.0 s, the second 6.1 and 4.6 s, and all others of the outages at most 3.9 s.
- **None of 250,000 queries failed.** The median was 16 ms, the p99 1.6 s and the worst 6.1 s. Clients retry at another coordinator: until the 88th epoch, the processes that were still running had answered 7 requests with 429 and 3,866 with 503, beside 161,608 with 200.
- **No answer had a wrong total.** The checker compared each epoch's live answers with the truth. The audits compared both measures and both directions of all 100 epochs before their retention ended.
- **Five answers lacked whole shards**, and named them as `shard_unreachable`. Three coincided with a power loss or a change of leader, one with the site's backfill, and one was an audit in the flood, with no fault. The last two probably timed out while a leader merged an older epoch again.

All 21 coordinators were also killed and restarted at once under load. With relays, CPU was back to normal in the third epoch. Without them, the machines stayed at 35 to 58 core-seconds for the 100 s that I watched, and were normal after three minutes.

## Fourth table

**Question.** After [the changes for a machine's loss](new-leader-work.md), do the three machines stay within 2.5 s, and within 5 s with a machine down, over 100 epochs?

One run at 4c958c7d, as in the previous section, with seed 39401 and losses in both directions. The build started to coarsen history at 0.2% of its budget instead of 5%, and settled at 8 to 16 times. One coordinator of each machine lost its unsynced writes. Hosts withheld up to 29 core-seconds of a machine in the first 15 epochs, and up to 12 afterwards.

| Epochs | Count | Freshness: median, worst, s | Busiest machine, core-s | Memory, GB |
| --- | --- | --- | --- | --- |
| No fault | 46 | 2.3, 3.8 | 29 to 40 | 10.3 |
| `b` loses power 4 s into an epoch, for 96 s | 10 | 2.6, 4.1 | 37 to 58 | 11.1 |
| It catches up | 6 | 3.1, 3.8 | 40 to 50 | 12.1 |
| 2,876 edges with the largest site are silent for 60 s; freshness of the others | 6 | 2.7, 3.5 | 28 to 42 | 11.6 |
| They backfill | 3 | 2.3, 2.8 | 37 to 55 | 12.2 |
| `a`, with the control shard, the same for 70 s | 8 | 2.7, 4.6 | 38 to 57 | 12.3 |
| It catches up | 7 | 4.5, and two over 20 | 37 to 59 | 12.9 |
| `b` loses power at a boundary, for 70 s | 8 | 2.6, 9.5 | 40 to 59 | 12.2 |
| It catches up | 6 | 3.5, 3.9 | 42 to 52 | 12.5 |

- **A loss within an epoch now meets the 5 s**, where it took 8.3 and 9.0. A loss at a boundary does not, and neither does the calm goal: 29 of the 46 epochs were within 2.5 s. The calm median is 0.6 s above the previous run's, on other machines and with more loss.
- **The two epochs over 20 s** were [a wrong change](new-leader-work.md#a-wrong-change). Another client had them after 5.2 and 2.7 s. The next took 9.2 s, just after two leaders had returned.
- **None of 250,000 queries failed.** The median was 16 ms, the p99 2.0 s and the worst 13 s.
- **No total was wrong** in the live answers of all 100 epochs. Both measures and both directions were audited in the last 50. The audits of the first 50 ran on too slow a machine, and came after their retention.
- **Two of the 100 recorded live answers lacked a shard**, each a second after a power loss.

**Against the goal of 21 core-seconds.** Without clients, five epochs of an earlier run took 20 to 24 on the busiest machine, and 20 on average. [Real edges take 1.3 to 1.7 times as much](separate-machines.md#real-edges-against-their-replay), so `global` needs **about 26 to 34** on the average machine. Relays leave 0.71 of the bytes. 400,000 edges on twelve machines were not run.

## What to attack next

1. **A loss at a boundary, and a machine without spare cores.** [The journal of the failover](new-leader-work.md#what-is-left) has the causes.
2. **Planning and key lists.** With real hints a leader plans about 11 times an epoch. The shards' statistics travel as JSON.
3. **Three decodings of each entry**: validation, the merge and history take 6.2 core-seconds against a limit of 2.6.
4. **Queries.** 250 a second take about 10 core-seconds of each machine, most of it in HTTP, gRPC and the six calls of each query.
5. **Relays in a flood**, where 94% of the bundled edges fall back to their own summaries, and CPU rises 1.8 times.
6. **The fleet's customers in history.** Every shard stores its own table of them, and these alone exceed a shard's default budget on a 2 TB disk.

## Wrong guesses

- The first full run reported wrong totals. Four load machines had computed another first epoch than the checker, and so replayed the other of the two epochs. The checker was right to refuse them.
- The checker's scrapes timed out under overload, and loaded the cluster besides, because `/metrics` queries every shard. It now asks for `process_only`.
- A full-size run looked cheap to prepare. It takes 100 core-minutes, and needed over 20 GB until the simulation stopped retaining each edge's flows.
- The third table's first run looked as good as its last, at 1.9 s and 17 to 19 core-seconds on the busiest machine, but history had coarsened 256 times to fit the small disks, although `history_bytes` was set. It was discarded. At 8 times the CPU turned out to be the same.
- The checker printed 0 for history's disk in every cluster with a control shard, because that shard describes no history. It now skips it.
