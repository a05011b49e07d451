# K16: a pull by region lacked an edge that had changed its region

**Found** in an earlier round.

**How it showed.** From the change on, the edge was `pull_mismatch` in a pulled range by region or by a region's label.

**Cause.** An edge's reply sums all its epochs, and so belongs to one group.

**Fix.** The edge gets a request for each stretch of epochs in the same groups. The protocol already lets a request exclude epochs.

**Test.** `TestPullFollowsAnEdgeFromRegionToRegion`, which replaces the test that asserted the gap.

**Cost.** One further request to such an edge.
