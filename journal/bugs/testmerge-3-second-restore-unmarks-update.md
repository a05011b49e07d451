# A second restore erased the mark of a repeated update

ID: testmerge-3. Found by the review of the merges.

**How it showed.** After a restore of every shard, a repeated `fleet update` left two regions partial since the backup. The first shard was then restored again from that backup, and merged the other shard's changes. Those epochs became complete, with the edge in its former region.

**Cause.** A merge took the records of the lost branch, and not its undated updates. The date of the repetition passed for the true one.

**Fix.** The lost changes include their undated updates, and the merge adds them.

**Test.** `TestMergeRetainsTheUndatedUpdatesOfAnEarlierRecovery`, and `second_restore_unmarks_update.py` (since deleted).

**Cost.** A field `undated_updates` in `merged_dates`.
