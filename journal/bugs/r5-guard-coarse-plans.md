# A plan could be 8 million times too coarse before anything refused it

The review of [the allocation fixes](r5-record-5-silent-shard-limits.md) left this open. An edge refused only a weight above 2^23. With limits that state a weight of 4 million, as a faulty solver could, every edge of the other shards followed them, and took under 1 sample an epoch in the quiet regions.

## Why an edge cannot do much better alone

Take an edge with 3,000 packets/s in a region of its own. Under a fixed budget of 10,000 samples/s, with 100 M packets/s elsewhere, `surge_share` needs a weight of at least 6,000 on it, which leaves it 5 samples. Under the default budget in a quiet fleet, the same weight is an error. The edge's load and all of the contract that its plan states are equal in both. So any guard that keeps fixed budgets must know the fleet's load and budget, or else assume that the edge can rise to its peak.

Sending both numbers in the plan would only move a division from the leader to the edge. It would also need a new plan format, and protect no edge of an earlier release. So there are two guards, in `allocator/guard.go`.

| Guard | Largest weight | With the wrong limits above |
| --- | --- | --- |
| The edge's own leader, on each plan that it sends | 4 times the largest of: what the targets and the edge budget allow; the fleet's largest load divided by the budget; the edge's load times `surge_growth`, divided by its reserved 1,024 samples; a joining host's weight | About 85 samples on each edge, and fixed budgets hold |
| The edge, also under a coordinator of 069217c1 | 4 times the larger of its load and 3 M packets/s, divided by its allowance or by 1,024 samples, whichever is less. That is 117,188 for most edges. | 256 samples at the default peak, but 0.9 at 10,000 packets/s |

The first uses no shard's share and no search for a fit, which is where most earlier bugs were. Both lower the weight, and do not refuse the plan: the previous plan may pass a budget that has just been set. A weight above 2^23 is still refused. An edge that either guard holds takes at most a quarter of its reserved samples, and the reserved samples are at most 1/32 of the budget.

`TestWrongLimitsLeaveEveryEdgeItsSamples` fails without the first guard, and `TestEdgeLimitsAWeightThatNoLoadExplains` covers the second. In a build that printed each use of the first, it never applied in any other test of the allocator, including all 40 offsets of `TestNoFaultDestroysAnEpoch`.

## What remains

- The leader's guard trusts the loads, the budget and the target weights of the fleet's limits. It is off while the planning shard runs 069217c1, whose limits lack `MaxLoad`.
- `status` describes the solution before the guard, so it can name a target as `UNMET` by more than it is.
