# testtools-7: joining hosts took up to 9 times a fixed fleet budget

The review of the operator's tools found it. One host joined an empty fleet 8.5 s into an epoch, and nine more 1.3 s later, each with 500,000 packets/s. The next epoch took 447,609 samples/s of a budget of 50,000. Release 2b44958 kept the budget.

**Cause.** It is that of [testalloc-2](testalloc-2-cold-start-by-joins.md). Since the fix of fleet-9, a joining host counts at a plan for a load of 0, and no case of the envelope has its work. The earlier fix assumed a load only until the fleet's first summary. A warm fleet had the same fault: twelve hosts beside one like them took 4.2 times the budget in a test.

**Fix.** The hint names a declared start, and the planner keeps an account of the budget that the fixed rates leave. The hosts of one step share half of the rest, so hosts that join one after another cannot spend it twice. Their load is assumed from the region's busiest edge. A fleet is cold until it has had two consecutive epochs with packets, because the first can be a small part of one. Each direction and shard has its own account. This replaces the assumed high forecast, its timer and the equal share on other shards.

**Tests.** `TestJoinsKeepTheBudget` (cold and warm, one and three shards), `TestJoinsKeepTheBudgetInBothDirections`, `TestTargetThatAJoinMissesIsNamed`, `TestDeclaredStartReachesThePlanner`, and [`cold_start_offsets.py`](../process-tests.md), whose epoch now takes 20,479 samples/s. `TestJoinsWithinTheBudgetKeepTheTargets` guards fleet-9.

**Cost.** On the seed 400001 at 4,000 edges, four epochs of `steady` (30.6 M samples and 14.7 MB in the last) and of `clients` (23.9 M and 5.2 MB) are identical. The hint has one more field, and the limits between shards two. Hosts for which the budget has no room miss targets for an epoch or two, as every joining host did in 2b44958. I took that to be rare under the default budget, which was wrong ([testrules-4](testrules-4-small-joins-miss-the-target.md)). A step with such a host solves twice.

**Limits.** A host that gets more than its region's busiest edge is a load outside the envelope ([K36](K36-surge-in-a-partition.md), `TestKnownBugLargeJoinsInAQuietRegionPassAFixedBudget`). Once the rest is spent, each further host takes up to 3,000 samples/s, as in 2b44958. A new leader does not know what its predecessor granted.

**Tried first.** As a least weight inside the solver, a host's weight became its scope's, and a busy edge beside idle hosts sampled 1,894 packets/s where `TestColdStartByJoinsKeepsTheBudget` expects 6,250. It now applies after the solver's last step, where a watch cannot lower it either.

**Rejected by reasoning.** Treating every first hint of 0 as a start would coarsen all idle edges after a coordinator's outage. Assuming the stated peak in a warm fleet would make a few dozen small hosts miss targets at a fifth of the budget.
