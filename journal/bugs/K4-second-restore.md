# A second restore left a shard on its own branch

ID: K4. Found by the implementation work, as a known limit; a review reproduced it.

## How it showed

After restores from two branches, a shard never copied the catalog again, and the status showed healthy members. Two restores of one backup gave one ID to two edges, and answers were complete without one of them.

## Cause

A rollback needed the exact base version of the recovery. The reserved IDs depended on the backup alone.

## Fix

The shard finds the newest version that both have, and merges from there. A recovery reserves 100 more IDs for each epoch since the backup. If IDs still collide, the lost edge's token is listed as unknown. The status names a shard whose copies have failed for 5 s, with the cause.

## Test

`TestShardMergesFromTheNewestCommonVersion`, `TestSecondRestoreSkipsTheIDsOfTheFirst`, `TestStatusShowsAShardThatCannotCopyTheCatalog`, and the script.

## Cost

A recovery uses up to 26 million of the 4.3 billion IDs, and about one million for a backup that is a day old.
