# fleet-7, fleet-8, fleet-3, fleet-12: one shard's state stood for the fleet's

The review of the control plane found all four, on clusters of two shards.

| ID | How it showed | Cause | Fix | Test in `internal/stats/allocator` |
| --- | --- | --- | --- | --- |
| fleet-7 | The first shard's edges were down, and it elected a leader. The other shard then got no limits: an error of 38% for a target of 5%, and no `UNMET`. | The warm-up's timeout began at the first report, which never came. A silent second shard likewise sent no statistics. | If other shards have edges, a planner without reports plans after 3 s. The first report still begins a warm-up. | `TestShardWithoutReportsDoesNotBlockTheOthers` |
| fleet-8 | Elections on both sides of a partition took 1.96 times a fixed budget. | Limits and statistics were only in the leader's memory. Without them, a planner solved its shard as the whole fleet. | Each leader stores a checkpoint once an epoch, and its successor continues from it as a partitioned shard. Without one, edges keep their plans, and the first shard leaves unknown shards a share by edge count. | `TestElectionsInAPartitionKeepTheBudget` |
| fleet-3 | With no traffic on the first shard, growth of 2.8 times took 1.37 times the budget. | Each shard and direction decided alone that the fleet was idle. The solver then took the first shard's flag, and left out the growth case. | A load is assumed only while no shard has traffic in either direction. | `TestGrowthKeepsTheBudgetIfTheFirstShardIsIdle` |
| fleet-12 | An idle shard or direction was planned at 3 M packets/s an edge, and took the budget from real traffic. | The same. | The same. | `TestIdleShardTakesNoBudget`, `TestIdleDirectionIsNotAssumedToHaveLoad` |

## Rejected by reasoning

- **Provisional plans until every shard has been heard.** One dead shard and one election would stop all planning, which is fleet-7 again.
- **A share by edge count alone.** The other side keeps its real share, so a shard with 90% of the work and half of the edges gives 1.4 times the budget. It remains only for a leader without a checkpoint, as after the previous release led.

## Cost

One shard plans as before. With several, each leader appends one log entry an epoch: about 2 kB on other shards, and the other shards' statistics on the first, about 200 kB for 11,000 edges. Traffic that begins on an idle shard or in an idle direction is now treated as on any idle edge, and so can be outside the envelope.
