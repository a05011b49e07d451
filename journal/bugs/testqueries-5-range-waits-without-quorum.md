# testqueries-5: a range waits 12.6 s for a shard that has lost its quorum

- **Found by:** the review of the query fixes. The fix of queries-14 caused it.
- **How it showed:** with two of another shard's three members paused, the first range was partial after 12.6 s, against 4.0 s in release 2b44958.
- **Cause:** a long read went on while any member answered polls. The third did, so the read waited for the paused ones.
- **Fix:** after 2 s, a read ends if most members are unreachable and none of the others reports a leader. A majority alone is not required, since one reachable member can have a quorum that the caller cannot reach.
- **Test:** [`paused_shard_series.py`](../process-tests.md). `TestRangeDoesNotWaitForAShardWithoutAQuorum` waits 28 s without the fix.
- **Cost:** none.
