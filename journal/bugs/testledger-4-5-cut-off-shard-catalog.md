# testledger-4 and testledger-5: a cut-off shard works from its old catalog

**Found by** the review of the core, whose record had removed edges in a roster.

## testledger-4: stale lists without a mark

- **How it showed:** 20 s after confirmed changes, `fleet list`, `region list`, `customers export` and `contract show` on a cut-off shard exited with 0 and lacked them. Editing such an export and setting it would undo a confirmed change.
- **Cause:** these reads shared the lenient read of queries, which discards the error of its copy. A query marks its answer, and a list has no place for a mark.
- **Fix:** the five routes first reach the first shard's version, or fail with 503, so a client asks the next coordinator. A drill still lists its backup. Metrics, the search and the fleet view keep the lenient read.
- **Test:** `TestCutOffShardRefusesToListItsCopyOfTheCatalog`. `TestCatalogSpreadsWithoutFirstShard` read the roster while the first shard was down, and now reads the same count from `status`.
- **Cost:** nothing can be listed while the first shard is down. Another shard's list takes one more round trip.

## testledger-5: a revoked credential stays valid there (open)

- **How it showed:** `fleet rotate` exited with 0, and the edge's cut-off shard acknowledged four more epochs with the old token.
- **Why no fix is possible:** a shard that hears nothing from the first cannot tell a revocation from none. It would have to refuse every edge after some time, and shards are promised to go on without the first.
- **Change:** `rotate`, `remove` and `token revoke` name each shard that has not copied the change within 4 s. They still exit with 0: the revocation is stored, and an error would make a script discard the new credential, or fail whenever any shard is down.
- **Test:** `TestKnownBugCutOffShardAcceptsARevokedCredential`, an expected failure.
