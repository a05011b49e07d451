# testbook-8: after a move away and back, followers weighed a missing edge by a stale load

**Found by** the review that checked a record of reads against the promises. It is a missed case of testqueries-1.

**How it showed.** A region moved to shard 1 and back. Its edge's load grew there, and the edge stopped before the return. The followers of shard 0 gave a share of 0.968 without `load_unknown`, where 0.010 was true.

**Cause.** Only the leader adopts the old shard's loads. A follower found its own shard's summary from before the first move, and took that as the last one.

**Fix.** If the edge has moved to another shard since that summary, the load with which history has recorded the gap comes first. The summary's is used if history has none.

**Rejected on paper.** Ending the search at the first epoch of another shard would also hide the load that the leader has adopted.

**Tests.** `TestFollowerWeighsAMissingEdgeByItsLoadOnAnotherShard` and [`share_after_move_back.py`](../process-tests.md).

**Cost.** A look-up of the owners of each edge that is missing for a second epoch, and one for each of those epochs if it has moved.
