# D5: a recovery with too low a `--shards` omitted a shard unnoticed

**Found by** the review of the operator's tools.

**Symptom.** The backup preceded the addition of a shard, that shard was down, and the operator stated too few. After the confirmation, answers were complete without its edges.

**Cause.** No running coordinator knew of the shard. Its own edges showed it only if one happened to ask for addresses within the 30 s before the confirmation.

**Fix.** A configuration has the number of shards. An edge states it in each call, also to a copy, and does not lower it until the confirmation. `status` lists a shard that only edges know, and `fleet confirm` fails for it. Until then every answer is partial. A second recovery with the true number adopts that shard's log.

Refusing the activation was rejected: it has no override, so one faulty edge could block a recovery, and so could a shard that is gone for good.

**Test.** The scenario `confirmation-notices-a-shard-that-a-false-count-omits`. Two scenarios that omit a shard on purpose now pass `--ignore-unknown`.

**Cost.** About 20 bytes in an edge's first call on each connection, in a cluster of several shards.

**What remains.** `--ignore-unknown` skips the check, and it needs one running edge of this release that is in the backup.
