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
