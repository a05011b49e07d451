# testrows-2: a past end that the rows did not reach gave a complete, short answer

**How it showed.** `export samples --start 10m --end 10s` exited with 0 and lacked the last minute. So did `top` and `series` with `--source rows`. Without that flag, `--start 24h --end 30s` was pulled, and had 15 minutes of the day.

**Cause.** The rule "only a range until now may end early" was in the choice of the source, which an export and `--source rows` skip.

**Fix.** `resolveRows` has the rule. It reads up to a past end, and the epochs whose rows are not due are missing as `samples_not_retained`. The choice of the source no longer needs the exception.

**What stays.** An explicit end that equals that of the newest epoch counts as now, since the page sends its live ranges that way. The answer lists the rest as `not_ended`. That first held for exports too, so one that ran up to 10 s after its end, as a scheduled job does, was complete without its last minute. An export now takes a stated time as exact.

**Test.** `TestRangeWithPastEndIsCountedUpToThatOrPartial` and `TestExportUpToTheNewestEpochIsPartial`.
