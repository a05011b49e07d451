# testrules-4: small joining hosts missed the fleet's target at 15% of the default budget

The review of the fix of [testtools-7](testtools-7-joins-have-no-budget.md) found it. In a fleet of six shards with two edges of 1 M packets/s, three hosts with 20,000 packets/s joined together. They got a weight of 21.5 for 6.8, and 60 to 88 keys missed their target in that epoch. `status` blamed a change of traffic.

**Cause.** That fix assumes the busiest edge's load for each host, and fits it into half of one shard's part of the unused budget. It did so under a budget that follows the load too, which no operator has set and which has room for the fleet's growth. The miss was not named as the join's, because `status` describes the next epoch's plan, which knows the hosts' loads.

**Fix.** Under a budget that follows the load, a host gets the weight that meets the targets once the fleet has had a whole epoch of traffic. The record of an epoch's rates marks the hosts whose weights were raised. `status` names them if the target would have been met without their error.

**Tests.** `TestSmallJoinsKeepTheTargetsUnderTheDefaultBudget` (1.6 to 8 times the target before), `TestMissNamesJoiningHostsOnlyIfTheyCausedIt`, and [`small_join_misses_target.py`](../process-tests.md). `TestJoinsWithinTheGrowthKeepTheDefaultBudget` guards the other side: hosts that triple the load take 57% and 77% of the budget.

**Cost.** Joins that multiply the fleet's work can pass a budget that follows the load for an epoch or two, as the same load on enrolled edges does. The statistics between shards have one more field. Plans without a declared start, such as all of `steady` and `clients`, take the same path as before.

**What remains.** Under a fixed budget, and in a fleet's first two epochs, such hosts still miss targets (`TestKnownBugSmallJoinsMissTheTargetsUnderAFixedBudget`). A host's rate is fixed before its first packet, so a small host cannot be told from a large one, and budgets take precedence over targets. Undoing the earlier fix would pass a fixed budget up to 9 times again, which is worse.

**Rejected by reasoning.** Giving each shard the whole unused budget lets hosts on several shards spend it several times. It would not help twelve hosts on one shard either.

## Two further attempts

Each removes the guess of a host's load under a fixed budget, and neither was kept.

| A host is assumed to get | Fixes | Breaks |
| --- | --- | --- |
| Its stated peak | The large joins of K36 | Eight small hosts in a quiet region get weight 29 for 5.7, in a fleet that uses a fifth of its budget. |
| No more than the envelope, in a warm fleet | The small joins | Twelve hosts beside one like them take 4.2 times the budget. |

The planner has the same inputs for small and large hosts, and the weight that meets the targets for the first passes the budget for the second. Only a rate that changes within an epoch could serve both, which a summary cannot state. In 24 cases with one and two shards, today's weights kept a fixed budget for joins within `surge_share` and `surge_growth`, at up to 0.98 times. A low `--peak-packet-rate` on the token tells the planner that its hosts are small.
