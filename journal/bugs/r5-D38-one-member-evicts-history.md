# D38, J15: one member's setting or disk deleted history on all members

**Found by** the review of the documented limits.

**How it showed.** With the least `history_bytes` on one of three members, all three lost their minutes. A nearly full disk of one member did the same, through the default limit. Sample rows followed the same number.

**Cause.** `combineSpaces` evicted by the smallest limit. Only billing data followed the majority.

**Fix.** Minutes, hours and sample rows are deleted only beyond the limit or the room of a majority. New data is coarsened for the budget of a majority too. A smaller setting counts only as far as that member's disk needs: it is raised to 60% of its room. The members store the same tables, so a disk that is really smaller must still coarsen them for all, or fill.

**Tests.** `TestBudgetOfOneMemberEvictsNothing`, `TestBudgetOfAMajorityEvictsMinutesOnEveryMember`, `TestHistoryBudgetFollowsSettingsAndDisks`. The first two replace a test that asserted the old behaviour.

**Cost.** That one member can exceed its setting, and exits if its disk fills. The shard goes on without it.
