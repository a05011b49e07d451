# K43: two browser tests had each failed once

**Found by** earlier runs of the test suite.

`TestBackRestoresTheScrollPosition` and `TestLiveUpdateWaitsForADrag` each passed 40 of 40 runs at a load average of 70 to 140. The first already waits until the charts have their size, since the browser shifts the position meanwhile. No cause was found and nothing was changed, so there is no expected failure.
