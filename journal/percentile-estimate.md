# The estimate of a percentile

## Problem

`percentile` returned the sampled step at the rank. Each step is unbiased, but the rank selects those whose error is high. A user's test with steady customers, over four steps at 1 in 6, read 1.5% too high at 329 kbit/s, 7.5% at 46, 28% at 10 and 57% at 3.5. The bounds held. A longer period makes it worse: the 95th percentile of equal counts tends to 1.64 deviations above them, and the largest of four is only 1.03.

No estimate is unbiased for all traffic, since a steady customer and one that varies by less than the sampling error give nearly the same steps.

## Options

- **Rank:** the step at the rank, as before.
- **Extrapolation:** add once and twice the sampling variance again, and extrapolate the percentile quadratically to no variance (SIMEX).
- **Global:** shrink all steps to their mean until their spread lacks the sampling variance.
- **Local, k:** the same over only the steps within six deviations of the ranked one, with the sampling variance raised by k of its standard errors.
- A mixture fitted by maximum likelihood was not built: it needs hundreds of passes over up to 900,000 steps a request.

Mean error in percent of the true 95th percentile. Packets are sampled at 1 in 6, with 30 to 10,000 trials a row. The last column is the deviation of the ranked step.

| Traffic | Steps | Packets a step | Rank | Extrapolation | Global, 1 | Local, 0 | **Local, 1** | Local, 2 | Deviation |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steady | 4 | 20 | +52.7 | +22.0 | +6.6 | +18.7 | **+6.6** | +2.1 | 61 |
| Steady | 4 | 80 | +25.7 | +11.3 | +2.8 | +8.6 | **+2.8** | +0.8 | 28 |
| Steady | 4 | 1,000 | +7.3 | +3.5 | +0.8 | +2.4 | **+0.8** | +0.2 | 7.3 |
| Steady | 4 | 20,000 | +1.6 | +0.8 | +0.2 | +0.6 | **+0.2** | +0.1 | 1.6 |
| Steady | 8,640 | 20 | +80.0 | +9.9 | +1.0 | +4.4 | **+1.0** | +0.3 | 67 |
| Steady | 8,640 | 1,000 | +11.6 | +5.2 | +0.2 | +0.8 | **+0.2** | 0.0 | 7.5 |
| 2% bursts of 30 times | 8,640 | 80 | +50.0 | +23.6 | +50.0 | +2.3 | **+0.7** | +0.1 | 31 |
| Sine of ±60% | 4 | 20 | +10.9 | -3.0 | -19.8 | -7.1 | **-19.8** | -28.4 | 41 |
| Sine of ±60% | 8,640 | 80 | +15.4 | +4.3 | +8.0 | +8.2 | **+8.0** | +7.9 | 21 |
| Sine of ±60% | 8,640 | 1,000 | +2.1 | 0.0 | +1.6 | +0.5 | **+0.4** | +0.4 | 5.7 |
| Sine of ±60% | 8,640 | 20,000 | -0.1 | -0.3 | -0.1 | -0.3 | **-0.4** | -0.4 | 1.3 |
| Log-normal | 8,640 | 80 | +1.6 | -0.3 | +0.3 | -1.1 | **-1.1** | -1.2 | 14 |
| Normal, 10% | 4 | 1,000 | +2.2 | +0.1 | -3.2 | -1.0 | **-3.2** | -4.9 | 6.8 |
| Normal, 10% | 8,640 | 80 | +24.5 | +2.4 | -0.7 | 0.0 | **-0.7** | -1.5 | 26 |
| Sine, variance stated twice too high | 288 | 20 | +36.0 | -19.7 | -37.5 | -37.1 | **-37.5** | -37.5 | 65 |
| Normal, 10%, likewise | 288 | 1,000 | +3.4 | -3.3 | -4.9 | -4.1 | **-5.0** | -6.0 | 9.4 |

## Decision

Local, 1. Global shrinking was the first guess, and does nothing for a customer with rare bursts, whose spread they dominate. Extrapolation leaves 45% of the bias of a steady customer, and is random. Local, 2 understates varying customers more than it gains on steady ones.

The cost: over very few steps, a small customer that really varies is now understated, and so is one whose variance is stated too high, as it can be for bytes and sFlow. In all 80 simulated cases the bias stayed within 0.6 deviations of a step. So a result whose deviation is over 5% of the estimate has `below_resolution`, and the others have a bias below 3%. The bounds are unchanged, since they never depended on the estimate.

`TestPercentileOfSampledStepsHasLittleBias` holds such cases. A later test found traffic with a bias of 2 deviations: see `bugs/percentile-near-a-step.md`.
