# queries-6: a cut-off shard called a scope empty under its old labels

**Found by** the fixer of queries, in a run of the recorded load with faults.

**How it showed.** A label was set while a shard was cut off. An export by that label, asked at that shard, got status 400 with "no edge or interface has" it. By the code, an export by steps would have taken that for time without edges.

**Cause.** Unconfirmed labels made an answer partial, but left the error of an empty scope as it was.

**Fix.** `Request.QualifyEmptyScope` turns that error into status 503 in counts, rankings, series and the export of samples, so that a client asks another coordinator. A series without a point is partial too.

**Test.** `TestScopeIsNotCalledEmptyUnderOutdatedLabels`.

**Cost.** A mistyped label gets 503 in place of 400 while the first shard is unreachable.
