# testreplica-5: a replaced leader had no monotonic limit on its cutoff

**Found by** the review of the replica's fixes.

**Symptom.** A coordinator started with an empty data directory, waited 12 s for admission, and later led. When the shard's clocks jumped by 3 days for 25 s, the cutoff followed. It never falls, so the shard refused every summary as expired.

**Cause.** An empty catalog has the first epoch 2^31-1, and the pace started there. The snapshot brought a cutoff, and nothing lowered the pace while a cutoff existed. The limit of two stored epochs in 10 s had hidden this until the fix of core-2 removed it.

**Fix.** The pace restarts when the cutoff is below its starting epoch.

**Rejected.** Restarting the pace at every first cutoff leaves a healthy shard one epoch behind for good, which the existing test of the pace showed.

**Tests.** `TestCutoffIsPacedOnAMemberThatStartedEmpty`, [`replaced_leader_unpaced_cutoff.py`](../process-tests.md).

**Cost.** None.
