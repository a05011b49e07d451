# testrejoin-4: the region of a lost host's update was complete and short

- **Found by:** the review of repeated joins.
- **How it showed:** a lost host repeated its join in its token's region. The operator could repeat its `fleet update` only after the confirmation, which marked nothing. The new region was complete with 360 of 720 packets.
- **Cause:** an update after the confirmation counts as new, and has its own date.
- **Fix:** a repeated join is recorded like a postponed update, so that the edge's updates of the next day are undated from its join.
- **Tests:** `TestUpdateAfterARepeatedJoinIsUndated` and `lost_host_in_updated_region.py` (since deleted).
- **Cost:** a new update of such a host within that day marks its two regions too. As with every lost change, nothing is marked until the operator repeats it.
