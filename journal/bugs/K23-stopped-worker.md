# K23: a packet loop that had ended read as 0

Known from the manual, and reproduced by the review of the known bugs: after the loop of an embedded edge had ended, every epoch was complete with a count of 0.

## Cause and fix

An idle worker makes no call, so the package had no way to learn of the end. `Worker.ReportStop` now states it, and the edge is missing with `dead_input` up to the epoch of `ReportRestart`. The example program calls both. The packets of a stopped loop have no bound, so loss would not do.

A worker's next batch does not end the stop, because a restarted loop may stay idle. The call is not named `Close`: a deferred call at an orderly shutdown would make the last epoch of a declared end missing.

## What no fix can do

A loop that hangs in its own receive call, or ends without the report, makes the same calls as an idle one: none. A heartbeat would tell them apart, but would make every existing program with a blocking receive partial while it is idle.

## Test and cost

`TestStoppedWorkerMakesEpochsMissingUntilRestart`. The reproduction's program now reports its end. The packet path is unchanged.

`TestKnownBugHungWorkerReadsAsZero` shows the loop that hangs.

## Fixed later: a worker must call in every epoch

The heartbeat that was rejected above is now the default, because a wrong 0 is worse than one line for a blocking loop: `Worker.AllowSilence`.

| Question | Choice |
| --- | --- |
| Missing, or degraded? | Degraded. `dead_input` would discard the counts of 15 healthy queues for one that hangs. The bound is an assumption, as for a silent sFlow exporter: the worker's peak in its last six active epochs, or the busiest worker's count. |
| A call in each epoch, or in its last seconds? | Each epoch. The stricter rule would also mark the epoch of the hang, but would need timeouts of about a second from every program. |
| A flag that `Collect` clears? | No. It covers the time between two collections, so a late one would mark a worker that called early in the next epoch. Calls are dated by their epoch. |

A batch with packets costs one more comparison, since the meter already has each worker's count. An empty one reads the cached epoch, or the clock near a boundary. The first epoch of a run and those after `DeclareEnd` are not checked: either can be too short for a call.

`TestSilentWorkerDegradesTheEdgeAndKeepsOtherCounts` replaces the expected failure.
