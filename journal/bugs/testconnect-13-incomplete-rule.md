# testconnect-13: rules that matched 70% to 85% of the rise were `attack` (partly fixed)

**Found by** the review of the connectors, for 6 and 8 of 9 victims whose traffic doubled together. The bounds held, and most summaries said that the 95% was unproved.

**Cause.** Any estimate passed if its upper bound was 100%, which with few samples it nearly always is.

**Fix.** The rule must also match 90% of the rise in all samples. The table has the rules in 100 seeds of a doubling, with 800 current and 400 earlier samples, and in brackets with 280 and 140.

| True share | No limit | 85% | 90% | 93% |
| --- | --- | --- | --- | --- |
| 70% | 20 (15) | 2 (7) | 0 (3) | 0 (2) |
| 80% | 57 (52) | 15 (32) | 7 (22) | 4 (19) |
| 85% | 66 (66) | 36 (37) | 12 (23) | 5 (14) |
| 100% | 95 (98) | 95 (92) | 92 (81) | 89 (70) |

**Test.** `TestFewSamplesRarelyGiveARuleThatMissesAQuarterOfTheRise`.

**Cost.** The last row: with few samples, more complete rules are withheld. With 4,000 samples, the counts of `-seeds 100` are unchanged.

**Second pass.** No limit separates the rows, since their estimates overlap. But much of that noise was the draw's own: each period has a Poisson number of samples, so the ordinary traffic seemed to rise or fall by 5%. The edges already report totals from all their samples, and `CalibrateWeights` now scales the weights to those. No limit changed.

The table has the rules in 100 seeds of a doubling from 10,000 packets/s, with three baselines, before and after. A shared draw has nine alerts.

| True share | 1 in 10, shared | 1 in 10, alone | 1 in 100, shared | 1 in 100, alone |
| --- | --- | --- | --- | --- |
| 70% | 1, 0 | 0, 0 | 2, 0 | 0, 0 |
| 80% | 15, 0 | 0, 0 | 25, 7 | 3, 3 |
| 85% | 46, 14 | 4, 0 | 37, 24 | 24, 24 |
| 90% | 78, 65 | 60, 54 | 79, 71 | 79, 79 |
| 100% | 97, 99 | 100, 100 | 98, 100 | 100, 100 |

The test is `TestSharedDrawGivesRulesOnlyToCompleteFloods`. The cost is two passes over the samples of a draw. With `-seeds 100`, noise now withholds 19 of 1,300 rules at a doubling, not 28, and that run passes.

Giving the searched part exactly 40% of the samples was tried too. It left the table as it is and withheld 16 rules, which is within chance, so it was not kept.

**Open.** The last column is the edges' own sampling: with 1,000 earlier samples the share has a standard deviation of 5 points, which no draw reduces. Requiring a lower bound of 95% would withhold nearly every rule of a doubling. Averaging the three baselines was rejected on paper, since traffic changes in two minutes by more than it would gain. `TestKnownBugFewSamplesGiveARuleThatMissesASeventhOfTheRise` and [`alert_leads.py share`](../process-tests.md) show it.
