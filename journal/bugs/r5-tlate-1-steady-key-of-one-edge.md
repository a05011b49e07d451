# A rule on one edge of flows missed a steady flood

**Found by** the tester of the late changes to alerts, on real processes. Both faults came with the [fix of such rules](r5-talerts-4-flow-rule-ignores-its-edge.md), which sums the edge's epochs.

**How it showed.**
1. A port had 1,200 packets/s, beside 600 ports of 300 packets/s that were exported once a minute. A rule with `above: 1000` fired for the layer. With `edge` it never fired, and had no error.
2. With `retention: 1m` and `for: 3m`, a rule with `edge` missed a flood of 1.4 times its threshold, and had no error.

**Causes.**
1. The sum had the top 50 keys of each epoch. A flow of a minute counts in one epoch at six times its rate, so 50 of them outranked the steady key in every epoch.
2. The sum ended at the oldest stored summary, and was divided by the whole `for`.

**Fix.** An epoch's ranking grows tenfold, up to 10,000 keys, while its last key has over 1% of the rule's lowest threshold. An upper bound includes what the rankings may omit.

**Fix of the second (tlate-2).** Such a rule raises the retention of its layer's shards to its `for` plus a minute, which is at most 16 minutes. It raises that of shard 0 too: my first version did not, and shard 0 refuses any epoch before its own cutoff. The value is in `FindRetention`, since a backlog would stall if only the cutoff knew of it. A new rule has the error until its summaries have accumulated. Dividing by the retained time was rejected, since it would fire for a flood that is too short, and so were sums in the leader's memory, which a failover loses.

**Tests.** `TestRuleOfOneEdgeFindsASteadyKeyBelowExportedFlows` and `TestRuleOfOneEdgeHasItsWholeMeanBeyondTheRetention` in test/layers.

**Cost.** Up to four queries for each epoch of the mean instead of one, if the edge has that many keys near the threshold. It was not timed.
