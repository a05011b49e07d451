# testalerts-5: two separable floods lost their rules

**Found by** the review of the alert fixes. UDP from six source ports with unequal shares was `inseparable`, and long TCP segments with five sets of flags were `ordinary`. Both were regressions of the fix for page-12 to page-14.

**Cause.** Every source port with under a sixteenth of the rise was taken for a single connection, and any mix of flags for real connections.

**Fix.** A port is a single connection only if one source has half of its rise. Real connections must have the flags of data segments in half of their packets.

**Test.** `TestFloodsThatResembleConnectionsHaveRules`, and [`separable_flood_refused.py`](../process-tests.md).

**Cost.** A pass over the samples of each small port that the search considers.
