# testledger-11: `changes` gave steady keys a trend

- **Found by:** the review of the bookkeeping, as a lead: 19 of 326 stated trends were wrong, all near their bounds.
- **How it showed:** the manual promises a trend only if sampling cannot explain it. With 100 sampled keys of equal size, of which one rose, 196 of 200 answers gave a trend to a steady key.
- **Cause:** a trend followed from the row's own bounds, which may miss in 4% of the rows. The bounds were right, but the rows that get a trend are the ones that miss.
- **Fix:** the trends of an answer share one tail probability. Ranked keys divide it by their shares of the traffic, and named keys equally. The bounds are unchanged.
- **Test:** `TestSamplingGivesFewAnswersAFalseTrend`.

| Answers of 200 with a false trend | Before | After |
| --- | --- | --- |
| 100 rows | 196 | 6 |
| 10 rows | 65 | 6 |
| 20 named keys | 120 | 4 |

- **Cost:** a row whose bounds just exclude 0 can be `unclear`. In the cases of `TestChangesCoverTheTrueDifferences`, 981 rows keep a trend, of 1,000.
- **Limit:** up to 4% of the answers about steady keys still have a trend. No test on samples reaches 0. In a shorter rerun of the review's load with seed 9006, none of 87 trends was false, against 10 of 85.

## The false trends of later records

Later runs of that load counted 17 false trends among 459, and 1.3 to 1.5% of bounds that missed. Both are within the stated confidence.

The promise is about answers: at most 5% have any false trend. The share of the stated trends has no such limit, since on steady traffic every trend is false. Two more runs of 420 s, with 13 times the share of `changes`, gave:

| Load | Complete answers with sampled rows | False trends | All trends | Rows of `changes` that missed |
| --- | --- | --- | --- | --- |
| Steady | 3,051 | 44, so at most 1.4% of the answers | 44 | 203 of 12,982 |
| Faults, moves and hosts | 653 | 2 | 349 | 29 of 2,694 |

All 46 were for keys whose difference was 1.0 to 2.1 times the half-width of their bounds. One chance deviation often appears in several answers: three of the four in one earlier record were the same 3,190 packets, read by three dimensions.

Bounds may miss in 5% of the rows. In the eight earlier runs, the highest share of any kind of complete answer was 2.7%, in pulled rankings of bytes (11 of 402).
