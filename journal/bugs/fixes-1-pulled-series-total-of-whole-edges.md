# fixes-1: the total of a pulled series included the interfaces that a filter rejects

**How it showed.** With `--interface` or an interface's label, a point's counts and bounds were right, but its `total` was that of the whole edges.

**Cause.** A reply has one total for all the epochs of a pull, so each step sums the committed summaries instead. It read only their edges' totals.

**Fix.** A commitment keeps its summary's encoded list of interfaces, and a series sums the selected ones, with the function that the edge uses for its reply. A summary without the list makes its epoch `field_not_observed`, as in a series of totals. Dividing the reply's total among the steps would have counted that epoch, but with an unmarked estimate.

**Not changed.** Coverage estimates the load of a missing edge as a whole, so `estimated_total` of a partial point still refers to whole edges.

**Test.** `TestPulledSeriesTotalHasOnlySelectedInterfaces`.
