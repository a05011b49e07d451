# queries-13, page-8: a percentile takes a part of a step for the whole

- **Found by:** the reviews of the queries and of the page.
- **How it showed:** a pulled percentile gave 4.33 k for 10 k packets/s, as complete. On a cluster that began 50 s before a step ended, a customer had 56.4 k for about 345 k.
- **Cause:** the first point of the series can be shorter than its step, and was always taken as a whole step without earlier traffic.
- **Fix:** the series is requested from the start of the step, so that it states why the point is short. If that time has expired, the step is one gap; before, a longer request counted it twice. If it precedes the first edge, the count is scaled to five minutes.
- **Test:** `TestStepThatIsRetainedInPartIsOneGap`, `TestPercentileOfYoungClusterRanksItsFirstStepAndIgnoresEarlierTime`. The model now expects the scaled first step, as exactly as before.
- **Cost:** `uncovered` can name up to five minutes before the requested start.
- **Tried and rejected:** leaving the first step out. A young cluster then has no percentile for up to ten minutes.
