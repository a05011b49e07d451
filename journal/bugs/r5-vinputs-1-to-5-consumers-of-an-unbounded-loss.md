# vinputs-1 to 5: alerts, percentiles and shares beside a silent exporter

Found by the tester of the changes to sFlow and NetFlow. All but vinputs-4 came with [`unbounded_loss`](../silent-streams.md), whose edge is missing and still has counts.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| vinputs-1 | With one of two agents cut off, `percentile` had no gap, and stated that its upper bound held. That was half the true rate. | A step was a gap if it lacked a summary, or had a degraded edge with a loss outside the bounds. Such an edge has its summaries, and is not in `degraded`. | The coverage states the unbounded loss, also without its list of missing edges. |
| vinputs-2 | An edge had a dead agent, and a flood on another agent fired an alert. It never cleared. | The rate of a window's edge is kept until that edge is no longer missing. The earlier test had no windows. | The rate also ends once the edge has only the loss that it had before the alert. |
| vinputs-3 | The same alert with `for: 70s` cleared in the flood, once the edge was killed or the flooded agent was cut off. So did one of flows. | Only an edge that was covered in the previous epoch kept its rate. | An edge with an unbounded loss keeps it too, if it then has no counts, or if its loss changes and the key's count falls. |
| vinputs-5 | `top --dimension edge` and `interface` stated that 100% of the traffic was counted, where a dead agent had half. `--min-coverage` reads that share. | The totals table takes its share from the loss in the bounds, which no longer has the estimate of a silent exporter. | It adds that estimate from the edge's gap. |

vinputs-2 hid vinputs-3 for rules with windows, so neither could be fixed alone.

A summary does not name its silent exporters, so `compareLosses` infers from its estimate of their traffic whether they are the same. That estimate is constant for an exporter that has stopped, and proportional to the others' load for one that was never heard. Anything else counts as a change, and the alert then fires until the edge is covered. That can happen if the edge restarts during the alert, or has exporters of both kinds. A further exporter with under 1% of the silent ones' load passes unnoticed. Naming the exporters would be exact, and needs a new field in summaries.

**Tests.** `TestEdgeWithAnUnboundedLossIsMissingAndKeepsItsCounts`, `TestPercentileTakesAnUnboundedLossForAGap` and `TestAlertBesideAnUnboundedLossOutlastsAFurtherLoss`. The test cluster's edges report no windows, so the latter reaches the fix of vinputs-2 through a rate that an outage has left.

**Cost.** While an alert fires, up to five queries of an edge's total in each epoch, for each edge of its scope with an unbounded loss. Nothing changes without one.

## vinputs-4, open: a restore marks only an hour

[A restore](r5-uops-2-to-5-marks-of-a-restore.md) marks the hour before its backup until the edge has repeated its amendments. An amendment can be older: a changed rate reaches back two refresh intervals, and an edge that returns from a long outage amends the epochs before that. If such an amendment is newer than the backup, and its edge or data directory is gone, those epochs are complete again. `TestKnownBugRestoreLosesAnAmendmentOfOverAnHourAgo` shows it in the test cluster; it was not run on real processes.

No fix was built. Marking two days would leave two days of bills partial for every such edge that is gone, including those that were removed in that time, and would still miss a longer outage. The edge would have to store, with its copy of the exporters, the earliest epoch that it may yet amend.
