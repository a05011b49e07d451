# A host that joined in a flood passed a fixed uplink budget

The tester of the changes to allocation found it on real processes, also in 069217c1. Five edges were in a flood, under a `fleet_summary_bytes` of 60,000, and a host joined. Its second summary had 83 kB, where its share was 10 kB, and the epoch took 2.2 times the budget.

**Cause.** Under a fixed budget, an edge's first summary gives it a usual size, which here is that of the flood. The next summary multiplied that size by a factor that the planner had computed without it. [The fix of K25](r5-K25-fixed-uplink-budget.md) limits the size to the one that the previous summary stated, but read a stated 0 as no limit, to spare an edge that had restarted.

**Fix.** A stated 0 now counts, and a restarted edge takes its restored size as stated. `TestEdgeThatStartsInAFloodKeepsAFixedUplinkBudget` fails without that.

**Cost.** Under a fixed budget, a new edge has only the equal part of a share for two epochs in place of one.
