# The peak memory of a shard's members

## Problem

On `steady` at 4,000 edges the three members peaked at 0.65 of the memory of 94e35a2e, against a goal of 0.55. A leader that had settled held 454 MB of live heap and 660 MiB in all, but had peaked at 731 and 933 MiB in two runs.

- **The collector's percentage was set once an epoch.** An idle process has 90% to 200%, and a leader's first epoch triples its live heap. That epoch's allocation then set the next one's headroom, at up to the whole live heap.
- **Growth was a third of all allocation** in the six measured epochs: 480 of 1,270 MB. Running sums grew by a third at a time, and left 120 MB of garbage for 33 MB of entries.
- **History held its largest table three times,** since it sorted whole entries through a spare table, and a roll-up kept its candidates beside its output.

## What each change gains

Single runs with real edges on a busy machine, unless a row names another method. The first four rows were run together, and lowered the leader's peak from 731 MiB to 586.

| Change | Before | After |
| --- | --- | --- |
| **The headroom is a number of bytes,** converted to a percentage up to four times a second. It follows the least allocation of three epochs. | The leader's peak over its live heap: 277 and 479 MB | 197 MB |
| **History sorts the keys of the survivors,** and copies each entry once. A roll-up trims its output in place. | Its tables and candidates: 52 MB | 16 MB |
| **Running sums grow once,** by the square root of the edges' share so far | Their allocation in six measured epochs: 142 MB | 8 MB |
| The commit queue's channel holds pointers | 4.7 MB on each member, which each collection scanned | 0.6 MB |
| **The least headroom is 64 MiB instead of 96** | A follower's peak, side by side and with the row above: 249 and 252 MiB | 213 and 217 |

**The cost is more collections.** Side by side, the leader collected 34 times in 100 s instead of 21, and a follower 20 or 21 times instead of 15 or 19. The three collectors took 172 ms an epoch instead of 130, and the leader had 6,000 page faults instead of 1,700. That is about 2% of the shard's CPU, and cancels the [gains on `steady`](leader-cpu.md). I chose the memory, whose goal was within reach. In that pair, the leader peaked at 621 MiB against 658, so the earlier code did not always overshoot.

## Result

[Alternating with 94e35a2e](leader-cpu.md#result), the three members peaked at 0.46 of its memory at 4,000 edges. That release took 2.1 GiB in these runs, and 1.8 in earlier ones, against which the ratio is 0.54. At 12,000 edges it was 0.52 and 0.46, and 0.83 in a run whose host withheld its processors. A starved leader still peaks at 2 GiB.

## What failed

**The least allocation of three epochs, after a failover.** It is then a follower's, and a new leader of 16,667 edges spent a fifth of its time on collections. I had measured no failover. A [later change](new-leader-work.md) gives such a leader 60% for four epochs, and the runs above precede it.

**A larger first estimate of the keys.** I took their number to grow with the 0.7th power of the edges, and forgot the third that growth adds. The real processes looked fine, because their summaries arrive in a few large rounds. With the trickle of `bench/merge`, the live heap was:

| Estimate | `steady`, MB | `global`, MB |
| --- | --- | --- |
| None | 165 | 389 |
| The 0.7th power | 241 | 440 |
| The square root | 184 | 444 |
| **Three quarters of the square root** | 163 | 422 |

The last figure of `global` is still higher than the first. The difference is unused capacity, which depends on where the last step of growth falls.

## Not built

| Option | Would save | Why not |
| --- | --- | --- |
| A follower reuses the buffers of log entries | 27 MB of allocation an epoch, and most of its collections | Raft, the state machine and readers of the newest summaries all refer to them, and none tells when it has finished. |
| Memtables of 8 MiB | 16 MB on each member | Twice the flushes, where [history's compactions](history-compactions.md) already matter. |
| Only one epoch of running sums | 55 MB | Default queries read the previous epoch during the whole burst. |
| Dropping the program's clean pages after the start | Up to 40 MB of each resident size | It changes the figure, and frees nothing: the kernel can drop them anyway. |
