# Scheduled backups

## Problem

`sketchmon backup` wrote a whole shard to one file, and nothing scheduled it, kept it, or said how old it was. A shard of `global` has hundreds of gigabytes, most of them history that never changes.

## What is sent

| Option | Why not, or why |
| --- | --- |
| Copy the database's table files that are new | Compactions rewrite old data under new names, the log's segments hold values that the tables only refer to, and a restore would need a second path. |
| Cut the backup file at content-defined offsets, as restic does | Each frame of 768 KiB has a checksum of all earlier frames, so one changed key changes every later frame. |
| Copy what follows the last backup's Raft index | The log is compacted within minutes. |
| **Cut the ordered pairs where a key's hash says so, and name each block by its SHA-256** | History's keys start with their level and time, so what is new is in a few runs. Joining the blocks gives an ordinary backup file, and `restore` is unchanged. |

The chosen one still reads and hashes the whole shard for each backup. Skipping a range would need a digest of it that the store keeps.

## Who writes

A backup that follows the shard's leader would need a lock at the destination, since deleting unused blocks races with another member's upload. Instead each coordinator has its own objects, and its data directory's lock makes it their only writer. The owner's name includes the digest of the certificate authority, so a cluster that is created anew under the same names deletes none of its predecessor's backups. The cost is one copy for each machine that has the setting.

## What is checked

A whole restore for each backup needs the shard's size in free disk, and downloads what the increments have saved. A backup instead makes the restore's checks on the stream, and reads back each new block. It also reads a share of the old ones, chosen so that all are read within a day, and it has the bytes to replace a damaged one. `backups check` runs the whole restore.

## Measurements

The manual has the setup and the results. To find what was new, consecutive backups were fetched and their pairs compared.

| Shard | New pairs | Sent |
| --- | --- | --- |
| 143 MB | 48.6 MB | 56.8 MB |
| 194 MB | 50.6 MB | 60.5 MB |
| 361 MB | 49.3 MB | 65.1 MB |
| 557 MB | 48.9 MB | 56.6 MB |

The excess is the last block of each run of keys that grows, and does not follow the shard's size, so smaller blocks were not tried. Of a minute's 49 MB, 31 are epoch tables, 10 summaries, 6 minute tables and 2 sample rows. The first two are retained for about half an hour, so hourly backups share none of them. The run ended before anything had expired; each run of keys then also changes at its start. Compression saves 15%.

The backups were timed to begin 2 s before a boundary. They waited for it, took 4 to 7 s, and the answers came after 0.41 to 0.68 s, against 0.31 to 1.23 s in other epochs. A client polled every 10 ms.

An unchanged shard costs 6 core-seconds a gigabyte, so one of 160 GB would take a quarter of a core at the default interval. That is extrapolated. The state passes through gRPC and TLS on loopback, which a reader within the process would save; nobody has profiled it.

## What a second reader found

Each has a test in `scheduler_test.go` that failed before its fix.

| Trigger | Result | Change |
| --- | --- | --- |
| A block fails its read-back, or the process is killed before that. | The retry found its name, trusted it, and listed a backup that did not restore. | A block is read back unless the previous manifest lists it. |
| The newest manifest is damaged. | It counted for the age, and delayed the next backup. | Only a readable one counts, and one that fails its read-back is deleted. |
| A restore drill copies the key `backups`. | It has the same owner and another lock, and could delete the blocks of a running backup. | A process deletes only after its member has given it the state, which a copy refuses. A backup lists its blocks again before its manifest. |
| The destination is full. | Deletion followed only a success, so it stayed full, and each attempt left more blocks. | A failed transfer deletes too, and keeps its own blocks for the retry. |
| Backups are further apart than `interval`. | They skipped the shares of the daily check in between. | A backup checks every block whose time of day has passed since the previous one. |
| A clock was ahead. | That backup stayed `latest`, and the alert saw a negative age. | `latest` is refused, and the alert takes the absolute value. |
| The credentials file has a malformed line. | The parser's error put the secret key into the log. | The error is replaced. |

Afterwards three coordinators with 60 edges backed up to MinIO and to a directory that filled up. One was killed during a backup, one was paused during a backup until another led, and MinIO hung, died and returned. All 11 listed backups restored. A restored copy gave the original's 1,000 rows of two ranges. Its answer for one epoch differed, since the original pulls from the edges; with `--pull=false` they were equal.
