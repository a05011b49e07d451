# testalloc-1: the planner stated rates that an edge did not use, after a flood in an outage

The review of the allocator's fixes found it. An edge passed its stated peak for one epoch while its coordinator was down. Afterwards it sampled 1 in 8.1 and missed a watch in every epoch, while `explain` said 1 in 4.3 and `status` called the watch met.

**Cause.** Since the fix of fleet-18, an edge keeps its budget at its own peak. The planner ignored backfill, so it never learned that peak.

**Fix.** The packets of a backfilled summary count towards the edge's peak in the planner, and expire when the edge's own do. They change no forecast.

**Test.** `TestPlanKeepsTheEdgeBudgetAtABackfilledPeak`, and [`outage_peak_unknown_to_planner.py`](../process-tests.md).

**Cost.** One map update for each backfilled summary.

**After a rejoin or a move.** The planner then never gets the summary, so the two peaks still differed. The edge now sends its peaks after each announcement of its leader, and they take the path of backfill. That path stays, because a summary can be late without a new announcement. The cost is about 20 bytes for each peak and change of leader, on edges whose peak exceeds `edge_sample_rate`. `TestEdgeReportsItsPeakToEachNewLeader` and `TestPlanKeepsTheEdgeBudgetAtAReportedPeak` show it, as does [`rejoin_peak_unknown_to_planner.py`](../process-tests.md).

**After a restore.** The review of the operator's tools saw the same mismatch after a restore had lost the peak's summary. A restored shard announces a leader too, so the edge's report covers it: [`peak_after_failover.py --restore`](../process-tests.md) passes with no further change.
