# A merge from a shard of release 2b44958 dropped a rotation and a peak rate

Found by reading, and reproduced in the test cluster with a request in that release's form.

**How it showed.** An edge had changed both after the backup and after the restore. The merge left it with the backup's token, which a lost `fleet rotate` had revoked, or with the backup's peak rate.

**Cause.** The fixes of [the rotation](testrecovery-4-merge-drops-rotation.md) and of [the rate](lead-merge-drops-peak-rate.md) have the returning shard send the values that it has replaced. That release sends none.

**Fix.** The first shard then reads them from its own changes up to the backup. It never takes a token that those changes have already replaced, which a sender can have after two restores.

**Test.** `TestMergeFromAnEarlierReleaseRepeatsRotationsAndPeakRates`.

**Cost.** One more read of the stored changes in such a merge.

**What stays.** Such a merge does not repeat the lost region of an edge that has changed since the restore, and `fleet list` shows that. The same comparison would find it, but before feature version 3 it could apply only from the merge, and nothing would mark the epochs before. The operator's repetition after the upgrade does mark them. An edge that was enrolled after the backup has no earlier values, so its repeated enrollment takes precedence.
