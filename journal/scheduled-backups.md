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
