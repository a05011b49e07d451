# inputs-20: an empty batch lost the first epoch of a declared start

Found by the review of the inputs. A program with `HasNoEarlierTraffic` polled its queue before `Run` had scheduled the epoch, which was then missing with `paused`.

The worker recorded that it had been refused an epoch, which stands for lost packets, although the batch had none. `ObserveFrames`, `ObservePackets` and `ReportDrops` now return at once for a count of 0.

`TestEmptyBatchBeforeScheduleKeepsEpochComplete` shows it. The cost is one comparison for each batch.
