# An edge does not refill what a forgotten shard had acknowledged

Found by the review of the recovery, in a scenario.

## How it showed

A shard was added after the first shard's backup, and took a region. Both shards were then lost, and only the first was restored. The region's edge returned to it, and its 16 minutes on the added shard stayed `no_summary`, although it had retained them.

## Cause

The configuration listed only the shards with an activation. An edge took any other for an intact one of generation 0.

## Fix

After any recovery the list has every shard, so an edge sends again what an unlisted one has answered. A coordinator that has yet to learn of a new shard causes at most duplicates.

## Remains

`recover empty` takes a shard's members from another shard's catalog, so it refuses a shard that none of those has. The operator then lowers `shard_count` in the client file, and activates without it. The error does not say so. This needs the loss of every shard, with backups that all predate the addition.

## Test

The scenario `edges-return-from-a-shard-that-the-backup-lacks`. `empty-shard-that-no-backup-has` covers its recovery.
