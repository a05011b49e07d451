# percentile-bias: `percentile` overstated small customers by up to 57%

- **Cause:** the rank selects the steps whose sampling error is high.
- **Fix:** the estimate is corrected for that error, and marked where the error is over 5%. [The estimate of a percentile](../percentile-estimate.md) has the options and their figures.
- **Test:** `TestPercentileOfSampledStepsHasLittleBias`.
- **Also:** a period that ended within a step included it, and so did the next period. A step now belongs to the period that holds its end (`TestAdjacentPeriodsShareNoStep`). The model expects the same steps.
