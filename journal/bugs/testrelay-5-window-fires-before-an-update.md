# A region's alert fired for an edge that had yet to enter it

**Found by** the fault checker: `TestCampaign -campaign 4m -edges 40 -relayed-regions 3 -seed 911`. Relays play no part.

**Symptom.** 2.5 s after a hot edge was updated to another region, that region's rule fired inside the epoch at a true rate of 2,352 packets/s, with a threshold of 17,948. The update applied only from the next epoch.

**Cause.** The edge got the queries of its newest region at once, and the leader accepted its rises for that region at any time. This was deliberate, since the edge lost the queries of its present region at the same moment.

**Fix.** The edge has the queries of both regions until the update applies, and the leader counts each rise for the region of its epoch.

**Rejected.** The leader's filter alone would leave a burst in the rest of that epoch without any regional alert.
