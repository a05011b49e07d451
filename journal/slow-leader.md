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

## A harsh quota

With all three members limited to 7% of a core by cgroups, at 1,000 edges, the first version took 53 s to hand over, and its successor never did in the next minute. Three of the placement's conditions assume a healthy leader: that it wakes up within 1 s of its check, that a gap in the contact is the follower's, and that the followers' reports are current. All three were relaxed for a slow leader at once, so it is not known which one mattered. The handovers then came after 15 and 25 s, and the third member kept the lead for the remaining 2 minutes. No member can serve that load, so no answer was on time in either run.

## Measurements

`bench/member-faults`, on 32 cores with a load average of 50 to 130 from other work, so freshness is noisy. Both versions ran at once. A slow member runs 7 ms in every 100. Freshness is the time to a complete answer at a follower.

| `slow-leader` | Handover after | Freshness before, s | In the first slow epoch | In the later ones |
| --- | --- | --- | --- | --- |
| 1,500 edges, 94e35a2e | Never | 1.1 to 1.2 | 1.7 | 1.8 to 2.7 |
| | Never | 1.7 to 1.9 | 3.0 | 2.3 to 3.2 |
| 1,500 edges, now | 9 s | 1.1 to 1.2 | 1.7 | 0.9 to 2.1 |
| | 9 s | 1.9 to 2.2 | Over 9 | 1.2 to 2.6 |
| 1,000 edges, without the handover | Never | 0.6 to 0.7 | 1.5 | 1.0 to 2.9 |
| 1,000 edges, now | 8 s | 0.6 | 1.5 | 0.5 to 1.4 |

The epoch of over 9 s was not explained. The same run, and its counterpart with 94e35a2e, had one such epoch before the fault. At 2,000 and 4,000 edges the load generator did not keep up on this machine, so the 4.5 s of the problem were not reproduced. The handover took 15 s at 2,000 edges. With two members of 94e35a2e, it came at the second check, and the lead did not return.

| Case | Elections |
| --- | --- |
| `slow-all`, 300 edges, 150 s | None. The shares were 56% to 92%, and at most 11 points apart. |
| `flood-all`, 100 and 300 edges | None. The leader's share was at most 3%. |

In that flood at 100 edges, the follower that was queried took 1.8 GB and 8.1 core-seconds with 94e35a2e, and 0.16 GB and 2.4 now. The uplink budget is part of that gain, since it also shrinks the merge.

## What is left

A leader that is slow while it uses a whole core, as under a quota of two cores for a load of four, counts as busy and keeps the lead. Telling that from a flood needs the followers' capacity, which they [now state](bugs/r5-K51-saturated-leader.md).
