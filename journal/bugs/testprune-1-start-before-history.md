# testprune-1: a start that precedes history could not be corrected

- **Found by:** the review of the fixes to pruning and corrections.
- **How it showed:** after `fleet update --since` with a time over a day before the shard's history, the right time failed with `not_recorded`, for good. Every report over those epochs stayed partial.
- **Cause:** the fix of testledger-6 took `not_recorded` for a transient failure, by reading alone. History gives that reason permanently to the epochs before its first.
- **Fix:** the reason counts as "no summary" again. Retention keeps a summary until history has recorded it, and the check of stored summaries comes first.
- **Test:** `TestStartBeforeHistoryCanBeCorrected` and [`since_cannot_be_corrected.py`](../process-tests.md). The assertion on `not_recorded` in `TestGapsOfAnotherEdgeOfTheNameAreNotCounted` was wrong, and is now one on `shard_refused`.
- **Rejected:** starting the check at the shard's first recorded epoch. A range is widened to whole periods, and a moved edge has several shards, so the reason would still occur.
- **Cost:** none.
