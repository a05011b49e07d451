# The interval formula

Sampled packets are inversely proportional to the variance that an interval can state within its target, so each percent of width costs two percent of edge work. The starting design was a 97% Fay-Feuer gamma interval, less half a quantum on the lower side. The question was how much narrower it could be and still hold 95% for every key.

## Method

Coverage was summed exactly, with no sampling error, over a grid of keys made of two parts. One part is Poisson at 1% to 100% of the extra weight `W`. The other is Poisson at `W`, or 1 to 200 rounding decisions of size `W` with probabilities from 0.1 to 0.98. The table gives the lowest coverage on the grid, and the variance budget at four floors: edge (1,000 packets, 25%, `W` = 10), region (6,000, 10%, 40), fleet (132,000, 5%, 800) and a watched key (2,000, 10%, 53). `E` is what the upper bound adds to the mean, and `d` is the deviation.

| Level | `E` | Lowest coverage | Edge | Region | Fleet | Watch |
| --- | --- | --- | --- | --- | --- | --- |
| 97% | `W` (the design) | 97.01% | 10,819 | 61,945 | 6.34 M | 1,615 |
| 96% | `W` | 96.05% | 12,139 | 69,460 | 7.16 M | 2,137 |
| 95.5% | `W` | 95.52% | 12,768 | 73,029 | 7.55 M | 2,384 |
| 96% | `W / 2` (mid-p) | **94.73%** | 12,621 | 74,496 | 8.26 M | 4,035 |
| 96% | 0, unless the estimate is 0 | **92.53%** | 13,112 | 79,696 | 9.43 M | 6,224 |
| 96% | `min(W, 3 W^2 / d)` | 95.72% | 12,852 | 75,183 | 7.51 M | 2,137 |
| **96%** | **`min(W, 2 W^2 / d)`** | 95.55% | 12,939 | 76,703 | 8.18 M | 2,137 |
| 96% | `min(W, 1.5 W^2 / d)` | 95.50% | 12,982 | 77,457 | 8.50 M | 2,137 |
| 96% | `min(W, W^2 / d)` | 95.29% | 13,025 | 78,207 | 8.82 M | 3,332 |
| 95.5% | `min(W, 2 W^2 / d)` | 95.02% | 13,615 | 80,717 | 8.65 M | 2,384 |

## What each change gains

- **96% instead of 97%:** 12% to 13% more variance in every scope.
- **Tapering `E`:** a further 7% (edge), 10% (region) and 14% (fleet). Packets that no edge reported are an error with mean 0. They matter at first order only while `d` is about `W`.
- **No half quantum on the lower side.** It made up for the design's estimator of the rounding variance. Threshold rounding has an unbiased one (summary-encoding.md), and needs no correction.
- **No quantum in `W` for a key that the only edge of the scope sent.** Its upper bound is at least what it would be without rounding, so validity carries over. The edge target then no longer limits the quantum.

The guess was that mid-p would be the answer, since it is the usual way to tighten a discrete interval. It under-covers when a few samples meet a rounding decision that nearly always succeeds. The last two rows of the table are valid, but leave no room for a finite check to pass, and gain only 1% to 8% more.

## Coarse steps

The grid above has no key whose count is rounded to a step. A later search over 3,600 random fleets, through the production sampler, codec and queries, found 93.4% at edge scope. It mixed weights, quanta, exporter rates, loss and packet lengths, and found no bias, and nothing below 95.9% in another scope. A step needs a quantum above 9 samples, so `steady` has it only in pairs, but a byte limit or a loose contract has it everywhere.

When the step is about one deviation, an estimate takes only three or four values, and a whole value falls outside the interval at once. The lowest coverage of one edge, summed exactly over weights of 1 to 60 and quanta up to 3,000, for a step of `s` counts:

| Stated variance of the step | Extra weight of a key that was sent | Lowest coverage |
| --- | --- | --- |
| `s^2 / 4`, the true maximum | one sample (edge scope, before) | **90.5%** |
| `s^2 / 4` | about the quantum (other scopes, before) | **94.2%** |
| `(s^2 - 1) / 3` | one sample | **93.0%** |
| `0.6 (s^2 - 1)` | one sample | **94.8%** |
| `(s^2 - 1) / 3` | half a step | **94.9%** |
| **`(s^2 - 1) / 3`** | **one step** | 95.5% |

After the fix, the lowest of those 3,600 fleets is 95.9%. The guess was that more variance alone would do. Neither side is enough by itself: the lower bound needs the variance, and the upper bound the weight.

The same search over 360 fleets of equal keys found no top row below 95.9%, for prefix roll-ups, bytes, two shards and the count sketch too.

## A watched key whose variance is overstated

The tighter upper bound of a watched key has a margin of only 2.8 weights, and relies on the estimate's own error to offset hidden packets. An sFlow edge states the variance of its coarsest exporter, and a compacted table a bound, so that error can be 0. The bound then misses 6.1% of the time. A minimum margin of 3 weights fixed it, but raised the fleet's extra work in the `sparse` scenario from 0.1% to 3.5%. The tighter bound is instead not used if such an edge sampled the key.

## Large keys get 98% when it is free

At 96% throughout, a four-epoch run of `steady` reported 94.8% of 309 results in its lowest decade, and 17 of 21 in another. That is ordinary noise, but decades of large keys are always small, and they are the keys that people look at. Such keys are far inside their target. A key at or above the floor now gets the 98% interval if that still meets the target. The intervals are nested, so a choice that depends on the data cannot lower coverage, and planning is unchanged. Decades above the floor now measure about 98%. A hot edge's keys below its floor stay at 96%.

## Top rows

`TestTopOfEqualKeysIsValid`, 500 rows each:

| Keys x packets | Plain coverage | Corrected coverage | Width |
| --- | --- | --- | --- |
| 100,000 x 10 | 0 | 500 | +10% |
| 100,000 x 100 | 0 | 495 | +24% |
| 1,000 x 5,000 | 388 | 487 | +19% |

## The count sketch

NitroSketch takes the median of the rows. For normal noise, the median of five has 0.29 of a row's variance and the mean of the middle three has 0.23, and the latter is not confined to multiples of the weight. The baseline got the better one. Collision noise is combined with the half-width, not added to the variance, because a gamma lower bound is positive for any positive estimate, and would exclude the 0 of an absent key.
