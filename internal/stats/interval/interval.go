// Package interval turns an unbiased estimate and its variance into a confidence
// interval. docs/internals/intervals.md derives it.
package interval

import "math"

// TailProbability is the nominal probability of a miss on each side. It is below
// the promised 2.5% because the variance is itself an estimate.
const TailProbability = 0.02

// Z is the standard normal quantile of 1 - TailProbability.
const Z = 2.0537489106318225

// The same two values for Scope.IsStrict.
const (
	strictTailProbability = 0.01
	strictZ               = 2.3263478740408408
)

// The same two values for Scope.MayBeReplaced. With TailProbability for the replacement, each side misses at most 2.5%.
const (
	replaceableTailProbability = 0.005
	// ReplaceableZ is the standard normal quantile of 1 - replaceableTailProbability.
	ReplaceableZ = 2.5758293035489004
)

// MinUnsampledRatio is the ratio of Scope.UnsampledWeight to Scope.Weight above which the upper bound is tighter.
const MinUnsampledRatio = 8

// The count sketch estimates a key as the mean of the middle three of its five rows.
const (
	// CountVarianceFactor is the variance of that mean over the variance of one row.
	CountVarianceFactor = 0.23
	// CountWeightFactor is its Scope.Weight over the weight of a sample in one row.
	CountWeightFactor = 0.5
)

// Estimate is an unbiased estimate of a count, with an estimate of its variance.
type Estimate struct{ Value, Variance float64 }

// Add returns the estimate of the sum of two counts whose errors are uncorrelated.
func (e Estimate) Add(other Estimate) Estimate {
	return Estimate{e.Value + other.Value, e.Variance + other.Variance}
}

func (e Estimate) subtractPart(part Estimate) Estimate {
	return Estimate{max(e.Value-part.Value, 0), max(e.Variance-part.Variance, 0)}
}

// Interval bounds a count.
type Interval struct{ Lower, Upper float64 }

// Scope holds the parameters that all keys share, for one set of edges, dimension
// and measure. The zero value is the empty set of edges.
type Scope struct {
	// Weight is the most that one random decision adds to an estimate, on any edge of
	// the scope. It is 0 if every count is exact.
	Weight float64
	// UnsampledWeight replaces Weight for the edges that are known to have sampled none of
	// the key's packets. Only a watched key has one.
	UnsampledWeight float64
	// UnlistedWeight is Weight for only the edges that rounded the key coarsely because their key list lacks it.
	UnlistedWeight float64
	// IsVarianceOverstated is set if a watched key's variance can be far above the true one.
	// The bound that UnsampledWeight allows would then be too low.
	IsVarianceOverstated bool
	// Loss is the counted loss, all of which may have belonged to any one key.
	Loss Estimate
	// Undecided is a part of Loss that only the customers of shared addresses can own. It may be understated.
	Undecided Estimate
	// Reassigned is another part of Loss, which only the customers can own whose addresses a map has changed that an edge got late.
	Reassigned Estimate
	// CutOff is another part of Loss: counted packets whose copies lack a field that is read. It may be understated.
	CutOff Estimate
	// Excess bounds what was counted and was not on the wire, all of which may have belonged to any one key.
	Excess float64
	// SplitLoss and SplitExcess are the parts of Loss and Excess from source prefixes that span several geolocation records.
	SplitLoss   Estimate
	SplitExcess float64
	// Collision bounds the error that other keys add to an estimate from a count sketch.
	Collision float64
	// Total is the sum over all keys. With Loss, it limits every bound.
	Total float64
	// IsTotalInexact forbids the use of Total as a limit.
	IsTotalInexact bool
	// IsStrict halves the probability of a miss, for intervals that are 13% wider.
	IsStrict bool
	// MayBeReplaced gives intervals that are 25% wider, so that a choice by any rule between such
	// an interval and an ordinary one still holds the count 95% of the time.
	MayBeReplaced bool
}

// IsUnlisted reports whether coarse rounding sets Weight, so that the edges' samples give a narrower interval.
func (s Scope) IsUnlisted() bool { return s.UnlistedWeight > 0 && s.UnlistedWeight >= s.Weight }

func (s Scope) getLevel() (tailProbability, z float64) {
	if s.MayBeReplaced {
		return replaceableTailProbability, ReplaceableZ
	}
	if s.IsStrict {
		return strictTailProbability, strictZ
	}
	return TailProbability, Z
}

// Add returns the parameters of the union of two disjoint sets of edges or epochs.
func (s Scope) Add(other Scope) Scope {
	return Scope{
		Weight:               max(s.Weight, other.Weight),
		UnsampledWeight:      max(s.UnsampledWeight, other.UnsampledWeight),
		UnlistedWeight:       max(s.UnlistedWeight, other.UnlistedWeight),
		IsVarianceOverstated: s.IsVarianceOverstated || other.IsVarianceOverstated,
		Loss:                 s.Loss.Add(other.Loss),
		Undecided:            s.Undecided.Add(other.Undecided),
		Reassigned:           s.Reassigned.Add(other.Reassigned),
		CutOff:               s.CutOff.Add(other.CutOff),
		Excess:               s.Excess + other.Excess,
		SplitLoss:            s.SplitLoss.Add(other.SplitLoss),
		SplitExcess:          s.SplitExcess + other.SplitExcess,
		Collision:            s.Collision + other.Collision,
		Total:                s.Total + other.Total,
		IsTotalInexact:       s.IsTotalInexact || other.IsTotalInexact,
	}
}

// ExcludeUndecided returns the parameters of a key that can own no part of Undecided.
func (s Scope) ExcludeUndecided() Scope {
	s.Loss, s.Undecided = s.Loss.subtractPart(s.Undecided), Estimate{}
	return s
}

// ExcludeReassigned returns the parameters of a key that can own no part of Reassigned.
func (s Scope) ExcludeReassigned() Scope {
	s.Loss, s.Reassigned = s.Loss.subtractPart(s.Reassigned), Estimate{}
	return s
}

// LimitCutOff returns the parameters of a key that can own only those packets of CutOff that another key of the
// same table has counted. holder is that key's estimate, and holderScope its parameters.
func (s Scope) LimitCutOff(holder Estimate, holderScope Scope) Scope {
	if holder.Value = max(holder.Value, 0); holder.Value >= s.CutOff.Value {
		return s
	}
	s.Loss, s.CutOff = s.Loss.subtractPart(s.CutOff).Add(holder), holder
	s.Weight = max(s.Weight, holderScope.Weight, holderScope.UnsampledWeight)
	s.Collision += holderScope.Collision
	return s
}

// ExcludeSplit returns the parameters under which a split prefix belongs to the record that has most of its addresses.
func (s Scope) ExcludeSplit() Scope {
	s.Loss, s.SplitLoss = s.Loss.subtractPart(s.SplitLoss), Estimate{}
	s.Excess, s.SplitExcess = max(s.Excess-s.SplitExcess, 0), 0
	return s
}

// Bound returns the interval of a key that was chosen without looking at the data:
// the gamma interval of Fay and Feuer for a weighted sum of Poisson counts.
func (s Scope) Bound(estimate Estimate) Interval {
	_, z := s.getLevel()
	return s.applyTotals(Interval{s.computeLowerBound(estimate, z), s.ComputeUpperBound(estimate)}, estimate)
}

// BoundAt returns the interval that misses with probability tailProbability on each side.
func (s Scope) BoundAt(estimate Estimate, tailProbability float64) Interval {
	z := computeScore(tailProbability)
	return s.applyTotals(Interval{s.computeLowerBound(estimate, z), s.computeGammaUpperBound(estimate, z)}, estimate)
}

// computeScore returns the standard normal quantile of 1 - tailProbability.
func computeScore(tailProbability float64) float64 {
	const minTailProbability = 1e-16 // math.Erfcinv has no resolution below it.
	return math.Sqrt2 * math.Erfcinv(2*max(tailProbability, minTailProbability))
}

// applyTotals limits the bounds of a count to Total, and lowers the lower one by Excess.
func (s Scope) applyTotals(bounds Interval, estimate Estimate) Interval {
	return Interval{s.limitLower(bounds.Lower), s.limitUpper(bounds.Upper, estimate)}
}

func (s *Scope) limitLower(lower float64) float64 {
	if !s.IsTotalInexact {
		lower = min(lower, s.Total+s.Loss.Value)
	}
	return max(lower-s.Excess, 0)
}

func (s *Scope) limitUpper(upper float64, estimate Estimate) float64 {
	if s.IsTotalInexact {
		return upper
	}
	return max(min(upper, s.Total+s.Loss.Value), estimate.Value)
}

// ComputeUpperBound returns the upper bound before Total limits it. It is the wider side
// of the interval, so the allocator plans with it.
func (s *Scope) ComputeUpperBound(estimate Estimate) float64 {
	_, z := s.getLevel()
	upper := s.computeGammaUpperBound(estimate, z)
	if s.Collision == 0 && s.UnsampledWeight > MinUnsampledRatio*s.Weight && s.Loss.Value == 0 && z == Z && !s.IsVarianceOverstated {
		return min(upper, estimate.Value+computeUnsampledMargin(s.UnsampledWeight, math.Sqrt(estimate.Variance)))
	}
	return upper
}

func (s *Scope) computeGammaUpperBound(estimate Estimate, z float64) float64 {
	weight := max(s.Weight, s.UnsampledWeight)
	highest := estimate.Add(s.Loss).Add(Estimate{Variance: weight * weight})
	highest.Value += computeExtraMean(weight, math.Sqrt(highest.Variance))
	upper := computeGammaQuantile(highest, z)
	if s.Collision > 0 {
		return highest.Value + math.Hypot(upper-highest.Value, s.Collision*z/Z)
	}
	return upper
}

// computeUnsampledMargin bounds the error of an estimate whose samples all have a much lower weight
// than the edges that sampled nothing. To miss, those edges must hide h packets, with probability
// exp(-h/weight), and the estimate's own error must not offset them. The parabola keeps the largest
// product of the two probabilities near 3% (journal/allocation-watches.md).
func computeUnsampledMargin(weight, deviation float64) float64 {
	distance := deviation/weight - 0.9
	return weight * (2.8 + 1.3*distance*distance)
}

// BoundSelected returns the interval of one of the rowCount largest estimates among
// keys whose counts sum to at most total. Up to total/x keys have a count near x, so
// a lower bound x is tested at TailProbability * min(1, rowCount*x/total).
func (s Scope) BoundSelected(estimate Estimate, rowCount int, total float64) Interval {
	const maxIterationCount = 20
	bounds := s.Bound(estimate)
	tailProbability, _ := s.getLevel()
	lower := 0.0
	for range maxIterationCount {
		share := float64(rowCount) * max(lower, 1) / total
		if share >= 1 {
			return bounds
		}
		next := s.computeLowerBound(estimate, computeScore(tailProbability*share))
		if next < lower+0.01 {
			break
		}
		lower = next
	}
	bounds.Lower = min(bounds.Lower, max(lower-s.Excess, 0))
	return bounds
}

func (s *Scope) computeLowerBound(estimate Estimate, z float64) float64 {
	return max(estimate.Value-math.Hypot(estimate.Value-computeGammaQuantile(estimate, -z), s.Collision*z/Z), 0)
}

// MeetsTarget reports whether both bounds are within relativeError of estimate, or,
// if estimate is below floor, within the floor's absolute error.
func (i Interval) MeetsTarget(estimate, floor, relativeError float64) bool {
	return max(i.Upper-estimate, estimate-i.Lower) <= relativeError*max(estimate, floor)
}

// computeExtraMean returns what an upper bound adds to an estimate for packets that no edge
// reported. It is one weight, as Fay and Feuer have it, up to a deviation of two weights. Beyond
// that, such packets are a second-order term (journal/interval-formula.md).
func computeExtraMean(weight, deviation float64) float64 {
	if deviation <= 2*weight {
		return weight
	}
	return 2 * weight * weight / deviation
}

// computeGammaQuantile returns the quantile, at the normal score z, of the gamma
// distribution that has the given mean and variance (Wilson and Hilferty).
func computeGammaQuantile(moments Estimate, z float64) float64 {
	if moments.Value <= 0 {
		return 0
	}
	// Beyond a shape of 1 the approximation stops growing with the variance, so the deviation takes over.
	scale := moments.Value
	if z > 0 {
		scale = max(scale, math.Sqrt(moments.Variance))
	}
	spread := math.Sqrt(moments.Variance) / (3 * scale)
	root := max(1-spread*spread+z*spread, 0)
	return scale * root * root * root
}
