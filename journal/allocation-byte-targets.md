# Byte targets

Operators read and bill bit/s, and the contract had targets only in packets. A model put 58% to 66% of the fleet's keys above a byte floor within ±5%. The goal, with one rate for all lengths, was 95% of the keys for at most 2.1 times the samples and 1.7 times the bytes, or 2.3 and 1.8 on `no-hot-edges`.

Unless stated, a contract copies each `relative_error` to `byte_error`. Costs are means from epoch 2 on, as multiples of the default contract's.

## The model

The worst key of `B` bytes has only packets of the largest length `L`, so a byte target is a second packet target with a floor of `B / L`. Every search of the solver takes the lower slack of the two. The first plan was to convert the byte target into one tighter packet target. It was dropped because `explain` could then not state either error, and because the variance of rounded lengths has no packet equivalent.

A summary rounds each entry's mean length to 1 to 4 bits in all but the largest entries. By calculation, an entry of 7 samples then gains 78% of its sampling variance, or 47% averaged over Poisson counts, and a promoted entry has twice the packets' excess. Planning for that would take about 2.9 times the samples on `no-hot-edges`. That variant was not built. Under a byte target, summaries have finer lengths instead.

| Further bits, at 4,000 edges and seed 7 | `steady`: samples, bytes | `no-hot-edges` | `clients` |
| --- | --- | --- | --- |
| 1, except at the lowest level | 2.04, 1.80 | 2.50, 2.04 | 1.86, 1.24 |
| 2, except at the lowest level | 2.02, 1.79 | 2.32, 1.96 | |
| **2 at every level** | 2.01, 1.84 | 1.83, 1.81 | |
| The same on the new seed 910001 | 2.03, 1.85 | 1.84, 1.82 | 1.77, 1.30 |

Every run had 100% of the keys on target, apart from 98.3% to 98.7% on `clients`.

- **The wrong guess** was that the lowest level, which has most entries, should keep its single bit. One bit states the variance `w` for each packet instead of `w - 1`, which is 30% more at the weight of 4.3 that `no-hot-edges` needs. On `steady` those bits cost 3% of the bytes and gain almost nothing.
- With one further bit, the solver needed two bounds, for keys on few and on many edges. With two, one factor of 1 + 7/225 does, and the largest stated variance is 0.92 to 1.02 of the bound.
- **The goal for bytes is missed.** Bytes grow as the 3/4 power of the resolution, and the ratio of the largest to the mean length is 2.0. So 1.68 is the least that a plan for the worst key can reach, before any length bit. The model that set the goal left out the variance of rounded lengths on `steady`. Only length classes, or planning for less than the worst key, go below it.

## The floor

`min_packets` counts packets of the scope's mean length, so that both floors are the same share. A flood of short packets lowers that mean.

- **Where `min_share` sets the floor,** the baseline's bytes must not fall with it. The planner interpolates bytes between the hour's lowest and the newest totals. `flood` at 400 edges then has 100% of the keys on target in every epoch, for 1.98 times the samples.
- **Where `min_packets` sets it,** the floor itself falls, up to tenfold. At 30 to 100 edges, floods leave 37% to 83% of the fleet's keys on target. The first two epochs are not named as unmet, and the later ones are. Counting `min_packets` in full frames would end that, and would make the floor a fixed bit rate. It would also double the floor of every small scope, so it was not done to reach a figure. It remains the better definition.

An edge raises its quantum at the seal if its load has risen. Under a byte target it no longer does so for its region or the fleet, because it does not know the planned bytes. This was changed by reasoning, and its own gain was not measured.

## Every scenario

Seeds 910100 to 910121, 100 edges or 30 in a fleet-wide flood, 8 epochs, both directions where a scenario has them. No group of intervals was invalid, and the lowest held 96.2%. No epoch took over 75% of its budget.

| Scenarios | Samples | Bytes | Keys on their byte target |
| --- | --- | --- | --- |
| `flash-crowd`, `recurring-flash-crowd`, `pulses`, `bursts`, `idle-edges`, `falling`, `reflection`, `sparse`, `sparse-spread` | 1.69 to 1.75 | 1.73 to 2.04 | 100% |
| `clients-flash-crowd`, `clients-outage`, `global` | 1.42 to 1.64 | 1.23 to 1.56 | 97.0% to 99.9% |
| `live-event`, `segments` | 1.06 | 1.2 | 70% to 72%, named as unmet. Two directions allow 1 packet in 6. With `edge_sample_rate: 6000000`, 99.9% or more. |
| `ten-times` | 1.18 | 1.77 | 34%, named as unmet. The edge budget also keeps the default contract at 62% of the packets' keys. |
| `outage` | 1.75 | 1.60 | 100% but for one epoch, which the packets' target misses too |
| `random` | 1.63 | 1.28 | 95.5%; 79% in an epoch under the uplink budget, against 87% in packets |
| The five floods | 1.06 to 1.85 | 1.20 to 1.82 | 57% to 81%; see above |

`steady` at 400 edges is at 100% with `key_lists: coarse` and with relays. With the count sketch at 100 edges, 70% of the fleet's keys are on target, which the plan names.

Three traces have 180 edges and 400 customers, each with only acknowledgements, short replies, medium packets or full frames, with both extremes, or with 3% full frames. They take 2.2 times the samples. From epoch 2, 88%, 93% and 100% of the keys are on target, where the edge budget's 1 in 3 binds and is named. With `edge_sample_rate: 3000000` all three have 100%, for 2.2 to 2.7 times the samples. Byte intervals held, by class and over all decades:

| Mean length | Default contract | Byte targets |
| --- | --- | --- |
| Up to 200 | 99.8% to 100% | 99.8% to 100% |
| Between | 99.2% to 100% | 98.1% to 100% |
| From 1,200 | 98.6% to 99.8% | 98.5% to 99.4% |

## Slack for the largest keys

Packets above the floor had the 98% level, and bytes never did, because that rule needed a target. Bytes now get it above the floor, and also below the floor once they are within the relative error. Misses among keys of over 100,000 packets fell from 70 to 27 of 7,693 on the three traces, and from 22 to 13 of 1,000 at edge scope on `steady`. Those intervals are 13% wider. The trace on which 95.1% held was not available.

## Short packets

An entry's bytes bound its longest sample, which replaces the table's longest packet in the bound on the mean square. This is for a key of 76-byte packets at 1 in 10, in a table whose lengths are 60 to 1,514:

| Packets | Stated over true variance, before | Width with the bound | With finer lengths too |
| --- | --- | --- | --- |
| 30 | 2.3 | 1.00 | 0.99 |
| 100 | 3.7 | 0.99 | 0.95 |
| 300 | 3.9 | 0.97 | 0.91 |
| 1,000 | 4.5 | 1.00 | 0.99 |

The gain is small, and the guess of a large one was wrong. A small key's width is the extra weight, which must allow for about four unsampled full frames: no sample can show that a customer has none. A large key's mean length cannot be told from a mix of the extremes. Summaries of earlier releases keep their variance, so that stored data answers as it did.

## Notes for two length classes

- The goal for bytes was met without them, by [the short factor](#the-short-factor). The model gives 1.43 times the samples and 1.53 times the bytes on `steady`.
- A class of short packets has its own `MaxPacketBytes`. The extra weight of bytes is then the larger of the classes' weight times length, which should about halve the width of small keys of short packets. A table for each class also has a lower `hi`, which removes the factor of 4.5 above.
- In the solver, `scopeTarget` already has a part for each measure. `rates` would get a second weight: the packet part reads the larger one, and the byte part the long class's, or the short one's times its share of `L`. The work needs each class's share of the packets, which `packetLengths` lacks.
- Keep the finer lengths. At weights under 10, a single bit costs more than it saves.
- The edge budget's least weight, 3 or 6, already binds under one rate in fleets of up to about 200 edges. The long class needs the same weight as now, so that budget must apply to the mean of the classes at the worst mix.

## The short factor

One rate took 1.85 times the summary bytes on `steady`. The size of a summary follows its quantum, and only the keys of long packets need the fine one. So the lengths can have classes at the seal, where no input, kernel program or sample memory is involved.

| Option, on `steady` at 4,000 edges | Bytes, times the default's | Decision |
| --- | --- | --- |
| Unchanged | 1.86 | |
| Pairs keep the default's room. Without any room the summaries took 1.67, so pairs are about an eighth. | About 1.76, by calculation | Not built |
| Also one bit of length at the lowest level | About 1.70, from the table above | Not built: it has no margin, and costs `no-hot-edges` a quarter more samples. |
| A second quantizer for entries of short packets | | Not built: coarse key lists use the format's second one. |
| Thin the promoted entries by their rounded length | 1.56 | Chosen |

The decoder needs no bit for it, since it derives the factor from the level and the size code. Three things were not obvious.

- **The stated variance had to change too.** Rounding was stated at the bound on the mean square of the lengths, about `m L`, where only `m^2` is true. With thinning on top, keys of medium packets would have stated twice the planned variance.
- **A fixed factor of 2 would break the packets' target** when the byte target is loose, or when a budget has used the slack. The solver therefore searches each scope for the factor, with the model that it has.
- **Entries that are not promoted are left alone.** Thinning a single sample of weight `w` states `w` for each packet where the plan has `w - 1`. So `no-hot-edges`, whose quanta are near its weights, gains only 3%.

Byte intervals held as follows, by mean length. `steady` and `clients` have 400 edges and the seed 920004. The trace has 120 edges and 400 customers of seven mixes of lengths, and the seed 920006.

| | Short | Between | Long | Lowest group, of any kind | Keys on the byte target |
| --- | --- | --- | --- | --- | --- |
| `steady` | 99.9% | 99.2% | 99.4% | 97.2% | 100% |
| `clients` | 99.9% | 99.4% | 98.8% | 97.5% | 100% |
| The trace | 99.5% | 99.1% | 98.9% | 96.7% | 97.4% of the fleet's, as without the factor |

Every key met its packets' target in all three.

**Two rates were not built, and no simulation shows that they lose.** They would still save samples: 1.43 times instead of 2.03 in the model. They need a second weight in every input, the sample memory, pulls, rows, detectors and relays.

## A flood's second epoch

A hint has no bytes, so the planner learned the flood's mean length only from its first summary, one epoch late. Hinted packets now count as the shortest sampled ones until a summary shows otherwise. In `flood` at 30 and 100 edges (seed 920003), the second epoch went from 62% and 64% of the fleet's keys on target with no target named, to 73% and 72% with the targets named as unmet. The first epoch has 80% and 82%: no plan can foresee it, and `status` names it afterwards.

Counting `min_packets` in full frames would end the miss, and was again not done, because it doubles the floor of every small scope. For the same miss on an edge with few flows, the only plan that always holds is one for the shortest packets. Its floor is 44 full frames, so by calculation quiet edges would sample most of their packets. That miss stays.

## The dry run

A dry run assumed that summaries grow with the 3/4 power of their resolution. It now measures the exponent, as the share of the newest summaries' entries that are at most one sample or quantum. These runs halve every relative error at 1,000 edges, with the seed 920002.

| MB an epoch | Real | Stated before | Counting entries whose variance is half their square | Now |
| --- | --- | --- | --- | --- |
| `clients` | 2.53 | 3.53 | 2.36 | 2.51 |
| `steady` | 10.26 | 10.23 | 8.58 | 10.11 |

The first criterion missed the promoted entries near half a quantum.

## A last check

At 4,000 edges with the new seed 770042, epochs 2 to 4 took 1.98 times the samples and 1.55 times the bytes on `steady`, and 1.83 and 1.77 on `no-hot-edges`. Every key met both targets. The lowest groups of intervals held 95.1% of 143 and 96.3% of 160.
