# A recovered shard's load was missing from the fleet's median

`TestNoFaultDestroysAnEpoch` found it when it got recoveries. After the busiest shard returned without its history, a doubling of its load took 1.63 times a fixed budget, although `surge_growth` was 3. It has not been shown on real processes.

The fleet's median is that of the sum of the shards' last hour. An epoch is left out if many edges lack it, but not if they are few, nor if they lack every epoch: they then look like edges that never report. The median was therefore that of the quiet shards alone, and the budget covered no growth of the busy one. With a few busy edges among many, that lasted until half of the hour had been replaced.

`MergeMemories` now counts a shard at its usual load in each epoch in which it had enrolled edges and has no report. That excludes the epochs after its newest report, which are only late, and those before a region moved to an empty shard, which the former owner still counts. The generic test and `TestEpochsThatAShardHasLostKeepTheMedian` fail without it. A fleet of one shard is unchanged.

## The generic test

It now has recoveries of the planning shard and of the busiest one, with an old checkpoint and with none. A fifth fleet sends one region in bundles, and meets every fault, as well as a relay that stops, edges that bypass it, and a site in several bundles. These found nothing. The relay is a model of the quantum that a bundle gets, and of lost plans and hints; it seals no table.

Over half of the test's time went into encoding and decoding the same limits four times a second. The planner now keeps both results. With 133 cases in place of 88, the usual tier takes 17 s of CPU in place of 27 s, and the slow tier 3.1 minutes.
