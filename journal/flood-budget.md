# The uplink budget

## Problem

With 100,000 spoofed packets/s on each of 300 edges (`flood-all`, seed 71), summaries grew from 3.0 MB an epoch to 121 MB in the first epoch, and stayed at 63 MB. Only `summary_bytes` limited them, and it limits one edge. The fleet's target fixes the number of samples, and in such a flood each sample is a key of its own.

The aim was 1.6 times the usual uplink in every epoch, the first too, with no harm to other traffic. A plan cannot react within the first epoch, so the edge must hold its share beforehand, and keep it at the seal. [flood-lists.md](flood-lists.md) has the lists that protect the large keys. docs/internals/allocation.md has the final figures.

## When a share applies

The first design limited every summary to its usual size plus a part of the fleet's mean. A flash crowd moves 60% of the traffic onto 5% to 20% of the edges, whose summaries then grow 10 to 20 times with good reason.

| Option | `flash-crowd`, 300 edges, seed 71: fleet keys on target in epochs 4 to 7 | Uplink |
| --- | --- | --- |
| No budget | 100% | 5.5 to 5.1 MB |
| The share always applies | 71%, 42%, 38%, 30% | 2.8 to 2.2 MB |
| **It applies if the edge's keys show a flood** | 100% | 5.5 to 5.1 MB |

A fixed `fleet_summary_bytes` is the second row, by the operator's choice.

These tests for a flood were rejected on paper:

| Test | Why not |
| --- | --- |
| A share that follows the size model at the epoch's load | It allows a flooded quiet edge 14 times its usual size. |
| The share of singletons among the samples | A quiet edge usually has about half. A flood of half a busy edge's load stays below any usable threshold. |
| A share that grows with the packets of listed keys | A crowd of new clients has no listed key. |
| A share that grows with the packets of the top keys | One heavy source beside the spoofed ones buys any share. |

The chosen test compares added distinct keys with added heavy keys. It took three versions.

| Version | Failure |
| --- | --- |
| Heavy keys are six Poisson deviations above the table's median | On `clients-flood-all` the flood lowered the median of busy edges to 1, and their usual keys became heavy. Two edges sent 746 kB instead of 94, and the first epoch took 2.5 times the usual bytes. |
| The smaller rise of those and of the keys with 10 samples | 1.53 times. But on `clients-flash-crowd` at 4,000 edges, the crowd replaced the sessions of two edges: 2,944 distinct keys became 7,412, with 1,099 heavy ones instead of 1,088. They were limited for an epoch. |
| **Also 6 distinct keys for each usual heavy key** | No edge of that run is limited. |

Keys with 10 samples alone would miss a flood from a narrow range, which repeats all its keys.

## Who knows the usual size

| Option | Result |
| --- | --- |
| The planner, from stored summaries | A new leader needs seconds to read ten minutes, and after ten minutes of flood they hold nothing usual. Not built. |
| **The edge, which states it in each summary** | About 8 bytes a summary. The planner has no state, and a flood of any length never enters the median. |

The plan format had six unused numbers, so the share adds no byte to a plan.

**A wrong rule at an election.** An edge took any plan's share if its mode differed. A new leader's provisional plan has the automatic mode and no usual bytes, so a flooded fleet would have been unlimited for an epoch. That was found by reading, and is a test now.

## Edges whose keys show no flood

A hot edge gets 3% more packets, and is not limited. But the sample budget gives up rounding first, so its summaries grow anyway.

| 4,000 edges, seed 72 | The 40 hot edges, MB | Fleet in epochs 5 to 7, times the usual |
| --- | --- | --- |
| Before the flood | 4.1 | |
| Only flooded edges are limited | 7.2 to 6.6 | 1.64, 1.61, 1.61 |
| **All are, once most are flooded** | | 1.47, 1.47, 1.47 |

Counting limited edges instead of flooded ones would have latched: a contract that became finer during the flood would keep every edge limited for ever. So a summary states the cause of its limit.

## Watches

The guess was that compaction alone ruins a watch. That holds at 300 edges, where the exemption takes four watches from 2 to 4 on target (seed 900103). At 4,000 edges the planner also gave them up, because the envelope holds a second surge on top of the flood: four watches had planned errors of 15% to 29% instead of 10%. Those four were too small for the budget in calm traffic too, so `flood-all-keys` now watches larger ones. With the reserve, 15 of its 16 results in four flooded epochs were on target, where the plan promises 19 of 20. The watches cost 1.2 M samples/s at most, and raised the stated budget from about 330 M to 700 M samples an epoch, of which the fleet used 175 M.

## The merged table

The running sums grew by a third at a time, from 0.7 to 3.5 million keys. They now grow once, to the size that the first summaries predict. `BenchmarkFirstEpochOfAFlood`, alternately on a loaded machine:

| | Seconds | Allocated, MB |
| --- | --- | --- |
| Before | 2.07, 1.97, 1.17 | 988 |
| One growth | 1.01, 0.45, 0.65 | 238 |

## Generating the load

Full tables take about 15 MB on each of 4,000 hosted edges. Replaying summaries that the simulator sealed would ignore plans and lists, which are the mechanism under test. So hosted edges get tables of 8,192 entries. Compaction then thins the flood to about 100 to 400 packets an entry, before the seal rounds it to 1,700. At 4,000 edges, a real cluster sent 21.2 MB an epoch, and the simulator with full tables 21.6 to 21.9.

The generator is still the limit at 4,000 edges. The first flooded epoch has 440 M samples, and its processes go from 1 to 16 cores and from 8.6 to 16 GB. On a busy machine (seed 912345), 461 and 555 hosted edges woke over 2 s late and reported epochs 5 and 6 as `paused`, while the leader used at most 0.65 cores. Measure on an idle machine, and check `missing_edges_max` first.
