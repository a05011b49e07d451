# A new host that reaches only the leader took up to 43 s to leave

- **Found by:** the review of the second round of fixes, as a lead. No leave failed.
- **How it showed:** with the followers' ingest ports blocked, hosts that had run for 3 s took 23 to 43 s to leave, of the 45 s allowed.
- **Cause:** such a host holds its summaries for `secondReadingTimeout`, 25 s, while it tries to read a second clock. Nothing woke the leader's link when that ended, so the summaries waited for the next seal or probe. A host that leaves seals nothing more.
- **Fix:** the link also wakes at that timeout.
- **Test:** `TestNewHostThatReachesOnlyTheLeaderLeavesAtTheSecondReadingTimeout`. Without the fix its leave is late, or fails after 45 s.
- **Cost:** one wake-up after an edge has found a leader. Such a leave still takes up to 25 s. A shorter timeout would let one wrong clock, which may be that of the edge's own machine, confirm the summaries before the edge has dialed the others twice.
