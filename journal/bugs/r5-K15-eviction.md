# K15: a range failed for seconds after another shard's eviction

**Found** in an earlier round.

**How it showed.** After a shard had evicted its minutes, a range that needed one named that shard's edges as `not_retained`, or was refused.

**Cause.** A coordinator widens a range by the shards' last reports, which are up to an epoch old.

**Fix.** It polls a shard that denies a range. If the reports then show an eviction, the count or the series starts again, and is widened.

**Test.** `TestRangeIsWidenedAsSoonAsAnotherShardHasEvictedItsMinutes`.

**Cost.** One poll for each such denial, and a comparison of the reports after each partial range.

**Wrong guess.** A shorter `retention` on one shard seemed a quicker trigger. Two tests with it passed without the fix.
