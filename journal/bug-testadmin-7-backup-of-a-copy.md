# testadmin-7: a backup of a copy succeeded with stale data

**Found by** the tester of the operator's tools.

**Symptom.** `backup` on a coordinator that had been forced beside the live shard exited with 0. A scheduled backup would so replace the good file by one without the newer acknowledged summaries.

**Cause.** The backup waits for a read barrier, which a copy passes alone.

**Fix.** A copy refuses the call, and the command leaves the earlier file in place.

**Test.** `TestCopyRefusesABackup`, and `backup_of_copy_is_stale.py`.
