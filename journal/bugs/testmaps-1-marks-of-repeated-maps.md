# The mark of a repeated customer map was lost in three ways

IDs: testmaps-1 and testmaps-2. Found by the review of the fix of testtools-3, which also gave the third as a lead.

## How it showed

After a restore that had lost customer maps, answers were complete and billed the wrong customer.

- testmaps-1: the map had gone to another customer and back, and both maps were repeated in one epoch, as the manual says.
- testmaps-2: a shard had the first of two lost maps, and had counted on while it was cut off. The second was repeated before that shard returned.
- By reading only: after 31 days, a shard that compacts its catalog could answer for the marked epochs as complete.

## Cause

- The mark was a field of the repeated map's schema, and applied where the catalog had another map. The second repetition replaced the pending first, and equalled the backup's map.
- A merge ended the mark at the sender's last summary, as if that shard had known every map until then.
- The first shard reports up to when a compaction can have dropped nothing, and that ignored the marks.

## Fix

- The catalog records each undated map that is replaced before it takes effect. A summary that dates the last map shortens that record, and a merge that has its date deletes it.
- A merge ends the mark only at the sender's last refresh of the catalog. After a restart, that is known only by its cutoff and by the date of its last map.
- The report includes all marks of a recovery, also those of updates and of lost joins.

## Test

`TestCustomerMapIsUndatedUntilAMergeHasItsDate`, `TestFirstEndIncludesTheMarksOfARecovery`, and the two scripts.

## Cost

Two fields of feature version 3. If a map that a restarted shard lacks is set before that shard returns and before the confirmation, the shard's epochs since its last map are partial by customer, also if the map is new. `TestMergeRetainsTheDateAndTheNamesOfACustomerMap` had expected complete ones, and now confirms before it sets its new map, as the manual says.

## Options that were rejected

A flag on the remaining schema, since a merge drops a schema that equals a lost one. Exempting the first epoch of the sender's last map, which would have kept that test as it was: a map that the sender has missed can have replaced its last one from the same epoch.
