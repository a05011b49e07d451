# Killed commands leave temporary files, and their cleanup deleted other files (testlinks-3)

**Found by** the reviews of the administration and of the filters.

**Symptom.** A killed import, rotation, `fleet token create` or `backup` leaves hidden files such as `.NAME.yaml123...`. They hold tokens or a shard's data, with mode 0600. A repeat does not delete them. A killed `fleet token create` also leaves its empty output file, which the repeat refuses to overwrite, and possibly a token that nobody holds.

**Cause.** Each file is written under a random name and then renamed. Only the writer knew that name.

**Fix.** On Linux, `atomicfile` writes with `O_TMPFILE`, and replaces the library everywhere. A file that replaces another has a temporary name only between a link and a rename. On macOS and NFS it has one throughout, as before, and the empty file and the token of a killed `fleet token create` remain too.

**Test.** `TestUncommittedFileHasNoName`.

## A fix that was undone

Commit f7143cab made each of these commands delete the unlocked files that were named `.`, its target's name, and 12 to 19 digits. A backup locked its temporary file.

The review of that fix found two faults (testlinks-3):

- A backup to `shard` deleted a user's backup `.shard202701092200`. The library's temporary names cannot be told from a name that ends in a date.
- Of 3,219 overlapping backups to one path, 28 failed with "no such file". The file had no lock between its creation and `flock`, nor between its closing and its renaming.

A deleted backup is worse than a leftover file, so the commit is undone. `TestRecoveryCommands` now checks that a backup keeps such a file, and fails with that commit. [`overlapping_backups.py`](../process-tests.md) checks both faults.

| Option | Why not |
| --- | --- |
| Skip files that changed in the last minute | A user's file is older, and a paused backup's can be. |
| A suffix that only this program uses, and a lock until the renaming | The library fixes the name and closes before it renames, so this replaces it in every write of a credential. It also needs locks that work on every network file system. Not tried. |
