# A second merge gave one customer's counts to another

ID: testmerge-2. Found by the review of the merges.

**How it showed.** A backup was taken between a restore and the merge that renumbered its customers. After a restore from that backup and another merge, an export was complete, and billed an idle customer.

**Cause.** A shard handed over its schemas only from the backup onward. The first merge, now a lost change, had altered earlier epochs. Those kept their former IDs, and the renumbered map named them.

**Fix.** If a lost change is itself a recovery or a merge, the shard hands over its schemas, contracts and undated updates from that change's first unconfirmed epoch. Changes since the restore still win only from the backup onward.

**What failed.** The first fix read only a lost merge's first unconfirmed epoch, although a merge now alters earlier ones. The review of the fix (testagain-1) got the same wrong bill with a third restore. The date of a lost merge's first schema now counts too (`third_merge_swaps_customers.py`, since deleted).

**Test.** `TestSecondMergeRenumbersTheEpochsOfItsBackup`, and `second_merge_swaps_customers.py` (since deleted).

**Cost.** A field `first_epoch` in the dates of the lost changes.
