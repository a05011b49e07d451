# Activation replaces the merge of catalogs

## Problem

Of 318 recorded bugs, 60 concerned recovery and the catalog, as did 13 of the first 17 known issues. A restored shard 0 took changes before it had the longest log, so the catalog forked. The system then merged the branches, renumbered customers, and guessed the dates of repeated changes from summaries and reports. Each fix added a case, and the next review found the gap between two cases. A restored shard also guessed from its addresses whether it was a drill.

## Decision

**Every active shard holds an unaltered prefix of one catalog log.**

- `restore`, `recover force` and `recover empty` make a copy. Only `recover activate` ends that.
- Activating shard 0 seals every other shard, adopts the longest log, and commits one change. That change ends the copy state in the state machine of each shard that applies it, so no shard is active without it.
- What may still be lost is one blind span for all scopes. Nothing infers a date.

The preparing halves of the merge are deleted. The applying halves stay in `replay*.go`, because stored changes must give the same catalog.

## Choices within it

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who drives an activation | Any coordinator, with peer addresses that the client collects from its URLs | Shard 0 alone: its backup can lack a shard, and a copy calls nobody, so neither side would find the other. The client alone: it has no peer certificate, and HTTP users would have to rewrite the protocol. |
| Where "copy" is stored | In the store; the replica asks through a callback | A flag in the Raft membership: two states that a crash can separate, and a retired shard needs the store anyway. |
| How a seal stops a copy of changes that is in flight | The command carries the seal under which it was fetched | Refusing all copies until the activation's change: a lagging shard needs several pages before that change. |
| How a prefix is recognized | Versions never repeat, so a log is its version and the gaps `(base_version, version)` of its recoveries | A hash chain: shards' stored copies of old changes differ, and compaction would need the hashes too. |
| A delayed request | It names the generations from a dry run | The catalog's version: two restores of one backup have the same. |
| Who retires a replaced generation | Only another shard | Its successor too: one drill, activated while cut off, would then stop the live shard. Within a shard the newer generation still yields. |
| When old members count as having outlived a copy | From its activation | From its start, as before: "stop them and repeat `activate`" would then never work. |
| The members of an empty shard | Read from another shard's catalog | Names on the command line: the catalog also needs their ingest addresses. |
| Start of the span | The later of the backup's epoch and the last epoch for which an intact shard was current | One epoch later: a host that joins late in that epoch is dated to it. |
| That epoch after a restart | Each further shard stores it every five minutes | Memory only, as first built: a shard 0 without regions has no summary to date a forced recovery, and an empty one has no backup, so one power loss of a site marked all history for good. The date of the log's last change: a quiet cluster has none for months. |
| A generation from a wrong clock | `recover force --after TIME`, which the refusal prints | Refusing a generation that is ahead of the other clocks: a backup or a forced member inherits one, a sole coordinator has no other clock, and a clock that is behind would then block a good restore. |
| A restore whose clock is behind its backup's generation | A second more, plus the clock's nanoseconds | One nanosecond more, as before: two restores of one backup were then the same generation, and the recovery's version fell among the lost ones. |
| `customers set --since` | A time, within the open span | An age: a repeated request would give another epoch. |

## Costs

- One unreachable shard blocks the activation of shard 0, and so revocations and alerts, until it returns or is replaced.
- Shard 0's own edges now spool until the confirmation even if every other shard is intact.
- A drill cannot be confirmed, so all its answers are marked.
- A checkpoint of an earlier release lacks the gaps. If it follows a recovery, it is ignored, and the start replays the changes.

## Checks

Before the preparing halves were deleted, release 94e35a2e recorded 150 random logs with recoveries, merges and repeated changes, and its five predicates for each epoch, region and direction. `catalog/replay_test.go` gets the same rosters from the frozen code, and the same marks from the one list of spans.
