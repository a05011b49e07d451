# testqueries-3: a removed edge that has reported leaves `load_unknown` for good

- **Found by:** the review of the query fixes. The flag came with the fix of queries-1.
- **How it showed:** an edge started in the last epoch of a five-minute step, reported three epochs and was removed. After the retention and a restart, `percentile --min-coverage 50%` exited with 3 at 96.8%.
- **Cause:** the step was rolled up before the edge's first whole summary. Only memory and retained summaries had its later load.
- **Fix:** when history records an epoch, it stores the load of each edge that the previous epoch lacks with none, if that is known by then. A search for an unknown load reads that key last. Earlier releases apply the write and ignore the key.
- **Test:** `TestLaterLoadOfARemovedEdgeOutlastsItsSummariesAndARestart`, and [`removed_edge_load_unknown.py`](../process-tests.md).
- **Cost:** one header read for each direction and epoch, and about 30 bytes for each such edge and direction, which do not expire.
- **Rejected:** rolling the periods up again. Their parts may have expired, and a fleet that starts gradually would rewrite them in every epoch.
- **Late summaries:** that fix missed an edge whose summaries all arrive after the retention, since no epoch is recorded with its load. The same key is now written with each late minute, for the edges that have none. `TestLoadOfARemovedEdgeWithOnlyLateSummariesOutlastsARestart` shows it. It costs one read for each edge, direction and late minute, and the 30 bytes for each edge that has ever been late.
