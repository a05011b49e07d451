# testrejoin-3: an answer about one edge was complete over a lost host of its name

- **Found by:** the review of repeated joins.
- **How it showed:** a host with a fixed name left before a restore, and joined again after it. `--edge` was complete with 1,000 of 2,000 packets.
- **Cause:** every edge scope was exempt from the mark of lost hosts.
- **Fix:** it is exempt only if an edge has its name in every marked epoch of the query.
- **Tests:** `TestEdgeScopeIsMarkedWhereALostHostMayHaveHadItsName` and [`edge_scope_ignores_lost_life.py`](../process-tests.md).
- **Cost:** such a range is also partial for an edge that was first enrolled after the backup.
