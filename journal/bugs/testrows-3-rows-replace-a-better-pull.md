# testrows-3: rows replaced a pull that covered more

**How it showed.** After the coordinators' upgrade, with most edges still on 94e35a2e, a range that started before a pull's reach was answered from the rows of the few upgraded edges. The released program had answered the pull's part for all edges.

**Cause.** `top` fell back to a pull only if the rows covered nothing, and `series` only if it had no point. The comparison in the other direction also reduced a pull's covered time by its expired share, although its length already excludes that.

**Fix.** If rows lack edges, and a pull reaches more time than they cover, the coordinator pulls too and returns what covers more. Both directions compare `ComputeCoveredSeconds`. A long range that lacks a few edges costs no pull.

**Tests.** `TestPullReplacesRowsThatCoverLess`. On real processes with three of four edges on 94e35a2e, the rows had a quarter of the rate, and the pull now answers.
