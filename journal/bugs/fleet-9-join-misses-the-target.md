# fleet-9: every epoch in which a host joined missed the fleet's target

The review of the control plane found it. A host with 100 packets/s and `no_earlier_traffic` sampled its first epoch at 1 in 1,020. Bounds use a scope's largest weight, so 100 of the fleet's 102 keys missed their target, at 3% of the budget and with no `UNMET`.

**Cause.** An edge that has not measured its load assumes 3 M packets/s within the built-in allowance. A declared start makes that epoch count.

**Fix.** A declared start is a measurement: the load is 0. The edge hints that, and waits for its plan as it does for its configuration. This needs no new message, so it works with coordinators of the previous release. The planner answers a first hint of 0 at its next step.

An idle edge gets the finest weight that its edge budget allows, 3 by default. For a host that is about to take traffic, that would spend up to 1 M samples/s. So until its first summary, such an edge gets the largest weight that meets the targets.

**Tests.** `TestDeclaredStartCountsAtAPlannedRate`, `TestStartingEdgeGetsTheLargestWeightThatMeetsTheTargets`. `TestEdgeFollowsEnrolledPeakPacketRate` now gives its planner a summary, since an edge with only hints of 0 counts as starting.

The other first rate changed the random draws of `TestPulledSeriesHoldsItsBoundsWhenSamplesAreThinned`, and its bias of bytes went to 0.236 for a limit of 0.2. Over 80 seeds that bias has a standard deviation of 0.08 and a mean of 0.02, and the test's seed gives the largest. The test now averages four seeds, that one included, under a limit of 0.15.

**Cost.** On the seed 400001 at 4,000 edges, with all of the allocator's fixes, `steady` is identical in every epoch, at 30.7 M samples and 14.7 MB. `clients` has 0.01% fewer of both in its first two epochs, and is identical afterwards, at 24.0 M and 5.2 MB. A host reports ready about 0.25 s later. In the first 1 to 3 s of an epoch, when the planner pauses, it waits for that pause. The limit of 5 s stands. A host that gets no plan in 4.5 s counts at the built-in rate, as before.

**Rejected by reasoning.** Following the provisional plan without the assumed load: that plan can come from a leader that knows no loads at all.
