# core-3: corrupt data from before a restore could be deleted

**Found by** the review of the replica's fixes, as a lead from reading the code. A Go test confirmed it.

**Symptom.** A member with data from before a restore or a forced recovery found it corrupt at its next start. When the snapshot needed the space, it deleted that data, which may hold commands that no other member has.

**Cause.** Corrupt data is marked as replaceable before the member learns the group's generation, so the mark was newer than the generation.

**Fix.** The data's `FORMAT` file, which is written once at its creation, must be newer than the generation too.

**Test.** `TestCorruptDataFromBeforeAForcedRecoveryIsKept`.

**Cost.** If the data of the forced member itself, or possibly of the restored one, later becomes corrupt on a small disk, the member exits and names the directory to delete. The comparison still depends on the clocks of two machines.
