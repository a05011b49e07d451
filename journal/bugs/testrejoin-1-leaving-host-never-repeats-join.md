# testrejoin-1: a host that had begun its leave never repeated its lost join

- **Found by:** the review of repeated joins.
- **How it showed:** the host's link returned after the confirmation, 1 s into its shutdown. It gave up its leave after 45 s, and an epoch after the confirmation was complete with 0 of 1,000 packets.
- **Cause:** the worker that repeats a join ends with the edge's context, and the leave only waited for the spool.
- **Fix:** that wait also receives the coordinator's statement, and repeats the join.
- **Tests:** `TestLeavingHostRepeatsALostJoin` and [`leaving_host_never_repeats_join.py`](../process-tests.md).
- **Cost:** none.
