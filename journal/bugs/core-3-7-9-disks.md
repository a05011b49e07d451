# core-3, core-7, core-9, testcore-10 and testcore-11: disk errors

**Found by** the two reviews of the core. The review of the operator's tools saw the panic of `restore`.

## Reads: core-9, testcore-10, testcore-11

**Symptoms.** A truncated blob file made queries fail until a restart. An unreadable one stopped history on the leader. A corrupt footer made Pebble panic in an HTTP handler, where the server hid it.

**Cause.** Callers passed every kind of error to `ReportReadError`, which could therefore act only on what Pebble calls corruption.

**Fix.** The file system that Pebble uses reports them itself. A read past the end of a table or blob file is corruption, and any other failed read stops the member. It checks a blob's footer when it opens the file, and returns an error that Pebble does not recognize. An I/O error sets nothing aside: one that passes, on all three members, would otherwise discard the shard. Removing the `recover` in `verifyFiles` was wrong, since Pebble never opens a file that was missing at its start.

**Test.** `TestFailedReadStopsTheMember`.

## Writes: core-7, and the panic of `restore`

**Symptoms.** A full disk ended a coordinator with SIGSEGV and no message, and `restore` with a panic.

**Cause.** Pebble v2.1.7, the newest, calls `Abort` on a blob file whose `Finish` has failed. A failed write of its manifest calls the logger's `Fatalf`, which panicked.

**Fix.** Both go to `HandleFatalError`, with which the program prints the cause and exits with 1. Hiding the error from Pebble and failing later was rejected, because nothing guarantees a later write before the manifest names the file.

**Tests.** `TestBufferedTableIsDurableOrFailsAtItsSync`, `TestFullDiskIsAnErrorAtEverySize`.

## Snapshots: core-3

**Symptom.** On a disk of the documented size, a corrupt member stayed a learner for good, and logged nothing.

**Cause.** The set-aside data left no space, and only the sender saw the error.

**Fix.** A snapshot states its size. If it does not fit, the member deletes data that it set aside as corrupt or retired: a leader is sending it the state, so a quorum has everything. Superseded data can be the only copy, and stays. A member whose own outdated state is in the way rejoins as an empty one. Any other disk error stops it, and names the directories.

**Tests.** `TestCorruptMemberRecoversOnADiskForOneState`, `TestOutdatedMemberRecoversOnADiskForOneState`, `TestSnapshotThatDoesNotFitStopsTheMemberAndKeepsSupersededData`.

**Cost.** One more read when a blob file is opened. Set-aside data can now be deleted without an operator.
