# record-5, rates-1 to rates-5, rates-9: faults between shards destroyed an epoch's rates

The testers of records and of rates found these. The first four explain the known issue K20.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| record-5, rates-1, rates-2 | After a partition of under 2 s, a flapping link or a pause of 1.25 s, whole shards sampled 1 packet in 2^24, and answered a complete 0. | The first shard reserved a silent shard's grant and added that shard's excess work on top. With all shards silent nothing fitted, so every weight rose to the largest. The first shard to return got those limits. | A silent shard counts as exactly its grant. `ExportLimits` returns nothing to a shard that was silent in the solution, and its return forces a new one. |
| rates-2 | A resumed planner took a message that it had just imported for an old one. | An import had the time of the last `Plan`. | It has its own time. |
| rates-3 | A layer's former planning shard sampled nothing whenever the new one was silent. | It kept the other shards' statistics, and fitted them into its own share. | `keepRole`: a planner holds either statistics or limits, also after a checkpoint, and ignores messages of the other role. |
| rates-4 | A large shard's outage tripled the weight on a small shard. | The same excess work. The unused budget was also divided among silent edges, and the grants of different solutions can sum to more than the budget. | Live shards divide the unused budget, and keep the least share that any of those solutions gave them. |
| rates-5 | A cut-off shard missed a region's target long after a flash crowd on another, and no `status` said so. | The crowd became the shard's own peak, for which all its regions kept room. `status` asked only the planning shard. | Under a budget that follows the load, a peak that the surge case covers is no growth. A fixed budget still holds at that peak. `status` has `shard_shortfalls`. |
| rates-9 | A move in an epoch's last second tripled the weights on a third shard. | The region's load was in no shard's statistics, which looked like an outage. | `retainMovedRegions` keeps it for up to 3 s. |

`TestNoFaultDestroysAnEpoch` slides 22 faults across an epoch, in steps of 0.25 s in the slow tier, under four loads and budgets. On the old planner it fails for each row above. `TestCutOffShardNamesItsUnmetTargets` covers `status`.

## The edge's guard

An edge now refuses a plan beyond 1 in 2^23 that its edge budget does not explain, and keeps its previous one (`TestEdgeRefusesAPlanThatLeavesItNoSamples`). That is the weight of a solver that found no fit, so it also protects edges from a coordinator of 069217c1.

[Two tighter guards](r5-guard-coarse-plans.md) followed.

## What I guessed wrongly

- The finds suggest that a planner's own pause should not count as the others' silence. During that pause the others do keep to their grants, so the first shard must keep to its own. Only the time of the import was wrong.
- My first test fleet was too even to show rates-4, rates-5 and rates-9. They need a shard with under 1% of the load.

## Cost

A returning shard gets its limits one exchange later, 250 ms. The reports of `sketchmon simulate --edges 300 --seed 77` for `steady`, `clients` and `flash-crowd` are identical to those of 069217c1.

## The main job after the fix

The tester of these changes ran `sketchmon bench --edges 4000 --epochs 6 --seed 550` once, on one shard of three coordinator processes. The 32 cores were shared, at a load average of 41 to 77. All 6 epochs covered 4,000 edges, and each total equalled the true one, about 1.3 billion packets. Intervals covered 99.35%, every target was met, and freshness was 0.61 s at the median and 0.98 s at the 99th percentile.

`sketchmon bench --edges 4000 --shards 3 --epochs 6 --seed 551` ran once later, with nine coordinator processes, on the same machine at a load average of 49 to 190. All 6 epochs covered 4,000 edges with exact totals. Intervals covered 99.39%, every target was met, and freshness was 0.79 s at the median and 1.06 s at the 99th percentile.
