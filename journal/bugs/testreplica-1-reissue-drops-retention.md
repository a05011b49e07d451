# testreplica-1: a reissued file lost the retention of `init`

**Found by** the review of the replica's fixes.

**Symptom.** A cluster from `init --retention 24h` of 2b44958 had a machine reissued by this release, or a backup from before the upgrade restored onto reissued machines. The shard then deleted summaries after 30 minutes, without a message.

**Cause.** The fix of operator-4 leaves `retention` out of a reissued file, so that the coordinator inherits the published value. 2b44958 publishes none.

**Fix.** `init --reissue` writes a retention other than the default as `fallback_retention`. It applies only while no `retention` is published for that name. It is published too, so that a leader without the key knows it.

**Rejected.** Writing `retention` again would replace a raised value once all machines are reissued, which is operator-4.

**Tests.** `TestReissuedMachinesFallBackToTheRetentionOfInit`, [`reissue_drops_init_retention.py`](../process-tests.md).

**Cost.** One configuration key, which 2b44958 does not know. A value that was raised only in the files of 2b44958 must still be repeated in a reissued file, as in that release.
