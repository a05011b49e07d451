# testqueries-1: a missing edge is weighed by a stale load

- **Found by:** the review of the query fixes. It is the symptom of record-9, by a path that its fix missed.
- **How it showed:** after one read of a past epoch, an edge's load rose and the edge stopped. Followers gave a share of 0.90 without `load_unknown`, where 0.01 was true. After a change of leader, so did history.
- **Cause:** the estimator trusted any earlier load in memory. A follower merges only the epochs that it is asked for, so that load can be of any age.
- **Fix:** the estimator reads the edge's last summary if the store lists one after the load in memory. If the retained summaries cannot confirm that load, it prefers the one with which history has recorded the gap. Other shards get the same result.
- **Test:** `TestFollowerWeighsAMissingEdgeByItsLastLoad`, and [`stale_load_share.py`](../process-tests.md). The first version of the test passed without the fix: it asked for the newest epoch, which a follower forwards to the leader.
- **Cost:** up to 180 index look-ups in each merged epoch for an edge that was also missing in the previous one. An epoch with an edge that has been missing for longer reads one history header for each direction.
