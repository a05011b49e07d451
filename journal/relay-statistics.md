# Site relays: the statistics and the store

## Problem

Summaries were within 9% of an ideal code, and most of a quiet edge's entries are keys that its neighbors send too. A prototype that added a site's counts before rounding needed 1,081 bytes an edge on `steady` instead of 3,659. It rounded every count to the site's largest weight, scaled the pooled quantum by a tuned 0.65, and had one group of intervals at 93.3%. docs/internals/bundles.md has the result, and [relay-process.md](relay-process.md) the process.

Figures are from `simulate`, at 4,000 edges unless stated. CPU times are from one profile each of `BenchmarkSitesOf200Edges` on a busy machine, so use their ratios.

## Bundles against the alternative

The alternative sends the site's tables first, and every edge's whole summary a few seconds later. Its bytes are the sum of two measured parts, so it was not built.

| Bytes an edge, seed 101 | Direct | Bundles | Tables, then summaries |
| --- | --- | --- | --- |
| `steady` | 3,650 | 1,060 | 4,425 |
| `clients` | 2,548 | 1,817 | 3,670 |
| `global`, 10,000 edges | 5,279 | 3,547 | 6,900 |

It would keep each edge's small keys and pairs without a pull, and misses both goals for bytes.

## The variance of unequal rates

| Option | Verdict |
| --- | --- |
| The largest weight for every key | Valid, but a key on edges that count exactly gets the variance of the hottest edge. |
| One code for each entry, from the packets' variance | Wrong for bytes, on paper: 10 samples of 1,500 bytes at weight 100 beside 100,000 exact packets of 64 bytes need 85 times the byte variance that the packets' slope gives. |
| **One 3-bit code, the larger of both measures' slopes** | No class of 120, in eight sites (one with sFlow, one compacted), two scopes and two measures, misses more than 6.0% of 400 intervals. In the region the worst is 4.8%. |

The code is the high end of the size field, so the decoder's loops are unchanged. The prototype's group at 93.3% did not recur: the lowest audited group is 95.2% of 248, in a flood, where it is 95.1% without relays, and otherwise 96.9%. Its cause in the prototype was not isolated.

Two later changes, each by itself:

| Change | Before | After |
| --- | --- | --- |
| The site states its exact largest weight. At first its count was one packet, and the weight was rounded up, so 4.3 became 5. | `flood-all`, 200 edges: 97.3% of the fleet's keys on target, and 95% in the worst epoch | 100% (measured together with the planner's byte scale below) |
| Codes only from 4.5 quanta on, and not for every entry that is not promoted | Tables of 851 bytes an edge on `steady`, and 1,209 on `clients` | 776 and 1,123, with the same keys on target |

Watched keys stay in each edge's record. That keeps their per-edge variance, which a watch's rates depend on, and a key that only some members watch yet is still counted once.

## The site's quantum

The prototype's 0.65 has a reason. A site's quantum `Q` adds about `Q^2 / 6` of variance, but as the scope's extra weight it also costs about `3 Q^2`, once for the whole scope. A rule that pools only the variance therefore overspends.

| Option | `steady`, bytes an edge | Keys on target |
| --- | --- | --- |
| The members' largest own quantum, which needs no planner | 1,375 (the first two epochs) | 100% |
| Each site pays for the extra weight from its own freed variance | Not built: about a third of the quantum, on paper | |
| **The planner solves for it, from the edges that it sees in bundles** | 1,060 | 100%, also in `flash-crowd`, where the prototype had 96% |

The solver's rates are unchanged, so an edge needs no new plan when its relay fails. Spending the freed variance on fewer samples instead was not tried: the goal for bytes has too little margin.

**A wrong guess.** I first ignored a bundled edge's size, since its record says nothing about rounding. The planner then kept its default of Zipf traffic, rounded more, and took 55.2 million samples on `clients` instead of 47.3, for 1,638 bytes. Each record now states the size and quantum of the edge's own summary, in 3 to 8 bytes.

## Cut tables

The design omitted keys below half of the target's absolute error. The edge now searches the largest count whose upper bound is within that error, which is about half at the edge target's own weight and nearly all of it on an edge that samples more. Keys on target in the edges' scope are as without relays: 98.9% on `clients`, and 98.0% on `global`.

A sum of keys needs no further field: its upper bound adds the edge's total less the table's keys. A pair first had that same bound, which is the edge's whole traffic. An alert on a pair would then not have cleared while any large bundled edge was missing, so a pair is now bounded by its two fields' keys.

## Pairs in a feed

| For a site of 200 edges on `steady` | Whole pair tables | Compacted at 1/16 of their quantum |
| --- | --- | --- |
| Feed, kB an edge | 36.0 | 21.2 |
| The edge's encoding, ms, beside 0.23 to 0.28 for its summary | 0.72 | 0.52 |
| The relay's validation, ms | 63 | 32 |
| The relay's sums and seal, ms | 186 | 88 |
| The fleet's 10th `customer+src_prefix`, 1,000 edges: `steady`; `clients` | ±16.0%; ±24.3% | ±16.1%; ±29.5% |

The relay's times in the second column include two smaller changes: sums that are sized beforehand, and no variances in decoding an exact entry. Without relays those pairs have ±10.3% and ±28.2%. A leader validates such a bundle in 5.5 ms.

What stands in the way: the relay decodes each feed twice, and the edge sorts every key only to shorten the feed.

## The store

| Option | Verdict |
| --- | --- |
| A command and a key of its own for a bundle | Retention, segments, backups, the refill and every reader of headers would each need a case. |
| **Each member under its summary's key, with the tables in the first** | The state machine gains one check, of a run of members. Other readers of the store changed only in how they compute a digest. |

The risk of the second is a reader that takes a member for a summary, and counts only its watched keys. So `FindTable` returns nil for a member, which makes an unaware reader report `configuration_mismatch`. The fleet view was such a reader.

A refusal changes nothing, and never makes an edge delete its summary. The edge sends that summary, and the ordinary path decides about conflicts, fences and moves.

## Floods

A limited edge sends its own summary. With `flood-all` at 200 edges, the first flooded epochs took 13.5 and 13.8 kB an edge with relays, and 14.0 and 13.8 without. That is 3.3 times the calm bytes with relays. A budget relative to the bundles would need about twice the coarse quantum, because spoofed keys do not repeat among edges, and was not built.

## The model test

With relays, 60 seeds of reads and 8 of alerts found three faults, which `bugs/` describes: [a clone and pulls](bugs/relaystats-clone-voids-a-members-pull.md), [an assumed load](bugs/relaystats-site-rounds-for-an-assumed-load.md) and [two shards that name each other](bugs/relaystats-relay-alternates-between-two-shards.md). The model itself needed one excuse: a host that changes its region loses its channel at once, so a pull in the next second names it as unreachable.
