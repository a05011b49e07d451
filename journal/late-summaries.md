# Late summaries

## Problem

An edge that was cut off for over 30 minutes lost its summaries: the spool held 5.7 hours, but the store refused every epoch before its cutoff. Such an epoch cannot be recorded again, because its other summaries are deleted.

## Options

None of the rejected options was built. The sizes multiply the measured 3.7 kB of a summary at 4,000 edges.

| Option | Outcome |
| --- | --- |
| Retain all summaries for a day | 127 GB on each coordinator. |
| Add a late summary to the period's tables | A period takes several commands, so a change of leader between two adds twice or not at all. Each addition would also round the table again. |
| Late tables for minutes only, and roll the hour up again from both kinds | One late summary decodes an hour of full-size tables, about 300 MB, and changes the rounding of every complete region. The hour's marker would also have to settle the roster's amendments. |
| Late tables at every level | Chosen. The work is proportional to the late summaries, and no other table is touched. A reader pays one lookup for each period. |

Exactly-once follows from two facts. The epoch's index outlives its summaries, so an edge is in the period's own tables or has a late summary, never both. And a late table is a function of the stored late summaries, so writing it twice changes nothing.

Each late table states how many epochs of each edge it supplies. It does not state which edges remain missing, because the roster can be amended after either table is written.

## A resend after the retention

An edge is often cut off between a commit and its acknowledgement. By the time that it resends, the stored bytes are deleted. A second host with the same credential resends other bytes.

| Option | Outcome |
| --- | --- |
| `EXPIRED` for both | Reports a loss where there was none. |
| `DUPLICATE` for both | Built first. It acknowledged bytes that were never stored, 14 times in the fault campaign with seed 101. |
| Checksums computed when the cutoff passes | 138 MB a day at 4,000 edges, but the state machine would read 15 MB of summaries in every epoch. Not built. |
| Checksums written with the summaries, one key for each command | Chosen. 8 bytes for a summary of 3.7 kB, or 276 MB a day by calculation. Only a resend after the retention reads them. |

The second summary is refused as a conflict, but the first stays counted, since history cannot subtract it. A summary that was accepted before the shard had feature version 2 has no checksum, so its resend is a `DUPLICATE` without a comparison.

## Bounds

A rebuild needs all late summaries of its minute, so they stay until the minute stops accepting more. A whole fleet that is cut off for a day would bring back 127 GB. Edges deliver their oldest first, so closing the oldest minutes above 8 GiB makes a window that slides with them. An edge that returned after its minutes had closed lost those, so they are [now compacted instead](bugs/core-2-K7-backlog.md#an-edge-that-returns-later).

Summaries of many edges in an unlucky order could rebuild one minute once for each. Waiting for the revision to settle does not bound that, and a limit of half the writer's time does: more arrives during each pause.

## A shard without summaries

The cutoff never passed the highest stored epoch, so that wrong clocks could delete nothing. History then grew without limit, and the writer read every marker since the cutoff four times a second: 1.3 s after a week. Following the wall clock would let two wrong clocks erase a month. The cutoff now also advances by one epoch in 10 s of the monotonic clock, which can never gain on the true time. The price is that it does not catch up on a shard's downtime until summaries arrive. The writer remembers what it has checked, so an idle pass reads one key whatever that lag is.

## Regional customers

Regional tables kept 2,048 keys a minute, so an export listed 2,395 of 15,714 active customers as 0. An exact hour needs exact minutes and epochs to be rolled up from. Rounding those minutes after the roll-up would save up to 8.4 GB at 12,000 customers in 20 regions, for a second write of each table and an export that refuses most ranges. Customer tables are instead never rounded.
