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
