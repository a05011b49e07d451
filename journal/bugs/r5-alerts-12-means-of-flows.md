# alerts-12, 13, 14: a mean of flows was treated as one epoch

**Found by** the tester of alerts, on NetFlow edges.

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 12 | After one gap, an alert cleared while its edge was dead. With recurring gaps it never cleared. | An edge with any gap in the mean counted as missing in all of it. | `updateFlowRates` gives an edge the mean of its covered epochs, for only the epochs that it lacks. |
| 13 | A loss of 1,000 packets/s fired as 12,000. | `computeMeans` scaled the results, and not the loss. | It scales every count. |
| 14 | `below` fired for a new region or customer. | Only the time before the layer's first edge was marked. | The mean is partial unless the scope and the customer existed in all of it. |

My first design took the covered epochs however few they were. A flow of a minute is exported in one epoch of six, so the last covered epoch of a dead edge would have set its rate to 0 or to six times the truth. A rate is therefore replaced only from as many epochs as the layer's delay, or from half of the mean if the edge reports.

**Tests.** `TestAlertOfFlowsOutlastsAnEdgeThatHadAGapBeforeItStopped`, `TestAlertOfFlowsClearsAlthoughEachMeanHasAGap`, `TestLossOfFlowsIsAMeanToo`, `TestRuleWithBelowOmitsTheTimeBeforeARegionOfFlows`. No test has a new customer.

**Cost.** While an alert fires, each step queries each edge that lacks a part of the mean.
