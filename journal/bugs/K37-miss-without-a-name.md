# K37: a plan missed a target without naming it

An earlier review of the allocator found the cases: a crowd that leaves at a boundary, a flood of distinct keys, a surge 10 s into a new cluster, and a few random fleets. The epoch's verdict was `unmet`, but `status` showed nothing.

**Cause.** `status` showed only the plan, and in each case the traffic changes after the rates are fixed.

**Fix.** The planner keeps the rates and packets of each edge's newest summary, and shards exchange them in groups. `status` computes the last epoch's errors from them, and prints `UNMET` with `unplanned_load` for the fleet or a region. It does the same for the fleet budget, which covers K36. The simulator's reports do not use this check, so their promised epochs are as strict as before.

A key 5% above the floor decides, as in `IsEpochBelow`, because the verdict asks for 95% of the keys. Edges' own targets are left to the verdict: among thousands of noisy edges, some are at a new lowest load in most epochs.

My first version kept only each region's largest weight and quantum. It did not see the crowd's miss of 1.15 times the target, which comes from the rounding of 200 edges together.

**Tests.** `TestMissThatNoPlanForesawIsNamedAfterItsEpoch`, `TestStatusNamesTheMissesOfTheLastEpoch`.

**Cost.** No samples or summary bytes. A shard's statistics grow by a few entries for each region.

**Not fixed.** The misses themselves. A rate is fixed before its epoch's traffic is known, and allowing for a crowd's departure would triple the samples while it stays (see [allocation-baseline.md](../allocation-baseline.md)). So they are named after the epoch, not before it. `TestKnownBugFallInLoadMissesTheTargets` shows one.

## A lead with the same effect

The review of the control plane saw `explain` state a rounding of 8 where the edge used 79,866, with 256 watches and `summary_bytes: 4096`. The planner ignored the size of a summary with under 128 quanta, which is just what the byte limit produces there. It now learns from every summary that takes over half of the limit, and names `summary_bytes`. The test is `TestPlanStatesTheQuantumOfAFullSummary`.

The same review saw 17 of 240 checks of a watch miss. A watch is planned for 19 of 20 epochs, which gives 12 misses with a standard deviation of 3.4. The manual now states that share.
