# Refill

## Problem

A restore lost every summary that the shard had acknowledged since the backup, although each had once been on an edge's disk. The recovery scenarios showed it: five recorded `no_summary` for edges that had run throughout. With nightly backups that is half a day of a region's counts, on average.

## Which summaries an edge sends again

| Option | Result |
| --- | --- |
| Those whose epoch follows the backup | Wrong. A backlog that is delivered after the backup has older epochs. `backfill-after-the-backup-is-sent-again` is that case. |
| Those that the shard lists as missing | Rejected by reasoning. It needs a call for each edge at each connection, and cannot see a lost conflict. |
| All, after any activation | Correct, and a day of 4,000 edges is 127 GB, whatever was lost. |
| Those that another generation has answered since `lost_epoch` | The design's rule. It misses a case, below. |
| The same for the replaced generation, and all for any other | Chosen |

The catalog has only each shard's last activation. If an edge is cut off during two recoveries, the second backup follows the first activation, and its `lost_epoch` says nothing about the first loss. So an activation now records the generation that it replaces, and `lost_epoch` applies only to that one. The price is up to a day of duplicates after a second recovery within a day. A list of all activations would save those, and would need its own pruning.

The selection is a function of the stored receipts and the leader's configuration, so it needs no record, and a restart or a return to the live shard simply computes it again. It is applied to each new receipt too, since a lost generation's acknowledgement can arrive after the new one's configuration.

The coordinator that an edge talks to names the owner's activation from its own catalog, before it forwards the summary. My first plan had the owner state it. A forwarder with an outdated catalog would then list one generation and acknowledge with another, and the edge would resend without end. An outdated name costs only a duplicate later.

A receipt has the edge's ID. An autoscaled host that joins again keeps its directory, and its earlier summaries would be refused as invalid, which raises an alert.

## Where they are stored

| Option | Writes of a summary | Disk of a busy edge | Earlier release |
| --- | --- | --- | --- |
| In `spool`, as it is rewritten | 2 | 768 MiB, and a rewrite of 256 MiB every few hours, during which new summaries are not durable | Needs format 2, which it refuses |
| A second file, at each acknowledgement | 2, and a second sync in each epoch | 256 MiB | Opens |
| The old `spool`, renamed at each rewrite | 1 | After a backlog, mostly garbage, which evicts the rest | Opens |
| Segments, copied at each rewrite | 2 | 256 MiB | Opens |

Those are by inspection, and only the last was built. A receipt is followed by the record that resolves its epoch, so release 94e35a2e, for which the last record decides, ignores it.

The measurement made the calls of a connected edge on a spool that held a day, for 2,000 epochs of 3.7 kB and 300 of 101 kB. The machine was loaded. Old and new alternated three times for the quiet edge, and ran once for the busy one. Writes are `write_bytes` of `/proc/self/io`.

| | Before | With refill |
| --- | --- | --- |
| Quiet: CPU of the spool in an epoch, µs | 720, 663, 778 | 645, 658, 616 |
| Bytes written in an epoch | 9,330 | 10,600 |
| Heap, MB | 0.72 | 1.39 |
| CPU of a start, ms | 63, 39, 53 | 48, 57, 51 |
| Disk, MB | 0.5 | 36, in 10 files |
| Busy: CPU in an epoch, ms | 2.4 | 1.3 |
| Bytes written in an epoch | 151,000 | 216,000 |
| Disk, MB | 0.8 | 268, in 68 files |

I expected the copy to double the writes. It adds 14%, because each sync writes whole pages anyway, and the file is now rewritten after 2.4 MB instead of 0.4. The CPU fell because the search for an epoch now starts at the newest.

## Speed

`bench/outage -restore -outage 1h -cores 4` restores a shard of three processes from a backup that is an hour old, and 4,000 production uplinks refill it from prepared summaries. Every range had its exact total.

| Machine | Delivered, s | In history, s | Freshness of live epochs: median, worst, s |
| --- | --- | --- | --- |
| 32 idle cores, three runs | 175, 177, 177 | 186, 187, 190 | 0.22, 0.30 |
| The same size, with a load average of up to 177 | 344 of 363 epochs in 290 | 284 of 363 in 290, when the run was ended | 0.47, 2.10 |

A coordinator's disk peaked at 3.9 GB. At 19 times real time, a day would take about 75 minutes, which was not measured.

## Leaves

A refill that blocked a leave would leave the host missing until an operator removes it, which is worse than the epochs that it lacks anyway. So a leave waits 30 s for one. The leave of a stopped edge used to start before any configuration had arrived, and now waits up to 3 s for it.

## The fault checker

It required that no summary is accepted as new twice, which a refill does by design: the first run reported 946 violations. It now requires a rollback of the owning shard between any two acceptances, and a further acknowledgement after every rollback that may have lost the summary. I also narrowed the exemption for absent summaries from the edge's own shard to the owner of the epoch. That gave 8 false violations, since a restored copy lacks the move and expects those epochs itself, so that exemption is as it was.

## Alerts

A summary that arrives over 30 minutes late makes the rules scan its minute of history. The first shard remembers an alert for only 30 minutes after it resolves, and after its own restore none since the backup.

| Option | Result |
| --- | --- |
| Treat a refill as any late summary | My first choice, since an acknowledgement does not prove that the rules had the epoch. It brought back a fixed bug: [`restore_repeats_alerts.py`](process-tests.md) notified again of an old flood. After a nightly backup, that is a day's attacks at once, during a recovery. |
| Mark a refill, and start no scan for it | Chosen. No epoch is evaluated less than before refill existed, when those summaries stayed lost. |

The last 30 minutes are still evaluated by their revisions, and can repeat an alert after a restore of the first shard, as they could before. A flood is missed if its shard acknowledged it while the rules were down, was then lost too, and is refilled over 30 minutes later. Spooled summaries of the outage still start a scan of their own minutes.
