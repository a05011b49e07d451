# J16: a wrong clock let a member delete data from before a recovery

It was on the list of known bugs, from the review of `core-3-corrupt-data-before-a-restore.md`.

**Symptom.** A member found its data corrupt after a forced recovery whose machine's clock was behind, and deleted that data when the snapshot needed the space. It may have held commands that no other member had.

**Cause.** The member compared its files' modification times with the generation, which is a reading of another machine's clock.

**Fix.** Each durable identity's generation is copied to the file `GENERATION`, and set-aside data is deleted only if that equals the group's. The file follows the sync, so a crash leaves it outdated, which keeps the data.

**Tests.** `TestCorruptDataFromBeforeAForcedRecoveryIsKept`, now with a clock that is an hour behind, and `TestEachMemberRecordsTheGenerationOfItsData`.

**Cost.** One small synced file for each recovery. In a shard that has had one, data that is found corrupt at the first start after the upgrade has no such file, so on a small disk the member exits and names the directory to delete.
