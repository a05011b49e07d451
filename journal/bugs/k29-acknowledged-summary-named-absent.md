# K29: a range names an acknowledged summary as `no_summary`

- **Found by:** the fault tests.
- **How it showed:** until history had recorded an epoch again, ranges said that the edge had sent nothing. They also went on covering an edge that was in conflict by then.
- **Cause:** a read did not compare a record's revision with the store's.
- **Fix:** it does for each retained epoch, and reads a stale one by itself. An edge with a stored summary is `not_recorded` there, and up to six stale epochs with a conflict are read from their summaries.
- **Test:** `TestEpochThatAwaitsItsNewRecordNamesNoStoredSummaryAsAbsent`.
- **Cost:** one point read for each retained epoch of a range. A summary that arrives after the retention is still `no_summary` until its late tables are written.
- **Tried and rejected:** reading all stale epochs from their summaries. After a backlog, one series would merge the whole retention on any coordinator.
