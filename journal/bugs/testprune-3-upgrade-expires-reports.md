# testprune-3: after the upgrade, an added shard called retained reports expired

- **Found by:** the review of the fixes to pruning and corrections.
- **How it showed:** 2b44958 had compacted the catalog of a shard whose first edge came later than the cluster's. After the upgrade, its coordinators exported 16,000 packets for 32,000, and marked the rest as `expired`. The first shard's answer stayed whole.
- **Cause:** the fix of [testledger-1](testledger-1-young-shard-prunes-records.md) excludes the time before any snapshot, and this one had dropped no record. A snapshot does not show that: its IDs reveal a removed edge, but not an earlier region or direction.
- **Fix:** the first shard still has those changes. Its status report states up to which epoch nothing has ended: no record of an edge, and no map that has dropped a customer. A shard whose snapshot is within that span excludes only what the first shard does.
- **Tests:** `TestSnapshotThatDroppedNothingExcludesNoTime`, and [`upgrade_expires_retained_reports.py`](../process-tests.md).
- **Cost:** one field in the report, and on the first shard one pass over the roster for each catalog version that is polled. The time stays `expired` until a report of an upgraded first shard has arrived. It also does if a record did end before the snapshot, which is the case that 2b44958 answered wrongly, or if a map that had dropped a customer did. `customer_maps` does not list a map that the snapshot replaced, as in 2b44958.
- **Not built:** forwarding the query to the first shard, which needs a new call for whole answers and series.

## A pruned update made expired time `not_enrolled`

A lead of the same review, shown only in the router. A range took the cluster's start for unknown only if the first edge had no record at all. If that edge had changed its region or directions, and its first record was pruned, the time up to the update read as `not_enrolled`, and a series of it was complete. The start is now unknown also if any record starts by the snapshot's epoch. `TestTimeOfAPrunedRegionIsAfterTheOrigin` shows it. It costs only a label: time before the start is `expired` in a range that is partial anyway.
