package coverage

// ShareSum adds the coverage of consecutive steps, so that each weighs by its edge-epochs and its traffic. The zero value has no step.
type ShareSum struct {
	expectedCount, coveredCount  float64
	estimatedTotal, missingTotal float64
}

// AddStep adds a step of expectedCount edge-epochs and an estimated total, of which it has counted
// coveredCount and trafficShare. Without a share of traffic, it counts as covering no edge-epoch.
func (s *ShareSum) AddStep(expectedCount, coveredCount int, estimatedTotal, trafficShare float64) {
	s.expectedCount += float64(expectedCount)
	if trafficShare > 0 {
		s.coveredCount += float64(coveredCount)
	}
	s.estimatedTotal += estimatedTotal
	s.missingTotal += estimatedTotal * (1 - trafficShare)
}

// ComputeShare returns the lower of the covered shares of the edge-epochs and of the traffic.
func (s *ShareSum) ComputeShare() float64 {
	return min(s.coveredCount/max(s.expectedCount, 1), 1-s.missingTotal/max(s.estimatedTotal, 1))
}
