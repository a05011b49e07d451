# One previous release

## Problem

Programs of three releases could run beside the newest. That took 64 checks of the feature version in 90 files, and each doubled the states of its code. Ingest even rewrote summaries for older readers, and three bugs came from that rewriting alone (testresend-1 to 3).

## Decision

Only 94e35a2e runs beside this release. Data of every release still opens, so code that applies a stored command or change keeps its checks. Code that prepares or serves has none. One check replaces them: below version 3, a shard proposes nothing but the rise of its version, takes no summary, and is not called.

| Option for data of versions 1 and 2 | Result |
| --- | --- |
| Refuse to start, and require a stop at 94e35a2e | An old backup would need an old binary. |
| Rewrite the data at the start | Members start at different positions of the log, so each would rewrite another state. |
| Serve at once, and let the version rise when it can | A late summary would be refused as expired, and a join would lose its host's ID, for as long as one member is down. |
| Serve no write until the version has risen | Chosen. Edges spool, and every refusal says why. It takes under a second once the last member runs. |

The cost is that such an upgrade needs every member, where a majority used to keep ingest running.

## What can be detected

| Old program | Evidence | Response |
| --- | --- | --- |
| A member or a shard | Its Raft metadata, or its report | The check above |
| A coordinator, for a new edge | Its announcement has no `shard_term` | The edge sends nothing, and logs that. The coordinator would call a summary with new flags invalid, and the edge would delete it. |
| An edge | None: 2b44958 sends the same metadata | Its summaries are in a format that still decodes, and count. It is no longer tested. |

## What went wrong

- Two checks in `catalog/join.go` and `catalog/refusal.go` look like preparation. The store calls them to resolve pending joins, so a log of version 2 needs them to replay.
- The first recording of unrecorded late summaries waited for an answer with `not_recorded`, and never saw one. It now kills the coordinator on its count of accepted summaries. The last three entries of that archive's log are those summaries.
- Its test then compared the estimates exactly, and passed only by chance: history rounds at random when it records them.
