package alert

import (
	"math"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file lets an alert clear although no single epoch has enough samples to bound its key under the threshold.

// maxQuietEpochCount is the length of a QuietRun from which its rule has an error.
const maxQuietEpochCount = 6

// QuietRun is consecutive evaluated epochs in which a key's estimate and the uncounted rates were together under half of Alert.ClearBelow.
type QuietRun struct {
	LastEpoch  traffic.Epoch `json:"last_epoch"`
	EpochCount int           `json:"epoch_count"`
	// RateSum is the sum of those rates, and SquareSum that of the squared distances from the estimates to their upper bounds.
	RateSum   float64 `json:"rate_sum"`
	SquareSum float64 `json:"square_sum"`
}

// computeUpperBound bounds the key's mean rate. The epochs are sampled independently, so their margins add in quadrature.
func (r *QuietRun) computeUpperBound() float64 {
	return (r.RateSum + math.Sqrt(r.SquareSum)) / float64(r.EpochCount)
}

// updateQuietRun includes the rates of epoch, unless the run has them. uncounted is the rate of the loss and of the missing edges.
func (a *Alert) updateQuietRun(epoch traffic.Epoch, estimate, upper, uncounted float64) {
	var run QuietRun
	if a.Quiet != nil {
		run = *a.Quiet
	}
	switch {
	case a.CountsFlows(): // The means of successive epochs overlap.
	case estimate+uncounted >= a.ClearBelow/2 || epoch <= a.RiseEpoch || epoch != a.MissingRatesEpoch:
		a.Quiet = nil
	case epoch > run.LastEpoch:
		a.Quiet = &QuietRun{epoch, run.EpochCount + 1, run.RateSum + estimate + uncounted, run.SquareSum + (upper-estimate)*(upper-estimate)}
	}
}
