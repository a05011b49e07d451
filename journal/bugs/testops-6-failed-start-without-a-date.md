# testops-6: failed starts that left no date

**Found by** the review of the operator's tools.

**Symptoms.** A host's earlier epochs stayed complete with 0 of 1,000 packets after it had joined. Its starts had failed on a syntax error in an `edge.yaml` with its own `data_directory`, or on a full disk while its shard was down.

**Cause.** The time of the first start was only in the data directory, which was unknown or unwritable.

**Fix.** `--runtime-directory` holds a copy, which has priority. It is a flag and no key, since the file may be unreadable. The packaged units pass it. I forgot the leave unit at first, so a failed start outlived the leave, and a second join in that boot made complete epochs partial (testboot-2, found by the review of this change; `TestLeaveHasTheDirectoriesOfTheEdge` and [`leave_unit_keeps_runtime_start.py`](../process-tests.md)).

**Remains.** Under another supervisor the operator must pass the flag. The edge cannot choose such a directory itself: a container or an unprivileged user may have none, and several edges of one machine would share it.

**Tests.** `TestRuntimeDirectoryDatesAJoinFromAStartWithAnotherDataDirectory`, and [`unrecorded_start_is_forgotten.py`](../process-tests.md), to which I added the unit's flag. With `--without-runtime-directory` it is the review's script, and the expected failure.

**Cost.** One small file for each start.

## A default directory

Without the flag, the bug remained. Requiring the flag would not have reached the start that matters, whose `edge.yaml` is unreadable and so shows no join, and would have stopped working hosts. The default is `/dev/shm/sketchmon-UID/HASH`, where the hash is that of the configuration file's path, or else of the data directory's. `/run` needs root, and `XDG_RUNTIME_DIR` exists only in a login session. A join is refused if that directory belongs to someone else or cannot be created. The test is `TestStartWithAnUnreadableFileIsRecordedWithoutAnyFlag`.
