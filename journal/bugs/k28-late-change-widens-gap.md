# K28: the gap of a late change grows to the whole minute and hour

- **Found by:** the work on the coverage, and reproduced by the review of the known bugs.
- **How it showed:** a map that a shard copied 25 s late cost 6 of 24 edge-epochs at first, and 18 once the epochs' tables had expired.
- **Cause:** a table with one invalid epoch is left out whole, and the reader could fall back on its parts only until they expired.
- **Fix:** the parts of a minute or an hour that is valid in some epochs are kept for as long as any period that encloses them.
- **Test:** `TestGapOfALateChangeDoesNotGrowWithExpiry`, for a map and for a region.
- **Cost:** up to 12 epochs and 120 minutes for each late change stay on disk for up to 62 days: about 1.1 GB at 4,000 edges, by the sizes of one period. The late epochs themselves stay missing, since their edges counted under another map, and a region's table cannot be divided. The first minute is still lost whole if the shard learns of the change over 5 minutes after the retention.
- **Tried and rejected:** leaving the invalid epochs out of the roll-up. It is usually written during the partition, before the shard knows.
- **Why the rest cannot be fixed:** an edge that never had the map has counted by the previous one, and its summary has no addresses from which to count again.
- **A late change of region, fixed later:** it is recorded again from the summaries, so retention now waits while a shard cannot reach the first, for up to a day or 4 GiB (see testrecovery-6). That costs this much disk, and about as much history, in a long outage of the first shard. `TestLateChangeOfRegionAppliesAfterTheRetention` shows it.
- **Expected failures:** `TestKnownBugLateCustomerMapCannotApply`, `TestKnownBugChangeOfRegionCannotApplyAfterADay` and `TestKnownBugRetentionDelayEndsAtTheByteLimit`.
- **What failed:** the test of the day timed out in half of its loaded runs. After its jump of the clock, history recorded 8,640 new epochs before it recorded the first one again with its summary, and the cutoff waited for that. The summary now arrives before that epoch's first record.

**Since feature version 4,** a change of region fails unless its shard confirms a [fence](../edge-fences.md), so it is never copied after its epochs. A map needs a reply from every shard with regions, or `--confirm`. What remains is a cut between that reply and the copy, whose epochs are marked. The expected failures have become `update-needs-the-owner.txt`, `TestCustomerMapNeedsEveryShardWithRegions` and `TestEpochsUnderTheFormerMapAreMissingByCustomer`.
