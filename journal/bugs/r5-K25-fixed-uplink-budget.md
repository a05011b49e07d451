# K25: the count sketch in a flood, and a fixed uplink budget that was passed 8 times

The known issue says that the automatic uplink budget limits neither the count sketch nor a skewed flood, and that a fixed budget does. Measuring what an automatic limit would cost showed that the fixed one failed too.

All runs are `sketchmon simulate --scenario flood-all --sketch count --edges 40 --seed 9`. The fleet usually sends 1.21 MB, and the fixed budget is 1.5 times that, as the automatic one would be.

| Budget | Largest epoch | Keys on target: fleet | Region | Edge |
| --- | --- | --- | --- | --- |
| Automatic, which does not apply | 14.7 MB | 98% | 100% | 100% |
| 1.82 MB, before the fix | 14.7 MB, in the flood's fifth epoch | 39% | 69% | 100% |
| 1.82 MB, after it | 1.44 MB | 31% | 68% | 100% |

## The fixed budget

An edge's share is a factor times its usual size, which is the median of its last 60 summaries. Growth that is not recognized as a flood enters that median, and so makes it jump once it fills half of the window. The edge used the new median with a factor that the planner had computed for the old one.

Under a fixed budget, an edge now uses at most the usual size that its previous summary stated. `TestFixedUplinkBudgetHoldsWhenTheUsualSizeRises` takes 2.5 times the budget without that. An edge whose size rises gets its larger share one epoch later. If no coordinator answers while the median jumps, the summaries of that outage still grow.

## Still open: the automatic budget

A count sketch has no key lists, so a limit rounds the cells of large keys too. As the table shows, a default limit would cost two thirds of the fleet's keys their target, in the flood that they are needed for. So the default stays unlimited, and `TestKnownBugCountSketchHidesAFlood` stays.

A flood with the skew of real clients gives an edge the same samples as a flash crowd, which the automatic budget promises not to limit. No test on the samples can tell them apart.
