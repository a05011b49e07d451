# testqueries-4: a percentile's upper bound claims to allow for a late conflict

- **Found by:** the review of the query fixes.
- **How it showed:** after a conflict past the retention, `percentile` had `gap_count` 0 and `upper_allows_for_gaps`, and its upper bound lacked the second host's traffic.
- **Cause:** gaps were found by the covered count, and such an edge is degraded, not missing.
- **Fix:** a step with `load_unknown` is a gap.
- **Test:** `TestPercentileUsesNearestRankAndAllowsForGaps`, and [`percentile_upper_with_late_conflict.py`](../process-tests.md).
- **Cost:** none.
