# Freshness: what the coordinator does at a boundary

## Problem and roofline

All of an epoch's summaries arrive within about 0.3 s, and the answer is due within 1 s. At 4,000 edges they are 14.5 MB. The CPU figures are per epoch, from a profile of the leader on a shared 32-core AMD EPYC virtual machine.

| Step | Floor | Basis |
| --- | --- | --- |
| Network: 14.5 MB in, 29 MB out to two followers | 23 ms at 10 Gbit/s, 230 ms at 1 Gbit/s | Arithmetic |
| Sync on a majority | 30 ms | A plain write and sync of 25 MB took 50 to 54 ms ([replica-storage.md](replica-storage.md)). |
| Reading 4,000 TLS streams | 0.2 core-s | Profile |
| Validating every entry | 0.17 core-s | Profile |
| Merging three dimensions | 0.41 to 0.48 core-s, before the work in [merge-speed.md](merge-speed.md) | Benchmark |
| Writing 4,000 acknowledgements, and plans | 0.2 core-s | Profile; not needed for the answer |

The leader needs about 0.8 core-s before it can answer, or 0.2 s on four cores. The steps overlap with the arrivals, so the floor is the last arrival plus one commit and one merge round: about 0.4 s. The bottleneck is CPU time, not the network or the disk. Followers skip the first two CPU steps.

## Results on separate machines

Three 4-core virtual machines, TLS, 4,000 edges. Each row includes every earlier one, and work in other packages.

| Version | Freshness |
| --- | --- |
| Merging in rounds, by ranges of keys, edges on 20 machines | 0.9 to 1.2 s |
| One processor kept free, edges on 100 machines | 0.57 to 1.05 s, and 1.15 to 1.4 s in the first epochs |
| Collecting before the boundary | 0.59 to 1.01 s |
| Heap reserve, checkpoints, pacing, and a merge that allocates less | 0.44 to 0.79 s |

One shard of 19,000 edges, the most that 20,000 file descriptors allow, took 1.12 to 1.55 s on 8 cores and 1.50 to 2.09 s on 4. That run preceded the pacing and the later start of planning.

100,000 edges on 8 shards of 4-core coordinators took 1.28 to 1.52 s, with the edges' spools in memory. Arrivals ended by 0.75 to 1 s. The rest is a backlog of CPU work: a leader spent 0.9 to 1.0 s an epoch in merge rounds while it also read and validated, and a follower 0.55 s.

## Steps without a separate measurement

- **Merge by ranges of keys.** Every snapshot hashed and sorted the previous tables of the fleet and of all regions again. That was 1.3 s of a 1.7 s freshness.
- **Merge in rounds.** Each query of an incomplete epoch started a merge, so polling clients multiplied the work. See [epoch-cache.md](epoch-cache.md).
- **Keep one processor free.** While every processor is busy, the Go runtime polls the network only every 10 ms, and a commit has several hops. Package `parallel` limits validation and merging together to all processors but one.

## Page faults

System time equalled user time, and the first epochs were the slowest. `perf` put 26% of all coordinator CPU time in the kernel's clearing of new pages, at over 10 µs each. The host takes free pages back from these virtual machines, so the first touch of a page also faults in the host. The leader allocated 1 GB an epoch and a follower 0.5 GB, and the runtime returned part of that between boundaries.

| Option | Outcome |
| --- | --- |
| Collect 3 s before the boundary | Kept, but not enough: it frees pages, and does not keep them resident. |
| `GODEBUG=madvdontneed=0` | Not tried. A Go program cannot set it for itself, and it does nothing for the first epochs. |
| `GOGC=off` with a memory limit | Not tried. The scavenger's goal follows the heap in use whatever the limit, and every machine would need its own value. |
| Touch a reserve, free it, and raise the collector's percentage | Chosen. |

The first reserve was 128 KiB for each enrolled edge, renewed whenever any of it was missing. That was too eager, twice:

- At 12,500 edges a follower uses 52 KB an edge. The runtime released the rest, and renewing it cost a second collection and 2.5 core-s in an epoch. The reserve is now 96 KiB, renewed below half.
- Sizing by the roster made 24 idle coordinators with 100,000 enrolled edges hold 1.7 GB each. It now follows the connected edges, which connect at least one epoch before their first full summary.

A collection is costly in itself, because gRPC keeps five goroutines for each connection: scanning 62,000 stacks was 40% of it. There is usually one an epoch.

## Each change by itself

Each row lacks one change. There were three alternating runs of four epochs, with 4,000 edges and 200 clients at 10 queries a second each. Edges, clients and coordinators shared one machine with other jobs, at a load average of 38 to 104.

| Variant | Page faults in an epoch's first second, thousands | Worst freshness, s | Query p99, ms |
| --- | --- | --- | --- |
| All changes | 10, 19, 17 | 1.51, 0.98, 0.90 | 136, 109, 107 |
| No heap reserve | 34, 34, 49 | 1.55, 1.14, 1.11 | 193, 102, 135 |
| No [checkpoint](replica-storage.md#checkpoints) | 40, 24, 21 | 1.04, 1.00, 1.37 | 162, 147, 105 |
| No [pacing](ingest-fan-in.md#pacing-what-goes-to-every-edge) | 12, 21, 16 | 1.17, 1.22, 0.94 | 211, 180, 81 |
| Reads [skip no commands](read-barrier.md) | 20, 26, 21 | 1.00, 1.10, 1.09 | 103, 128, 116 |
| No [tables prepared](epoch-cache.md#when-the-default-epoch-switches) | 33, 22, 22 | 1.30, 0.91, 1.37 | 133, 90, 825 |

Only the page faults are resolved: the reserve removes over half. The times are dominated by the other jobs, so no change has a measured gain in time by itself. The evidence for them is the combined result on separate machines, and the traces that showed each wait. Skipping commands cannot show here, because on loopback a follower never lags.

## Planning was waiting, not working

At 19,000 edges a plan took 0.12 s on average and over 1 s at worst. The guess was work per edge outside the solver. A profile at 12,500 edges showed 50 ms of CPU time for a plan that took 240 ms. Planning started a fixed 1 s after the boundary, which in a large shard is the middle of ingest. Planning, history and the region totals now wait until the epoch is merged, or for 3 s.

## Left

- The leader decodes a summary to validate it and again to merge it. Keeping the decoded entries would take 48 bytes each, or over 300 MB an epoch, and followers could not use them.
- An epoch with one silent edge becomes the default only at its 3 s deadline. A query that names it is as fresh as ever.
