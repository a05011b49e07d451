# testledger-1: an added shard pruned records that other shards' reports need

- **Found by:** the review of the bookkeeping.
- **How it showed:** 31 days after a shard was added, its coordinators exported 16,000 packets for 816,000, as complete, and called the rest `not_enrolled`.
- **Cause:** a shard pruned the catalog up to its own first five-minute period, which on a young shard is later than the cluster's. A read took the pruned roster for the whole. For the same reason, a single shard whose edges were all short-lived called the time past its retention `not_enrolled`.
- **Fix:** from feature version 3, a shard that has deleted none of its own periods prunes only past the longest retention that can be set. In any version, a range excludes the time before the catalog's snapshot, and that time is `expired`. That also covers shards with different retentions, and catalogs that 2b44958 has pruned.
- **Test:** `TestShardWithoutExpiredReportsKeepsRecordsForTheLongestRetention`, `TestTimeOfPrunedEdgesHasExpired`, `TestReportsExpireAfterTheirOwnRetention`, and [`added_shard_prunes_billed_edges.py`](../process-tests.md).
- **Cost:** an added shard keeps more records until its first period expires, and a shard without edges keeps 397 days of them. Each range reads one more key. Once the first edge's record is pruned, the time before the cluster's start is `expired` too.
- **Rejected:** keeping 397 days on every shard, which is six times the records of an autoscaled fleet. The configured retention is not in the replicated state, so a command cannot read it.
- **Limit:** records that are already pruned do not return. Ask an older shard for that time.

## Shards with different retentions

A lead of the same review. With `report_retention_days` of 62 and 3, the first shard named the other's edge as `not_retained` once that had deleted its periods,
and the other widened the range to hours. After 40 days and 256 changes, the shard with 3 days gave 404 for the first day. No answer was complete and short.

## testprune-4: a copied snapshot did not count as pruning

A lead of the review of these fixes, shown only in the store. A shard that is over 31 days behind copies a snapshot, and keeps its earlier changes.
Only its first change was checked for a snapshot, so with a longer retention than the first shard's it could answer as complete from the pruned roster.
The catalog and its checkpoint now have the epoch of the last snapshot. `TestSnapshotThatFollowsStoredChangesIsPruning` shows it. It costs one field.

## testledger-10: a shard without a whole five-minute period limited reports to 30 days

- **How it showed:** on a cluster of 32 days, the coordinators of a new shard gave 404 for the export and the percentile of the first day, until they had rolled up a period.
- **Cause:** a history that had epochs and no five-minute period passed for one that had lost its periods.
- **Fix:** a shard that still has all its minutes limits nothing.
- **Test:** `TestShardWithoutAWholeReportLimitsNoReports`.
- **Cost:** none.
