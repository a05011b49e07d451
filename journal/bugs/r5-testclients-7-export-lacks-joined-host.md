# An export of sample rows was complete without a joined host

**Found by** the tester of the clients and connectors.

**How it showed.** In a partition, `export samples --region fra,burst` said that it covered every edge, and lacked a host that had joined `burst` on the other shard.

**Cause.** The export takes its marks from a count of the whole fleet. An unreachable shard with enrolled edges makes that count partial through those, and sets only `MayLackJoins`. The export skipped the shard, which had no enrolled edge in the selection, and ignored that field.

**Fix.** `MayLackJoins` makes the export's roster unconfirmed. A shard without a usable join token still leaves the other shards' regions complete.

**Test.** `TestExportOfRegionsIsPartialWhileAHostCanJoinAnUnreachableShard`.
