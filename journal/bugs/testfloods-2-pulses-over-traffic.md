# testfloods-2: pulses over a key's ordinary traffic satisfied `for`

**Found by** the review of the fix of testrules-3. Pulses of 4 s in 10 satisfied `for: 30s` after 80 s, if the key had 0.3 to 0.5 times the threshold between them. Release 2b44958 fires too, after 50 s.

**Cause.** Once the ordinary traffic was in its baseline, an edge reported only the pulses. The leader knew the rest only as a total, and had to allow that it filled the gaps.

**Fix.** Under a rule with `for`, an edge reports a key until the end of the epoch after its last rise. The windows between the pulses are then counted.

**Tried first.** The review suggested comparing the total's upper bound with the whole deficit, in place of the estimate with half of it. The table has the lowest ordinary traffic, in thresholds, at which any of three seeds fired in 22 epochs, for pulses of 4 s at 5 times the threshold and `for: 30s`.

| | One edge | Four edges |
| --- | --- | --- |
| Before | 0.5 | 0.3 |
| The whole deficit | 0.7 | 0.4 |
| Reports between the pulses | 0.7 | 0.7 |

The whole deficit also leaves no margin for the noise of the reports where the epoch's count is exact, so it was not kept. With both changes, 1,512 steady floods with and without a spike fired in the same numbers as before.

**Tests.** `TestPulsesOverOrdinaryTrafficDoNotSatisfyFor`, and [`pulses_over_traffic_satisfy_for.py`](../process-tests.md). `TestLastingFloodStopsReportingAfterItsHold` now allows for the longer reports.

**Cost.** Each rise under a rule with `window` and `for` is reported for 10 to 20 s longer. Edges of release 2b44958 behave as before.

**What remains.** No window proves a gap that is within its bounds of the threshold, or too short to stand out from the noise of the epoch's count, such as 2 s. Nor do the reports have the ordinary traffic of edges without a pulse, which would take the constant reports that [K35](K35-pulses-satisfy-for.md) rejects. Requiring proof of every window instead would miss steady floods just over the threshold. `TestKnownBugPulsesSatisfyForIfNoWindowProvesTheirGaps` shows it.
