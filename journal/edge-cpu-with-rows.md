# An edge's CPU with sample rows

## Problem

The goal was 0.7 of 94e35a2e's `fleet_real_edge_cores`, on `steady` and on `clients`. **It was missed: the ratios are 1.09 and 1.14.** Sample rows cost more than the changes below save. The published figure also omitted cold caches.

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

## What stands in the way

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
