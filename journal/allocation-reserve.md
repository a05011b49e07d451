# The first epoch and the reserve

Two misses were found on independent traces: a new fleet's first epoch, and targets that a fixed budget gave up while it was half unused.

## The first epoch of an idle fleet

An edge that starts on an interface with traffic hints its load within a second, so the scenarios meet their targets in epoch 0. A trace is idle before it begins, and so is a fleet whose hosts all declare their start. No counter shows a rate then. Giving a simulated edge the trace's first second would be an oracle, so the plan was changed instead.

That plan keeps the budget at 150 M packets/s, at the weights that such a load needs. A fleet of 180 edges got about 1 in 20, where its floor needs 1 in 6. A budget that follows the load is no limit of the operator's. It now covers 150 M packets/s at the weights that 36,000 packets/s on each edge need. Both numbers existed. A fixed budget is unchanged.

| Trace, epoch 0 | Fleet keys on target: before, after | Samples (M) | Budget (M) |
| --- | --- | --- | --- |
| 180 uneven edges | 39%, 100% | 2.7, 7.9 | 77, 226 |
| 180 edges, 5.4 M packets/s | 28%, 100% | 2.7, 8.0 | 77, 226 |
| 500 edges, 10 M | 30%, 58% | 5.0, 8.8 | 77, 134 |
| 2,000 edges, 60 M | 100%, 100% | 30.2, 30.2 | 77, 77 |
| 50 edges, 145 M | 100%, 100% | **73, 214** | 77, 226 |

The last row is the price: a small fleet that goes from idle to 145 M packets/s within an epoch samples three times as much in that epoch, within each edge's own budget, and drops nothing. Meeting the targets at every size would cost a fleet of 4,000 edges the same 226 M, so it was not done. Fleets of about 300 to 1,500 quiet edges therefore still miss, and the plan names it.

## The reserve of a fixed budget

These runs have 120 edges, the seed 910300 and epochs from 2 on. The steady work is 0.67 M samples/s. Each cell has the epochs in which the fleet's target was named as unmet, and the mean and largest share of the budget.

| Budget | Scenario | `coordinated` | `envelope-oracle` |
| --- | --- | --- | --- |
| 2 M/s | `outage` | 5 of 14; 0.38, 0.86 | 3 of 14; 0.40, 0.86 |
| | `pulses` | 0 of 17; 0.38, 0.56 | 0 of 17; 0.38, 0.56 |
| | `flood` | 0 of 12; 0.50, 0.67 | 5 of 12; 0.50, 0.67 |
| 1.5 M/s | `outage` | 14 of 14; 0.38, 0.86 | 14 of 14; 0.40, 0.86 |
| | `pulses` | 17 of 17; 0.38, 0.56 | 17 of 17; 0.38, 0.56 |
| | `flood` | 12 of 12; 0.50, 0.67 | 12 of 12; 0.50, 0.67 |

Knowing the loads of the surrounding minute raises the mean work by at most 0.02 of the budget, and saves at most 2 epochs. `oracle`, which knows the next epoch exactly, leaves 4 of 14 unmet in `outage`.

The reason needs no oracle. A rate is fixed for an epoch, and the contract asks that the budget hold at `surge_growth` times the median load. So no policy that keeps the contract uses more than a third of the budget at the median. The reserve is what the operator has asked for, and only `surge_growth` releases it.

| Trial in `outage`, at 2 M/s | Unmet epochs | Mean, largest share |
| --- | --- | --- |
| Unchanged | 5 | 0.38, 0.86 |
| `surge_growth: 1` and `surge_share: 0` | 5 | 0.40, 0.96 |
| A recurring rise is capped at the load of the growth case | 5 | 0.42, 0.86 |

The guess was that the recovery from the outage counts as a rise on top of the peak, and costs the targets. The cap saved no epoch and would have narrowed the envelope, so it was not kept. What remains is probably the high forecast, which allows 15% over a peak that already takes 86% of the budget.

A count of epochs with any unmet target misleads in a flood: the uplink budget names edges in 7 of the 12 epochs at 2 M/s, whatever the budget of samples.

`SpareWork` of a shard's statistics was read only by a release before 94e35a2e, and is deleted.

## The first epoch, up to 1,400 edges

Planning for 36,000 packets/s on each edge failed whenever the real load was lower, since the floor is then lower too. The idle budget now covers the weights of the lowest floor, `min_packets`, as long as 36,000 packets/s on each edge would stay within the ordinary budget of 77 M samples. That holds up to about 1,400 edges, and fades out at 4,000. It needs no new number.

A trace of 500 edges and 10 M packets/s, with the seed 920005, went from 66% of the fleet's keys on target to 100%, for 14.9 M samples instead of 8.9 M. The price is the budget, 226 M instead of 134 M, which such a fleet uses only if it goes from idle to 150 M packets/s.

## The reserve on a new seed

The same comparison with the seed 920300, in both policies. Each cell has the epochs with the fleet's target unmet, and the mean share of the budget.

| Budget | Scenario | `coordinated` | `envelope-oracle` |
| --- | --- | --- | --- |
| 1.5 M/s | `outage` | 14 of 14; 0.37 | 14; 0.40 |
| | `pulses` | 17 of 17; 0.37 | 17; 0.37 |
| | `flood` | 12 of 12; 0.49 | 12; 0.49 |
| 2 M/s | `outage` | 4; 0.37 | 3; 0.40 |
| | `pulses` | 0; 0.37 | 0; 0.37 |
| | `flood` | 0; 0.49 | 5; 0.49 |
| 3 M/s | `outage` | 0; 0.31 | 0; 0.30 |
| | `pulses` | 0; 0.28 | 0; 0.28 |
| | `flood` | 0; 0.37 | 5; 0.38 |

Foresight gains one epoch of 129. At 1.5 M/s no policy can do better: a key can be on any edge, so the fleet's target limits every weight, and the fewest samples that meet it are those of `uniform`, 0.58 M/s. The contract's growth of 3 makes that 1.74 M/s.

With `surge_growth: 2` at 1.5 M/s, the unmet epochs fall to 0 in `pulses`, 5 in `flood` and 8 in `outage`, and the worst epochs take 0.85, 0.97 and 1.02 of the budget. So the reserve that looks idle on average is about what the worst epoch takes, and the allocator is unchanged.
