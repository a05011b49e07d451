# Totals multiplied the gaps of a name that was enrolled twice

**Found by** the tester who kept a record of answers.

**How it showed.** Over a range with two enrollments of `fra-1`, `top -d edge` covered fewer edge-epochs than `top -d dst_port`.

**Cause.** `GroupTotals` summed a view's gaps by name, and gave the sum to each ID.

**Fix.** `Tally.Prove` returns the ID of each gap of a range, and `GroupTotals` reads them by ID. A first version kept the tally's own map in the view. That lacked the edges that history stores as silent.

**Tests.** `TestTotalsHaveTheGapsOfEachEnrollmentOfAName`. `TestEveryReportStatesTheSameCoverage` compares the mark and the covered share of seven reports, four sources, four scopes and two formats with the true share of one faulty period. It found no further difference.

J39 and J44, which are wrong counts of edge-epochs that were never reproduced, may have had this cause. Nothing shows that they did.
