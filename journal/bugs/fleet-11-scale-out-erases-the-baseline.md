# fleet-11: a scale-out erased the hour's lowest load

The review of the control plane found it. After a fleet had grown from 4 to 8 edges in a surge, 95 of 97 keys missed the target when the surge ended, with no `UNMET`. The review also suspected that a scale-in freezes the median, which a unit test confirmed.

**Cause.** `Memory.Summarize` took an epoch with under 90% of the hour's largest edge count for one that many edges had not reported.

**Fix.** The memory holds each epoch's roster size, and a new leader restores it from the catalog. An epoch is compared with its own roster, less the edges that never report. Where a shard lacks the epoch or its roster size, as one of the previous release does, its present size stands in. A new leader also keeps history's sum for an epoch whose edges have since left.

**Tests.** `TestTargetsHoldWhenASurgeWithAScaleOutEnds`, `TestEachEpochIsComparedWithItsOwnRoster`, `TestEpochThatAShardLacksIsNoFall`.

**Cost.** None with a fixed roster. A fleet that scales out samples for its earlier load for an hour, as one with a surge does. That includes a new cluster whose edges enroll over minutes.

**Rejected by reasoning.** Comparing with the largest earlier count needs no roster, but misses a scale-in, and takes enrolled edges that start late for growth.
