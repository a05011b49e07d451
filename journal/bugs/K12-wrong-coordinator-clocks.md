# K12, K13, testcore-2, testcore-5: dates from wrong clocks and from ages

**Found by** the fault checks (K12, K13), reproduced by the review of the known bugs, and by the review of the core (the others).

**Symptoms.** All gave complete, short answers.
- K12: a stopped member's last reading and one running clock were 50 s ahead, and an enrollment was dated five epochs late.
- K13: with two clocks an hour ahead, a host was left out until they were corrected. With two behind and the third member down, a removal was backdated.
- testcore-2: `--as-of now` used the clock of the one coordinator that took the call.
- testcore-5: repeating `--since 40s`, as its error asked, moved the start later.

**Cause.** The median of the clocks dated starts, a removal read only the members that were up, and each request resolved its age anew on one machine.

**Fix.** An uncertain start is dated early and an uncertain end late.
- An enrollment uses the earliest fresh clock, but not one before the epoch after the shard's newest summary.
- A join uses the host's epoch if its age confirms that on any member's clock.
- A removal also counts the last reading of a member that is down, if that leads by over an epoch. A leave that the coordinator dates uses the latest clock.
- An age counts back from the shard's clock, and cannot move a corrected start later. The error names the time.

The first version bounded an enrollment by the newest summary's own epoch. One slow clock then dated it an epoch early, which `TestLeaderWithWrongClockIsOutvoted` showed. To send the client's time with a removal would not help: the correction of future dates would undo it by the same wrong clocks.

**Tests.** `TestTwoWrongClocksDateNoEnrollmentLateAndNoRemovalEarly`, `TestOneRightClockConfirmsTheEpochOfAHost` and `TestAgeCountsBackFromTheShardClockOnce`.

**Cost.** An enrollment polls the members, which takes 0.5 s while one is down. One wrong clock can make an edge missing earlier or longer, until an operator corrects its dates.

**What remains.** If every clock that the shard has read is wrong, nothing shows it. A first shard that has never had a summary dates an enrollment by the median.
`TestKnownBugEnrollmentIsLateIfEveryClockIsAhead` and `TestKnownBugRemovalIsEarlyIfEveryClockIsBehind` show both directions.

Two further witnesses were considered and not built. The shard's newest summary cannot tell a clock that is ahead from an outage or an idle fleet. The client's clock could date an enrollment earlier, but one wrong workstation would then misdate enrollments in a cluster whose clocks all agree, and it does not help a removal.
