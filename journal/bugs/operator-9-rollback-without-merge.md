# A rollback discarded changes that were never merged

ID: operator-9. Found by the review of the operator's tools.

## How it showed

After a restore of the first shard, a returning shard lost an enrollment, a removal and a move on both shards. The removed credential was valid again.

## Cause

A member decided from a stale catalog whether it had lost changes to hand over. The store decided again, at the version that the log had reached, and rolled back.

## Fix

A rollback is a command of its own, which names the version that was handed over, and the store refuses it at any other. From feature version 3 a plain copy never rolls back. A read barrier precedes any copy of a recovery's change, which also covers the time of an upgrade, except for a copy that another member commits in between.

## Test

`TestRollbackDiscardsOnlyTheVersionThatWasHandedOver`, and `rollback_without_merge.py` (since deleted).

## Cost

One new command kind, and one barrier for each recovery.
