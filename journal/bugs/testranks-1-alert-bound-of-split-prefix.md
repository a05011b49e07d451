# testranks-1: an alert's upper bound left out the sampling error of a split prefix

- **Found by:** the review of the [fix for split prefixes](testdates-1-split-prefix-hides-a-key.md).
- **How it showed:** with most of a system's traffic from its quarter of a /24, an alert's upper bound missed in 32 of 120 cases, and 16 of 20 `below` rules fired above their threshold.
- **Cause:** the alert added the prefix's estimate to a bound that covers only the key's own samples.
- **Fix:** the alert adds what the prefix adds to the upper bound of a count, and at least that estimate.
- **Tests:** `TestAlertAllowsForTheSamplingOfASplitPrefix`, and [`alert_split_bound_misses.py`](../process-tests.md).
- **Cost:** one more interval for each row of a rule that has a split prefix.
