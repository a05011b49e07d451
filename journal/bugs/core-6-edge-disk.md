# core-6, testcore-6, K6: an edge's failing disk

**Found by** the reviews of the core ([`edge_start_failed_disk.py`](../process-tests.md), [`spool_transient_read_error.py`](../process-tests.md)), and by reading (K6, [`k6_data_directory_not_synced.py`](../process-tests.md)).

| ID | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| core-6 | An edge did not start on a full or read-only disk, although a running one reports from memory. | `spool.Open` and the directory's lock failed on any error. | They tolerate `IsDiskFailure`. The spool is then read-only or absent, and the next compaction creates it. An unreadable block reads as zeros, so the existing recovery skips it. | `TestSpoolOpensOnAFullDisk`, `TestUnreadableBlockLosesOnlyItsRecords` |
| testcore-6 | 20 s of `EIO` deleted five intact summaries. | The uplink and the compaction took any read error for damage. | Only `ErrDamaged` drops a summary. Otherwise the send is repeated, and the compaction is abandoned. | `TestFailedReadKeepsTheSummary` |
| K6 | New directories were not synced in their parents. No tested file system lost them, but POSIX permits it. | `os.MkdirAll`, in six places. | `configfile.CreateDirectory`. The replica keeps its own, on Pebble's file system interface. | `TestCreateDirectorySyncsEachNewEntry` |

The first version passed its tests and failed the script: on a read-only disk it opened the file for reading, and then took the `EBADF` of its own write for a fatal error. No Go test has a read-only mount.

The review of this change found that it had made a passing `EIO` at the start worse (testedge-3, [`start_read_error_drops_spool.py`](../process-tests.md)). The edge used to exit and lose nothing. Now it ran with an empty spool, and renamed that over the intact one. Compaction now first reads what the start could not (`TestSpoolThatOpenCannotReadIsNotOverwritten`).

Tolerating every error but a newer format, as suggested, would have hidden a wrong owner or path: such an edge would run from memory for good. Those still prevent a start.

A spool that had itself filled the disk could not be compacted, since that needs room for a second file. It is now truncated if it has no pending summary on disk. That was found by reading, and has no test.

**Cost.** A summary on a sector that stays unreadable blocks compaction until it is dropped, after a day.

**Third pass (testsecond-2).** The retry of an unreadable block ran on the epoch loop, at every boundary. The review of the follow-up changes made that read fail after 7 s, as a real disk does, and every default answer was partial. I had only imagined reads that fail at once. The retry now runs in the background, at doubling intervals (`TestHungReadOfAnUnreadableSpoolDoesNotBlockCompact`).

## A disk that hangs

**Found by** the work on the fix above, by reading. With each `fsync` blocked, the edge sent nothing, and afterwards those epochs were `paused`.

**Cause.** The spool held its mutex during system calls, and both the epoch loop and the uplink need that mutex.

**Fix.** A call changes the entries in memory, and one goroutine brings the file up to date. The caller waits 1 s for it, and not at all once it is behind. A read has the same timeout, and the newest summary stays in memory. What is queued is a list of epochs, so a long hang holds no more than `spool_bytes`.

| Option | Why not |
| --- | --- |
| A timeout on each system call, as for a failed write | The sync of a rewritten spool of 256 MiB can take longer, so a slow disk would never become durable again. |
| A timeout on `Close` | In an embedding program, the late rewrite could replace the file of the next run. |

**Tests.** `TestHungDiskKeepsSummariesSendable`, `TestRewritesDisturbNoConcurrentCall`, and [`bad_sector_stalls_every_epoch.py --hang`](../process-tests.md).

**Cost.** A goroutine and a timer for each write. On a disk that needs over 1 s, a summary is sent before it is durable.

**Customer maps and sFlow exporters.** A running edge still waited for the files of a new customer map and of a new exporter, and was missing by customer or wholly. It now takes a map from its leader before it looks on disk, and the goroutine that stores the configuration stores the map. An epoch waits 0.5 s for the exporters' file, and not at all while that write continues. The tests are `TestCustomerMapChangesWhileAWriteHangs` and `TestCollectsWhileTheRosterWriteHangs`. An edge that crashes during the hang lacks those files, as after a failed write. A download that fails during the hang still makes the edge look on disk.

**What remains.** A start waits for the disk, since the edge cannot know which epochs it has sealed. So does a join: without its stored request, a restart would enroll the host a second time, and the first edge would stay missing. `TestKnownBugStartWaitsForADiskThatHangs` shows both.

## An unreadable part lifted the size limit

**Found by** the review of the follow-up changes, by reading. An unreadable block prevented every rewrite for a day, in which the largest summaries add 12 GB.

**Fix.** The unreadable part counts as damage once obsolete records take twice `spool_bytes`. It is older than all of those, and a full spool drops its oldest too. A limit on the file's size would not do: a full spool reaches twice its limit before each ordinary rewrite, and a passing read error just then would drop everything. Renaming the file aside would keep it longer, but needs a second file in every read and start.

**Test.** `TestUnreadablePartDoesNotLiftTheSizeLimit`.

**Cost.** With summaries above 62 kB, a disk that takes writes has less than a day to become readable again.
