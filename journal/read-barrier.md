# Linearizable reads within 20 ms

## Problem

With 200 clients on three 4-core machines, queries had a p50 of 12 ms and a p99 of 96 to 100 ms at 10 queries a second each. Back to back they had 18 to 21 ms and 53 to 57 ms. A query's own work is 0.1 ms, so I expected merging of regions on first use, or garbage collection. Execution traces showed that nearly all of the time was in the read barrier. A round trip between these machines takes 2 to 4 ms, through tunnels that share their cores.

| Barrier | Mean | p90 in mid-epoch | p90 in the first 0.3 s of an epoch |
| --- | --- | --- | --- |
| Leader | 8 ms | 6 to 10 ms | 48 to 57 ms |
| Follower | 16 ms | 15 to 25 ms | 172 to 223 ms |

There were three causes. A follower's read took two round trips. A read also waited for the round in flight. And at a boundary the follower, half idle, waited for log entries that held the new epoch, while its clients asked about the one before.

## Options

| Option | Outcome |
| --- | --- |
| Leases | Rejected. They assume that clocks run, which a suspended virtual machine breaks, and followers would need leases that delay writes. |
| Answer a complete epoch without a barrier, if one succeeded lately | Rejected. It would need 0.5 s of staleness to cover a boundary. For that long a coordinator without a quorum would answer, and could miss an identity conflict. |
| Ask the leader for its applied revision of the epoch | Rejected. A follower can apply an entry before the leader does, so two reads could go backwards unless the leader ran a barrier of its own. |
| The leader alone confirms a follower's read | Chosen |
| Several rounds in flight | Chosen |
| Skip the commands that cannot affect the read | Chosen |

## Why each is safe

**Two of three.** A follower sends its request after its read has begun, to the member that it takes for the leader, so its term is then no higher than that member's. That member replies while it still leads. Any leader elected before the read began had the vote of one of the two, which would have raised that one's term. So none exists, and the commit index covers every acknowledged command. With five voters, or a learner, Raft's heartbeat round still runs. My first draft sent the follower's term along; the argument shows that it is not needed.

**Rounds.** A read belongs to the first round that starts after it, and the reply to that round or any later one confirms it. A retry is therefore simply a new round, and a late reply to an old one still counts.

**Ranks.** A command's rank is the lowest epoch that it can change. The request carries the reader's applied index, and the reply the lowest rank from there to the commit index. A read of a lower epoch would see the same data after those entries as before them. The leader has to compute this, because the follower may not have the entries yet. Anything unknown has rank 0: a compacted entry, one loaded at start, a change of membership or of the catalog.

The default epoch is now chosen before the barrier, from the replica's own state. That choice was never linearizable, since each replica merges at its own pace.

The simulation gives commands four ranks, and a third of its reads skip some. It fails at once if the comparison is off by one. Its random schedules did not fail when I let two of five members confirm a read, so a script covers that.

## Each change by itself

`BenchmarkReadBarrier`: 200 readers on a follower during bursts, on loopback, three alternating runs on a busy machine.

| Variant | Reads/s | p50, ms |
| --- | --- | --- |
| Two round trips, one round in flight | 71,000, 46,000, 47,000 | 2.2, 3.5, 2.7 |
| One round trip | 93,000, 58,000, 81,000 | 1.8, 2.7, 1.2 |
| And three rounds in flight | 55,000, 61,000, 62,000 | 2.8, 1.8, 1.8 |

Further rounds gain nothing where the round trip is short and the processors are busy. They are for a real network, where a read otherwise waits half a round trip on average before its own starts. [coordinator-speed.md](coordinator-speed.md#each-change-by-itself) has a run without the ranks, which resolved nothing. On separate machines they removed the follower's wait of 200 ms from the traces.

## Result

On the three machines, with all three changes:

| Clients | Before: p50, p99 | After |
| --- | --- | --- |
| 10 queries a second each | 12 to 13 ms, 96 to 100 ms | 4.4 to 4.8 ms, 44 to 47 ms |
| Back to back | 18 to 21 ms, 53 to 57 ms; 9,500 a second | 11 to 13 ms, 33 to 37 ms; 14,700 a second |

The goal of 20 ms is missed. Inside the coordinators, 97.9 to 98.7% of top queries took under 20 ms. The barrier's p90 is 1 to 8 ms for most of an epoch, and 10 to 34 ms from 0.1 to 0.4 s after the boundary. Few goroutines wait to run then, so the round trip itself has probably slowed, behind 43 MB of summaries and log entries in the same tunnels. A read that contacts a quorum cannot avoid that.

## The network's share

To test that guess, a probe sent an ICMP echo every 5 ms between the coordinators, beside 200 clients at 10 queries a second. These were other machines, with steal time on two of the three. A log entry's size limit alternated, for 4 epochs each.

| Entry size | Echo from each follower, p99 | The same, p50 in an epoch's first 0.5 s | Top-100, p99 | Freshness |
| --- | --- | --- | --- | --- |
| 1 MiB | 22 and 39 ms | 8 and 20 ms | 130 ms | 0.50 to 0.70 s |
| 128 KiB | 20 and 30 ms | 5 and 8 ms | 71 ms | 0.61 to 0.69 s |
| 1 MiB | 26 and 50 ms | 8 and 20 ms | 89 ms | 0.50 to 0.55 s |
| 128 KiB | 17 and 30 ms | 5 and 12 ms | 73 ms | 0.59 to 0.65 s |

The kernel's own reply takes longer than the goal, so no read with a quorum can meet it there. Smaller entries put less in the tunnel's queue, but cost 0.1 s of freshness and would limit a large shard's throughput. The limit stayed at 1 MiB.

Before its worst machine was replaced, that cluster gave 237 ms, 370 ms with the previous commit, and 99 ms, depending on which machine led. Freshness reached 1.3 s.

On loopback, with the coordinators, edges and clients pinned to separate cores, one run had a p99 of 6 ms at 10 queries a second, and 26 to 29 ms at 36,000 queries a second back to back. A follower then used 2.3 of its 4 cores, so the 12 cores of the clients may have been the limit.
