# K5: edges dropped undelivered counts after a day, although they had room

**Found by** the review of the recovery.

**Symptom.** The edges of a lone shard that was recovered at new addresses dropped their oldest summaries after a day. So did the edges of any shard that was down for longer.

**Cause.** The spool's limit was the time for which a running shard accepts a late summary. But a shard expires nothing while it is down, or until `fleet confirm`.

**Fix.** Pending summaries stay for three days, within `spool_bytes`. The manual says to update the edges before the confirmation.

**Tests.** `TestEdgeOfARelocatedShardDeliversMoreThanADay` and `TestSpoolRemembersADayAndHoldsPendingSummariesLonger`.

**Cost.** An edge that was cut off from a running shard for over a day also uploads the summaries that have expired. Opening and draining the spool are quadratic in its epochs, which is why the limit is not a week.

**What remains.** Nobody can tell those edges the new addresses: they listen on no port, and know no other coordinator. Holding the cutoff after the confirmation until every edge has returned was rejected by calculation, since one dead edge would then keep days of all summaries on disk.
