# A merge lost the dates of the lost changes

ID: operator-2, K5, testoperator-2, testoperator-6. Found by the reviews of the operator's tools; K5 was known.

## How it showed

An intact shard's regional answers became wrong and complete, its customer counts became `configuration_mismatch`, and an edge whose name or region had been used since was no longer counted. A merge also dropped `--since`, gave an edge its last region in all epochs, and dropped the epochs of a reused name. A backup from before an upgrade forced such a merge with every shard running.

## Cause

A shard handed over only each edge's newest record and the newest schema and contract, and the first shard applied them from the merge. The rollback then amended history relative to the backup, although history was recorded under the discarded catalog.

## Fix

The shard sends whole timelines, and the merge replaces records, schemas and contracts in any epoch. A change since the recovery wins from its own date. A lost edge whose name is taken ends where the new one starts. A region that both sides have placed gets a move. A newer map that has reused customer IDs is renumbered on top of the lost one. The late edges of a merge or a rollback are the difference between the two catalogs.

A shard with feature version 3 waits until the restored shard has it too, and the merge raises the catalog's version. A cluster that has not finished its upgrade still merges without dates.

## Test

`TestMergeRestoresEveryEpochOfTheLostCatalog` and `TestMergeOfConflictingBranchesIsConsistent` (properties), `TestMergeRetainsTheAnswersOfAnIntactShard`, `TestMergeRetainsTheDateAndTheNamesOfACustomerMap`, and the four scripts.

## Cost

A merge and a rollback each compare two rosters once. If a map is renumbered, the epochs that were counted under it since the restore are `configuration_mismatch`.

## What failed

Existing departures and arrivals cannot express the dates: a departure that precedes a guessed start erases the edge before its arrival applies. The property test found that the region of an empty last record was missing from the hand-over, which gave a region two owners.
