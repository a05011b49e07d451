# testalloc-2: a cold start by joins passed a fixed fleet budget

The review of the allocator's fixes found it. One host joined an empty fleet, and nine more 1.3 s later, each with 500,000 packets/s. That epoch took over 84,000 samples/s of a budget of 50,000.

**Cause.** Since the fix of fleet-9, a joining host counts its first epoch at the plan for its hint of 0. The first host's load ended the assumed load, so the budget reserved nothing for the others.

**Fix,** since replaced by that of [testtools-7](testtools-7-joins-have-no-budget.md). Until some shard has a summary with packets, a starting edge has the assumed load as its high forecast. That ends a second after its first final plan, so an edge that stays idle does not raise the weights of the next epoch. A shard other than the first has limits that predate the join, so it also keeps each such edge within an equal share of the budget.

**Test.** `TestColdStartByJoinsKeepsTheBudget`, and [`cold_start_by_joins.py`](../process-tests.md).

**Cost.** Such hosts sample coarsely in the fleet's first epoch, which can miss its targets. So can the second, if a host joins in the last two seconds of the first. The limits between shards have one more field.

**Tried first.** Timing the second from the newest hint kept an idle direction assumed for as long as it hinted, and failed `TestIdleDirectionIsNotAssumedToHaveLoad`. The high forecast alone did not help on a second shard. The region's mean load as the forecast was rejected by reasoning: hosts that are planned one after another would each take the budget that the earlier ones had already spent.
