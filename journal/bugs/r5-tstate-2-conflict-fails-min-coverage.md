# tstate-2: one conflict failed `--min-coverage` for every period that has it

**Found by** the tester of the changes to the catalog and the store, on real processes.

**Symptom.** One of four edges was replaced while it was suspended, and then resumed. `export --min-coverage 70%` stated a share of 94% and exited with 3, since "the load of a missing edge is unknown". Release 069217c1 counted 81% and exited with 0.

**Cause.** Since the [fix of conflicts](r5-core-7-core-10-conflicts.md), every conflicted edge with counts is degraded, where only a member of a bundle or a late conflict was. `coverage.Decide` sets `load_unknown` for such an edge, also if the store has the totals of the refused summaries.

**Fix.** A gap states `IsLossEstimated` if the share allows for all its epochs. A conflict of an earlier release, or one that has replaced a reason without a bound, still gives `load_unknown`. The refused summaries' totals are uncounted traffic. A second host that has stated no counts, as the resumed one here, is taken to be as busy as the first: a missing edge is estimated from its own load in the same way. A percentile and the limit of a missing edge in an alert still take a conflict as unknown.

**Two further bugs that its test found.**

- A conflict after the retention was in no upper bound of the totals by edge, region or label, since those read the loss from each edge's entry and the late table had it only in its header. It was in no share either.
- In sample rows, the refused packets had a mean length of 0, so the share in bytes was 1. The lead's run of the model found this too.

**Wrong at first.** A late conflict took its load from the estimator of missing edges, whose result depended on what the leader had merged. It now reads the epoch's own table.

**Tests.** `TestConflictLowersTheShareOfEverySource`, `TestConflictAfterTheRetentionMakesRangesPartial`, and `checkShares` of the model.

**Cost.** Two fields in a stored gap. A clone that has truly counted nothing lowers the share like one without counts.
