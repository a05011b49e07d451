# inputs-21: epochs from before a move lacked `late_evidence` without shard 0

Found by the tester of inputs; it was the known bug K2. A rate change that was revealed after a region's move left the earlier epochs complete and ten times too low, while shard 0 was down.

## Cause

The edge's new shard held the pending amendment, and only shard 0 passed it on. Queries ask the shard that had the edge in the epoch.

## Fix

The leader also sends a pending amendment to each shard that had the edge in its epochs, which stores it as pending too. All shards are called at once, so an unreachable one delays no other. Asking the present shard in every query would have made old epochs depend on two shards.

## Test and cost

`TestAmendmentFromBeforeAMoveIsAnsweredWithoutTheFirstShard`. While shard 0 is down, the leader repeats one call for each moved edge with an amendment. A former shard of the previous release refuses the call, and waits for shard 0 as before.
