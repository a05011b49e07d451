# Figures of the first release

The documents of the first release, `b89c8a0`, gave these figures. They were measured on that commit or on the earlier ones named below, and **do not describe the current code**. The baseline is commit `3706998`; see [baseline.md](baseline.md). Unless a section says otherwise, all processes shared one 32-core AMD EPYC virtual machine. In the fault tests, the spools were on a tmpfs.

## Replacing a coordinator

The disk of a follower, and then of the leader, is emptied at a boundary, at 4,000 edges. The goal is no missed epoch. These two runs predate commit `49685be`.

```sh
go test ./test/faults -v -timeout 1h -run Replacement -replace-after 15m -spools /dev/shm
```

| `-replace-after` | Load average | State | Until three voters | Epochs meanwhile | Result |
| --- | --- | --- | --- | --- | --- |
| 15m | About 4 | 2.5 GB | 8.8 s, 10.1 s | All 5 complete within 0.4 s | Passed |
| 25m | About 100, under `nice` | 4.2 GB, 4.8 GB | 92 s, 133 s | 14 of 20 complete within 3.2 s. In 6, starved edge processes reported `paused` or `clock_step`. | **Failed** the 90 s timeout and the goal |

## Failover

The leader is killed or cut off within 0.3 s of each boundary of a flash crowd, at 4,000 edges. The time runs from the epoch's end until a client has its complete answer. The goal is 3 s. These ran at commit `49685be`.

```sh
go test ./test/faults -v -run FailoverTime -failover -spools /dev/shm -seed 2
```

| Seed | Load average | No fault, before the crowd | Killed | Cut off |
| --- | --- | --- | --- | --- |
| 2 | 2 | 0.24, 0.37, 0.39 s | 0.21, 0.82, 0.86 s | 0.21, 1.11, 1.15 s |
| 3 | 4 | 0.29, 0.34, 0.38 s | 0.65, 0.71, 0.71 s | 1.17, 1.18, 1.23 s |

The two answers at 0.21 s preceded their faults.

## Speed of the simulator

`GOMAXPROCS=8 sketchmon simulate --scenario NAME --report report.json`, with the check, in one run each on a shared 32-core AMD EPYC virtual machine under other load:

| Run | Virtual time | Wall time | CPU time | Peak memory |
| --- | --- | --- | --- | --- |
| `steady` | 80 s | 14 s | 94 s | 0.8 GB |
| `flash-crowd` | 140 s | 28 s | 187 s | 0.9 GB |
| `flood --epochs 8` | 80 s | 34 s | 230 s | 1.9 GB |
| `steady --policy uniform --epochs 4` | 40 s | 11 s | 81 s | 1.3 GB |
| `steady --sketch count --epochs 4` | 40 s | 11 s | 80 s | 1.9 GB |
| `steady --edges 100000 --epochs 1` | 10 s | 31 s | 178 s | 5.3 GB |

## Sizing

A coordinator with 4,000 edges used 0.42 cores and 2.2 GiB, or 3.2 GiB after an outage. With 19,000 edges it used 1.1 cores and 6.6 GiB.

## Against the baseline

One machine of 32 AMD EPYC cores that ran nothing else, with each coordinator limited to 4. The baseline, `3706998`, and commit `1e727db` alternated, three times each. Each figure is the median, with the range in parentheses.

```sh
sketchmon bench --edges 4000 --epochs 4 --warmup 2 --seed 4242
```

| Figure | `3706998` | `1e727db` | Gain |
| --- | --- | --- | --- |
| Sampled packets an epoch | 35.3 M | 30.9 M | 1.14 |
| Wire bytes an epoch | 42.9 MB | 14.7 MB | 2.9 |
| Edge CPU of the fleet, in cores | 1.45 (1.39 to 1.59) | 1.01 (0.89 to 1.05) | 1.4 |
| Freshness, worst of 4 epochs | 3.70 s (3.36 to 4.56) | 0.79 s (0.74 to 1.01) | 4.7 |
| Coordinator CPU, in cores | 0.80 (0.74 to 0.98) | 0.32 (0.31 to 0.34) | 2.5 |
| Coordinator memory | 7.1 GB (6.8 to 7.5) | 1.8 GB (1.8 to 2.2) | 3.9 |
| Intervals that held | 98.7% | 99.3% | |

The baseline already allocates rates, so the gain in samples is small.

## API clients on one machine

The same idle machine and limits, with the edges, coordinators and 200 clients on loopback, at commit `49685be`. Each figure is the median of three runs, with the range in parentheses. The goal is a p99 under 20 ms.

```sh
sketchmon bench --edges 4000 --epochs 4 --warmup 2 --seed 5151 --clients 200 --client-interval 100ms
```

| Each client sends | `count` p99, ms | Top-100 p99, ms | Freshness, worst of 4 epochs |
| --- | --- | --- | --- |
| 10 queries a second | 14 (12 to 14) | 15 (13 to 16) | 0.76 s (0.70 to 0.77) |
| Back to back (`--client-interval 0`) | **Missed.** 31 (28 to 34) | 35 (32 to 39) | 0.92 s (0.84 to 0.99) |

## Separate machines

The figures below are from AMD EPYC virtual machines, with [`loadgen`](../docs/internals/loadgen.md#a-fleet-on-many-machines) hosting the edges and `loadgen check` on a machine of its own. Their network runs through user-space tunnels that use the machines' cores, with a round trip of 2 ms and an MTU of 60,000. Processors differ by up to a factor of two between machines, and speeds vary between runs. Unless stated, coordinators have 4 cores and 16 GiB, and each row is one run.

### 4,000 edges

`steady`, with the edges on 20 machines of 2 cores, at commit `1e727db`. The outage, kill and power-loss rows are from earlier commits.

| Case | Goal | Measured |
| --- | --- | --- |
| Freshness | p99 under 1 s | p50 0.50 s, p99 0.75 s, worst 0.80 s (100 epochs) |
| 150 ms round trips and 1% loss to the edges | under 2 s | 0.87 to 1.12 s (15 epochs), with the edges' packets limited to 1,500 bytes |
| 200 clients, 10 queries a second each | p99 under 20 ms | **Missed.** `count` p50 4 ms and p99 41 ms; top-100 5 and 47 ms. Freshness at most 0.67 s (6 epochs). |
| 200 clients, back to back | the same | **Missed.** 14,800 queries a second. `count` 11 and 33 ms; top-100 14 and 38 ms. Freshness at most 0.52 s (4 epochs). |
| All edges cut off for 10 minutes, then healed at once | drained in 2 minutes, answers within 2 s | The 240,000 late summaries took 35 s. Live answers were complete from the first epoch, in 0.39 to 0.72 s (9 epochs). |
| Leader killed 0.1 s after a boundary, in a flash crowd (100 edge machines) | complete within 3 s | 1.43 s; 2.24 s when paused instead |
| The leader replaced with an empty disk | no missed epoch | It copied 3.7 GB and voted again after 71 s. All 12 epochs were complete within 0.79 s. |
| Power loss of all three coordinators just after a boundary, twice | nothing lost | Every epoch became complete. |

On these machines the API's p99 misses its goal. Each read confirms the leader with a quorum, and that round trip slows down while the summaries are replicated. On a second set of machines, whose hosts were busy, a bare ICMP echo to the leader had a p99 of 13 to 50 ms, the API 85 to 237 ms, and freshness reached 1.3 s. [API clients on one machine](#api-clients-on-one-machine) leaves the network out, and [journal/read-barrier.md](read-barrier.md) has the trials.

### One thousand machines

996 one-core machines carried the 4,000 edges of `recurring-flash-crowd`, for 32 epochs, at commit `c03c0ea`.

| Phase | Epochs | Samples an epoch | Wire bytes | Freshness |
| --- | --- | --- | --- | --- |
| Steady | 11 | 30.9 to 31.5 M | 14.7 to 18.5 MB, with backfill | 0.41 to 0.67 s |
| A flash crowd starts | 1 | 66.3 M | 25.0 MB | 0.66 s |
| A second one starts, and the leader loses power at that epoch's end | 1 | 64.0 M | 24.2 MB | 1.66 s |
| The rest of both crowds, and their ends | 12 | 25.9 to 29.9 M | 14.4 to 16.6 MB | 0.43 to 0.71 s |
| One region cut off for about 70 s | 7 | | | Partial, naming its edges; complete after the heal |

No summary was lost or counted twice, no sample was dropped, and no answer was silently short. 99.3% of 3.3 M intervals held, and 96.8% in the lowest group. 99.9% of the keys above a floor met their target.

When all the machines first connected at once, the shard had no stable leader for about 5 s, and refused queries. The cause is not established; this network delays first packets by seconds in that case.

### Larger fleets

`steady`, with regions of 200 edges, on edge machines of 8 cores. In the rows marked "memory", those kept their spools on a tmpfs and ran with `GOGC=200`, because over a thousand edges on one disk and heap delay each other at the boundary.

| Edges | Shards | Edges a machine | Spools | Epochs | Freshness |
| --- | --- | --- | --- | --- | --- |
| 19,000 | 1, of 8 cores | 1,583 | disk | 8 | 1.12 to 1.55 s |
| 19,000 | 1 | 1,267 | memory | 10 | 1.13 to 1.58 s |
| 100,000 | 8 | 1,563 | memory | 10 | 1.28 to 1.52 s |
| 100,000 | 8 | 1,563 | disk | 16 | 1.33 to 3.45 s |
| 125,000 | 8 | 1,302 | memory | 14; 8 in a second run | 2.13 to 3.85 s; 1.55 to 2.37 s |
| 125,000 | 8, on busy hosts | 1,563 | memory | 10 | 1.72 to 4.24 s |

- **One shard** did not pass 2 s. The machines allow a process 20,000 file descriptors, so 19,000 edges is the most that could be tested.
- **100,000 edges** took 365 M samples and 295 MB an epoch, and up to 5 GiB on a coordinator. A shard's plan took 27 to 43 ms on average. When all of one shard was killed, answers named its 12,400 edges, and became complete after its restart.
- **Scaling misses its goal** of 0.8 times linear. Eight shards answer within 2 s for 100,000 edges but not for 125,000, which is 0.66 and 0.82 times eight shards of 19,000. The bottleneck is CPU time on the slowest shard, whose leader reads, validates and merges on 4 cores. A replica merged for about 0.9 s an epoch, and the slowest for 1.2 to 1.9 s. In the last row, the hosts withheld processors for 5 to 47% of a coordinator's user time, and one shard changed its leader. These runs precede a [scheduling change](shards.md#fleet-answers-while-summaries-arrive) that gained 11% on one machine.

[journal/scale-runs.md](scale-runs.md) has the earlier and the failed runs.

## Queries

Whole commands on the 4,000-edge cluster above, with process start and the TLS handshake. Each is the median of seven, with the worst in parentheses.

| `sketchmon` ... | ms |
| --- | --- |
| `top --limit 100` | 28 (33) |
| `count KEY` | 30 (33) |
| `status` | 31 (37) |
| `top --customer NAME` | 29 (49) |
| `top --prefix-length 16` | 33 (35) |
| `top --limit 100 --start 15m` | 46 (867) |
| `series KEY --start 15m` | 34 (62) |

The web page's views were usable after 95 to 495 ms in Chromium, on the 4,000-edge demo on one shared machine.

No cluster has run for a day, so the 24-hour figures are from full-size synthetic tables in one process, without HTTP. They are the range of three runs of `go test ./internal/coordinator/storage/history -run - -bench Day -benchtime 5x` on a shared 32-core machine.

| Over 24 hours | Time |
| --- | --- |
| `top`, 100 or 1,000 keys, or by /16 | 108 to 144 ms |
| `series`, by the minute | 106 to 139 ms |
| `count` | 21 to 23 ms |
