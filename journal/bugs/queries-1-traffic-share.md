# queries-1, queries-2, queries-12, record-9, K27: the traffic share is a guess that is used as a bound

- **Found by:** the reviews of the queries and of the record, and the model test (K27).
- **How it showed:** `export --min-coverage 0.9` accepted 74.6% of the bytes, and `series` 10.7% of the packets. `changes` said `fell` or `rose` for an edge that was only missing. After a leader change a share of 0.01 read as 0.90, and after a restore it was off by up to 0.48.
- **Cause:** the share was always of packets. A series averaged its steps' shares by their edge-epochs. An edge without a known load counted as the mean of the others, with no flag. A load was known only from the shard's retained summaries, or from the memory of a coordinator that had merged them.
- **Fix:** four changes.
  1. Tallies, history headers and shards' replies carry counted and missing traffic in packets and bytes, and the edge-epochs whose load is unknown. A series point has the total to which its share refers, and a series divides once.
  2. An unknown load sets `load_unknown`. `changes` then gives no trend, and `--min-coverage` fails.
  3. The estimator falls back to the load with which history has recorded the gap, which outlasts a restart.
  4. A roll-up and a read fill in the loads that are known by then. A read also asks the edge's other shards.
- **Test:** `TestShareIsInTheMeasureOfTheAnswer`, `TestUnknownLoadIsStatedUntilItIsEstimated`, `TestSeriesShareWeighsEachStepByItsTraffic`, `TestUnknownLoadGivesNoTrend`, `TestRollUpHasTheLaterLoadOfANewEdge`, `TestLoadOfAMissingEdgeOutlastsItsSummariesAndARestart`, `TestNewEdgeWeighsAsMuchAsItsLaterLoad`, `TestMovedEdgeWeighsAsMuchAsItsLoadOnAnotherShard`, `TestUnknownLoadFailsMinCoverage`. The model's seeds 5326, 5490, 5570, 5616, 5658, 5748, 5914, 7104, 9021 and 9167 failed before, and passed once each after.

  The model's check of an answer's share is unchanged. Its check of a percentile's share was wrong in 7104 and 9167: it required a crashed host to weigh nothing, which no coordinator can know, and which contradicts record-9. It now weighs such a host as its last epoch, and also limits the share from above.
- **Cost:** a stored gap takes up to 11 more bytes, and a header 9. A read of a past epoch with an unknown load can wait 0.5 s for another shard, once a second. An edge that was enrolled and never started, or an unreachable shard, fails every `--min-coverage`.
- **Tried and rejected:** only the flag. It makes the share honest, but leaves it wrong in the ten seeds, and one new host would fail a month's bill. Copying loads between shards in the background: a restored shard records its lost epochs before it can reach another, so a read has to fill them in anyway.
