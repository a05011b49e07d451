# K36: a surge around a partition between shards passed a fixed budget

An earlier review of the shards found it. With 40 edges and 100 times the load, the epoch after the surge's took 5.4 times the budget, and the next up to 1.1 times.

| Cause | Fix |
| --- | --- |
| A shard planned the surge under its old limits, and noticed the partition only after 5 s, which could be past the boundary. | In the last second of an epoch the timeout is 1 s. The 5 s only cover the pause after a boundary. |
| Noticing a partition did not make the planner solve again. | It does. |
| The first shard reserved at most its own last spare work, which a surge on its own side had already used up. It also counted on weights for the silent shard that it could not send. | It records the share that each reply grants, and reserves that. |

`TestEpochAfterASurgeInAPartitionKeepsTheBudget` sweeps 21 timings. My first guess for the second epoch's 1.12 times was the unsent weights alone. Correcting that fixed 2 of 8 timings, and a trace of one shard's work then showed the reserve at 0.

The cost: an exchange that takes over 1 s before a boundary now holds each shard to its share for that epoch.

## A surge in the last seconds

A surge and a partition that both began in an epoch's last second still took 5.4 times the budget in the next epoch. A sweep of six sizes, three locations and six timings showed more: without any partition, such a surge on the second shard took 5.0 times, since its plans left before the first shard's reply.

Holding every shard to its share in that second would make a healthy fleet miss its targets in a flash crowd. So a shard now does that only if its own load, at the plans that it has sent, passes the whole fixed budget. No case of the envelope does. It then plans as in a partition until the boundary. `TestSurgeJustBeforeABoundaryKeepsTheBudget` has 24 cases, which now take 0.50 to 0.98 times the budget.

Checking only when the planner solves missed a surge that it had planned half a second earlier (4.9 times). Checking only in the last second left 1.4 times, so the check covers the last two.

The cost: the epoch after such a surge can use only half of the budget, so its bounds are wider than they need be. A budget that follows the load is not affected, and `steady` and `clients` have one shard and are identical.

## Not fixed

- **A load above the envelope (2.06 times) and a pulse longer than the earlier ones (1.52 times).** A rate cannot change within an epoch, so for any rates some load passes a fixed budget. `surge_growth` states how much is covered. The verdict names such an epoch, and so does `status` during the next one.
- **A surge in the last two seconds that fits the budget on each shard alone** took 1.63 times, with 5 times the load on two shards. Neither shard can tell it from a flash crowd before the other replies. `TestKnownBugSurgeBeyondTheEnvelopePassesTheBudget` shows it, and the first item.
- **Starved edges at 4% over `edge_sample_rate`** were not reproduced. Their weight of 5.2 is below the 6.03 of two directions, so my guess was a new leader that takes an edge to count ingress alone. An edge at its peak in both directions kept the budget through a coordinator's outage of two epochs, also with the coordinator of 2b44958.
