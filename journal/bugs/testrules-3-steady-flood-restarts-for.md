# testrules-3: a steady flood restarted a `for` above a minute

**Found by** the review of the last fixes to rules. It is a regression of the second pass at K35.

**Symptom.** With `window: 1s` and `for: 90s`, a constant flood of 1.2 to 1.3 times the threshold fired after 180 s in place of 110 s.

**Cause.** After a minute the edge raises the bucket's baseline, and with it the limit of its CUSUM test. The excess was still capped at twice the old limit, so the reports stopped for about a second. The leader compared the reports with the epoch's lower bound, which hid the traffic of that second, and took the gap for a break.

**Fix.** The edge raises the excess together with the baseline. The leader uses the epoch's estimate, which also covers older edges. Once a run has lasted a minute, it uses the upper bound.

The estimate alone was tried first. It failed for a spike of 8 s in a lasting flood, in one of three seeds: the edge then reports only the spike, whose noise can hide the rest of the epoch. The upper bound is not used from the start, since its width grows with a pulse, and large pulses would satisfy a short `for`.

**Tests.** `TestRiseContinuesWhenItsBaselineIsRaised`, `TestSteadyFloodOnOneEdgeDoesNotRestartFor`, `TestSpikeInASteadyFloodDoesNotRestartFor`, and [`steady_flood_restarts_for.py`](../process-tests.md). `TestPulsesAfterAMinuteOfFloodRestartFor` guards the other side.

**Cost.** After a minute of steady flood, a break that is within the bounds of its epoch no longer restarts `for`.
