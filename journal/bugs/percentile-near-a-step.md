# A percentile without `below_resolution` can be off by 9%, where the manual said 3%

The simulations of the estimate had no customer with two close levels. This one has a base rate, and a burst in a share of 2,016 steps, sampled at 1 in 6 with normal errors. Each row is the mean of four trials.

| Packets a step | Burst | Share of steps | Step at the rank | Estimate |
| --- | --- | --- | --- | --- |
| 2,200 | +25% | 4.5% | +12.4% | +9.2% |
| 2,200 | +25% | 5.5% | -6.1% | -9.2% |
| 2,200 | +15% | 7% | -1.9% | -5.9% |
| 10,000 | +15% | 4.5% | +5.9% | +4.9% |
| 10,000 | +15% | 5.5% | -2.8% | -4.5% |

Bytes, with packets of 64 and 1,500 bytes, gave the same picture. None of these had the mark, and the bounds held in all 480 trials.

The true percentile jumps from one level to the other as the share passes 5%, and sampling error blurs the share. The correction helps below 5% and hurts above. Marking every such result needs a threshold of about 1.4% instead of 5%, which would mark many steady customers whose bias is under 1%. A mixture fit could do better, and was not tried. The manual now states the limit, and `TestPercentileOfSampledStepsHasLittleBias` has such a case.
