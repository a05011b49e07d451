# The coordinator's parts, and one schema for calls between coordinators

## Problem

One struct had 76 methods and 10 loops, so any method could touch any state. Its calls to other coordinators were registered by hand, and mixed JSON, gob, a binary header and protobuf. `ErrNoQuorum` also meant "not merged yet", "not the leader" and "the clocks differ", and the CLI chose advice by matching error text.

## Options for the calls

| Option | Result |
| --- | --- |
| Keep the generic `Method[Request, Reply]` with protobuf types | Not built. Each call would still need a variable, a registration and its handler at the call site. |
| One service for each part | Not built. It needs a client and a registration for each, and has no single page that lists the protocol. |
| One generated service, with hedging in a `grpc.ClientConnInterface` | Chosen. A call is `member.ReadShard(n).ReadBlob(ctx, request)`, and a missing handler does not compile. |

The hedge delay is an option of each method in `peer.proto`. A call to the coordinator's own shard goes to the generated handler table without encoding. Replies are copied field by field, because `proto.Merge` would duplicate a large shard reply.

Values whose canonical form is JSON (API types, and catalog changes, which the log stores as JSON) travel as JSON in a `bytes` field. Mirroring them in protobuf would make each new field three edits. The cost is that a local fleet view or explanation is encoded once more; that was not measured.

The planners' statistics and limits were gob, and became JSON too. A protobuf mirror would repeat about ten nested private types of the solver. Plain JSON does not do, because a weight can be infinite and watches are keyed by a struct, so both are written as strings.

## Typing the calls that carry JSON

29 methods took or returned `peerpb.JSON`. Only a comment named the Go type, and 85 lines encoded or decoded it, so a mismatch compiled and then decoded to zero values. Release 94e35a2e serves 28 of them, and a rolling upgrade needs them in both directions.

| Option | Result |
| --- | --- |
| A protobuf message for each | Not built. Each of the 28 would keep its JSON form until feature version 4, beside mirrors of the API's and the catalog's types. |
| A table of untyped handlers, filled at start-up | Not built. A missing handler would compile. |
| One declaration for each method, in package `peercall` | Chosen. `peercall.CommitMove.Call(ctx, client, change)` and the handler have the declared types, and the wire format is unchanged. `peerServer` adapts each handler in one line, and does not compile without it. |
| Protobuf for what is new or hot | Chosen for `CommitActivation`, `MemberState` and the planners' statistics. A test fills every field by reflection, so a field that a mirror lacks fails it. |

The compiler found one pair that differed: `ListFirings` replied with stored evidence as raw JSON, which its caller read as `alert.Alert`. That was intended, and is now the type `Firing`.

The statistics are the only value with two forms. Below feature version 4 a sender converts its message to JSON, and a receiver converts that back, in 25 lines. Limits, proposals and checkpoints stay JSON. `BenchmarkExchangeManyRegions` (20,000 edges, `-cpu 1`, three alternating runs, wall time on a machine with a load average of 110 on 32 cores):

| Form | Export (ms) | Import (ms) | Size (kB) |
| --- | --- | --- | --- |
| JSON | 16.2, 12.8, 12.0 | 9.4, 11.5, 13.7 | 744 |
| Protobuf | 5.4, 5.4, 5.5 | 1.8, 2.1, 1.8 | 276 |

Marshaling and unmarshaling also left the planner's mutex. The effect on a cluster of 100,000 edges was not measured, nor the slower path through both forms during an upgrade.

## Mixed versions

Raft's messages did not change, so a mixed shard would have elected a leader and then failed status, clock polls and forwarded admin calls. Both services now have `v2` in their package name, which no stored message contains. With two coordinators of b89c8a0 and one new one, the new one stayed out of the shard and logged the cause for each peer. After the other two were restarted with the new binary, the shard had a leader and its roster.

## Errors

`ErrUnavailable` is the class that means "try elsewhere or later", and each cause wraps it. One table maps a sentinel to an HTTP status and a problem type, and peer calls carry the same pair.

A wrong guess: I reported every timeout of the read barrier as a plain `ErrUnavailable`. `TestQueryIsRefusedWithoutQuorum` failed 3 of 3 times, because the barrier's 2 s expire just before the replica's own 2 s. A timeout is now `ErrNoQuorum` if the member knows no leader.

## Test ports

Tests found a free port, closed it, and started a server later, so a parallel package could take it. Passing open listeners would not cover child processes, Prometheus or restarts. On Linux, a socket that is bound with `SO_REUSEADDR` and does not listen keeps the port from automatic allocation, and still lets a server listen on it. `testkit.ReserveAddress` holds one until the test ends.
