# A control shard without regions

## Problem

Shard 0 orders the changes, evaluates the alerts and plans for the fleet. It also owned regions, so its machines were placed and sized for those, usually in one site. The loss of that site stopped alerts, joins and changes for all, and marked every region's answers. A recovery of it also lost the alert rules, which no other shard held.

## Decision

A shard can be marked as taking no regions. With several shards, `init` makes shard 0 an additional such shard. The alert rules are copied through the catalog.

| Subject | Option | Result |
| --- | --- | --- |
| The mark | An admin call | An added witness would take regions between its registration and that call. |
| | A key of `coordinator.yaml`, which the shard registers with its members | Chosen. It also converts an existing shard 0, and survives a restore. |
| Machines | One from each group, which spreads it over sites by itself | Groups would share machines, and `machine check` relies on groups that can restart together. Not built. |
| | The first group's, or a group of its own with `--no-regions` | Chosen. `init` knows no sites, so the operator states them by the choice of machines. |
| Alert rules | Only in the catalog | Needs the old path too until feature version 4, and a migration. |
| | The state of alerting orders them, and the catalog carries the newest | Chosen. The state adopts the catalog's whenever it is read with a lower version. An adoption by a background task would let a call just after a recovery be overwritten. |

## What a shard without summaries lacks

Both of these had been harmless on a newly added shard, and are not on the one that most clients ask.

- **A bound on the time.** With two of three clocks ahead, an enrollment is dated by the third, as far as the shard's summaries allow. Without a summary it took the median, and `control-shard-with-wrong-clocks.txt` had a complete answer with 313 packets of 639. The shard now uses the lowest of the highest epochs that the shards with regions report. Their highest would let one shard's wrong clock date enrollments late.
- **A cutoff.** It started with the shard's first edge, and so never moved. Coordinators choose between summaries and history by their own cutoff, and old changes are compacted by it. It now starts with the cluster's first edge.
