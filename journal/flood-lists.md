# Lists that precede a flood

## Problem

Under the [uplink budget](flood-budget.md), an edge rounds to hundreds or thousands of packets. It cannot tell a spoofed key from a large one that is spread over many edges. Key lists existed, but were off by default, reached only the edges on which they saved bytes, and expired with each epoch.

`flood-all-keys`, 300 edges, seed 900103. The counts are of keys that were above the fleet's floor before the flood, and on target in its first three epochs.

| Option | 810 prefixes | 132 ports | 1,097 customers | 20 new prefixes, third epoch | 4 watches |
| --- | --- | --- | --- | --- | --- |
| The budget without lists | 96 to 102 | 17 | All | 0 | 4 |
| Lists, without exemption from compaction | All | All | All | 20 | 2 |
| **Both** | All | All | All | 20 | 4 |

The exemption mattered only to watches here. It also lets the load generator use small tables. It costs nothing on the packet path: at its first compaction a table pins the exempt keys, with empty entries for absent ones.

## One list or two

A region's list held the fleet's large keys too, about 5 kB, and three edges of each region included it. For a region of 12 edges that would be a third of its uplink. The shard's list is now separate, and three edges of the whole shard include it. On `steady` at 4,000 edges, all included lists take 52 kB an epoch instead of about 350.

They are included in calm epochs too. A flood may reach none of those edges, and without the content every key gets the coarse bounds.

## When a list applies

Compaction must know the list before the epoch, so an update applies from the next one. A key of epoch 1 is therefore sent in epoch 2 and listed in epoch 3, with no epoch to spare. With `key_lists` an update still applies at once while no budget binds. If a table then compacts, it states no exemption, which is valid and wider.

## Which keys join in a flood

| Rule | Result |
| --- | --- |
| An estimate of half a floor | In `flood`, one edge gets 3 M packets/s, and one spoofed sample rounds to more than its region's floor. Updates took 29% of the uplink. |
| The estimate less 2.5 deviations reaches half a floor | Under 1%. But at 100 edges a prefix of 1.1 floors has only 16 promoted samples, and missed its third epoch. |
| **Half a floor, and 2.5 deviations above what random keys give** | That prefix joins. The background matters for ports, each of which gets 0.15 floors. |

At first no key left during a flood. An attacker who rotates heavy sources could then have filled the list, and displaced the keys of before. Only those are pinned now.

## Sessions

On `clients`, a large prefix is a session on one edge, and 16% of them are new after three epochs. At 300 edges each edge's lists have about 15 kB, against a summary of 2.4 kB.

| `clients-flood-all`, 300 edges, seed 72 | Of 1,866 formerly large prefixes on target in the flood's epochs 1, 2, 3 |
| --- | --- |
| Whole lists take at most twice the uplink in an epoch | 1, 1,564, 1,732: some edges had no list yet |
| They take up to 32 MiB; recently large keys join when the flood starts | 1,564, 1,564, 1,866 |

Lists that are always current would close the gap. By estimate they take 60% of the uplink in downlink, so changes keep to 1% for each list. Keeping a key for five minutes halved the changes at the end of `live-event`'s surge, from 10.4 to 5.2 MB.

Sending the pending changes at the first load hint could protect the first two epochs. It was not built, because a table that has compacted by then could state no exemption.

## What `key_lists` gains and loses

Whole lists are a sunk cost now, so `coarse` reaches its steady cost in the third epoch instead of the 24th. Every edge holds the lists, also one that does not use them. With `coarse` on `clients`, where none does, sending each change took 1.0 MB an epoch for nothing, so an unused list keeps to its 1% there too. With `precise`, whose lists are four times as long, few edges use them and all get the changes.
