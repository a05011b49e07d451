# guards-2 and guards-5: extreme thresholds hung edges, or stopped all rules

**Found by** the review of the guards. `above: 1e-322` made each edge spin, and `1e200` made every step fail to encode a NaN.

**Cause.** The quanta follow the threshold. One underflowed to 0, which the edge doubled without end. The square of the other overflowed.

**Fix.** A threshold is from 1e-6 to 1e30, and a stored one is limited to that when it is read. An edge's quantum grows to at least 1, in case its coordinator is of the previous release.

**Tests.** `TestValidateNamesTheCause`, `TestStoredThresholdsAreLimited`, `TestQuantumOfZeroEndsItsRounding`. **Cost.** None.
