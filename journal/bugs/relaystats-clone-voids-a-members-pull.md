# One conflict voided a bundled edge's pull for every epoch

**Found by** `TestRelayedReadsMatchModel`, seed 5, before any release.

**Symptom.** A clone of a bundled edge ran for four epochs. A pull over 13 epochs then listed the edge as `pull_mismatch` in all 13.

**Cause.** A conflict leaves a bundle's member counted, because its counts cannot be taken out of the site's tables. Pulls shared that rule, and so asked the edge for an epoch whose committed record was the clone's. A reply has one digest for all its epochs.

**Fix.** A pull withdraws a conflicted epoch, as it does for an edge without a relay.
