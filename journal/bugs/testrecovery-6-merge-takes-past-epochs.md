# A merge takes a region's past epochs from the shard that has them

ID: testrecovery-6. Found by the review of the recovery's fixes.

## How it showed

A region was created on the second shard after the backup, and again on the restored first shard while the second was down. The second returned after the retention, and took spooled summaries before it reached the first. After the merge, the region's answers were partial, with `not_recorded` in place of the first shard's counts. The fleet's answers retained the counts.

## Cause

A region has one owner in each epoch. The merge gives the returning shard the epochs up to its highest, which the spools had raised. The first shard can forward only summaries within the retention.

## Fix

Both shards have acknowledged summaries of the region for the same epochs, so either date of the move drops one side's, and a table of history has no counts by edge to hand over. The summaries are therefore kept. The leader does not advance the cutoff while the roster is unconfirmed, while a shard has yet to copy the recovery, or while it has summaries to forward. The same fix covers K1 past the retention.

Retention also waits until history has recorded an epoch under its present roster and customer map. It used to wait only for new summaries, so an epoch at the cutoff could stay counted on the old shard after it was forwarded.

## Remains

The delay ends at a day or 4 GiB, and a day after the restore once the roster is confirmed. It does not apply for a shard that the backup lacks, once the roster is confirmed without it. `TestKnownBugExpiredSummaryCannotFollowAMove` shows the first case, and `TestKnownBugSummaryExpiresBeforeAnAddedShardReturns` the last. `TestKnownBugRetentionDelayEndsAtTheByteLimit` covers the limit of bytes, with a lower value.

## Test

`TestSummaryFollowsAMoveAfterTheRetention`, and [`merge_takes_epochs_from_first_shard.py`](../process-tests.md).

## Cost

Up to 4 GiB of summaries, and about as much history, on each coordinator during a recovery. No replicated command has changed.

## What failed

The first analysis looked only for a way to move history between shards, and gave up.

The first version of the fix compared the time of the restore with the shard's clock. The tests set that clock days ahead, so they passed only when the merge came within a second. Both times are now from system clocks. A restore on a machine whose clock is a day behind gets no delay after the confirmation.
