# An edge's CPU with sample rows

## Problem

The goal was 0.7 of 94e35a2e's `fleet_real_edge_cores`, on `steady` and on `clients`. **It is missed.** The first attempt, which the next sections describe, gave 1.09 and 1.14: sample rows cost more than its changes saved. [The second](#the-second-attempt) gave 0.86 and 0.88 in one run. [The third](#the-third-attempt) has the present ratios. The published figure had also omitted cold caches.

## Method

Separate runs differ by more than any change here. A temporary patch therefore made `--real-edge-binary` take a list, and ran ten edges of each build at once in one cluster. That doubles the lines of `/proc/net/dev` for both builds. Variants of the eBPF program were loaded into one process, and took turns under `BPF_PROG_TEST_RUN`, in runs of one gap as the fleet benchmark makes them.

## Result

Three runs of five epochs on an idle machine, with both scenarios at once. Each cell has 94e35a2e, and then this build.

| Cores | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `steady`, quiet processes | 1.64, 2.02 | 1.55, 1.91 | 1.61, 2.16 |
| Busy processes | 0.55, 0.65 | 0.46, 0.56 | 0.56, 0.72 |
| Kernel programs | 1.55, 1.42 | 1.58, 1.39 | 1.72, 1.51 |
| Ratio of the sums | 1.09 | 1.08 | 1.13 |
| `clients`, quiet processes | 2.00, 2.39 | 1.71, 1.99 | 1.85, 2.19 |
| Busy processes | 0.95, 1.38 | 0.72, 1.11 | 0.98, 1.30 |
| Kernel programs | 1.79, 1.67 | 1.78, 1.72 | 2.24, 2.08 |
| Ratio of the sums | 1.15 | 1.14 | 1.10 |
| A sparse packet at 1 in 64, ns | 159, 151 | 244, 212 | 238, 205 |
| At 1 in 9 | 299, 245 | 363, 276 | 302, 277 |

With the sparse packets' cost, `steady` takes 6.5 cores and 6.6, a ratio of 1.0. The gain for sparse packets is doubtful: on a busy machine, three of four pairs showed none.

The other runs were on an overloaded machine, and a profiler disturbed the first three. Before the changes, `steady` had a ratio of 1.43 over six epochs and 1.09 over thirty. After them, `clients` had 1.24. Side by side, the changes took the quiet processes of `steady` to 0.91, in one run whose busy edges were invalid because the feeder fell behind.

The benchmark's frames are UDP from port 0, which is the class that sample rows protect as reflections. With port 50000, one run of `steady` on the overloaded machine gave a ratio of 0.95: quiet 1.85 and 1.80, busy 0.47 and 0.50, kernel 1.69 and 1.50. So the benchmark probably overstates the rows' cost. It was left as it is, since the goal is defined by it.

## The skipped packet

Added ns as root, on a busy machine. Compare only within a row.

| Variant | 1 in 64: 94e35a2e, variant | 1 in 200 | Decision |
| --- | --- | --- | --- |
| Totals alone, as the floor | 7.8, 1.8 | 6.8, 1.8 | |
| Only the checks and the totals, with no sample | 7.0, 3.3 | 6.2, 3.2 | |
| A separate straight path ahead of all other work | 7.8, 6.6; 6.2, 5.8; 7.7, 6.0 | 6.8, 6.2; 5.0, 4.4; 5.9, 5.0 | Kept. The maps keep their layout, and so the handover. |
| The same, with the counters at a fixed offset | 7.8, 5.6; 6.2, 5.1; 7.7, 5.6 | 6.8, 5.4; 5.0, 4.4; 5.9, 4.2 | Not taken: the program would move them at each boundary while the process copies them, and exact totals would need a sequence lock. |
| A countdown and the bytes in one word | 6.2, 5.3 | 5.0, 4.9 | No better than the fixed offset, with the same race |
| One copy of the path for each epoch index | 6.0, 5.9; 6.7, 5.9 | 5.2, 4.6; 4.7, 4.4 | The branches cost what the fixed offset saves. |
| The rest of the program as a function | 6.2, 7.6 | 5.0, 4.7 | A sample pays for the return. |
| The straight path, and the generator's state in a register | 7.7, 5.7 | 5.9, 4.5 | It spills, and without `CAP_PERFMON` a packet at 1 in 9 takes 18.8 ns instead of 14.8. |

On the idle machine this microbenchmark showed no consistent gain (5.6 and 5.8, 6.8 and 6.2, 5.9 and 5.9), although the kernel programs of `steady` took 0.88 to 0.92 in the same runs. The new object was not loaded on Linux 6.12.

## The process

The shares are of the profile before the change. No change was timed by itself.

| Change | Before | After |
| --- | --- | --- |
| Keep the sockets and buffers of the XDP and IPsec queries | 6.0% of a quiet process; two sockets an epoch | The XDP query is 1.0%, on `clients`. |
| Read the boot ID once | 2.0%; two files an epoch | None |
| Call `File.Fd` once for `/proc/net/dev` | Its `fcntl` woke the runtime's monitor thread at the reading before the boundary. | That thread sleeps on. |
| A new timer in each iteration of the uplink's loop | The spool's stopped timer woke the process 1 s after each acknowledgement. | That wake-up is gone from the trace. |
| Draw rows with less arithmetic, and end the drawing of a pass that will be repeated | 25% of a busy process | Not profiled |

The timer was a surprise. The runtime leaves a stopped or reset timer in its heap, and an idle process still wakes at its old deadline. Adding a timer cleans the head of the heap, whereas `Reset` of one that is in the heap does not.

## What stood in the way

A quiet process has a flat profile: about 5 ms an epoch, in about eight wake-ups with cold caches. These ideas are not built.

| Idea | Share today | Cost |
| --- | --- | --- |
| Draw a quiet edge's rows once a minute, with one encoding and one write | Rows are 13% of a quiet process, and one wake-up an epoch. | A crash would lose 70 s of rows instead of 20 s. |
| Draw in the wake-up that brings the plan | One wake-up | The whole fleet draws at once. |
| Draw a busy edge's rows while its samples are in the cache | One or two passes over the sample memory | The epoch's plan comes later. |
| Append plans to the spool instead of replacing a file | 4% to 8%, and two syncs for each change | A new record kind |
| List qdiscs through the kept socket | Under 5% on `clients` | A parser of that dump |
| Observe the load from a BPF timer | Two wake-ups an epoch | |
| Hold offloaded flows | | Single packets become slower. |

The first five together are about a quarter of the processes' time, which would give a ratio near 0.9. Reaching 0.7 also needs the skipped packet near its floor.

## The second attempt

### Method

The builds again ran side by side. For quick trials, a fleet of 400 edges with ten times the fleet's and the regions' `min_share` has about the rates of one of 4,000. It gave 1.07 for the first attempt. Those trials ran on a shared machine, and two copies of one build differed by 0.01.

A profiler doubles a quiet process's time. So a script also read each process's CPU clock every 50 ms, which attributes the time to the wake-ups of an epoch without disturbing them.

| `steady`, after each step | Quiet | Busy | Kernel | Sum |
| --- | --- | --- | --- | --- |
| The first attempt | 1.15 | 1.15 | 0.95 | 1.07 |
| One page for each CPU, and compact samples | 1.10 | 1.08 | 0.71 | 0.95 |
| Rows in one pass, with the acknowledgement; smaller kernel queries | 1.02 to 1.10 | 1.11 | 0.73 | 0.91 to 0.94 |
| One wake-up for probes, none for lookups; prefetched blocks; one deflation for most columns | 1.02 | 1.06 | 0.71 | 0.89 |

Each is a ratio to 94e35a2e in the same run. Overwriting the stored plans in place came later. They had been 1% of a quiet process on `steady`, and 10% on an overloaded run of `clients`.

### Result

At 4,000 edges on an otherwise idle machine, with seed 9551, the sum was **0.855 of 94e35a2e on `steady`, and 0.879 on `clients`, so the goal of 0.7 is missed.** That is one run of each, in which every edge counted its packets. The quiet processes, busy processes and kernel programs of `steady` took 1.90, 0.52 and 1.15 cores against 1.98, 0.50 and 1.69, and those of `clients` 2.15, 0.79 and 1.22 against 2.43, 0.70 and 1.60. An attempt beside a fleet of 12,000 edges, on a contended host, timed out without a figure.

These are the ratios of the sums in every run of the last two builds at 400 edges, at a load average of 40 to 1,300.

| | Runs in which every edge counted its packets | Runs in which the feeder fell behind |
| --- | --- | --- |
| `steady` | 0.89, 0.87, 1.02 | 0.95, 0.85, 0.95, 0.93, 0.93 |
| `clients` | 0.87, 0.90, 0.87; 0.97 beside a profiler, before the change to the stored plans | |

A sparse packet at 1 in 9 took 0.76, 0.55, 0.87, 0.61, 0.65 and 1.07 of 94e35a2e's time. With the median, `steady` takes an estimated 0.82 with cold caches.

### The kernel program

A test imitated the benchmark's feeder: every 10 ms, one untimed packet and then runs of one gap. These are added ns for each run, with one part removed at a time.

| Variant | Quiet, 1 in 13 | Hot, 1 in 66 | Quiet, offloaded | Hot, offloaded |
| --- | --- | --- | --- | --- |
| The first attempt | 1,049 | 454 | 2,300 | 293 |
| No copy to the ring | 977 | 372 | 2,445 | 235 |
| No sample written | 212 | 348 | 1,096 | 136 |
| No gap drawn either | 136 | 302 | 997 | 64 |
| Another run: 94e35a2e | 984 | 580 | 2,388 | 280 |
| One page for each CPU, the counters at a fixed offset, and 5 draws for a gap instead of 9 | 696 | 399 | 1,990 | 292 |
| Also samples of 32 bytes instead of 64 | 618, 652 | 394, 415 | 1,706, 1,643 | 243, 239 |

Four fifths of a quiet edge's time was the first write to the batch, which was on a page of its own. The first attempt had worked on the skipped packet instead, and had refused the fixed offset for its race. With the state mapped, a sequence lock is six lines, and the process reads the counters without a system call.

The price is another layout, and so `migration_linux.go` for a handover from 94e35a2e. The old batch had room for the skipped packet's fields, which would have kept the layout. But a real sparse packet would then touch two pages where the benchmark times one. The verifiers of Linux 6.1, 6.12 and 7.3 accept the program with the documented capabilities.

What failed:

- **The skipped packet is at its floor.** A program with only that path takes 3.1 ns. The callee-saved registers of the whole program add about 0.5. A call or a tail call for the rest, one branch instead of two, and a VLAN length without a branch each gained nothing.
- **The first compact sample lacked TCP's flag AE,** which decides the segments that have CWR. A test now changes random header bytes.

### A quiet process

| Wake-up, in µs an epoch | 94e35a2e | Now |
| --- | --- | --- |
| The boundary: samples, audit, seal, sync and send | 2,055 | 1,814 |
| The acknowledgement, and now the rows' draw | 449 | 685 |
| Two checks for a fall in load | 263 | 250 |
| The last choice of the rate, with the audit's reading | 384 | 224 |
| Clock probes on three connections | 179 | 174 |
| All others: a minute's rows and their receipt, and timers | 124 | 332 |
| Sum | 3,450 | 3,480 |

There are no pings. The least wake-up costs 120 µs here. A profile from before the last step divides the time by part instead:

| Part | Share |
| --- | --- |
| Counting samples | 17% |
| The transport: gRPC, TLS and sockets | 16% |
| The runtime: scheduler 9, monitor thread 5, stacks 1; the collector is under 1 | 15% |
| Rows: draw and spool 7, sending 4 | 11% |
| The audit and health checks | 11% |
| The spool, with 5 for its sync; stored plans 1 | 9% |
| The seal | 7% |
| Observing the load, scheduling and the timer | 8% |

A busy process spends 60% on counting samples, 16% on rows, 11% on thinning its sample memory, and 5% on the seal.

Drawing in one pass rests on one observation. The class's weight only rises during a pass, so a sample that its random number selects at the final weight was also selected at the weight of its moment. Not deflating the deltas of an unsorted column adds under 0.1% to the rows' bytes.

### Holding flows

A prototype of the kernel's half gives each CPU 1,024 slots, and holds a flow from its first sampled buffer of 32 segments. It counts the updates that would follow, and delivers nothing. Half of its buffers belong to about 40 flows, which is kinder than `clients`. Each cell has the added ns and the updates of one run, in two trials on a busy machine.

| | Without | Held |
| --- | --- | --- |
| Quiet, on any CPU | 1,640 to 1,721; 2.5 | 1,963 to 2,173; 1.2 to 1.5 |
| Quiet, on one CPU | 1,623 to 1,704; 2.5 | 1,627 to 1,776; 0.9 to 1.0 |
| Hot, on any CPU | 247 to 249; 1.0 | 258 to 313; 0.14 to 0.19 |
| Hot, on one CPU | 241 to 243; 1.0 | 244 to 252; 0.11 |

An update costs the process 250 to 300 ns. So holding is about even on a quiet edge whose flows move between CPUs, as the benchmark's do, and gains everywhere else. **It is not in the product.** The other half is a flush at the boundary and at a handover, updates of several samples in the sample memory, and timely counts for alert rules. It does nothing for `steady`, which has no offloaded buffers.

### What stands in the way

At the kernel's present cost, 0.7 needs a quiet process at about 0.6 of 94e35a2e's, or 2.1 ms an epoch. The boundary alone takes 1.8 ms, and no part of it is over a third. What is left gives up something.

| Idea | Gain in a quiet process | Why not |
| --- | --- | --- |
| Check for a fall from a BPF timer | 7% | The timer's helpers need a program under the GPL. |
| Merge the last check with the choice of the rate | 3% | The audit's margin would grow from 0.1 s of traffic to 0.6 s. |
| Draw rows once a minute | About 4% | A crash would lose 70 s of rows. |
| Sync a preallocated spool | At most 3% | Not tried |
| A plain TLS stream in place of gRPC | Perhaps 8% | A second protocol at every coordinator and relay |

## The third attempt

### Result

The versions alternated on an idle machine, at 4,000 edges with the seeds 77100 to 77102. **`steady` takes 0.95 of 94e35a2e and `clients` 0.93, so the goal of 0.7 is missed.** With cold caches, `steady` takes an estimated 0.83. [The manual](../docs/internals/edge-performance.md#a-whole-fleet) has the parts.

| Cores: 94e35a2e, this build | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `steady` | 3.26, 2.96 | 3.37, 3.19 | 3.24, 3.09 |
| `clients` | 4.09, 3.26 | 3.73, 3.57 | 3.76, 3.52 |
| A sparse packet at 1 in 9, ns | 115, 98 | 166, 92 | 185, 106 |

Each run has a cluster of its own, whose plans differ. In run 2, this build's fleets took 9% and 22% more samples than the other's in the epoch that the real edges copy.

These ratios are worse than the second attempt's, which came from one run. To tell a regression from noise, three builds ran side by side in one cluster of `steady` at 4,000 edges, on a busy machine. The build before this attempt took 0.87, 0.94 and 0.94 of 94e35a2e, and this one 0.88, 0.96 and 0.90. So 0.86 was a favorable run, and **this attempt gains nothing measurable on `steady`.**

The estimate for cold caches fell from 5.3 cores to 3.7 mostly with the machine: that of 94e35a2e fell from 6.5 to 4.5. It takes the quiet edges' programs as 44% of the kernel's part, as they were for both versions in the runs side by side.

### The parts and their floors

| `steady` | Cores | Unit cost | Floor |
| --- | --- | --- | --- |
| Hot edges' programs | 0.60 | 5 ns a packet | The skipped path alone took 3.1 ns, and a sample adds 2 to each packet. |
| Quiet edges' programs | 0.47 | 400 ns a sample, from cold caches | A third of that, if no sample were written |
| Busy processes | 0.50 | 275 ns a sample | Not known. Tables take 24%, rows 14%, the sample memory 16% and customer lookups 7%. |
| Quiet processes | 1.52 | 3.8 ms an epoch | 0.62 ms, and the work on samples |

The last floor is a Go program with only an edge's wake-ups: three timers, and a boundary with a write, a sync, 3 kB over TLS and a reply. Eight copies took 0.58 to 0.68 ms an epoch on the busy machine, and 0.45 to 0.56 without the timers. The earlier guess was 1.6 ms.

| A quiet process before this attempt | Share |
| --- | --- |
| The runtime: scheduler 12, monitor thread 6, collector 3, stacks 2 | 24% |
| Counting samples | 18% |
| Sample rows | 12% |
| gRPC, TLS and the uplink | 12% |
| The seal | 8% |
| Observing the load, and scheduling | 7% |
| The spool | 7% |
| The audit and health checks | 5% |

In a cluster that had run for 15 minutes, rows took 29% and the collector 13%.

0.7 is 2.28 cores, which leaves 1.8 ms an epoch for a quiet process. Samples, rows and the seal take 1.45 ms, and the floor 0.62. So it would miss even if gRPC, the audit and the controller cost nothing. Holding flows changes nothing in `steady`, and length classes nothing without a byte target, so neither was built.

### Sleeping through bursts

An edge slept only while every interval agreed with its plan, because it could not measure bursts during a sleep. On `clients`, a buffer of 32 segments made the quietest edges poll, and they cost more than edges with a hundred times their packets. Real traffic is burstier than that.

The program now stores each CPU's packet count at its first packet of each half second, on the path that reads the clock anyway. The edge replays those counts when it wakes, so its tracker has the same data as one that polls. Estimating the counts from the samples' times was rejected on paper: the sampling noise would pass for bursts.

| Poisson bursts, at 3,000 packets/s | Observations an epoch: sleeping, polling | Seconds to hint a fourfold rise | To hint a fall to a quarter |
| --- | --- | --- | --- |
| Of 32 packets | 3.1, 20 | 0.62, 0.62 | 4.2, 1.0 |
| Of 100 | 3.2, 20 | 1.28, 1.26 | 4.6, 2.3 |
| Of 1,000 | 3.5, 20 | 3.5, 3.5 | 5.4, 4.4 |

A fall is thus hinted later, as an even load's already was. It is hinted before the same boundary: in 15 kinds of step, the last hint in time for it was at most 0.6% less accurate on average. The verifiers of Linux 6.1, 6.12 and 7.3 accept the program with the documented capabilities.

### Each change by itself

Ratios are of 8 to 12 quiet processes side by side, at 400 edges on a busy machine. Copies of one build differ by up to 5%, so most gains show only in a trace or a profile. The many interfaces of these runs also lengthen `/proc/net/dev`, which dilutes each ratio.

| Change | Gain | Decision |
| --- | --- | --- |
| Sleeping through bursts | `clients` 0.91 and 0.92 of two copies of the earlier build, and 0.50 and 0.52 for its two quietest edges; `steady` 0.97 | Kept |
| A new watchdog timer for each reply that is awaited | A wake-up of 150 µs in every second epoch is gone from the trace. | Kept |
| Raw system calls on the uplink's sockets | The wake-up for a key list fell from about 400 µs to 200. | Kept |
| The pairs' quantum in steps of eight | From 1.8% of the profile to 0.9% | Kept |
| Clear the tables just before their use | The earlier pass was 0.4% of the profile; not measured after. | Kept |
| Merge a minute's rows into one allocation | From 820 bytes of garbage a row to 470; no measurable time | Kept |
| Huge pages for the program's text | 0.95. With the heap too: 0.95, 0.94, 0.93 and 0.81. | Not kept: the whole text and heap become resident, by calculation about 26 MiB more. |
| Huge pages for the heap alone | 1.09 | |
| Pin the process to one CPU | 1.11 on `steady`, 0.91 on `clients` | Not kept |
| Load the batch's cache line before the gap is drawn | Kernel: 1.00 and 1.01 | |
| DEFLATE at level 1 for a minute's rows | 4% to 23% of the merge, for 8% more bytes | Not kept |
| Store a receipt with the next summary | About 2%, by the profile | Withdrawn: a killed edge would always have a pending summary, and so refuse a credential of another cluster. |

The first fix of the watchdog was a wrong guess. It gave the timer an earlier deadline, so that the runtime would find it at the head of the heap, and the stale wake-up then came in every epoch. The cause is `Reset` on a timer that is in the heap: the runtime keeps the earliest such deadline apart, and stopping the timer does not clear it.
