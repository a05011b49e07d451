# testjournal-2: retained times were refused after the last edge had left

- **Found by:** a review that checked a record of requests against the promises.
- **How it showed:** after `fleet remove` of the only edge, `at` and a baseline of `changes` got 404 for a time that a range answered. So did the verdict of an earlier epoch.
- **Cause:** they read the newest epoch, from which ages count back, and returned its error. Only ranges allowed for an empty roster.
- **Fix:** all four get the newest epoch from one function, which allows for that.
- **Tests:** `TestEarlierTimesAreAnsweredAfterTheLastEdgeHasLeft`, and [`time_after_last_edge.py`](../process-tests.md).
- **Cost:** none.
