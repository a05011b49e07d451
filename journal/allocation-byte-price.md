# Splitting the variance between sampling and rounding

A scope's variance budget buys either fewer samples (a larger `w`) or fewer bytes (a larger `q`). The goals pull against each other: 3 times fewer samples than `uniform`, and 2.5 times fewer bytes, with 4 as a stretch. The solver minimizes `samples + price x bytes`, so the question was the price.

Unless stated, figures are the mean of epochs 2 and 3 of `steady` at 4,000 edges, seed 41, with one constant changed. `uniform` takes 101.6 M samples and 37.6 MB there.

## The price

| Samples per byte | Samples (M) | MB | `uniform` takes, samples | bytes |
| --- | --- | --- | --- | --- |
| 0 (no rounding) | 24.2 | 25.4 | 4.20x | 1.48x |
| 1 | 28.2 | 15.7 | 3.61x | 2.39x |
| 2 | 30.1 | 14.7 | 3.37x | 2.55x |
| **3** | 31.0 | 14.4 | 3.28x | 2.61x |
| 5 | 32.3 | 14.2 | 3.14x | 2.65x |
| 8 | 33.8 | 13.7 | 3.01x | 2.74x |
| 8, no fleet budget | 35.8 | 13.4 | 2.84x | 2.81x |
| 30, no fleet budget | 45.0 | 12.7 | 2.26x | 2.97x |
| 300, no fleet budget | 79.6 | 12.3 | 1.28x | 3.06x |

Rounding alone saves 43% of the bytes for 28% more samples. The price 3 was chosen because it meets both goals on the worst seed; it is not derived from a cost in money. From about there, the surge budget stops quiet regions from sampling more.

A fixed price failed on `no-hot-edges`: 3 took 35.0 M samples and 29.0 MB, against 15.4 M and 33.7 MB at 0. That is 127% more samples for 14% fewer bytes. The price is now at most 3.5 times the ratio of samples to bytes at price 0, so 1% of the bytes is worth at most 3.5% of the samples. That fleet then does not round, and `steady` gets a price just under 3.

The objective uses the byte model of Zipf traffic. On traces with few keys, that paid samples for rounding that had nothing to drop, and `coordinated` was worse than `uniform` in both. The price is now multiplied by the square of the measured size over 40% of the model's, if that is below 1. Six scenarios' reports were unchanged by it. Samples per epoch, in millions; the bytes did not grow by more than 1 kB:

| Trace | Before | Linear, below 25% | **Squared, below 40%** | `uniform` |
| --- | --- | --- | --- | --- |
| One edge | 0.088 | 0.084 | 0.077 | 0.074 |
| 200 equal edges, 500 keys each | 9.74 | 8.86 | 7.54 | 7.35 |
| 200 edges, flows of 50 s | 5.17 | 4.76 | 4.12 | 4.03 |
| 1,000 edges, 60 keys on a quiet one | 20.4 | 18.9 | 18.0 | 32.0 |

The linear form gained little, because even a low price buys most of the rounding.

## Why not 4 times

No price reaches it: with the sampling variance almost gone, the ratio is 3.06. About two thirds of the bytes come from the 3,000 edges of quiet regions. There, a key at the floor has 6,000 packets over 200 edges, or 30 on each, and an edge cannot tell it from the many tail keys that have 30 packets. The region target therefore holds `q` near 29, against `uniform`'s `w` of 13, and bytes fall only as `q^(3/4)`.

| Trial | Samples (M) | MB | Region keys that met the target |
| --- | --- | --- | --- |
| **Rounding variance of the worst placement** | 30.8 | 14.47 | 100.0% |
| Half of it | 30.2 | 12.92 | 99.0% |
| 0.3 of it | 29.5 | 12.22 | 93.7% |
| 0.15 of it | 28.8 | 11.64 | 88.9% |

Half would still meet the contract on this traffic, at 2.9 times fewer bytes than `uniform`. It was rejected: it depends on keys being placed as the generator places them, and an attack that is spread thinly over a region is the worst placement. The expectation was a much larger gain. It is small because the typical key at the floor is already close to the worst one.

A tighter model has little left to give. `TestModelBoundsStatedVariance` seals keys of every size at 11 pairs of rates, and the largest stated variance is 0.97 to 1.04 of the model's bound.

Two designs could go further, and were only reasoned about. The coordinator could publish each region's heavy keys, so that edges round all others more coarsely; a new heavy key would then miss its target until it is listed. Or a second round could fetch exact counts of candidates, which ends the rule that an epoch is sealed once. [summary-shared-state.md](summary-shared-state.md) measures key dictionaries and anti-correlated rounding.

## The quantum's growth with load

| `q - w` grows as the load to the power | Samples (M) | MB |
| --- | --- | --- |
| 0.01 | 30.83 | 14.56 |
| 0.25 | 30.79 | 14.45 |
| **1/3** | 30.79 | 14.47 |
| 0.43 | 30.77 | 14.49 |

The design expected this exponent to matter. It gains 0.6% of the bytes, because region and edge limits already separate hot edges from quiet ones.

## When the target cannot be met

At 200 edges the fleet budget is just too small for the fleet target. The solver counted missed targets, not their size, so it kept rounding in some epochs and not in others: 1.9 MB with 87% to 89% of fleet keys on target, or 2.3 to 2.6 MB with 96% to 99% (seed 77). Targets outrank bytes, so a scope that a fleet budget holds back now does not round.

## One constant

The cap of 3, the share of 40%, the square and the retries at lower prices are gone since 3c3f87f. What remains is that 1% of the model's bytes is worth 3% of the samples. Epochs 2 and 3 at 4,000 edges, seed 7, as samples (M) and MB:

| Percent of the samples for 1% of the bytes | `steady` | `clients` | `no-hot-edges` |
| --- | --- | --- | --- |
| 0 | 24.1, 25.4 | 21.9, 4.89 | 15.3, 33.5 |
| 1 | 27.2, 16.4 | 23.9, 4.71 | 15.3, 33.5 |
| 2 | 28.7, 15.1 | 25.8, 4.66 | 15.3, 33.5 |
| 3 | 29.8, 14.7 | 27.4, 4.63 | 15.3, 33.5 |
| 3, times the fleet's measured size over the model's (epochs 2 to 5) | 30.0, 14.8 | 23.6, 4.74 | |
| **3, on each edge's measured size** (epochs 2 to 5) | 30.3, 14.8 | 23.6, 4.74 | |

The guess was that no discount would be needed. But `clients` paid 25% more samples for 5% fewer bytes, which left it only 2.8 times below `uniform`'s 77.4 M. Using the measured size in the cost needs no constant. It still pays 8% for 3% there. The share of a summary's entries that were promoted would measure the gain directly, but the planner would have to decode every table.

2 and 3 give the same product of samples and bytes on `steady`. 3 was kept because it keeps the bytes 2.5 times below `uniform`'s.

## The price as a setting

A small fleet's target binds every edge, so one rate takes the fewest samples, and the derived price then spends more to save bytes. `budgets.byte_price` replaces it. The goal at 0 was at most 1.1 times the samples of `uniform` under steady load. These are multiples of `uniform`'s samples and bytes, on the seed 910200:

| Scenario, edges | Derived price | 0 |
| --- | --- | --- |
| `steady`, 20 | 1.22, 0.42 | 1.00, 1.01 |
| `steady`, 50 | 1.25, 0.55 | 1.01, 1.01 |
| `steady`, 200 | 1.32, 0.68 | 1.05, 1.03 |
| `steady`, 500 | 1.34, 0.77 | 1.08, 1.06 |
| `no-hot-edges`, 200 | 1.32, 0.43 | 1.00, 1.00 |
| `clients`, 50 and 300 | 1.06, 0.91 to 0.97 | 1.00, 1.00 to 1.02 |
| `segments`, 100 | 1.06, 0.92 | 1.00, 1.00 |

At 0, at least 99.5% of the keys met their targets. The key is optional rather than 0 by default, because a stored contract lacks it and 0 is the value that users ask for.
