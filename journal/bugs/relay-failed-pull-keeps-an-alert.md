# A failed pull let a dead member of a bundle keep an unrelated alert

**Symptom.** One edge is flooded, another of its site stops, and the flooded edge does not answer the next pull. The alert on a range that only the flooded edge had then fired for as long as the other edge was down.

**Cause.** [The first fix](testrelay-4-dead-member-keeps-an-alert.md) narrows a missing member's assumed rate by one pull of the base epoch, and stored whatever that gave. Without the flooded edge's reply, the flood looked like the dead edge's.

**Fix.** If the pull fails or lacks another edge, and the cut tables' bounds are at least half of the clearing threshold, the alert keeps its base epoch and names those edges as suspected. The pull is then repeated every three epochs, as for pulled rules, while the edges have the samples. Other alerts of the rule advance.

**What remains.** If no pull succeeds within 14 minutes, or the flooded edge has lost its samples in a restart, nothing can tell the two edges apart, and the wide bound stays.
