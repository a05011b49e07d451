# Threads that sleep and wake

## Problem

Go's profiles of a follower summed to 298 ms an epoch, and `/proc` said 440. The rest was the runtime's monitor thread, which no Go profile samples. `/proc/PID/task/*/schedstat` shows it, and counts each thread's context switches. With 1,000 edges of `steady` in 5 regions, on a busy AMD EPYC virtual machine:

| An epoch | CPU, ms | Context switches | The monitor thread's ms, and switches |
| --- | --- | --- | --- |
| Leader | 1,249 | 7,400 | 109, 3,200 |
| Follower | 307 | 3,900 | 71, 2,200 |

A switch costs 20 to 35 µs there, since waking a virtual processor and setting a timer both leave the guest. `perf` put 290 of the leader's ms, and 120 of a follower's, in the scheduler and the monitor. It overstates them: its own timer is set at each switch.

## What causes them

- Go's poller wakes a thread for each packet of each edge, also when the socket is read through [a second epoll instance](idle-connections.md).
- Package `tls` makes one system call for each record of 16 KiB, so a megabyte of the log was 64 writes, each of which could wake the follower.
- The monitor thread sleeps 20 µs at a time whenever a goroutine runs after a system call, and backs off only after a millisecond. A coordinator is woken thousands of times an epoch, so it rarely gets that far.
- Each log entry costs every member two syncs, four messages and a round of the tasks that watch the store. A burst of 1.2 s had 60 entries.

## Options

| Option | Outcome |
| --- | --- |
| **The edges' sockets leave Go's poller, and are polled every 8 ms while packets arrive** | Chosen. The first packet after a pause does not wait. A message takes one read in place of a read and two peeks, since a short read shows that the socket is empty. |
| The same pause, with the sockets still in Go's poller | Rejected on paper: each packet would still end that poller's wait. For the same reason our instance is nested in another, with `EPOLLONESHOT`. |
| **A timer slack of 1 ms** | Chosen. A thread inherits it, and the monitor exists before any Go code runs, so the program executes itself again. |
| `syscall.AllThreadsSyscall`, `/proc/TID/timerslack_ns`, or systemd's `TimerSlackNSec` | Rejected. The first fails with cgo, the second needs `CAP_SYS_NICE`, and the third misses containers. |
| `RawSyscall` on the sockets, which does not wake the monitor | Not built. Files and cgo still would, and the race detector would lose the order that a socket gives. |
| **Several TLS records in each system call between coordinators** | Chosen. gRPC's read buffer moved below TLS, which also saves a copy. |
| **Entries of 50 ms** | Chosen. The last 0.2% of an epoch's summaries still close an entry at once, so freshness can rise only while connected edges are silent, by 30 ms. |
| Sample rows on the stream of summaries | Not built. In batches, their calls cost half as much; see below. |

## What each change gains

The first three rows are single runs of 1,000 edges on the busy machine, whose CPU times vary by about 15%. Their counts of switches are steadier.

| Change | Before | After |
| --- | --- | --- |
| Timer slack alone: switches of the leader, and of a follower | 7,400; 3,900 | 4,600; 1,900 |
| Polls every 8 ms instead of 4: the leader's ms in the headers, handlers and replies of the calls for sample rows | 82 | Under 40 |
| Batched records: the leader's ms in gRPC's writer | 68 | 42 |
| Both, at 4,000 edges beside 94e35a2e: CPU of three members | 1.08 of it, in [earlier runs](cost-of-sample-rows.md) | 3,339 ms against 4,136, or 0.81 |
| Timer slack, at 4,000 edges side by side: ms, and switches | 3,206; 20,300 | 2,875; 12,200 |
| Entries of 50 ms | Not measured alone | |

The runs of 4,000 edges are one each, on 16 cores of an otherwise idle machine. Their median freshness was 1.45 s against 1.52 s, and 1.34 s against 1.35 s.

## What it costs

Every sleep of a coordinator can end 1 ms late. That includes the scheduler's pause before it takes a goroutine that a busy processor has just woken, so a hop within the process can take as much longer. Its effect on the latency of queries was not measured. The pacing of pulls, which slept 1 ms at a time, now follows the clock. A message from an edge waits up to 8 ms, which a clock probe's tolerance of 500 ms covers.

## Wrong guesses

- "The monitor is most of the hidden cost, so the slack removes it." It halves it. The remaining switches each cost more, since they find colder caches.
- "Parsing the headers of a call is slow." It took 54 µs because each call woke an idle processor. In batches it vanished from the profile.
