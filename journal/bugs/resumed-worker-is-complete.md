# The epoch in which a hung worker resumed was complete

An embedded loop with 10,000 packets an epoch hung for 25 s on a real cluster. The two whole epochs were degraded. The next one was complete with 7,600 packets, since it had a call.

The edge knew that the worker had hung up to that epoch's start, and a call's time within an epoch is not recorded. That epoch is now degraded too, with the same bound. The cost is one more partial epoch after a hang. The epoch in which a hang begins stays a documented limit: nothing tells it from an idle loop.

Test: `TestEpochInWhichAHungWorkerResumesIsDegraded`. `TestWorkerThatNeverCallsDegradesTheEdgeUntilItDoes` now expects the mark in the epoch of the first call too.
