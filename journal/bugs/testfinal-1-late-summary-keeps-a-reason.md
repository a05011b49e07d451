# testfinal-1: a range gave the wrong reason for a gap after late summaries

- **Found by:** the review that checked a record of requests against the promises.
- **How it showed:** after late summaries had arrived, a range named an edge's gap `no_summary`, although the summary of that epoch stated another reason, such as `started_mid_epoch`. The counts and `partial` were right.
- **Cause:** a summed gap kept only its first reason. `history/late.go` subtracted the epochs of the late summaries, which were the ones with that reason.
- **Fix:** a gap with both kinds of epoch also keeps the first reason that a summary stated, and the number of such epochs. That reason applies once no more epochs remain.
- **A second cause,** which the new test found: late summaries without egress have no egress table, so that direction stayed `no_summary`. A reader now takes their number from the ingress table, and changes only the reason. Writing empty egress tables would have doubled the late tables of most fleets.
- **Tests:** `TestGapThatLateSummariesLeaveHasItsOwnReason`, and [`late_summary_keeps_no_summary_reason.py`](../process-tests.md).
- **Cost:** two fields in such a gap of a rolled-up period. A period that 2b44958 has rolled up lacks them, and keeps its first reason. While history is catching up, a remaining `not_recorded` can still read as `no_summary`.
- **Rejected:** subtracting within each period, which leaves the bug in a minute that has both kinds. Preferring any stated reason to `no_summary`, which would call an outage of hours `started_mid_epoch` once the edge restarts.
