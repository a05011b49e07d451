# D39: a late change of region cost both regions their history

**Found by** the review of the documented limits.

**How it showed.** A shard that learned of `fleet update --region` only after it had deleted the summaries left out the tables of both regions for those epochs.

**Cause.** The reader treated a table that lacks the edge like one that wrongly has it.

**Fix.** The new region's table is valid for its other edges. The reader keeps it, and names only the moved edge as `not_recorded`. If the edge's directions changed too, the table is still left out.

**Not fixed: the former region.** Its table is a sum that includes the edge, and the summaries are gone. Two different divisions of the traffic give the same stored bytes, so no reader can subtract the edge. Keeping the table with the edge's total as excess would give valid bounds. It was rejected because the estimates, which a bill uses, would then include another region's traffic.

**Tests.** `TestLateMoveKeepsTheOtherEdgesOfTheNewRegion`. `TestKnownBugLateMoveLeavesOutTheFormerRegion` shows the rest.
