# A restored first shard acknowledged summaries that it could not judge

ID: K45, K1. Found by the implementation work, as known limits; a review reproduced both.

## How it showed

A removed edge's counts, and those of a host with a revoked token, ended up in complete answers. Summaries of a region that had moved were acknowledged, and lost when its owner returned.

## Cause

With no intact shard, nothing in the cluster knows the lost revocations and moves. The shard went on after 3 s, or at a confirmation that ignored a stopped shard.

## Fix

If no other shard is intact, the first shard takes no summary and enrolls no host until the confirmation. A confirmation objects to an unreachable shard. If a move still returns after the shard has acknowledged summaries of its epochs, the leader forwards them to their owner.

One case stays open. An operator confirms without a shard to which a region has moved, and that shard returns after the retention, which waits for up to a day or 4 GiB (see testrecovery-6). The old shard has then only history, which has no counts by edge to hand over. Those epochs are partial.

## Test

`TestSoleShardTakesNoSummaryAndNoJoinBeforeTheConfirmation`, `TestMoveThatEveryShardHasLostStaysLost`, `TestSummaryFollowsAMoveThatReturnsLater`, and the scripts. `TestKnownBugExpiredSummaryCannotFollowAMove` shows the open case.

## Cost

After a restore or a forced recovery without an intact shard, no epoch is answered until `fleet confirm`. Edges spool for a day, and joining hosts are missing meanwhile. This reverses the choice in `catalog-recovery.md`.

## What failed

Leaving the region with the shard that has acknowledged its summaries would also work past the retention. It was not built: the returning shard accepts summaries before it can hand over its move, so no epoch divides the two safely.
