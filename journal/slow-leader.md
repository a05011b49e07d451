# A slow leader hands over

## Problem

A leader that got 7% of its run time kept the lead, because a heartbeat every second is enough for that. At 4,000 edges answers took 4.5 s, and history fell behind for good. Its followers made it worse: after 250 ms to 1 s without the leader's rows, each merged the epoch itself. In a flood, where the leader is slow because the merge is large, all three members did that merge, and none finished sooner.

## The signal

The question is not whether the leader is slow, but whether a follower would be faster. A follower does not merge, so its speed at that is unknown.

| Option | Result |
| --- | --- |
| The age of the newest answer | Not built. It is as high in a flood, with late edges or with a slow link, where an election only adds a second of outage and a second merge. |
| The ticks that the core drops | Not built. A follower's timer never fires while heartbeats arrive, so only the leader would have a figure. |
| The kernel's run-queue delay | Not built. It exists only on Linux, and lacks a stopped process and a paused virtual machine. |
| How late a random sleep ends | Chosen. Every member has it, whatever the cause. It reads 75% to 86% for a process that runs 7 ms in every 100, 89% to 99% for 35 ms in every 500, and 0% to 6% for healthy members on 32 cores with a load average of 75 to 270. |

A sleep also ends late if the process's own goroutines fill its cores. That load would move with the leadership, so such a sample does not count.

## No flapping

| Case | First attempt | Now |
| --- | --- | --- |
| All members are equally slow | With a sample every 250 ms, real members differed by up to 22 points, and seed 5 of the simulation elected within 3 minutes. | From 5% on, a sample every 50 ms. No election in 24 seeds of 3 minutes. |
| Only the leader is slow, whoever it is, as under a CPU quota | A former leader reported the share at which it had handed over. That is just above 45%, and its successor reaches 80%, so the lead went round (seed 0). | It reports 100% for 5 to 80 minutes. Each member leads once. |
| The preferred member is slow | Placement would hand the lead back within 10 s. | Both are one decision, and placement needs a share under 20%. |
| The successor runs 94e35a2e | It ignores the share, and would hand back. | A slow member withholds its applied index from such a leader, which then finds it not caught up. |
| Edges do not reach the leader | Withholding the index from every leader would have saved the new field, and kept an unreachable leader in place. | An excluded leader ignores the shares. |

The decision is taken with the placement, once an epoch, since only the coordinator knows which followers the edges reach. That adds up to 10 s.

## Followers

| Option | Result |
| --- | --- |
| A longer timeout | Any fixed one is passed by some flood, and a follower that starts then finishes last. |
| Wait while the leader leads and answers polls | Chosen. With the leader's replies held for 1.2 s, the follower merged before, and now does not. A query that times out no longer starts a merge either. |

The cost: a follower with idle cores no longer answers sooner than a starved leader, in the seconds before the handover.
