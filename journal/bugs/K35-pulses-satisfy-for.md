# K35: pulses satisfied `for`, and a thin burst fires nothing

**Known** from the manual. With `window: 1s` and `for: 5s`, a pulse of 2 s in each epoch fired once three epochs' means were over the threshold.

**Cause.** Consecutive epochs always counted, since a window has only a lower bound and cannot show by itself that the key was under the threshold.

**Fix.** The epoch's count limits what the windows can have missed. If that could fill under half of what they lack of the limit, the epoch has a break, and begins a new run. The first idea compared the quietest window with the mean of the unreported traffic. On paper that suppresses a steady flood whose reports flicker near the threshold, so the epoch must also have a proved window, and the deficits of all its windows are summed.

**Tests.** `TestPulsesDoNotSatisfyFor`, `TestFloodJustOverTheThresholdSatisfiesFor`.

**Second pass.** A `for` above a minute counted no windows, so pulses still satisfied it. It now has the query of a `for` of one minute, whose windows only show the breaks (`TestPulsesDoNotSatisfyForAboveAMinute`). The edges report such a rule's rises for up to a minute, as for a shorter one.

**Open.** A short burst fires nothing if it is spread over edges with much ordinary traffic (`TestKnownBugSpreadBurstFiresNothing`), or needs that of other edges (`TestKnownBugBurstThatNeedsTheTrafficOfOtherEdgesFiresNothing`). An edge cannot tell its part of such a burst from noise in time, or has no part in it.

I tried edges without a baseline, which report every key over 1/32 of the threshold all the time. Both bursts then fire. But one calm key on four edges causes 4,600 reports in two minutes, in place of none. The leader's 65,536 slots for a rule hold 80 s of only 82 such keys, and the reports would displace the rises that are retained for an outage. That loses other alerts, and still misses a burst over more edges, so it was not kept. Sending each epoch's table by slot would find every burst at the boundary, but multiplies a table of 4 MB by up to 10.

The former expected failure, a rise from 0.95 to 1.12 times the threshold, fired nothing in that trial either: 400 samples cannot prove it. It could not have shown a fix, and was replaced.

The pulses over ordinary traffic are in [testfloods-2](testfloods-2-pulses-over-traffic.md).
