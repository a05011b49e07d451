# The feature version

## Problem

The upgrade from b89c8a0 to b365764 needed all coordinators to stop together. A member stops at a command kind that it does not know. Worse, it silently drops a JSON field that it does not know when it stores a catalog change, so its replica differs from then on. This release adds commands, catalog fields and history tables, and has to upgrade one coordinator at a time.

## Decision

There are two numbers, because there are two replicated things.

| Number | Stored in | Rises when | Guards |
| --- | --- | --- | --- |
| The shard's | A store key, by command 9 | Every member's Raft metadata has it | Store commands and history tables |
| The catalog's | A catalog change | Every shard reports it | Catalog fields, which every shard copies |

One version covers the whole release. A number for each feature would only add combinations that no release has.

## Options

- **Decide from the members' status reports.** They are not replicated, so a member that was upgraded and then failed would block the version, and a new leader would start without them. Raft metadata already survives both, and b365764 copies keys that it does not know.
- **Put each shard's version in its entry of the shard map,** and take the minimum. That needs no second number, but a shard with an old leader drops the field while copying and never learns it. The catalog's number is written only when no old member is left.
- **Rely on the unknown command to stop a downgrade.** It does not: the command is applied once, and a later start or a snapshot never shows it. The key is therefore placed at the end of the changes, where b365764 fails to decode it. Its message is only "cannot unmarshal number into Go value of type catalog.Change", which the changelog explains.

A shard that is added with an old binary cannot copy a catalog of version 2, since it would drop fields.

`TestRollingUpgrade` runs b365764 and this release in the same shards, with leaders of each, under the fault checker.

Only [one previous release](one-previous-release.md) now runs beside the newest.
