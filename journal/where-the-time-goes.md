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

## Wrong guesses

- The first full run reported wrong totals. Four load machines had computed another first epoch than the checker, and so replayed the other of the two epochs. The checker was right to refuse them.
- A full-size run looked cheap to prepare. It takes 100 core-minutes, and needed over 20 GB until the simulation stopped retaining each edge's flows.
