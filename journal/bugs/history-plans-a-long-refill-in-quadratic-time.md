# History plans a long refill in quadratic time

Found by the review of the recovery, in a scenario. It costs only time, and a fifth of it remains.

## How it showed

One edge refilled the only shard, in virtual time on one processor of a loaded machine. Each run waited that long between the backup and the restore.

| Lost time | CPU of the whole run | Result |
| --- | --- | --- |
| 1 h | 5 s | Complete and exact |
| 3 h | 18 s | The same |
| 12 h | 156 s, of which 51 s in `listAmendedEpochs` | The same |
| 25 h | Stopped after 10 minutes, 7 of them in the refill | None |

## Cause

This is from the profile and the source. `planner.finishJob` lowers `amendedEpoch` to the epoch that a job has recorded again. The next plan then reads every marker from there to the newest, and a restored shard has a marker for each lost epoch. The cost does not depend on the number of edges.

## Fix

`amendedEpoch` is lowered only for a job that has started under an earlier `amendedVersion`. In `TestRefilledEpochDoesNotRereadEveryLaterEpoch`, 20 refilled epochs of 800 took 27,801 reads before, and take 5,619.

## What remains

`listRollUps` still reads the marker of every later minute, five minutes and hour in each plan, which is those 5,619 reads. A set of the periods that lack a roll-up would replace that scan. The scenario of 25 hours was not run again.
