# Forecasts and moving traffic

A summary arrives after the next epoch has begun, so a plan from summaries alone lags two epochs. Figures are from virtual time.

## What each defence gains

`flash-crowd` at 4,000 edges, seed 41, with one mechanism removed. Traffic moves from 44 s to 47 s, in epoch 4.

| Removed | Epoch 4: samples (M) | MB | Epoch 5: samples (M) | Fleet keys on target |
| --- | --- | --- | --- | --- |
| Nothing | 66.2 | 24.3 | 26.9 | 100% |
| Load hints | 66.2 | 24.3 | 15.3 | **47%** |
| The second hint, after a ramp | 66.2 | 24.3 | 27.0 | 100% |
| Rates that grow with the edge's own load | 66.2 | **26.5** | 26.9 | 100% |
| The surge constraint | 67.5 | 24.1 | 27.2 | not checked |

- Hints buy accuracy, not safety, against expectation. Without them the edges' allowances hold the budget, but too tightly for the fleet target.
- The second hint saves 2% in epoch 6 (26.8 M against 27.2 M), for 3,900 more hints in epoch 4.
- The quantum is chosen at the seal, from the epoch's real load, which saves 8% of the surge epoch's bytes.
- The surge constraint barely binds under the default contract. It limits what the byte price may spend in quiet regions.

The worst timing is a step just after a boundary. With the event at 40 s and no ramp, the surge epoch took 109 M samples of a budget of 120 M, and 1.90 times the steady bytes.

## The margin

`steady`, seed 12, epochs 2 to 7. Every row met all targets.

| Margin | Samples (M) | MB | Plans per epoch (kB) |
| --- | --- | --- | --- |
| 0 | 30.61 | 14.25 | 94 to 298 |
| 1% | 30.89 | 14.35 | 21 to 112 |
| **2%** | 31.09 | 14.44 | 7 to 111 |
| 5% | 31.58 | 14.88 | 6 to 70 |

2% costs 1.6% of the samples. It also lets an edge keep a plan that is slightly too loose, so fewer are sent. A floor at `min_packets` gets no slack from it: a test with alternating load found a region 0.45% over its target. There, any tighter limit is now sent. Halving all tolerances instead also passed, but sent 1.7 times the plans for no saving.

## The error history

Each forecast is widened by the second largest error of the last eight epochs. Without that, `falling` at 1,000 edges met 96% and 94% of fleet targets in epochs 7 and 8, instead of 100%. It costs 3% more samples there.

## High forecasts do not add up

Traces that were written after the solver showed a flaw that no scenario had. The budget was checked against the sum of all edges' high forecasts, plus a surge. Independent noise made that sum far too high. After a flash crowd, the high forecasts held one surge already. Targets then gave way while a third of the budget was unused.

Share of keys on target, on traces of 1,000 edges:

| Trace | Scope | Before | Surge and allowances from the expected load | And high forecasts limited by the fleet's |
| --- | --- | --- | --- | --- |
| Each edge and epoch log-normal, sigma 0.25 | edge | 87.4% | 99.1% | 99.1% |
| | region | 89.9% | 99.7% | 99.7% |
| A flash crowd of three epochs | edge | 90.1% | 91.2% | 99.5% |
| | region | 94.6% | 94.9% | 100.0% |
| Flows with random starts and durations | region | 95.9% | 100.0% | 100.0% |
| Load that rises within each epoch | region | 93.1% | 97.6% | 97.6% |
| Bursts of one second on each edge | fleet | 97.4% | 97.6% | 98.8% |

Limiting by each region's forecast was tried first. It left the flash crowd at 91.1%, because that region's own forecast is the high one. Only the fleet's forecast knows that the traffic moved and did not grow.

## The first epoch

A trace is idle before time 0, so its first epoch is planned without any load. The planner assumes 34,000 packets/s on each edge, for which the default budget is sized. Traces with 38,000 took 113% of the budget in that epoch. A coarser start would miss the region target of every fleet instead, so it stays.

`local` used to count every packet of that epoch, since an idle edge is below any sample count, and dropped up to 216 M samples. That overstated the baseline's cost. All policies now start from the same plan.
