# testadmin-6: after the restore of an old backup, ranges counted no new summary for minutes

- **Found by:** the tester of the operator's tools.
- **How it showed:** with a day-old backup, ranges gave `not_recorded` for new epochs for 100 to 122 s with one edge, and for 561 s with 281 edges in 21 regions. Single epochs were complete.
- **Cause:** history has no holes, so it records the 8,640 epochs of the outage first. Each took a replicated command.
- **Fix, in part:** up to 60 successive epochs without a summary share a command. With one edge, the script's first range, 44 s after the start, is complete. The manual states the wait.
- **Test:** `TestEpochsWithoutSummariesShareACommand`, and `old_backup_stalls_ranges.py`.
- **Cost:** none in a shard whose epochs have summaries.
- **What failed:** I expected the commands to be the whole cost. With 21 regions, the range was still partial after 589 s and 1,500 commands, on a machine with about twice the load of the first run, so no gain is shown there. Each empty epoch has a table for each region and dimension, which names every missing edge. Those probably dominate; I took no profile.
- **What remains:** that wait, which is marked. Recording new epochs first needs an index with holes, which the reader, the roll-ups and the replicated limit on the cutoff all exclude. `TestKnownBugNewEpochWaitsForTheTablesOfAnOutage` shows it.
