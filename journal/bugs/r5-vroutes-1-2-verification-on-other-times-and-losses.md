# vroutes-1, 2: a route dropped a service that another flood diluted, or that a loss hid

**Found by** the tester of the changes to routes, with ExaBGP and BIRD.

## vroutes-1

**How it showed.** An edge died during an ACK flood of 1.5 million packets/s. A later DNS reflection on the same victim got a route, which dropped a resolver with 50% of the victim's real packets. So did a reflection while the ACK flood was on an edge that had just started.

**Cause.** The last rows of a missing edge, and the recent packets of one without the baseline, were added to the total of the earlier traffic. With a flood in them, every service was under 0.5%.

**Fix.** They are added only if the rule matches them. That also ends the double count of traffic that has moved from a stopped edge to the others.

**Cost.** The share is too high if most of a victim's traffic is on missing edges, so such a victim loses its route for fewer matches.

## vroutes-2

**How it showed.** One of an edge's two sFlow agents fell silent, or lost 99% of its datagrams. It saw a resolver with 20% of the victim's packets. Answers were partial, but a reflection got a route that dropped the resolver.

**Cause.** The verification counted a degraded edge as any other, in its samples and in its rows.

| Option | Outcome |
| --- | --- |
| No route beside a degraded edge | Rejected on paper: a large fleet always has one, as in [talerts-2](r5-talerts-2-missing-edge-withholds-routes.md). |
| A limit on the lost share of an edge | Rejected on paper: 1% of an edge can be all of one agent, and a silent agent has no estimate. |
| Always add its last lossless rows | Rejected on paper: rows have no IP length, so one lost datagram would withhold a rule for SYNs. |
| Add them in a selection in which they are over twice what the edge shows | Chosen. A rule must have an estimate under 0.5%, or an upper bound under 1%. |

**Cost.** A further scan of rows for each verifying draw, while an edge is missing or degraded. It was not timed.

**Still open.** An edge without a lossless epoch in two days counts only with what it shows: `TestKnownBugEdgeWithoutALosslessEpochHidesAService`. The weights of lossless rows do not enter the upper bound.

## Tests

`TestFloodOutsideTheBaselineMakesNoServiceASmallShare` and `TestLossOfAnEdgeWithholdsOnlyTheRoutesThatMayDropWhatItHides`. The five scripted cases each showed a route before, and none after.
