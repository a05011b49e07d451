# A returning member copies only what differs

## Problem

The log reaches back 1.25 GiB for a member that is down: minutes to an hour. After that the member copied the whole store, although the hours and days of history never change. The copy needed space for a second state, and ran at full speed through every boundary, on the link that also carries the summaries to the other follower.

## Options

| Option | Result |
| --- | --- |
| Keep 48 hours of log | Not built. At 4,000 edges the summaries alone are 5 MB an epoch, or 90 GB, which is twice the store. |
| Let the state machine name the periods that are newer than the member | Not built. Late summaries, rollups and expiry rewrite old periods, so each would need a version, and a wrong range would stay wrong. |
| Copy Pebble's files | Not built. Replicas flush and compact independently, so they share no file. |
| A stored tree of digests | Not built. It would save the two scans, but every command would update it, range deletions would have to read what they delete, and it would not see damage. |
| Digests of ranges that the receiver cuts when it is asked | Chosen. It needs no stored format and no feature version, and is right for any base. Digests take 0.05% of the state. |

Only the receiver cuts ranges, so an inserted key moves no later boundary, and no rolling hash is needed.

## Safety

- The difference is one ingestion of tables that hold range deletions and keys. The base must be durable first, since the state has no write-ahead log.
- A restarted member applies its own log while the first digests are on their way. A difference is valid only on its base, so it is refused if the applied index has moved. The simulation's machine only appended keys, which would have hidden that. It now also overwrites and deletes four, and fails without the check. In 400 schedules there were 164 differences, 2 changed bases and 6 abandoned transfers.
- The range of the applied state has no digest. A member that was already at the leader's index would otherwise receive no position to tell Raft.
- Backups, restores and forced recoveries still use whole states. A member of an older generation sets its data aside, and is then empty.
- A table ends after 64 MiB of retained keys too, since its compaction rewrites whatever lies between its bounds.
- The receiver is one goroutine with a window of digests. With a second one for the digests, a failed write could leave both ends blocked in a send.

## A second restart

Refusing it in the process would help nobody, since a crash does not ask. It is safe by the restart rule: the receiver replies to probes in any state. `machine check` already refuses it, because the receiver is `catching_up`. `TestAnyMemberMayRestartDuringATransfer` kills each of the three in the middle.

## What is left

- An interrupted transfer starts again. The staged tables could be kept, and compared in place of the ranges that they replace.
- Both scans take time in proportion to the store. If the shard writes over 4 GiB of log meanwhile, the member needs another transfer, and may never catch up. The leader could track the ranges that commands touch during a transfer, and compare only those in a second pass.
- Minutes are kept for two days, so after 48 hours all of them are new. The saving is the hours, five-minute periods and days.
