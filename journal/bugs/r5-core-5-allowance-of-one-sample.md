# core-5 (K20): an edge that started just before a boundary sampled nothing

The tester of the core found it. Under a fixed budget that binds, an edge that started 0.45 s before a boundary sampled 0 of 298,178 packets.

A plan's allowance was the edge's planned samples plus its part of the unused budget, and so 1 for an edge without load under a spent budget. The edge divides its assumed peak by that allowance. An idle edge that got traffic while no coordinator answered had the same fault.

- Every budget now reserves 1,024 samples an epoch for each live edge, up to 1/32 of it.
- The plan of an edge without data has the allowance of a declared start: that of the built-in plan, within an equal share. This is not reserved, since enrolled edges that never start would hold the budget for ever. It is at most what the same edge takes without any plan.

The reserve alone was not enough: at the assumed peak it gives the script's edge about 5 samples.

`TestSpentBudgetLeavesEveryEdgeAUsefulAllowance` fails without either. The cost is up to 3% of the samples under a budget that binds at the high forecast. The default budget has over twenty times that unused.
