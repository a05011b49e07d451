# Writing a summary once

## Problem

At 4,000 edges of `steady`, a member stores 14.6 MB of summaries and 12 MB of history an epoch. Each byte was copied into a batch and a memtable of the log, written to its write-ahead file, copied into a batch and a memtable of the state, and written to a blob file. That took 290 of a follower's 560 profiled ms an epoch, and 250 of the leader's 2,070. Four memtables of 64 MiB, which kept a flush out of the burst, were a large part of a follower's 470 MB.

The limit is one synced write of those bytes.

## Options

| Option | Outcome |
| --- | --- |
| Pebble's value separation | It was already on. It spares compactions, but not the write-ahead file, the memtables or the flush. |
| Payloads beside Raft, with digests in the log | Not built. It writes no less than the next option, and needs a protocol that replicates payloads, repairs missing ones, and ties them to votes and the restart rule. |
| **The log's large entries in files, to which the state refers** | Chosen. A reference is local, so Raft's messages, snapshots, their digests, backups and the restart rule are unchanged, and members of 94e35a2e take part as before. |
| A log without Pebble | Not built. It would save the second sync, about 3 ms an epoch, and need recovery code for torn records, votes and identities. |

The log's record is synced after the segment. A reference to missing bytes is then always corruption, and never a torn write.

## The cost of a write

200 writes of 400 KiB, each with `fdatasync`, on ext4 in a virtual machine. Two runs.

| File | CPU µs for each write |
| --- | --- |
| Appended through the page cache | 1,006, 841 |
| The same, after `fallocate` | 631, 1,047 |
| Appended, with `FADV_DONTNEED` after each sync | 405, 508 |
| **Appended with `O_DIRECT`** | 271, 338 |
| Overwritten in the page cache, as Pebble's recycled files are | 245, 261 |

A plain append would have cost more than the write-ahead file that it replaces. I first built `FADV_DONTNEED`, since it needs no alignment. In a follower it still took 45 ms an epoch, so the writes are direct now.

The page cache therefore lacks the summaries. The newest ones are read from the log's entries in memory. An older epoch is read in the order of its edges, which is random within a file, so a reader prefetches a file after 32 reads.

## What may refer to a segment

One reference retains 16 MiB. Late summaries stay for a day, so an edge that delivered one in every epoch would have retained a day of everyone's summaries: 126 GB instead of 2.6. A backlog at 28 times real time would have left its space unused until the live summaries between its own expired. Only the summaries of the two newest epochs are therefore references. Backfill and history are still written twice.

Segments are found dead by looking, and not by counting references, since range deletions and snapshots remove keys that nobody lists. Each segment has the range of its keys, and one seek mostly shows that it is alive.

## A wrong guess: references are free to compact

`BenchmarkRetention` keeps 180 epochs of 5,500 edges, on tmpfs. One run of each, on a busy machine:

| Variant | CPU ms an epoch | Compactions, core-seconds in all | Written per byte |
| --- | --- | --- | --- |
| Summaries in blob files | 182 | 23 | 1.04 |
| References | 208 | 48 | 1.15 |
| **References, and tables that end at their middle** | 129 | 17 | 1.04 |

A table with values had ended after 2 MB. With references, one flushed table held both the deletion of the oldest epoch and the keys of the newest, so its compaction rewrote all 990,000. No run of two minutes shows that. A split at every few epochs was rejected, since one wide range deletion would then write millions of tables.

## Downgrades

A shard can return to 94e35a2e until all its members have been upgraded, so segments wait for its feature version. A new version in `FORMAT` was rejected, because that file's time tells whether set-aside data may be deleted.

## Checks

The simulation's members put different commands into segments, delete them, and lose them. `TestSegmentsAreSafeAtEveryCrashPoint` cuts the power after each operation of the file system, with and without torn writes.
