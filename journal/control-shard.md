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

## Measured

`bench/sites` ran both layouts at once, with 300 edges, and cut each of three sites off for ten minutes. The machine had 32 cores and a load average of 25 to over 115. Every epoch was asked from another site, 3 s after its end, or after the changes if those took longer.

| | A shard of three in each site, `no-hot-edges` | Two shards across the sites, `steady` |
| --- | --- | --- |
| Epochs that lacked only the site's edges | 179 of 180 | 170 of 180 |
| `alerts set`, called at the cut | 1.8 to 4.1 s | 0.9 to 5.7 s |
| That rule's first alert | 0.2 to 1.9 s | 0.6 to 1.1 s |
| A join | 0.3 s | 0.3 to 1.2 s |
| `fleet remove --as-of` | 4.1 to 5.2 s | 1.0 to 1.4 s |
| A change of region | Up to 0.3 s | Up to 0.6 s |
| A complete epoch after the site's return | 3.4 to 3.5 s | 3.9 to 10.7 s |
| The whole outage is complete | 5.6 to 15.8 s | 24.8 and 25.6 s; never after the third |

In the first layout, a site's edges include those of its shard's regions that run in the next site: 20 and 40 of them.

Both clusters missed the same one epoch, while the disk that they shared stalled. It was only late. The other nine lacked up to three simulated edges of 3 million packets/s in a connected site, which marked epochs as `paused` themselves, so that range stayed partial. Their generator had two processors. The cause is not settled: other tests had just started on the machine, but so had a rule that fired for 2,000 keys in their region, and a shorter run had failed at the same step, also as other work began. They recovered before that rule was deleted by hand, two minutes into that outage.

The script's first version passed without answers, since `jq -e` of version 1.6 succeeds on empty input. A site that was complete again after 0.0 s gave that away.
