# What the fixes after 069217c1 cost

The fixes up to 9ca4aebe touched the paths of packets, summaries and queries. Only the NetFlow decoder was slower in every session of measurement: by 14% alone, and by 21% beside other benchmarks. It has since been [brought back](#netflow-after-its-optimization) to the speed of 069217c1.

## Method

Both commits ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores: three sessions of three runs each, without a warm-up. To save time, the benchmarks of a run ran at once, each pinned to its own cores with `taskset`. They shared caches and memory bandwidth, and the host had other tenants. Runs of one commit often differ by 20% or more, so these tables cannot show a change of 10%.

A cell is the median of the runs, with their range; no run is left out. Where a command repeats its own measurement, a run's figure is its median. The ratio is that of the medians, and is bold above 1.10.

| Cases | Command |
| --- | --- |
| Decoders | `go test -run - -bench 'Record$'` in `internal/edge/input/netflow` and `sflow` |
| Hot edge, the calls of an embedded worker | `go run ./bench/datapath hot`, with 3 or 5 rounds |
| Names in code font | `go test -run - -bench NAME` in the benchmark's package, for 0.5 to 3 s; `Plan` with one shard |
| Validation, merging, scan, top | `go run ./bench/merge -edges N`, with 3 or 5 epochs |
| Writing history | The same with `-history` |
| Backlog | `go run ./bench/outage -outage 30m`, with `-edges 100 -cores 2` and `-edges 1000 -cores 4` |

`bench/merge` and `bench/outage` replayed the same summaries for both commits, which 069217c1 had sealed.

## Packets

| Case | Unit | Runs | 069217c1 | 9ca4aebe | Ratio |
| --- | --- | --- | --- | --- | --- |
| NetFlow 9, a datagram of 24 records | µs | 9 | 4.46 (4.09 to 5.68) | 5.42 (4.96 to 6.8) | **1.21** |
| sFlow, a datagram of 7 samples | µs | 3 | 4.18 (4.05 to 4.57) | 4.27 (4.25 to 4.37) | 1.02 |
| Hot edge, batches of 64 | % of a core | 6 | 1.73 (1.62 to 2.62) | 2 (1.7 to 2.65) | **1.16** |
| Hot edge, batches of 256 | % of a core | 6 | 1.8 (1.6 to 2.85) | 1.87 (1.67 to 2.44) | 1.04 |
| Hot edge, batches of 1 | % of a core | 6 | 11.1 (10.2 to 13.9) | 12.7 (11.2 to 15.1) | **1.14** |
| Control: only reading each frame's length | % of a core | 6 | 0.396 (0.38 to 0.442) | 0.446 (0.409 to 0.679) | **1.13** |
| `SampledFrame/keyed/rank_bits=4` | ns | 3 | 57.1 (55.2 to 59.5) | 56.7 (54.4 to 58.9) | 0.99 |
| `SampledFrame/keyed/rank_bits=20` | ns | 3 | 56 (55.8 to 60.4) | 55.9 (54.1 to 56.3) | 1.00 |
| `SampledFrame/count/rank_bits=4` | ns | 3 | 161 (140 to 165) | 144 (135 to 164) | 0.89 |
| `SampledFrame/count/rank_bits=20` | ns | 3 | 179 (156 to 189) | 186 (162 to 186) | 1.04 |
| `Select/batch=32/weight=8` | ns | 3 | 41 (38.4 to 41.5) | 40.3 (36.6 to 46.4) | 0.98 |
| `Select/batch=32/weight=64` | ns | 3 | 11.8 (11.7 to 11.9) | 12.3 (11.4 to 12.5) | 1.04 |
| `HotEpoch/without_memory` | ms | 3 | 44.2 (42 to 44.9) | 46.1 (40.5 to 50.8) | 1.04 |
| `HotEpoch/with_memory` | ms | 3 | 62.2 (59.4 to 70.4) | 64 (61 to 74.3) | 1.03 |

**NetFlow** takes 24 to 40 ns more for each record. It was slower in eight of these nine pairs of runs, and in five of the seven [repeated ones](#the-suspects-alone). The probable cause is c26e84d4, which matches rates by scope, with 686264c1: a CPU profile shows the new `updateQuery` and a longer `chooseRate`, both on the path of each record. That profile, from a loaded Xeon machine, had a difference of only 4% in all, so it does not explain the whole. The commits were not bisected. The code decides which rate a record gets, so no quick change was tried.

**The hot edge** is probably not slower. Its control, which runs no code of the product, moved by as much. The packages `meter` and `sampler` have not changed, and `packet` and `sketch` by twelve lines. With batches of 64, 9ca4aebe was slower in all three pairs of one session, and faster in two of three of the next.

## Summaries and plans

| Case | Unit | Runs | 069217c1 | 9ca4aebe | Ratio |
| --- | --- | --- | --- | --- | --- |
| `Seal/quiet` | µs | 3 | 174 (172 to 178) | 175 (159 to 176) | 1.00 |
| `Seal/hot` | ms | 3 | 5.59 (5.56 to 5.8) | 6.04 (5.14 to 6.71) | 1.08 |
| `SealWithList/quiet/plain` | µs | 6 | 292 (274 to 346) | 282 (247 to 322) | 0.96 |
| `SealWithList/quiet/listed` | µs | 6 | 765 (692 to 904) | 820 (716 to 968) | 1.07 |
| `SealWithList/hot/plain` | ms | 6 | 10.9 (10.2 to 13.2) | 12.4 (10.9 to 15.8) | **1.13** |
| `SealWithList/hot/listed` | ms | 6 | 17.1 (16.5 to 19.5) | 19.8 (15.1 to 24.4) | **1.15** |
| Validation, 200 edges | CPU ms | 3 | 12.8 (9.2 to 14) | 10.1 (9.3 to 10.7) | 0.79 |
| Validation, 4,000 edges | CPU ms | 3 | 101 (89.7 to 103) | 88.4 (85.9 to 113) | 0.88 |
| Merging (`trickle`), 200 edges | CPU ms | 3 | 57.8 (48.8 to 60) | 49.5 (41 to 53.5) | 0.86 |
| Merging (`trickle`), 4,000 edges | CPU ms | 3 | 319 (292 to 392) | 315 (284 to 366) | 0.99 |
| Scan for history, 200 edges | CPU ms | 3 | 43.7 (39.1 to 46) | 30.7 (29.9 to 37.7) | 0.70 |
| Scan for history, 4,000 edges | CPU ms | 3 | 259 (236 to 304) | 253 (251 to 303) | 0.98 |
| `FirstEpochOfAFlood` | ms | 3 | 209 (184 to 714) | 222 (219 to 330) | 1.06 |
| `Plan`, 4,000 edges | ms | 3 | 5.87 (5.43 to 6.54) | 5.87 (5.34 to 6.66) | 1.00 |
| `Plan`, 4,000 edges, tenfold load | ms | 3 | 5.17 (4.85 to 5.98) | 6.62 (4.81 to 6.62) | **1.28** |
| `Plan`, 100,000 edges | ms | 3 | 154 (152 to 202) | 155 (151 to 158) | 1.01 |
| `Plan`, 100,000 edges, tenfold load | ms | 3 | 136 (126 to 149) | 137 (134 to 156) | 1.01 |

## Queries

`Query` reads an epoch of 4,000 edges, and `Day` a day of their history.

| Case | Unit | Runs | 069217c1 | 9ca4aebe | Ratio |
| --- | --- | --- | --- | --- | --- |
| `Query/top` | µs | 3 | 114 (107 to 116) | 94.9 (92.8 to 95.7) | 0.83 |
| `Query/count-1` | µs | 3 | 7.04 (6.74 to 7.46) | 6.6 (6.11 to 6.73) | 0.94 |
| `Query/count-1000` | ms | 3 | 1.15 (1.02 to 1.17) | 1.05 (0.969 to 1.06) | 0.92 |
| `Query/count-ipv4` | µs | 3 | 18.1 (18.1 to 19.5) | 19.4 (18.9 to 19.5) | 1.07 |
| `Query/top-16` | ms | 3 | 4.78 (4.24 to 4.84) | 4.05 (3.98 to 4.53) | 0.85 |
| `Query/drill-down` | µs | 3 | 379 (371 to 464) | 405 (395 to 626) | 1.07 |
| `Query/top-of-port` | µs | 3 | 606 (595 to 638) | 637 (588 to 709) | 1.05 |
| `Query/top-of-hot-edge` | ms | 3 | 1.89 (1.79 to 2.18) | 1.94 (1.87 to 2.25) | 1.02 |
| Last commit to top, 200 edges | ms | 3 | 0.5 (0.4 to 0.6) | 0.4 (0.4 to 0.4) | 0.80 |
| Last commit to top, 4,000 edges | ms | 3 | 1.1 (0.9 to 1.3) | 1.1 (0.7 to 1.3) | 1.00 |
| Cold top, 200 edges | ms | 3 | 29 (23.9 to 33.4) | 23.2 (19.7 to 27.4) | 0.80 |
| Cold top, 4,000 edges | ms | 3 | 125 (119 to 162) | 130 (129 to 168) | 1.04 |
| `Day/top-100` | ms | 3 | 63.7 (55 to 66.4) | 60.6 (55.8 to 65) | 0.95 |
| `Day/top-1000` | ms | 3 | 68.4 (64.5 to 74.2) | 64.6 (62.9 to 64.6) | 0.94 |
| `Day/top-100-by-16` | ms | 3 | 61.2 (56.6 to 65.6) | 59.1 (55.8 to 62.8) | 0.96 |
| `Day/top-10000-of-5m` | ms | 3 | 236 (212 to 255) | 238 (208 to 251) | 1.01 |
| `Day/count` | ms | 3 | 10.9 (10.2 to 11.1) | 11.6 (11.6 to 12.1) | 1.07 |
| `Day/series-by-minute` | ms | 3 | 183 (155 to 192) | 177 (175 to 183) | 0.97 |

## The history writer and backfill

| Case | Unit | Runs | 069217c1 | 9ca4aebe | Ratio |
| --- | --- | --- | --- | --- | --- |
| Writing an epoch, 200 edges | CPU ms | 3 | 69.4 (66.1 to 89) | 88 (66.2 to 93.7) | **1.27** |
| Writing an epoch, 4,000 edges | CPU ms | 6 | 348 (313 to 428) | 383 (318 to 449) | 1.10 |
| Writing a minute, 200 edges | CPU ms | 3 | 182 (167 to 219) | 195 (166 to 227) | 1.07 |
| Writing a minute, 4,000 edges | CPU ms | 6 | 421 (370 to 454) | 463 (396 to 490) | 1.10 |
| Backlog delivered, 100 edges | s | 3 | 22 (21 to 23) | 23 (21 to 23) | 1.05 |
| Backlog in history, 100 edges | s | 3 | 31 (27 to 31) | 30 (30 to 32) | 0.97 |
| Backlog delivered, 1,000 edges | s | 3 | 35 (33 to 37) | 33 (28 to 35) | 0.94 |
| Backlog in history, 1,000 edges | s | 3 | 38 (36 to 38) | 36 (34 to 36) | 0.95 |

The writer's ratio at 200 edges is probably noise. CPU profiles of 400 edges on the loaded machine had 18.95 s in the writer for 069217c1 and 18.78 s for 9ca4aebe, with the same distribution. Stored bytes are equal. At 4,000 edges, allocations rose in every run: from 12.7 to 13.5 MB for writing an epoch, from 2.8 to 4.3 MB for the scan, and from 7.8 to 8.3 MB for validation.

Every backlog ended with exact totals, and no new range was later than 0.13 s. Five of the six runs of 1,000 edges, on both commits, reached the time limit of 44 s after they had printed all their figures.

## The suspects alone

A fourth session ran four of the bold cases one at a time, for 0.8 s each. Sealing and planning had seemed 13% to 28% slower, and were not. NetFlow still was.

| Case | Unit | Runs | 069217c1 | 9ca4aebe | Ratio |
| --- | --- | --- | --- | --- | --- |
| NetFlow 9, a datagram of 24 records | µs | 7 | 4.13 (3.65 to 4.81) | 4.69 (3.93 to 5.43) | **1.14** |
| `SealWithList/hot/plain` | ms | 7 | 10.1 (9.43 to 11.0) | 9.91 (9.58 to 10.7) | 0.98 |
| `SealWithList/hot/listed` | ms | 7 | 15.9 (14.2 to 22.3) | 15.8 (14.7 to 19.9) | 0.99 |
| `Plan`, 4,000 edges, tenfold load | ms | 7 | 5.28 (4.52 to 6.54) | 5.18 (4.38 to 6.23) | 0.98 |

## NetFlow after its optimization

Each record had tested the template's fields again for its counters, its sampler, its times and the fields that it lacks, and had checked its counters in floating point. The template now holds those answers, and a set without a sampler's ID builds its query once.

The same benchmark ran alone, on one core. Other tenants slowed some sessions by up to 70%.

| Step | Runs | 069217c1, µs | Changed, µs | Ratio |
| --- | --- | --- | --- | --- |
| Those changes | 9 | 3.69 (3.44 to 3.89) | 3.83 (3.81 to 4.18) | 1.04 |
| With one lookup of the domain, and one time of a guess, for each datagram | 9 | 3.76 (3.27 to 6.35) | 4.29 (3.77 to 5.20) | **1.14** |
| With a set's maximum age computed once, and a header cleared once | 4, profiled | 3.69 (3.60 to 3.75) | 3.66 (3.55 to 3.81) | 0.99 |
| The same | 9 | 6.12 (3.41 to 7.23) | 5.96 (3.60 to 6.31) | 0.97 |

The second step showed no gain. The benchmark's template has no times, and skipping them is about 2% of the last step, which most real templates do not gain. sFlow took 4.34 µs against 4.22 µs in the second session.

## Samples and uplink

`sketchmon simulate --edges 400 --seed 552 --skip-check` printed the same samples, budgets and summary bytes in every epoch of `steady`, `clients` and `flash-crowd` as 069217c1 did. That was after [the guards on a plan's weight](bugs/r5-guard-coarse-plans.md), with one shard and the default contract.

## Not measured

- The atomic load that each call of a `collector.Worker` has gained. That package has no benchmark, and `bench/datapath` calls the meter below it.
- eBPF, IPFIX, NetFlow 5, other sizes of datagrams, and many exporters or samplers.
- Merging summaries that 9ca4aebe has sealed, 2,000 regions, and plans or queries across shards.
- History over HTTP, with its memory budget (`BenchmarkAPI`, `BenchmarkMonth`), sample rows, exports and alerts.
- Backfill of 4,000 edges, of hours, or over slow links and relays, for which the grants changed. These runs used loopback.
- The effect of `TCP_NOTSENT_LOWAT` on Raft snapshots and backups.
- Commits after 9ca4aebe.

## Later fixes

Each is measured in its own file.

| Fix | Cost |
| --- | --- |
| [Recounts](recounts.md) | An edge without a leader pays 0.3 µs and 3.2 bytes for each sample, and took 75 MB more in a flood to random destinations. After a leader's kill at a boundary, the median freshness was 0.22 s against 0.10 s, and 0.47 s against 0.33 s with relays, in eight kills on a loaded machine. |
| Coverage beside a late map or a conflict | The top 10 ports of 18 shards take 786 µs against 713 µs, as medians of five runs. That includes every other change to queries. |
| [Verifying a route](route-verification.md) | The draw takes as long as the search, and the rows of missing edges 36 to 104 ms at 4,000 edges. |

Not timed: the records of history across a change of region, `percentile --all` in batches, the check of each summary's map, a relay's messages in parts, and the second write of an sFlow or NetFlow edge's state in each epoch.
