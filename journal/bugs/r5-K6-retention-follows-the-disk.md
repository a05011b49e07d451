# K6: a busy edge retained only hours of acknowledged summaries

**Found by** reading, in an earlier round.

**How it showed.** Summaries of 100 to 335 kB fill the default spool in 7 to 2 hours, so a restore of an older backup lacked the rest. The default interval of backups is 1 hour, which seemed to fit. But a lost shard acknowledges nothing, and the backlog of its outage displaced the retained summaries first. At 335 kB, the hour since the backup starts to go about 80 minutes into the outage (calculated).

**Cause.** Pending and retained summaries shared one fixed limit.

**Fix.** Unless `spool_bytes` is set, segments may take a quarter of the space that would be free without them, while a fifth of the file system stays free. The writer reads the disk at each rewrite. Below that the old rule applies, and a full disk still deletes every segment before a pending summary. A higher fixed default was rejected, since it would also apply on a small disk.

**Test.** `TestSpareDiskRetainsBeyondTheLimitAndYieldsFirst`.

**Cost.** A busy edge uses up to 2.9 GB more by default. `statfs` does not show a container's quota, so that needs `spool_bytes`.
