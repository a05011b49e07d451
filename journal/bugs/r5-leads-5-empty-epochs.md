# leads-5, limits-12 (J14): the epochs of an outage filled the disk, and took hours to record

**Found by** the testers of other areas' leads and of limits.

**How it showed.** A shard whose 1,000 edges stayed down after a stop of three days filled a disk of 1 GB, and exited. After 30 days, history needed 26 minutes to catch up.

**Cause.** Every epoch without a summary had its own gaps and roll-ups, up to the wall clock. They expire only behind the cutoff, which such a shard moves at the pace of the monotonic clock.

**Fix.** From feature version 5, the epochs of an outage share a [template](../history-templates.md). One job writes the markers of a day and of its roll-ups, and a count reads the longest of them.

**Tests.** `TestCostOfAnOutageDoesNotGrowWithItsEdgesTimesItsEpochs`, `TestTemplatesChangeNoAnswer`, `TestTemplateExpiresWithTheArchive`.

**Cost.** A new field in the stored format. A count within the retention reads about a quarter more markers.
