# Backups that end silently, do not fit, or seem to fail their drill

## leads-9 (K49): a reissue ended scheduled backups without a warning

The tester of leads found it. The schedule was only in the file that `init --reissue` writes anew, so `status` and the metrics took the shard for one that needs no backups.

A coordinator now publishes its interval in its member's metadata, where an empty value keeps the earlier one, as for the retention. Every member exports the shard's expected interval, so `status` and `SketchmonBackupOld` outlast both the file and the machine. `backups: {disabled: true}` withdraws it. Deriving it from the audit log was rejected: a single manual backup looks the same there, and nothing could withdraw it.

Test: `TestShardExpectsBackupsUntilTheyAreDisabled`. No replicated command changes.

## testops-5: the chart's restore needed twice the shard's size

The tester of the operator's tools found it. The manual staged the backup on the volume, and a failed restore left `staging` there, in an image that cannot delete a file.

`restore --scheduled` streams a stored backup, and a failed creation deletes `staging`. The reproduction was adapted to the manual's new command. Tests: `TestRestoreStreamsAScheduledBackup` and `TestBackupRestoresAGroup`. `backups check` still needs space for the shard, which the manual now says.

## operator-6: the drill of a control shard ended with exit code 4

The tester of the operator's procedures found it. That shard has no counts, a copy calls no other shard, and a query that no shard answers is refused. The error blamed coordinators that were down.

A partial answer of nothing proves nothing about the backup, so the drill now checks such a shard with `fleet list`. The first fix kept the refusal, and adapted the reproduction. But the manual says that a copy answers, so it now does, with every edge as `shard_unreachable`, and the original reproduction passes. Test: `TestDrillOfAShardWithoutRegionsListsTheEdgesAndAnswersWithoutThem`.

## J21: `recover activate` exited with 0 without a copy that did not listen yet

It was on the list of known bugs. Such a copy looks like a shard that is down, so the command now exits with 3 while a shard is unavailable. Test: `TestActivationWithAnUnavailableShardExitsAsPartial`.
