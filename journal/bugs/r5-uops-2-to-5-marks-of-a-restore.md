# uops-2 to uops-5: the marks of a restore were absent, or stayed for good

The tester of the operator's tools found four holes in [the fix of inputs-20](r5-inputs-20-amendments-after-a-restore.md). That fix assumed that an edge has one shard and one data directory, and that this release did the restore.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| uops-4 | An epoch was complete with 28 of 32 packets, after the edge's machine had been replaced between the backup and the restore. | Only a directory that was new at the first call after the restore counted as new. | An edge stores the coordinator's epoch at which its directory got the exporters, and states it in each call. |
| uops-5 | The epochs before a move were complete and short, if the edge was gone. | Only the shard that had the edge at the backup marked it. | Each restored shard marks every edge that it had in that hour. |
| uops-2 | After a move, the hour before the backup stayed partial, although the edge ran. | The edge repeats to its present shard, and the former one has the marks. | Every shard records an edge's first call since any recovery. The former shard's leader reads that every 30 s while it has marks. An edge calls again after each configuration, since its own shard may have survived. |
| uops-3 | The upgrade turned complete history partial. | A restore by 069217c1 counted too, and had recorded no repetition. | The catalog notes the first restore of shard 0 in feature version 5, and earlier ones give no marks. |

The tester proposed to keep the repetitions in the catalog. That needs a change of the catalog for every sFlow and NetFlow edge just after a recovery, so the shards keep their blobs.

**Tests.** In `test/layers`: `TestDirectoryThatIsNewerThanTheBackupRepeatsNothing`, `TestRestoreMarksAnEdgeThatIsGoneOnItsFormerShardToo` and `TestEdgeThatHasMovedRepeatsItsAmendmentsToItsFormerShard`. In the store: `TestOnlyARestoreThatRecordsRepetitionsMarksAnEdge`.

**Cost.** One blob for each such edge and recovery, and one read from another shard every 30 s for each moved edge that has not returned. What a restore by 069217c1 has lost stays unmarked, as it was in that release. An edge of 069217c1 states no epoch of its directory.
