# A pull of an epoch that expired meanwhile got 503

- **Found by:** the work on the queries, in one of 3,220 reads of `changes` under a load without faults.
- **How it showed:** `unavailable: the summary of edge 3 for epoch N: not in the store`. In an answer of several shards, the reason would have been `shard_unreachable`.
- **Cause:** a pull keeps the pushed counts of an edge whose reply is thinned or absent, and reads that summary after the round. Retention had deleted it by then.
- **Fix:** that is now the error of an expired epoch: 404, or `not_retained`.
- **Test:** `TestEpochDeletedDuringAdmissionDoesNotFailTheRange`.
- **Cost:** none.
