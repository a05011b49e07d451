# Edges returned to the backup's customer map, and only some summaries dated the repeated one

IDs: testtools-3 and testtools-6. Found by the last review of the operator's tools.

## How it showed

testtools-3: a prefix went from one customer to another after the backup. From the restore until the repeated `customers set`, exports were complete and billed the former customer.

testtools-6: with no edge on the first shard, or with an intact shard that had been down since before the map, the spooled epochs stayed `configuration_mismatch` after the map was repeated.

## Cause

An edge took every configuration of a leader, also that of a catalog which was known to be incomplete. The repeated map was then dated only up to its last summary, so the catalog agreed with the edges' wrong counts.

The evidence for that date stayed in the memory of each edge's own leader, and was collected only while summaries waited.

## Fix

- A configuration says that its catalog is unconfirmed. The edge then takes only the schemas that start at or after its own newest one, and so keeps counting under the lost map.
- A repeated map covers every epoch until its repetition. Whatever was counted under another map in that time is marked: by an edge of release 2b44958, by one that started without a configuration, or between two repeated maps.
- Each coordinator reports the epochs of each map that it has seen while the roster is unconfirmed. If some shard is intact and has handed over its changes, a map that the catalog had never had is dated from its first summary.

The rest of what a restored catalog sends cannot make a count wrong. The sketch, the dimensions and the hash secret never change. The backup's contract changes the sampling rates until it is repeated, and bounds follow those. Its feature version can only make an edge state more loss. Addresses and moves affect where a summary goes, and the shard holds summaries until it knows the moves.

## Test

`TestUnconfirmedConfigurationRetainsALaterCustomerMap`, `TestRepeatedMapCoversTheEpochsUntilItsRepetition`, `TestRepeatedMapIsDatedByTheSummariesOfAnyShard`, and the two scripts.

`TestKnownBugCountsBeforeTheLastRepeatedMapStayPartial` shows what stays partial: the counts of an edge without a configuration, and those between two repeated maps.

## Cost

One field in the configuration and one in the report. If the operator confirms without repeating a lost map, counts by customer are partial until the confirmation, and not only until the restore.

## Options that were rejected

Sending no configuration while summaries wait would also hold back new addresses, and leave a new edge without a schema. Keeping the edge's map until the catalog has it again would strand an edge that is merely behind. Dating alone marks the epochs, and loses their counts by customer.

## No summary under the lost map

The writer of the expected failures saw, in the test cluster, that the epochs before the repetition were complete under the backup's map if no summary under the lost map reached a shard. `lost_map_without_summary.py` (since deleted) shows it on real processes in two ways: the edge loses its data directory together with the shard, or, with `--intact`, its shard is down from before the map until after the restore. Four and five epochs billed the former customer.

**Cause.** Only a summary could date a repeated map. Without one, the catalog took the repetition for the true date.

**Fix.** A map that is set while the roster is unconfirmed stores the first epoch in which a lost map can have taken effect. Answers by customer have `roster_unconfirmed` from there until the map's date, and keep their counts. That epoch follows the backups' summaries, and does not precede an intact shard's cutoff, which stays put while that shard cannot reach the first. A summary that dates the map shortens the span, and a merge that has the map removes it.

**Tests.** `TestRepeatedMapWithoutASummaryMarksTheEpochsSinceTheBackup`, `TestCustomerMapIsUndatedUntilAMergeHasItsDate`, and the script in both forms.

**Cost.** The schema's field `undated_epoch`, of feature version 3. Before that version, a map is refused while the roster is unconfirmed, as a new region is. A map that is new, and is set before the confirmation, also leaves those epochs partial by customer.

**What failed.** Dating every such map from the backup, on paper: for a new map it discards counts that are right. The first version also kept the mark over the epochs that a returning shard had counted under a lost map, which `TestMergeRetainsTheDateAndTheNamesOfACustomerMap` refused.

**Limits.** [Three ways to lose the mark](testmaps-1-marks-of-repeated-maps.md) were fixed later. A cutoff moves again after a day or 4 GiB.

## Since activation

A map that any shard has is adopted with its date. Any other gets its date from `customers set --since`, and none is inferred from summaries. See [activation](../activation.md).
