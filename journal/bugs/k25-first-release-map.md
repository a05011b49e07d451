# K25: history of b89c8a0 hides a late customer map

- **Found by:** the work on [range-coverage.md](../range-coverage.md).
- **How it showed:** by the code, epochs that a cut-off shard of that release summed under the previous map read as complete.
- **Cause:** its markers have no digest, and were trusted.
- **Fix:** that release stored in its copy of each change the epoch from which it applied it. A period without a digest that overlaps such a delay is `configuration_mismatch`.
- **Test:** `TestDelayedMapsAreReadFromTheChangesOfTheFirstRelease`, `TestDelayedMapOfARecordWithoutADigestIsMismatched`. It was not run on a store that b89c8a0 wrote during a partition.
- **Cost:** one read of the oldest changes by each coordinator.
