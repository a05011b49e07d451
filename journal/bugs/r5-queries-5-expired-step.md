# queries-5: an export omitted a step whose traffic had expired

**Found by** the tester of queries.

**How it showed.** A region had a host only in the morning. Once that morning's rows had expired, the day had no row, and the export was complete.

**Cause.** The range was clamped to its retained part, which had no edge. The export applied that error to the whole step.

**Fix.** For any source, the router calls a range's scope empty only if the catalog has no edge of it in the whole requested time. Otherwise the error is that of an expired time, and the step is partial.

**Test.** `TestRangeWhoseEdgesHaveExpiredIsNoEmptyScope`.

**Cost.** Such a `top` gets status 404 in place of 400. The step names all of its time as expired, also the retained part without an edge.
