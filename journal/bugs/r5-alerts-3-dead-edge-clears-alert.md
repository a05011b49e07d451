# alerts-3, 21, 22: a missing edge's rate came from numbers of other edges

**Found by** the tester of alerts. 21 and 22 were the known bugs K32 and J12.

**Symptoms.** An alert of a label rule or a pulled rule cleared at 0 packets/s when its flooded edge died (3). An idle edge held an alert without an error, if it stopped together with the flooded one behind a relay (21), or in an outage beyond the retention (22).

**Cause.** `inferRate` subtracted the scope's count from the alert's rate, and assumed that this count lacked the dead edge. A pull is cached for a minute, and a pushed table has every edge, so the difference was 0. Where the subtraction was ambiguous, each edge got the whole rate, and nothing said so.

**Fix.**

- The count is subtracted only if its coverage lacks the edge. Otherwise the edge is suspected, and the pull is repeated until the cache has expired.
- Labels that select whole regions are dropped from the query of one edge, which is then pushed and exact.
- An inferred rate is at most the edge's total.
- If several edges cannot be pulled, the evidence decides, provided that it gives half of the alert's rate to the others among them. It describes the firing's first epoch, so without that condition a flood that has moved would clear.
- A rate that is only an upper limit is recorded as unproved. If such rates alone hold an alert, the rule has an error.

I did not build the suggested subtraction of the newest epoch. If a flood ends while an idle edge stops, it gives that edge the whole flood for good.

**Tests.** `TestEveryRuleHasTheOraclesStateOrAnError` runs 56 shapes of rule through 10 faults. Without the fixes, 32 of the shapes resolve when the carrier stops. It later got 41 shapes with a `window`, a baseline, `below` or an edge, 32 in a layer of flows, and four more faults, which found nothing new. Also `TestEvidenceExcusesAMissingMemberBesideARestartedCarrier` and `TestMissingEdgeKeepsAtMostItsLoadAfterALongOutage`.

**Cost.** A pulled rule's alert can clear up to two minutes later if a busy edge stops during it. Each unread edge costs one more query of its total.

## 22: rules with labels or several regions

An edge whose total was over the threshold still held the alerts of those rules after an outage beyond the retention, since they had no evidence.

**Fix.** A draw now has the rule's subset of edges, from feature version 5, so every `above` rule on packets has evidence. I rejected two other sources on paper. History does not know a key's edges, and the sample rows of an edge's last 80 s die with it, which is all of the script's flood.

**Test.** `TestOnlyTheCarrierHoldsAnAlertOfAnyScopeAfterALongOutage`.

**Cost.** Those alerts now share the budget of evidence.

**Still open.** An alert whose evidence has not been collected when the outage begins, as among hundreds of alerts, is held as before, with an error. `TestKnownBugBusyEdgeHoldsAnAlertWithoutEvidenceAfterALongOutage` shows it.
