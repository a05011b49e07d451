# testadmin-6: after the restore of an old backup, ranges counted no new summary for minutes

- **Found by:** the review of the operator's tools.
- **How it showed:** with a day-old backup, ranges gave `not_recorded` for new epochs for 100 to 122 s with one edge, and for 561 s with 281 edges in 21 regions. Single epochs were complete.
- **Cause:** history has no holes, so it records the 8,640 epochs of the outage first. Each took a replicated command.
- **First fix, in part:** up to 60 successive epochs without a summary share a command. With one edge, the script's first range, 44 s after the start, is complete. The manual states the wait.
- **Test:** `TestEpochsWithoutSummariesShareACommand`, and [`old_backup_stalls_ranges.py`](../process-tests.md).
- **Cost:** none in a shard whose epochs have summaries.
- **What failed:** I expected the commands to be the whole cost. With 21 regions, the range was still partial after 589 s and 1,500 commands, on a machine with about twice the load of the first run, so no gain is shown there. Each empty epoch has a table for each region and dimension, which names every missing edge. Those probably dominate; I took no profile.

## Provisional records

- **Fix:** the index still has no holes. While its next epoch has no summary, each of the newest 60 epochs that is over 60 ahead is recorded first, outside the index. Its marker has the revision in a new field, and 0 in the old one. Only ranges read it. The replicated limit on the cutoff therefore still takes the epoch for unrecorded, in every release, so nothing is gated and no summary expires earlier. The roll-ups and the late tables never pass the index, a backup copies both kinds of record, and alerts read history only through ranges.
- **Result:** with 281 edges in 21 regions, the script's first range, 45 s after the start, is complete (561 s before). One run.
- **Tests:** `TestNewEpochsAreCountedBeforeAnOutageIsRecorded`, `TestProvisionalRecordFollowsItsSummaries`, and the script with `--regions`. No step of the model has such an outage, so I also ran it on a patched build whose index stays eight epochs behind and which records every newer epoch provisionally. Six seeds passed.
- **Cost:** those epochs are recorded twice, and the outage's own epochs read as `not_recorded` for that much longer.
- **Rejected:** reading the new epochs from their summaries, since one series would merge and hold all of them. Omitting the regions' tables of an empty epoch would turn `no_summary` into `not_recorded` for good, and lose the missing edges' loads.
- **What remained:** a backlog of epochs that have summaries, as from spools, still delayed new ones, marked. Recording twice there would have halved the load at which a shard can catch up.

## Backlogs with summaries

- **Fix:** a provisional record now becomes final by a change of its marker, so the newest epochs always go first, on a worker of their own. See [one path for summaries](../one-summary-path.md).
- **Test:** `TestNewEpochsAreRecordedBeforeABacklogOfSummaries`, and `bench/outage`.
