# record-6: the fleet view and the verdict omit a shard that has deleted the epoch

- **Found by:** the review of the record.
- **How it showed:** `/api/v1/fleet` showed 1 of 1 edges and half of the packets, as complete.
- **Cause:** a shard returns no row for an epoch before its cutoff, and the router added missing rows only after an error.
- **Fix:** the router adds them for every epoch of which a shard has returned no row.
- **Test:** `TestFleetViewMissesAShardThatHasDeletedTheEpoch`.
- **Cost:** the oldest epoch of a view that reaches the retention is partial while the shards' cutoffs differ.
