# model-31128: a range was refused if the newest epoch could not be read

- **Found by:** the model test, with seed 31128 of `TestReadsMatchModel`.
- **How it showed:** a shard's last region had moved away, and the other shard was unreachable. Every range, pull, export and percentile got 503, also for time that the first shard had whole.
- **Cause:** the API learned the newest epoch, from which ages count back, by a query of the fleet. That fails if all its edges are on unreachable shards. The fix of [testjournal-2](testjournal-2-times-after-the-last-edge.md) had allowed only for an empty fleet.
- **Fix:** the API asks the backend for the number of the default epoch, which needs no edge and no shard.
- **Test:** `TestRangeIsAnsweredWhileTheNewestEpochHasOnlyUnreachableEdges`.
- **Cost:** none. Each range makes one query fewer.
- **Wrong guess:** that the model only lacked the outcome of an interrupted move, as in seed 31031. Excusing that region would have hidden this bug.
