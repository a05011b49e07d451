# testscans-2: an election applied a lowered threshold to earlier traffic

**Found by** the review of the fixes of late alerts. An outage of a whole shard did it before the fix of testbook-1, and any election after it.

**Symptom.** After a threshold was lowered, an election on a further shard fired a late alert for traffic that had ended before the change. No summary was late.

**Cause.** When a shard misses a listing of revisions, its last 180 epochs are evaluated again, under the current rules.

**Fix.** Such an epoch fires nothing if its revisions are those that were evaluated, and it ended before the last change of the rules. The review suggested the epoch at which `above` was lowered, which omits a raised `below` and a shorter `for`.

**Tests.** `TestReturningShardAppliesALoweredThresholdOnlyIfItHasGainedASummary` and [`election_applies_lowered_threshold.py`](../process-tests.md).

**Cost.** By reading, a restored shard that returns with other summaries at the same revision is not evaluated again in the epochs before that change. An epoch that does gain a summary is evaluated under the current rules, as before.
