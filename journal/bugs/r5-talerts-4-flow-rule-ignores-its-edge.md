# talerts-4: a rule of flows counted other edges than its own

- **Found by:** the tester of the changes to alerts and mitigation, on NetFlow edges. The last release has it too.
- **How it showed:** a rule with `edge: fra-1` fired for floods on fra-2 and on ams-1. With `below`, it was partial while any other edge was missing. In a test, an idle edge that stopped also got the rate of the whole fleet, and held an alert after its flood.
- **Cause:** a mean was read from history, which has no single edges. The API refuses such a range without a pull, but the alerts' querier is below that check.
- **Fix:** the mean of one edge is the sum of its summaries, epoch by epoch. A pull would not do, since it cannot reach a dead edge.
- **Tests:** `TestRuleOfFlowsCountsOnlyItsEdge`, `TestAlertOfFlowsIsHeldOnlyByTheEdgeOfItsFlood`.
- **Cost:** one query for each epoch of `for`, up to 90, for such a rule and for each edge that lacks a part of a mean. I did not time it. With a `retention` under `for`, such a mean is partial.
- **Wrong guess:** I expected an alert to clear when its flooded edge died among others. It did not.
