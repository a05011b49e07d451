# fleet-6: edges of a new or returning shard never got the customer map

**Found by** the review of the control plane, with [`deleted_map_blocks_edges.py`](../process-tests.md).

**Symptom.** After the map had been set three times, the edges of a new shard were `configuration_mismatch` in every count by customer, and logged nothing.

**Cause.** The shard listed every schema from its highest stored epoch, which was 0. The first shard had deleted the oldest map, so its download failed, and the edge installed no map unless it had all of them.

**Fix.** A shard lists the schemas from the previous epoch on, which also helps old edges and spares them the downloads. An edge installs each map that it has, and logs a failure once a minute. Listing only the maps that the store has was the other option. It needs a read for each announcement, and a shard without summaries would still have sent every map that it ever copied.

**Tests.** `TestShardWithoutSummariesAnnouncesNoEarlierCustomerMap` and `TestUnavailableCustomerMapDoesNotBlockTheNextOne`. No cost.
