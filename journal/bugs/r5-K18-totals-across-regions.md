# K18: the totals of an edge that changed its region were not recorded

**Found** in an earlier round.

**How it showed.** `top -d edge+region --start 30d` lacked such an edge for all 30 days, with `not_recorded`.

**Cause.** History stores the totals of edges without their regions, and a range summed them over the change.

**Fix.** The shard reads those edges again for each period between two changes, and counts each period under its own roster.

**The stored period of a change** could not be divided by that, and stayed `not_recorded`. From feature version 5, an edge's totals have a tag in their keys from a change to the end of its hour, and a marker counts those epochs. Sums keep the tags, so a minute, five minutes or an hour is divided exactly, also with late summaries.

| Option | Why not |
| --- | --- |
| Keep the epochs and minutes of such a period | With a change in each hour, all minutes would be kept for two months, outside the budget. |
| Subtract the other edges from the region's total | It fails for two moved edges, and for interfaces. |
| A record of the totals before the change | Late summaries would have to update it too. |

**What remains.** A period that 069217c1 has recorded, or whose change the shard learned of late, has no tags. With 64 or more times of change in a range, the edges stay `not_recorded` for all of it, which bounds the reads.

**Tests.** `TestTotalsOfEachStoredPeriodAreDividedAtAChangeOfRegion`, `TestTotalsFollowAnEdgeFromRegionToRegion`, and `TestInterfaceThatChangesItsGroupWithItsRegionIsDivided`, which asserted the gap before and now compares the totals with a pull.

**Cost.** A range with such an edge reads that edge's totals a second time. The writer scans the roster for each epoch of an hour in which it has changed.
