# limits-5, limits-6: large changes of the catalog stopped starts and backups

**Found by** the tester of limits.

| ID | How it showed | Cause |
| --- | --- | --- |
| limits-5 | After 150 updates of 5 MB of alert rules, each start needed over 1 GiB. The old sets also stayed on disk for 13 months. | A replay decoded 4,096 changes at once, a checkpoint followed every 65,536, whatever their size, and each change had all the rules. |
| limits-6 | Once a catalog of 75 MB was compacted, every backup failed with `received message larger than max`. A new shard could not have copied it either. | The snapshot was one value, and its copy one command. |

**Fix** (`store/changevalues.go`). A replay decodes 4 MiB at once, in any feature version. From version 5:

- A change of the rules removes them from the previous such change, and 256 MiB of changes cause a checkpoint.
- A change is stored in values of 1 MiB. The step to version 5 divides a snapshot that is already stored, so backups work again after the upgrade.
- A copy of over 4 MiB is staged as the chunks of a customer map are, and a small command applies it. The staged bytes lack the current epoch, so another attempt has the same digest and continues.

**Tests.** `TestReplayHoldsFewLargeChangesAtOnce`, `TestSupersededAlertRulesAreDeleted`, `TestSnapshotOfALargeCatalogHasNoLargeValueOrCommand`, `TestInterruptedCopyContinuesAndNeverAppliesInPart`.

**Cost.** Two shards' stored changes can differ in rules that one of them has since replaced. A shard that copies a long backlog can hold older rules until its last page. The sets that an earlier feature version has stored stay until their compaction.

**The fetch.** A new shard still fetched a snapshot in one message of at most 512 MiB, and a whole copy had one minute. A change of over 4 MiB now travels in its stored values, with a hash of all, and only each call has a timeout. `TestShardCopiesALargeChange` copies 5 MB over a link on which one message would time out, and `TestLargeSnapshotIsReadInChunks` checks the chunks. No catalog of 512 MiB was run.
