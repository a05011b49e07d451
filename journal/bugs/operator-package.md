# The package's metrics port, and the token that a purge left

**Found by** the review of the operator's tools, without scripts.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| On a machine with four shards, the edge exited with "address already in use". | The packaged `metrics.listen` had port 7709, which is the API port of shard 3. | It has 7699. Shards count upward from 7700, so no higher port is safe. | `TestPackagedEdgeUsesNoPortOfACoordinator` |
| A purge kept `/etc/sketchmon/client.yaml`, which holds a token. | It was not in the list of `postrm`. | It is. | `TestOnlyPurgeDeletesCredentials` |

**Cost.** A scraper of port 7709 must change.
