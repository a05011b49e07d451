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

## Measurements

`bench/member-faults BINARY return`: 300 edges, a state of 2,500 MiB of which 250 are replaced, and one link of 1 Gbit/s for all members. The state is filler in values of 4 KiB, and not real history. Everything ran on 3 cores of a loaded machine, the two versions in turn.

| | 94e35a2e | Now |
| --- | --- | --- |
| MiB on the link until the installation | 2,580, 2,575, 2,584 | 312, 341, 319 |
| Seconds | 23.2, 23.1, 24.0 | 22.5, 30.5, 23.6 |
| Worst freshness before, s | 0.34, 0.45, 0.37 | 0.60, 0.39, 0.43 |
| Worst freshness meanwhile, s | 0.54, 0.47, 0.39 | 0.39, 0.39, 0.40 |
| Receiver's peak memory, MiB | 223, 205, 204 | 609, 607, 549 |

I expected the time to fall with the bytes. It did not: the scans replace the link as the limit, and the pauses take up to 40% of the time. One core digests 450 MB/s from the page cache, of which SHA-256 is a third, and these runs reached about 200. So time is gained only on a link slower than about 1 Gbit/s. Scanning several ranges at once would be the next step. The receiver's memory was not profiled. At this load the old copy hardly delayed answers either, so these runs do not show what the pauses gain.

With 94e35a2e as the sender, and as the receiver, a state of 200 MiB took 209 and 210 MiB.

## What is left

- A transfer that a restart interrupts starts again. The staged tables could be kept, and compared in place of the ranges that they replace.
- Both scans take time in proportion to the store. If the shard writes over 4 GiB of log meanwhile, the member needs another transfer, and may never catch up. The leader could track the ranges that commands touch during a transfer, and compare only those in a second pass.
- Minutes are kept for two days, so after 48 hours all of them are new. The saving is the hours, five-minute periods and days.
