# The leader's CPU at 4,000 edges: third attempt

## Problem

After [two attempts](direct-path.md), the three members took 0.82 of the CPU of 94e35a2e on `steady`, against a goal of 0.55. No profile had been taken at 4,000 edges.

## Where the time goes

Profiled ms an epoch at 37483f50, over a minute on a busy machine with AVX-512. `steady` has 4,000 real edges and no polls. `global` has 10,000 real edges with relays, on other machines than their coordinators.

| The leader's work | `steady` | `global` |
| --- | --- | --- |
| History, with its roll-ups | 403 | 1,790 |
| The merge | 203 | 1,170 |
| Validation | 97 | 290 |
| Reading from edges | 193 | 140 |
| Sending to edges | 103 | 330 |
| Sample rows' segments | 87 | Not separated |
| Plans | 27 | 1,330 |
| Key lists | 40 | 410 |
| Collector | 85 | 380 |
| The rest: peers, log, apply, flush, scheduler | 365 | 2,870 |
| **Total** | **1,603** | **8,710** |

The checker's polls add about 45 ms, and the monitor thread 50 to 120. A follower takes 250 to 310, and none of its goroutines over 45.

**The goal allows the leader about 1,000 ms.** Beside system calls, no function has 4% of the profile. All three decodings together are 260 ms, so even a free decoder would leave the shard at about 0.72.

## What each change gains

Both versions ran side by side on the busy machine, whose times vary by 20% between runs. Plans, lists and answers are unchanged: a simulation of `global` without relays writes the same report byte for byte.

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| [The size field of an entry is found by a lookup](decode-once.md#size-fields-by-lookup) | Validation and one decoding of 4,000 edges of `global`, ms | 134 and 163 | 110 and 135 |
| | The same of `steady` | 65 and 73 | 62 and 76 |
| An edge's weight takes two searches instead of five while the fleet budget binds | A plan of 25,000 edges under a tight budget, ms | 129, 94, 94 | 69, 67, 91 |
| A relay's tag allocates nothing | A message of 40 bytes, ns | 901, 761, 743 | 321, 311, 304 |
| History copies each survivor once, and prefetches the summaries of a region | `bench/merge -history` of `steady`, with the first row: an epoch, ms | 301, 368 | 292, 318 |
| | A minute | 315, 408 | 303, 364 |
| | An epoch of `global` | 569, 673 | 624, 636 |
| | A minute of `global` | 850, 965 | 754, 818 |
| A view computes a table's interval parameters twice instead of four times, and empty tables are not opened | `updateSources` in a profile of `steady`, ms an epoch | 28 | 18 |
| A key list that gains no key is not sorted | Not measured alone. It was 170 ms of `global`. | | |
| [Less growth](leader-memory.md) | Allocation in the six measured epochs, MB | 1,268 | 725 |

**On `steady` the sum is no gain.** With both fleets side by side, once, on an overloaded machine without AVX-512, the three members took 2,253 ms after these changes and 2,181 before. [More collections](leader-memory.md) take what the rest saves. The gains in `global` were not measured on whole processes.

## Result

`bench/members/run.sh`, alternating 94e35a2e and e7247d2b on 32 otherwise idle virtual AMD EPYC cores without AVX-512. Seeds are 9701 to 9703. Each pair shared a machine. Relays had `WARMUP_EPOCHS=3`, and 12,000 edges had their spools in memory.

| 4,000 edges | 94e35a2e | Direct | Relays |
| --- | --- | --- | --- |
| Three members, ms an epoch | 2,733; 3,876; 3,560 | 2,500; 2,557; 2,383 | 1,782; 1,605; 1,716 |
| Ratios, and that of the means | | 0.91; 0.66; 0.67: **0.73, missed** | 0.65; 0.41; 0.48: **0.50, missed** |
| The leader's ms | 1,901; 2,378; 2,250 | 1,811; 1,938; 1,795 | 1,255; 1,133; 1,095 |
| Three members' peak, MiB | 2,139; 2,238; 2,156 | 1,002; 1,002; 1,028: **0.46, met** | 917; 889; 868 |
| Median freshness, s | 0.71; 0.85; 0.84 | 0.67; 0.70; 0.70 | 0.88; 0.85; 0.82 |
| Worst freshness, s | 0.75; 1.00; 1.02 | 0.71; 0.79; 0.75 | 1.33; 1.02; 0.97 |
| Received, MB an epoch | 14.98; 15.00; 15.00 | 15.85; 15.71; 15.87 | 4.65; 4.93; 4.51: **0.31, met** |
| Samples, millions | 30.45; 30.42; 30.57 | 30.55; 30.52; 30.62 | 30.64; 30.55; 30.65 |
| Seconds that the processors waited for their host | 1; 6; 4 | 3; 5; 2 | 29; 2; 12 |

| 12,000 edges | 94e35a2e | Direct | Ratios |
| --- | --- | --- | --- |
| Three members, ms an epoch | 7,931; *9,890*; 6,184 | 5,523; 5,482; *10,250* | 0.70; 0.55; 1.66: **missed** |
| The leader's ms | 5,198; *6,231*; 4,413 | 4,280; 4,301; *8,293* | |
| Three members' peak, MiB | 3,451; *3,937*; 3,434 | 1,781; 1,826; *2,837* | 0.52; 0.46; 0.83 |
| The leader's | 1,757; *1,974*; 1,731 | 1,111; 1,121; *2,021* | |
| Median freshness, s | 1.04; *1.48*; 0.98 | 1.01; 0.96; *1.04* | |
| Worst freshness, s | 1.11; *2.38*; 1.01 | 1.08; 1.04; *3.49* | |
| Seconds that the processors waited for their host | 1; *131*; 5 | 3; 2; *673* | |

The host starved the two runs in italics. In that of the new code up to 2,868 edges were missing, and its logs were not kept. No other run had a missing edge. Without those two, the means give 0.78 of the CPU and 0.52 of the memory.

The step from 0.82 to 0.73 is not a gain of these changes: the release's own runs differ by 40%, and the new code's times are those of the second attempt.

The same comparison at 6d337208, after the fixes for a new leader, with seed 9811:

| 4,000 edges | 94e35a2e | Direct | Ratio of the means |
| --- | --- | --- | --- |
| Three members, ms an epoch | 3,659; 3,186; 2,707 | 2,751; 2,528; 2,542 | **0.82, missed** |
| The leader's ms | 2,335; 2,210; 1,845 | 2,100; 1,843; 1,853 | 0.91 |
| Three members' peak, MiB | 2,179; 2,240; 2,194 | 1,000; 1,034; 1,043 | **0.47, met** |
| Median freshness, s | 0.86; 0.80; 0.70 | 0.75; 0.69; 0.70 | |
| Worst freshness, s | 0.98; 0.85; 0.84 | 0.94; 0.75; 0.77 | |

## What failed

- **Profile-guided optimization,** from the profiles of all three members. `bench/merge` took 204 and 278 ms for the merge against 199 and 250, and 331 and 341 for history against 291 and 364. The hot loops are already inlined by hand, and a build took two minutes.
- **The decoder without branches, on `steady`.** I expected half of its time to be mispredictions. It was bound by instructions on cores that run two threads, and only `global` gained.

## Not built

| Option | Estimate | Why not |
| --- | --- | --- |
| The size fields and the variances in vector instructions | 50 to 80 ms, or 3% of the shard | A second decoder in assembly for each of two instruction sets. |
| Add a summary to the sums during its validation, and answer only while all added ones are committed | One decoding: 80 ms | While summaries keep arriving, that moment never comes, so validation would have to pause for queries. |
| Reused goroutines for the edges' connections | 20 ms | Below what a run resolves. |
| Fewer plans. With hints, a leader of `global` solves about 11 times an epoch, and only the last plan applies. | 500 ms of `global` | An edge repeats its hint until a plan answers it, so part of the gain returns as messages, and a failover would leave older plans. It needs runs of the whole allocator. |
| `replaceBlob` reads only the stored version | Under 0.2% with real edges | It mattered only in a replay. |
| Constant cost for idle regions | 18,000 of them still take about 1 core-second | Their profile is as flat: roll-ups of their records, plans, coverage and the collector each have 12% to 18%. |

What could still reach the goal is less work, and not faster work: no regional tables of single epochs while their summaries are stored, which [would halve history](history-presampling.md#not-built) and its 10 MB an epoch on three members.
