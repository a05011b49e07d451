# operator-1, leads-4: a recovery, or many backups, ended the archive

**Found by** the testers of the operator's tools and of the leads, on real processes with offset clocks.

**Symptom.** After any recovery of shard 0, a 31-day-old hour failed with "no edge was enrolled". So it did after 262,144 backups.

**Cause.** `compactChanges` kept a change for the archive while its version was within 262,144 of the catalog's. A version is no count: an activation raises it to a time in microseconds, and each backup raises it for its audit entry.

**Fix.** From the shard's feature version 5, the store counts the changes that add dated records, and writes that count into each change. The limit applies to the count. A recovery raises each copy to version 5 before its activation. The activation of shard 0 also needs version 5 on every intact shard, and states it in its change, so that no shard of version 4 can copy it even if an old coordinator drives it.

**Tests.** `TestRecoveryRetainsTheRosterOfTheArchive`, `TestOnlyDatedRecordsCountAgainstTheArchive`, and a case of `TestPlanRefusesWhatCouldForkTheCatalog`.

**Cost.** One key and a few bytes for each change. Shard 0 cannot be activated while another shard's upgrade is unfinished. Changes from before the upgrade all have the count 0, so a fleet at the limit holds up to twice as many for a while. Audit-only changes now stay for 13 months, as their audit entries do. What an earlier recovery has pruned stays lost.

**Rejected.** Subtracting the gaps of the recoveries from the versions fixes only the first bug. Counting the stored keys at each compaction takes a scan of up to millions.
