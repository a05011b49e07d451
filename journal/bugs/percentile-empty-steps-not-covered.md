# The command line called a percentile's empty steps "Not covered"

- **Found by:** the review of the fixes to pruning and corrections, as a lead.
- **How it showed:** steps in which no edge was enrolled are samples of 0, but the table listed their time as `Not covered`.
- **Cause:** the percentile printed the uncovered periods of its series like any answer.
- **Fix:** such a period within the samples is printed as `Counted as 0`. JSON and CSV are unchanged.
- **Test:** `TestPercentileStepsWithoutAnEdgeAreCounted`.
- **Cost:** none.
