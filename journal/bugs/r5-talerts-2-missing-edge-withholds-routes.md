# talerts-2: one missing edge withheld every route

- **Found by:** the tester of the changes to alerts and mitigation, with ExaBGP and BIRD. 069217c1 did not have it.
- **How it showed:** an idle edge was stopped, and a reflection on another edge got no route. A large fleet always lacks some edge.
- **Cause:** the verification needed the samples of every edge. It also needed all of them in one of its two periods, so a restarted edge and a slow one added up to a gap although each had a period.
- **Fix:** the shard adds the last sample rows of an edge that gives no samples, and counts the edges that have any of the three. [The design](../route-verification.md#missing-edges) has the options. A shard of an earlier release ignores the request, and its missing edges still withhold the route.
- **Tests:** `TestMissingEdgeWithholdsOnlyTheRoutesThatMayDropItsTraffic` on a cluster, `TestRowsThatCouldHideAServiceProveNoRule`, and the case with rows of `TestProvedRuleSparesEveryServiceAndItsNewConnections`.
- **Cost:** none while every edge answers. Otherwise each verifying draw scans the rows of those edges' last minutes, within half of a query's limit. On a store of four hours of 4,000 edges of `steady`, with 8 cores of a busy machine, three runs took 36 to 52 ms for one edge, 44 to 49 ms for 40, and 81 to 104 ms for 1,000. A rule without a destination took up to 421 ms. Those edges had stopped together. Edges that stop at different times each add ten minutes of rows, up to that limit; I did not time that.
- **Result:** the tester's script gives a route beside a stopped idle edge, and none in its two cases of a resolver whose datagrams are lost.
