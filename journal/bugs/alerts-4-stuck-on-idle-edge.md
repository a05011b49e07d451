# alerts-4 and K34: an idle edge that stopped kept an alert firing

**Found by** the review of the alerts, and known for long outages. The alert fired with a rate of 0 until the edge returned, and hid the key's next flood.

**Cause.** If an edge's last rate could not be read, because it had to be pulled from that edge or its epoch was deleted, the edge was given the alert's whole rate.

**Fix.** It gets the part of the alert's rate in the base epoch that the other edges lack, or 0 if their bounds overlap. The alert keeps its base rates while that pull is pending. If the epoch is deleted, the edge's rate is also at most what the alert's evidence leaves for it.

That still failed after an outage, when neither the carrier nor the idle edge had reconnected, so both got the whole rate. While several edges do not answer, the alert now keeps its base epoch, and pulls it again every 30 s.

Bounding by the edge's total was rejected on paper, since a busy edge's total exceeds any threshold. So was a timeout, which would clear the alert of an edge that its flood took down.

**Tests.** `TestUnreadEdgeKeepsOnlyTheRateThatTheOthersLack`, `TestIdleEdgeIsNotSuspectedOnceTheCarrierAnswers`, `TestOnlyAnEdgeOfTheEvidenceHoldsAnAlertAfterALongOutage`.

**Cost.** One more pull when such an edge stops. An unread edge whose share is within the sampling noise of the flood holds nothing. An alert without evidence still gives its whole rate to each edge that is missing after a long outage.
