package allocator

const (
	// reserveLoadFactor is the ratio of the expected load to the hour's median from which the fleet is in a surge.
	reserveLoadFactor = 1.25
	// maxReserveShare limits the watches' samples at the high forecast, relative to the budget without them.
	maxReserveShare = 0.5
)

// needsWatchReserve reports whether a surge or a flood has spent a budget that follows the load. The envelope
// then holds a second surge on top of the first, for which fitBudget would give up every watch.
func (s *solution) needsWatchReserve() bool {
	isSurge := s.limits.Load.Expected > reserveLoadFactor*s.limits.Envelope.median || s.limits.Uplink.Usage.FloodedCount > 0
	return len(s.watches) > 0 && isSurge && s.fleetContract.Budgets.FollowsLoad() && !s.shards[0].IsAssumed
}

// reserveWatches fits the targets into the budget without the watches, and then raises the budget by what the watches
// add to the costliest case. The watches change no other weight.
func (s *solution) reserveWatches() {
	watches := s.watches
	s.watches = nil
	s.fitBudget()
	s.watches, s.limits.HasWatchReserve = watches, true
	s.applyLimits()
	maxWork := s.computeWork().cases[caseHigh] + maxReserveShare*s.limits.Budget
	s.solveWatches()
	s.admitWatches(func() float64 {
		s.applyLimits()
		return maxWork - s.computeWork().cases[caseHigh]
	})
	s.applyLimits()
	w := s.computeWork()
	s.setBudget(max(s.limits.Budget, w.computeMaxWork()))
}

func (s *solution) setBudget(sampleCount float64) {
	s.limits.Budget = sampleCount
	for index := range s.caseBudgets {
		s.caseBudgets[index] = sampleCount
	}
}
