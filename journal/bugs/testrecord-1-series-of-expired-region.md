# testrecord-1: a series was refused for a region whose epochs had expired

- **Found by:** the review of the record.
- **How it showed:** after the last edge of a region had moved away, a series with steps of 10 s over that edge's time got status 400, `there is no region`. Longer steps answered.
- **Cause:** a series without a point returned the error of its last empty step, although the steps with edges had only expired.
- **Fix:** it is refused only if the roster has no edge of the scope in the range. Otherwise it is partial, and names the expired time. Pulled series and percentiles are built by the same code.
- **Test:** `TestSeriesOfARegionWhoseEpochsHaveExpiredIsPartial`, and [`series_of_expired_region.py`](../process-tests.md). The script's first version passed without the fix: it began in the cluster's first epoch, which was all of its minute, and so was retained.
- **Cost:** one scan of the roster for a series without a point.
- **Rejected:** answering whenever a step has expired. A misspelled region would then get an empty series in place of its error.
- **Other routes:** `top`, `count` and `changes` widen a range to a level that is retained. Beyond all levels they have no count to give, and their error names the epochs that were searched.
