# queries-7, queries-8: a ranking across shards drops rows

- **Found by:** the review of the queries.
- **How it showed:** `top` of a range had 9 or 10 of 100 rows, without `may_omit_keys`. A range of one epoch then gave that list to later readers of the epoch itself.
- **Cause:** history chose its tables by each round's limit, so the second round read whole tables with a threshold from reduced ones. Only a full list was ever flagged. The cache's key did not tell an epoch's summaries from its history.
- **Fix:** the second round names the ranking's own limit, and a short list is flagged if a key without a row can have traffic, as it can beside a shard of an earlier release. The cache's key has the engine's epoch count, which is 0 for summaries. A cached ranking of a range is also dropped once a roll-up has changed its estimates.
- **Test:** `TestRankingOfSeveralShardsIsFull`.
- **Cost:** one field in a shard's request.
