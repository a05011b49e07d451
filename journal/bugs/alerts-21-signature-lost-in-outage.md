# alerts-21: a short shard outage left an alert without a signature for good

**Found by** the review of the alerts. The flooded edge's shard stopped for 20 s after the firing, and the evidence stayed `inconclusive`, from 1 of 2 edges.

**Cause.** The four attempts were used in consecutive steps, and any epoch's evidence was final.

**Fix.** Evidence that lacks edges and shows no rise is provisional. It is drawn again after 5 s, and then at doubling intervals for 14 minutes, and final evidence replaces it in the history. Waiting for a complete answer was rejected on paper, since a large fleet always lacks some edge.

The load under faults then showed a second cause. A new leader drew the alert's newest epoch, after the flood had ended. It now takes the firing's own epoch from the history if the rate has fallen since.

**Tests.** `TestEvidenceIsDrawnAgainAfterAnOutageOfTheFloodedEdges`, `TestNewLeaderDescribesTheEpochOfAFloodThatHasEnded`. **Cost.** About eight further draws for such an alert, within the existing budget.
