# A merge took an update of one field, or a repetition, for a contradiction

ID: testtools-8. Two leads of the last review of the operator's tools, reproduced during the fix.

## How it showed

The first shard was restored while the second was down.

- A lost `fleet update --directions both` disappeared in the merge if the edge's region had changed meanwhile, so its egress was no longer expected.
- Two lost changes of region were repeated 20 s apart. After the merge, the edge was in the intermediate region for that time, and both regions' answers were complete.

## Cause

The merge compared region and directions as one value, and let every later entry that differed from the lost value win from its own date.

## Fix

Each field is merged by itself. Updates that repeat the last lost ones of that field, in their order, are dropped, since the lost ones have the true dates. An update that stops short of the last lost value cannot be told from a new one, and still wins. Only the preparation of the merge changes, so no replica can diverge.

A third lead needed no change. A lost region that is added again without `--shard` can land on another shard, and a lost update into it is then refused. That refusal marks both regions, as in testtools-2.

## What failed

The first fix dropped any updates that equalled the last lost ones. The review of the merges (testmerge-1) moved an edge to a region and back, before the backup and again after the confirmation, and the merge erased the second stay. An update now counts as a repetition only if it was recorded as undated, and its original lies in its undated epochs and is absent from the first shard. `stale_shard_erases_update.py` (since deleted) shows it.

## Test

`TestMergeKeepsOnlyTheUpdatesThatContradictLostOnes`, and `merge_keeps_repeated_updates.py` (since deleted) with and without `--directions`.

## Cost

None.
