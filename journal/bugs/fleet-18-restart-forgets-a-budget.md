# fleet-18, fleet-22: a failover or a restart forgot an edge's budgets

The review of the control plane found both.

| ID | How it showed | Cause | Fix | Tests |
| --- | --- | --- | --- | --- |
| fleet-18 | A pulse recurred after a failover, 11 minutes after the first, and took 4.4 times `edge_sample_rate`. | A new leader read only ten minutes of each edge's loads. | The planner's checkpoint has the peaks that exceed the stated ones. The edge also applies its own highest epoch. | `TestCheckpointRetainsPeaksAboveTheStatedOnes`, `TestEdgeBudgetHoldsAtTheEdgesOwnPeak` |
| fleet-22 | An edge that restarted while its shard was down took 3 times `edge_sample_rate` and `summary_bytes`. | The plan was only in memory. | The edge stores its plans and peaks in the file `plans`. | `TestRestartedEdgeKeepsItsPlan` |

The review suggested the edge's own peak alone. That keeps the budget, but the leader would then promise targets that the edge's higher weight misses. The edge's peak remains for a region that moves, and for a leader without a checkpoint.

A restored plan has no version, so that any coordinator's plan replaces it, also one from a cluster that was created anew.

**Cost.** One small synced write on an edge for each new plan, and after a burst of three at most one an epoch. `steady` sends 0.09 plans for each edge and epoch, and `clients` 0.28. Samples and bytes do not change.
