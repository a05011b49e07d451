# A merge renumbers the customers of a map that was set after the restore

ID: testrecovery-5. Found by the review of the recovery's fixes.

## How it showed

The first shard was restored while the second was down, and took a map that gave a customer an ID that a lost map had given to another. After the merge, the first shard's counts by customer were `configuration_mismatch` from that map until the merge. The answers are marked partial.

## Cause

The newest map names the customers of every epoch, so an ID has one name. The merge retains the IDs of the lost branch, under which the other shards have counted. Release 2b44958 retained the first shard's, and lost the other shards' counts.

## Fix

The maps since the restore keep their dates. The merge gives each the IDs of the lost branch and a new digest, and stores in its schema how the IDs of the former digest convert. A summary with that digest is renumbered when it is merged into its epoch. History records those epochs again, from the summaries that retention has kept for the merge (see testrecovery-6). Any reader that does not convert, such as a pull, sees another digest and marks the edge.

The cache of customer names had a related fault: for a moment after a merge it could name the new IDs by the former map. It now serves only a map that a schema names.

If a later map is pending at the merge, the one in force gets a digest under which no map is stored. The review of the merges saw edges fail to fetch it. They are now sent its original digest, which they have (`TestEdgesKeepTheMapThatAMergeRenumbersBeforeAPendingOne`). An edge that never had that map is `configuration_mismatch` until the pending one applies.

## Remains

A pull by customer, such as a range of one edge, is `configuration_mismatch` for the epochs before the merge. Pulls reach back 15 minutes. An edge's reply sums epochs of both numberings, and its filters have IDs, so each edge would need its own query for each numbering. That was not built. The script shows it with `--pulled`.

## Test

`TestMergeRetainsTheCountsOfRenumberedCustomers`, and [`renumbering_loses_customer_counts.py`](../process-tests.md).

## Cost

A schema gains `renumberings`. A renumbered summary is read without its key list, so the bounds of listed keys are wider. If the other shard went on counting under the lost map, its epochs after the new map's date are `configuration_mismatch`, as for any later map, unless both maps have the same prefixes. Epochs that had expired before the merge, and count sketches, stay `configuration_mismatch`.

## What failed

- The first fix of the merge discarded the maps since the restore, and so caused this bug.
- Reserving IDs in a recovery, as for edges, was rejected on paper. A repeated map would get another digest than the one under which edges have spooled, and one name would have two IDs after the merge.
- Converting the tables of history when they are read was rejected on paper: a roll-up can mix epochs of both numberings.

## Since activation

The catalog no longer forks, so customer IDs only append, and nothing is renumbered. See [activation](../activation.md).
