# testpass-1: one shard omits the first epochs of a reused name

**Found by** the review of the dates that are passed on after an upgrade.

**Symptoms.** On 2b44958, an edge was removed while its shard was cut off, and its name was enrolled on a third shard. Both hosts reported. After the upgrade, `count --edge` was a complete 120 through the former shard, and 200 through the others. Answers for the fleet and the regions agreed. Without the old release it does not happen.

**Cause,** by reading. Before feature version 3, a shard starts a new edge at its own, delayed end of the name's previous one. Its copy of the dates is so narrower than the owner's. The comparison after an upgrade sends only a shard's own edges, and the first shard commits only dates that are wider than its own.

**Open, untried.** The review suggests that a comparison which raises an edge's end should also repeat the first shard's dates for the name's next edge. It was found too late for a change to the catalog to get a review of its own.

**Test.** [`reused_name_before_upgrade.py`](../process-tests.md) is the expected failure.

**Fixed later.** Before it raises the catalog's version to 4, the first shard compares every edge's dates with each shard's, and commits the union where they differ. The review's suggestion would have missed a cluster whose first comparison had already raised the end. `TestEveryShardAdoptsTheStartOfANameThatWasReusedBeforeTheUpgrade` covers it.
