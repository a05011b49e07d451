# queries-14, K40: a slow range on a healthy shard is `shard_unreachable`

- **Found by:** the review of the queries. K40 was noted in [api-limits.md](../api-limits.md).
- **How it showed:** a range that another shard needed over 2 s to sum lacked that whole shard.
- **Cause:** it had the timeout of a single epoch, and its hedge after 300 ms gave the same work to every member. A shard did not limit such queries, and its reads of history ignored cancellation.
- **Fix:** a range has the request's time less 2 s, and is hedged after 2 s. Any read ends once no member of the shard answers polls. A shard runs at most 4 ranges for other coordinators, and costly queries of one epoch on all cores but one. A read of history checks its context between batches of periods.
- **Test:** `TestRangeWaitsForASlowShard` holds each query in a proxy for 3 s, and `TestRangeOfAPeerTakesPartInTheLimit` covers K40. Both fail with their fix reverted. The first tests, `TestRangeOfAnotherShardHasMostOfTheRequestsTime`, `TestQueriesOfPeersWaitForTheLimit` and `TestReadEndsWithItsContext`, cover only the parts, and would pass if nothing called them.
- **Cost:** a range that first asks a hung member takes 2 s longer, not 0.3 s.
