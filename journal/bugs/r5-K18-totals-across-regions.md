# K18: the totals of an edge that changed its region were not recorded

**Found** in an earlier round.

**How it showed.** `top -d edge+region --start 30d` lacked such an edge for all 30 days, with `not_recorded`.

**Cause.** History stores the totals of edges without their regions, and a range summed them over the change.

**Fix.** The shard reads those edges again for each period between two changes, and counts each period under its own roster.

**What remains.** Once history has only the minute or the hour of a change, that one period cannot be divided, and stays `not_recorded`. Dividing it would need another stored format. With 64 or more times of change in a range, the edges stay `not_recorded` for all of it, which bounds the reads.

**Tests.** `TestTotalsFollowAnEdgeFromRegionToRegion`, and `TestInterfaceThatChangesItsGroupWithItsRegionIsDivided`, which asserted the gap before and now compares the totals with a pull.

**Cost.** A range with such an edge reads that edge's totals a second time.
