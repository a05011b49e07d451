# J20: retained summaries filled a disk that is smaller than `spool_bytes`

It was known by reading, and `TestRetainedSummariesLeaveRoomOnASmallDisk` reproduces it on a tmpfs of 20 MB. Only the spool's own failed writes deleted segments, so the edge's other files could meet a full disk.

After each rewrite, the spool now deletes its oldest segments while the disk has less than 64 MiB left, and less than they take. The second condition keeps a disk that something else has filled from costing all of them. A running refill keeps its segments.

The cost is one `statfs` for each rewrite, and up to half of the retention on a disk below 128 MiB. A quota is not visible in `statfs`, and is still found only by a failed write.
