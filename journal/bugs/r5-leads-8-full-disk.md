# leads-8 (K43): a leader that lacked the CPU for history filled its disk and exited

**Found by** the tester of other areas' leads, with a CPU quota and a disk of 200 MB.

**Cause.** Retention keeps every summary that history has not recorded, and nothing limited live summaries by the free space.

**Fix.** Members report their free space. Once a majority is nearly full, the leader answers summaries and bundles with a retry, and grants no backfill, in three stages (`store/pressure.go`). Edges spool them.

- The first stage counts only the epochs *before* a summary's. History and retention can delete those without it, so the wait always ends, and an epoch is not cut in the middle of its burst.
- Its threshold is 5%: below the 10% that the default budget leaves, so that a full history defers nothing, and above the 2% at which minutes and hours would be evicted to make room for the backlog.
- The leader's own disk would have been simpler to read. But one full disk would then stop a shard that can go on without that member.

**Wrong at first.** The first version decoded a summary and refused it at once. Each edge then sent it again every 0.4 s, and under the quota history recorded nothing for three minutes. The refusal now precedes the decoding, and is sent only after the next measurement of the disks.

**Tests.** `TestShardWithFullDisksDefersSummariesAndLosesNone`, `TestEachDiskPressureDefersMoreSummaries`, `TestDiskPressureIsThatOfAMajority`.

**Cost.** Live answers are partial while summaries are deferred. An overload that lasts longer than the edges' spools still loses epochs, which are then named as missing.

**The rest has no fix.** While summaries arrive faster than the shard can store or record them, the backlog grows without limit, and both its disk and the edges' spools are finite. A longer spool only moves the time of the loss. Rounding history further saves at most a third of the work. `status` now shows the deferral, which leaves the operator that day. No test shows the loss. One did so by stopping the shard for that day, and was deleted when a stopped shard began to take three days of summaries.
