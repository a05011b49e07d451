# fleet-10, record-2: `--as-of` had no effect after a late copy of the removal

**Found by** the review of the control plane and the review with the record of requests, independently.

**Symptom.** An edge was removed while its shard was cut off. `--as-of` with the time of its stop reported success, and the epochs of the partition stayed partial.

**Cause.** That shard delays the removal past its summaries. The correction compared the time with the first shard's earlier end, and found nothing to do.

**Fix.** It first reads the edge's end from each of its shards, with the summaries that it must check anyway. To commit the departure always would skip that check, and make a retry a conflict.

**Test.** `TestRemovalsThatAShardCopiesLate`.

**Cost.** A repeated `--as-of` fails at once, instead of at its end, while the edge's shard is unreachable.
