# testadmin-7: a backup of a copy succeeded with stale data

**Found by** the review of the operator's tools.

**Symptom.** `backup` on a coordinator that had been forced beside the live shard exited with 0. A scheduled backup would so replace the good file by one without the newer acknowledged summaries.

**Cause.** The backup waits for a read barrier, which a copy passes alone.

**Fix.** A copy refuses the call, and the command leaves the earlier file in place.

**Test.** `TestCopyRefusesABackup`, and [`backup_of_copy_is_stale.py`](../process-tests.md).

**A missed case (testfilters-4).** The review of this fix found that a restored member still gave a backup after another shard had told it of a live leader with the earlier data. The replica does not know that, so the coordinator now gives it a check. `TestRestoredShardYieldsToALeaderThatAnotherShardReaches` and `backup_of_superseded_member.py` (since deleted) show it.
