# vrestore-4: a filter omits a missing edge whose label a restore has lost (open)

**Found by** the tester of the changes to joins and restores, on real processes.

**Symptom.** An edge declares `role=cache` after the backup, and is cut off from before the restore. After the confirmation, `--label role=cache` is complete without it. Without the restore, the answer is partial and names it.

**Cause.** Unverified labels mark only the answers that start before the recovery. That assumes that an edge which counts in a later epoch has declared its labels, but a cut-off edge counts and declares nothing.

**What was tried.** The first fix of operator-2 marked the later epochs too, and no alert by label would then have resolved. An edge of 0.5 without labels would also keep them marked until its restart. A fix has to expect each unverified edge under every label filter, so that only a missing one makes the answer partial. That was not built.

**Test.** `TestKnownBugLabelFilterOmitsACutOffEdgeWhoseLabelARestoreHasLost`.
