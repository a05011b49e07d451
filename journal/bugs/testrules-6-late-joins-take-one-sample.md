# testrules-6: hosts that joined in an epoch's last second took one sample in the next epoch

The review of the fix of [testtools-7](testtools-7-joins-have-no-budget.md) found it; release 2b44958 has it too. Under a fixed budget of 50,000, one host joined an empty fleet at 9.6 s and nine at 18.9 s, each with 500,000 packets/s. The nine had weights of 5,000,000 in the next epoch. A complete answer estimated a tenth of the truth, with an upper bound of 40 times it.

**Cause.** An allowance is an edge's planned samples plus a share of the unused budget. A joining host's planned load is 0, and the first host had the whole budget, so the allowance was 1. The hosts' hints got no answer before the boundary, and they kept to it.

**Fix.** A joining host whose weight the budget limits gets at least the built-in plan's allowance, within an equal share of the budget. The fleet's solution reserves that, so the other edges' next plans make room. The weights are now 22 and nine of 1,000, and the bounds ±9%.

**Tests.** `TestJoinsIntoASpentBudgetGetAnAllowance` (one and two shards), [`late_join_takes_one_sample.py`](../process-tests.md), and [`cold_start_offsets.py 9.6 18.9`](../process-tests.md) for the budget.

**Cost.** The limits between shards have one more field. Under a spent budget, the other edges yield up to 3,000 samples/s for each such host until it reports a load. Plans without a declared start reserve nothing. A late host with more load than its allowance covers still samples coarsely for that epoch.

**Rejected.** Raising the allowance without a reservation takes 53,518 samples/s of 50,000 in the test. Letting the edge follow its first plan's weight while its hint is unanswered would let a host above its assumed load pass a fixed budget for a whole epoch.

**testfloods-3.** The next review showed that hosts which stopped before their first summary kept their reservation for good, so running edges missed the fleet target at 15% of a fixed budget. A host now keeps it only while it has reported within three epochs (`TestHostsThatStopBeforeTheirFirstSummaryReleaseTheBudget`). If it returns later, its first plan lacks the start weight until its hint is answered.
