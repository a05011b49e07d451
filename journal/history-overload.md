# History under overload

## Problem

At 100,000 edges on three machines, [history fell an epoch behind and never caught up](where-the-time-goes.md#first-table). Four things made late work cost more than timely work.

| Cause | Effect |
| --- | --- |
| An epoch that has left the cache has no running sums. | Each table was decoded and hashed for its region, and again for the fleet, into sums of all keys. |
| History started 3 s after a boundary, whether or not the merge had finished. | It took processors from the merge, and recorded an epoch whose summaries were still arriving. On the worldwide network, the last one arrives after 3.4 to 4.9 s even without overload. |
| One further summary made it record the whole epoch again, 250 ms later. | A trickle of stragglers kept a worker on one epoch. |
| Six workers and that of the newest epochs each held an epoch. | 2.8 GB of sums and 3.1 GB of summaries on a machine, and 14 busy threads on 8 cores. |

## Decisions

- **A late epoch is decoded once.** The fleet's table is summed from the entries that its regions have decoded, and those are [presampled](history-presampling.md).
- **A large shard waits longer**, by a second for each 2,500 edges and up to 6 s, for its last summaries and for its merge. Ranges read the three newest epochs from their summaries, so none is later for it. History keeps at least 3 s of each epoch.
- **A marker has each region's revision,** and a second record rewrites only the fleet and the regions that changed. An amendment or another customer map still rewrites all.
- **A changed epoch must be stable for longer than its record takes:** 250 µs for each summary, up to 5 s. A measured duration would include the pause at a boundary, and differ between runs of a test.
- **The workers hold at most 49,152 edges together.** That leaves 4,000 edges their six, and gives a shard of `global` two.
- **A backlog that goes on growing coarsens new epochs,** up to 8 times. On `global` at 4,000 edges, that took an epoch from 686 to about 560 ms, a minute from 744 to 266 ms, and their bytes from 15.2 to 5.1 MB an epoch: a third of the work, with replication. But only 19% to 66% of the keys above a region's floor stayed on target over two minutes. So it starts only beyond 60 waiting jobs, and a flood of a few minutes costs no precision. It compares each minute's least backlog, which ignores a burst of jobs, and it ignores the minutes with backfill.

## Rejected

| Option | Why |
| --- | --- |
| Keep an unrecorded epoch in the cache | It spares only the read and the parse, and its memory grows with the lag. |
| Add a straggler to the stored tables | Each addition rounds the variances up again, by up to 6%, and conflicts still need the whole record. |
| Skip the regions of a late epoch, or decode a sample of their edges | The threshold would be a region's total, and every hour and day that holds the epoch would inherit it. The summaries wait on disk instead. |
