# testqueries-2: epochs that are kept past their retention ignore late summaries

- **Found by:** the review of the query fixes. The fix of K28 caused it.
- **How it showed:** a shard copied a change of region late. An edge of another region then delivered that minute after the retention. Its region had 0 of 6 summaries, while the fleet counted them. A late conflict left its region complete.
- **Cause:** history keeps the epochs of a minute that a late change invalidates in part, and a reader prefers them to the minute. Late tables were written for single epochs only from the horizon on.
- **Fix:** an epoch gets its late tables whenever its own record exists. Expiry already keeps and deletes both together.
- **Test:** `TestKeptEpochCountsLateSummaries`, and [`kept_epochs_ignore_late_summaries.py`](../process-tests.md).
- **Cost:** one more read of a marker for each late epoch.
