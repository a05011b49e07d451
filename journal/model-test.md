# A model test of every read

## Problem

For two releases, answers were complete and wrong where features met. The fault tests run in real time, so they take few steps, and seldom read in the instant after one.

## Options

| Option | Result |
| --- | --- |
| Scripted edges that speak the ingest protocol | Not built. They would miss faults in the edge's own join and leave, and follow each change of the protocol. |
| Production edges with an input that samples every packet | Chosen. A tight edge target turns rounding off. |
| All seeds in one process | Not tried. Pebble pools channels, which belong to one synctest bubble. Each seed has a process. |
| gRPC's `bufconn` as the network | Failed under the race detector: HTTP requests were canceled at random. Its deadline timer probably fires after a reset. Relayed `net.Pipe`s pass. |
| Three members in each shard | 41 to 62 s for a seed, against 13 to 26 s with one, on a busy machine. Seeds 1 to 12 pass. The default is one. |

## What it found beyond the known faults

| Fault | Fix |
| --- | --- |
| A point of a pulled series mixed pulls that covered different edges. | One pull counts all keys. |
| `covered` lacked the name of a removed edge that a cut-off shard still counted. | The name is listed. |
| History named ingress-only edges as missing from egress, counted two updates of one edge twice, and misjudged a missing edge's load. | See [one decision of coverage](coverage.md). |
| After `--as-of`, an egress range named too many missing epochs, and listed a removed edge as covered. | The amendment is exact. |
| After a correction of dates, the second shard answered by the old ones until its next poll. | The call waits for that shard. |
| Twenty pulls run at once, but a stream queued 16, so a healthy edge read as `pull_timeout`. | It queues 32. |
| A percentile on a cut-off shard used an old customer map, and named none. | It has `customer_maps`. |

The model accepts three conservative results, which the docs state. History keeps its estimate of a host's load after `--as-of`. A shard that copies a map late, or a region or direction later than the retention, keeps a gap for good. A host with a wrong clock may be expected for one more epoch at either end.

With the final checks, seeds 1 to 48 pass. That was too few: 41 of 1,416 runs with seeds from 5001 failed, and one bug showed only with three members. See [the fault checks](fault-checks.md#findings-of-the-model-tests).

## Reverted fixes

The number is the lowest seed that was seen to find the mutation. The default run has seeds 1 to 4.

| Mutation | Seed |
| --- | --- |
| A merged epoch outlives a late customer map | 1 |
| A pulled series joins overlapping keys | 1 |
| An answer names no customer map | 1 |
| A percentile omits the first step | 1 |
| A removal ignores its date | 1 |
| A pending join is forgotten | 2 |
| A refused host is not known | 2 |
| A host's clock dates its join | 2 |
| Summaries expire with the retention | 3 |
| A name selects one of its edges | 5 |
| A host with a stopped edge does not leave | 5 |
| Time before the first edge lowers the share | 10 |
| A pull ignores the load of missing edges | 14 |
| History ignores a late change of directions | Not found by those of seeds 1 to 24 that ran; see below |
| An unreachable shard without edges is not missed | 17 |

Independent random steps did not find the first mutation in 16 seeds. It needs a partition that heals within a second of a boundary, so that became a step of its own.

Before that step existed, seed 3 found the late change of directions. The step changed every seed's sequence, and the search has not yet gone past seed 24, so `-mutations 20` is expected to fail for this mutation.

Hiding pending joins only from answers was not found in 16 seeds either, probably because a shard with a pending join is already unconfirmed while the first shard is unreachable.

Later steps changed the sequences again, and 20 seeds then missed three mutations: the name, the leave of a stopped edge, and the load in a pull. They moved to `TestRosterMatchesModel`, which got a step for the last two, and finds them with seeds 1, 1 and 3. The step stops its edge late in an epoch, since the model predicts a gap's share only from an epoch that was due within the three before it.

Those 20 seeds also missed the first mutation of the table, and two trial steps seemed to time out under load. The mutant had hung: its leader recorded the outdated epoch again and again, so virtual time stopped. The mutation now removes that check too. `TestRosterMatchesModel` ends with a step that reads the map's first epoch by customer, and finds it with seed 1.

Reviewers found two allowances too wide. `mayBeUnconfirmed` excused every scope after a restore or during any join; it now excuses only the regions and names that can have such a host. Any late alert at the start of a minute passed if that epoch or the minute's mean was over the threshold; it must now be the one that its notification states.

A false alarm of the model once made five mutations look found. Check that the seeds pass without a mutation, and read the reported reply.

The test cannot find these known faults: customers that a region's table drops, which needs thousands of them; a raised `retention`; a cluster without the `customer` dimension; the reason given for a shard's refusal; the cost of idle history; an upload that blocks joins; a late interface; leaves that are lost on busy cores; and a refused host's absence from `status`.
