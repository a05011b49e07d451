# Killed commands left temporary files for good

**Found by** the testers of the administration and of the filters.

**Symptom.** A killed import, rotation, `fleet token create` or `backup` left hidden files such as `.NAME.yaml123...`. They hold tokens or a shard's data, with mode 0600. A repeat did not delete them.

**Cause.** Each file is written under a random name and then renamed. Only the writer knew that name.

**Fix.** Each of these commands first deletes the temporary files of its targets. An import already locks its directory. A backup now locks its temporary file, so that an overlapping one leaves it alone.

`O_TMPFILE` would leave almost nothing even without a repeat. It needs `/proc`, and a second path for NFS and macOS, so it was not tried. The first version locked through a second descriptor, which by `flock(2)` blocks the writer on SMB.

**Tests.** `TestCommandsRemoveTheTemporaryFilesOfAKilledCall`, `TestWriteStreamRemovesOnlyAbandonedFiles`.

**Cost.** One listing of the directory for each command.

**What remains.** The file of a killed backup stays until a backup to the same path. A killed `fleet token create` also leaves its empty output file, which the repeat refuses to overwrite, and possibly a token that nobody holds.
