# tstate-2: one conflict fails `--min-coverage` for every period that has it (open)

**Found by** the tester of the changes to the catalog and the store, on real processes.

**Symptom.** One of four edges was replaced while it was suspended, and then resumed. `export --min-coverage 70%` stated a share of 94% and exited with 3, since "the load of a missing edge is unknown". Release 069217c1 counted 81% and exited with 0.

**Cause.** Since the [fix of conflicts](r5-core-7-core-10-conflicts.md), every conflicted edge with counts is degraded, where only a member of a bundle or a late conflict was. `coverage.Decide` sets `load_unknown` for such an edge, also if the store has the totals of the refused summaries.

**Not fixed.** No fix was built. A gap does not state whether its totals are complete: a conflict from before feature version 5 has none, and a refused summary without counts has 0. Dropping the mark would overstate the share for those. A fix needs a further field in the gaps of history and of the shards' replies.

A second review rejected dropping the mark for a gap with `lost_packets`. `buildLateTable` adds a late conflict's totals to the bounds and not to the uncounted traffic, so its share would pass any limit. A conflict also replaces reasons without a bound, such as `clock_unverified`, and a range can mix refused summaries with and without counts.

**Test.** `TestKnownBugConflictWithStoredTotalsHasAnUnknownLoad`.
