# testcore-15: summaries for a stopped shard starve the others

**Found by** the second review of the core.

**Symptom.** An edge had 500 spooled epochs from before a move of its region, and the old shard was down. Its epochs from after the move were never delivered to the healthy new shard.

**Cause.** Each credit went to the oldest epoch whose retry delay had passed, and with 500 of them there always was one.

**Fix.** Every second credit goes to the epoch that has waited longest. Without retries that is the oldest too. Giving it every credit was rejected: after a full late store has deferred everything, the oldest minutes are the ones about to close. The leader now takes an edge's position from the earliest epoch of a grant.

**Test.** `TestRefusedSummariesDoNotStarveNewerOnes`.

**Cost.** None on the wire.
