# Connections without a goroutine

## Problem

After [`edgerpc`](edge-connections.md), a connection still had one goroutine. At 4,000 edges those stacks took 18 MB on a follower and 35 MB on the leader, and scanning them was about half of a collection. That mattered once the [heap's headroom](direct-path.md) was cut: a follower then collected in every epoch, for 70 to 83 of its 340 ms.

## Design

A second epoll instance, which Go's own poller waits for, watches the sockets with edge triggers. At the start of a frame, the socket below TLS fails with a temporary error if a peek finds no data, and the goroutine ends. The next event starts another. A socket is registered once, and a message costs two peeks in place of one failed read.

| Option | Outcome |
| --- | --- |
| One-shot events | Rejected: a system call to rearm for each message. |
| Trust the events, without a peek | Rejected. An event for data that has been read would start a read that blocks, and every later event would be as stale. |
| Suspend only after 15 s without data | Rejected: it leaves the leader's stacks. |
| Our own TLS records, without a buffer for each connection | Not built. It would save the 4 to 7 kB that `crypto/tls` retains, and needs the session's keys outside that package. |

Sockets in virtual time, and other systems than Linux, have no descriptor for the poller, and block as before.
