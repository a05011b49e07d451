# testreplica-3 and testreplica-4: addresses in the restore procedures

**Found by** the review of the replica's fixes.

## testreplica-3: a drill at a retired address

**Symptom.** A shard of one moved to a new address, and a backup from before the move was drilled at the old one. The drill and the live coordinator overwrote each other's address in the first shard, and fleet answers alternated between complete and partial.

**Cause.** Any peer address of the backup counts as proof of a real restore. The manual forbade only the addresses that the live shard advertises.

**Fix.** The backup, the command and the file are those of a real restore, but the other shards have the live address. Before a restored shard registers or ends its recovery, it has the first shard poll the addresses in the catalog, and a restored first shard asks all the others. A leader there that is not recovering has the earlier data. The restored shard then stays in its recovery, and takes no summary, until it is restarted. This also covers K3 wherever another shard reaches the live quorum.

**Remains.** Nobody can tell if the cluster has one shard, or if no other shard reaches a live leader at that moment. That is also what a real restore looks like. With one shard, the restored one takes no summary before `fleet confirm`.

**Cost.** One more call in a recovery, of at most 0.5 s if the shard's former members are silent. A leader of release 2b44958 is not recognized.

**Tests.** `TestRestoredShardYieldsToALeaderThatAnotherShardReaches`, and [`drill_at_retired_address.py`](../process-tests.md). The script used to miss the bug whenever its answers came from the live coordinator, so it now also fails if the first shard ever lists the drill's address.

## testreplica-4: the moved machine is reissued last

**Symptom.** After `--reissue b`, `--reissue c`, `--reissue a=NEW` and a restore on `a`, `b` and `c` never joined.

**Cause.** Their `peers` had the former address of `a`, and step 3 of the restore asked for the edit only on coordinators with old data.

**Fix.** Step 3 asks for it on every other coordinator.

**Test.** [`restore_onto_moved_machine.py`](../process-tests.md) follows the manual, and omits the edit with `--skip-peers`.
