package signature

import (
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// searchShare of the samples choose the terms. The others measure them, so the choice does not bias the bounds.
	searchShare = 0.4
	// minSampleCount is the fewest current samples that are searched.
	minSampleCount = 100
	// minVectorShare is the share of the rise that named vectors must be proved to have.
	minVectorShare = 0.5
	// minPooledShare is what a rule must match of the rise in all samples. Those that chose it only flatter it, so they may refuse it.
	minPooledShare = 0.9
	// The samples that lack fields are left out if they stand for less than this share of the packets.
	negligibleShare = 0.02
	// minPairedShare of the current packets must be on edges that have a baseline, for it to be used.
	minPairedShare = 0.5
)

// Input is the traffic of one alert.
type Input struct {
	Direction traffic.Direction
	// Measure is that of the rise.
	Measure traffic.Measure
	// Filter is met by every current sample, and becomes a part of every term. It has no customer. The baselines must
	// not be limited to its packet_length, since a frame of another length can have the same IP length.
	Filter traffic.Filter
	// Destinations, unless nil, are the ascending and disjoint prefixes of dst_addr to which the terms are confined.
	Destinations []traffic.ValueRange
	Current      Traffic
	// Baselines are tried in order, since an earlier part of the attack can be in any of them.
	Baselines []Baseline
}

// Traffic is the samples of one period.
type Traffic struct {
	draw.Period
	Samples   []draw.Sample
	MaxWeight float64
	IsPartial bool
}

// Baseline is traffic from before the rise.
type Baseline struct {
	Traffic
	// Reference is the packets of the service that a rule protects, whether or not they meet the Filter.
	Reference interval.Count
	// AbsenceBit is set in the draw.Sample.AbsenceMask of the edges that lack this baseline.
	AbsenceBit uint32
	// IsDegraded is as in draw.Result. IsAdjacent is set if the baseline directly precedes the alert, so that it often has the attack's start.
	IsDegraded, IsAdjacent bool
	// IsRecent is set if an attack that began shortly before its alert can fill the baseline, so that it cannot prove NoRise.
	IsRecent bool
}

// Find returns the most informative signature that any baseline gives. It has a rule only if no other baseline contradicts that.
func Find(input Input, random *rand.Rand) Signature {
	best := searchBaselines(input, random)
	if best.Verdict != Attack && input.lacksIPLengths() {
		best = searchFrameLengths(input, best, random)
	}
	if best.lacksOldestBaseline = best.lacksOldestBaseline && best.Verdict == Attack; best.lacksOldestBaseline {
		best.Verdict = Inconclusive
	}
	if best.Verdict == Attack && best.mayDropService {
		best.Verdict = Unproved
	}
	best.Terms = append([]Term{}, best.Terms...)
	best.Summary = best.buildSummary()
	return best
}

func searchBaselines(input Input, random *rand.Rand) Signature {
	best := Signature{Verdict: Inconclusive, Partial: input.Current.IsPartial}
	views := listViews(input)
	// Each share is a ratio of two counts, and any attempt may be the one that is returned.
	tailProbability := interval.TailProbability / float64(2*len(views)*max(len(input.Baselines), 1))
	hasReliableRefusal := false
	for _, baseline := range input.Baselines {
		// Loss can make a service look quiet.
		if baseline.IsDegraded && hasReliableRefusal {
			continue
		}
		for _, unobserved := range views {
			if best.Verdict == Attack {
				break
			}
			c := comparison{Input: input, baseline: baseline, unobserved: unobserved, tailProbability: tailProbability}
			if found := c.findSignature(random); slices.Index(verdictOrder, found.Verdict) < slices.Index(verdictOrder, best.Verdict) {
				best = found
			}
		}
		hasReliableRefusal = hasReliableRefusal || !baseline.IsDegraded && (best.Verdict == Ordinary || best.Verdict == Inseparable)
	}
	return best
}

// listViews returns the sets of fields that a search must do without. There are several if edges have given tables in place of samples.
func listViews(input Input) (views []traffic.FieldSet) {
	periods := []Traffic{input.Current}
	for _, baseline := range input.Baselines {
		periods = append(periods, baseline.Traffic)
	}
	for _, period := range periods {
		weights := map[traffic.FieldSet]float64{}
		for index := range period.Samples {
			weights[period.Samples[index].Unobserved] += period.Samples[index].Weight
		}
		for unobserved, weight := range weights {
			if unobserved != 0 && !unobserved.Contains(traffic.Protocol) && weight > negligibleShare*weights[0] {
				views = append(views, unobserved)
			}
		}
	}
	if len(views) == 0 {
		return []traffic.FieldSet{0}
	}
	// The view with the ports, which name most vectors, is then the first.
	slices.Sort(views)
	slices.Reverse(views)
	return slices.Compact(views)
}

// comparison is one attempt of Find.
type comparison struct {
	Input
	baseline        Baseline
	unobserved      traffic.FieldSet
	tailProbability float64

	// searchPoints and testPoints are a random partition of the samples.
	searchPoints, testPoints []point
	isPartial                bool
}

// point is a sample of either period.
type point struct {
	*draw.Sample
	isEarlier bool
	// gain is what the sample adds to the matched share of the rise, and cost to that of the reference. Only searchPoints have them.
	gain, cost float64
}

// Value is that of the sample, except that packet_length is 1 more than its IP length, which filters test. It is none if that is unknown.
func (p point) Value(field traffic.Dimension) traffic.Value {
	switch {
	case field != traffic.PacketLength:
		return p.Sample.Value(field)
	case p.IPLength == 0:
		return traffic.Value{}
	}
	return traffic.Value{Low: uint64(p.IPLength) + 1}
}

func (c *comparison) findSignature(random *rand.Rand) Signature {
	sampleCount := c.addPoints(c.Current, false, random)
	c.addPoints(c.baseline.Traffic, true, random)
	result := Signature{Verdict: Inconclusive, BaselineEpoch: c.baseline.Epoch(), Partial: c.isPartial}
	if sampleCount < minSampleCount || c.measurePairedShare() < minPairedShare {
		return result
	}
	rise, bounds := c.measureRise(slices.Concat(c.searchPoints, c.testPoints))
	if bounds.Lower <= 0 {
		if !c.baseline.IsRecent {
			result.Verdict = NoRise
		}
		return result
	}
	c.scorePoints(rise)
	terms := c.dropHarmfulTerms(c.searchTerms(), rise)
	riseShare, collateral := c.measureTerms(terms)
	switch {
	case riseShare.Estimate < minVectorShare && minVectorShare*countDeviations(c.searchPoints) > minDeviationCount:
		result.Verdict = Ordinary
		return result
	case riseShare.Lower < minVectorShare:
		return result
	case c.isComplete(terms, riseShare, rise) && isHarmless(collateral):
		result.Verdict = Attack
	default:
		result.Verdict = Inseparable
	}
	// The verdict precedes this, since the address of a small service would separate its flash crowd too.
	if !c.confineTerms(terms, result.Verdict == Attack) {
		result.Verdict = Inseparable
	}
	riseShare, collateral = c.measureTerms(terms)
	if riseShare.Upper < minRiseShare {
		result.Verdict = Inseparable
	}
	result.RiseShare, result.CollateralShare = &riseShare, &collateral
	if result.Verdict == Attack {
		if c.checkOtherBaselines(terms, &result); result.Verdict == Ordinary {
			return result
		}
	}
	for _, term := range terms {
		result.Terms = append(result.Terms, c.exportTerm(term))
		// The SYNs or RSTs of another baseline may be those of a service's clients.
		result.mayDropService = result.mayDropService || !term.isAbnormal || result.disputingEpoch != 0 && term.mayBeClientTCP()
	}
	return result
}

// isComplete and isHarmless are the two limits of a rule. A bound can miss its limit through the number of samples alone.
// The estimate then decides, with a margin.
func (c *comparison) isComplete(terms []*term, riseShare Share, rise float64) bool {
	matchedRise, _ := c.measureRise(slices.DeleteFunc(slices.Concat(c.searchPoints, c.testPoints), func(p point) bool { return !matchesAny(terms, p) }))
	return (riseShare.Estimate >= minRiseShare || riseShare.Upper == 1) && matchedRise >= minPooledShare*rise
}

func isHarmless(collateral Share) bool {
	return collateral.Upper < maxCollateralShare || collateral.Estimate < maxCollateralShare/2
}

// dropHarmfulTerms returns the terms that are harmless by themselves if they are complete without the others, and otherwise all terms.
func (c *comparison) dropHarmfulTerms(terms []*term, rise float64) []*term {
	if len(terms) < 2 {
		return terms
	}
	harmless := slices.DeleteFunc(slices.Clone(terms), func(t *term) bool {
		_, collateral := c.measureTerms([]*term{t})
		return !isHarmless(collateral)
	})
	if riseShare, _ := c.measureTerms(harmless); c.isComplete(harmless, riseShare, rise) {
		return harmless
	}
	return terms
}

// measurePairedShare returns the share of the current packets that is on edges which have the baseline.
func (c *comparison) measurePairedShare() float64 {
	var paired, total float64
	for index := range c.Current.Samples {
		sample := &c.Current.Samples[index]
		if total += sample.Weight; sample.AbsenceMask&c.baseline.AbsenceBit == 0 {
			paired += sample.Weight
		}
	}
	return computeShare(paired, total)
}

// addPoints returns the number of samples that it has added. It omits the edges that lack the baseline, all of whose traffic would pass for a rise.
func (c *comparison) addPoints(period Traffic, isEarlier bool, random *rand.Rand) (count int) {
	c.isPartial = c.isPartial || period.IsPartial
	for index := range period.Samples {
		sample := &period.Samples[index]
		if !c.isInView(sample) {
			// The same packets are in another table, unless the edge has no table in this view.
			c.isPartial = c.isPartial || c.unobserved == 0 || sample.Unobserved.Contains(traffic.Protocol)
			continue
		}
		if sample.AbsenceMask&c.baseline.AbsenceBit != 0 || c.Destinations != nil && !sample.Unobserved.Contains(traffic.DstAddr) && c.findDestination(sample) < 0 {
			continue
		}
		if count++; random.Float64() < searchShare {
			c.searchPoints = append(c.searchPoints, point{Sample: sample, isEarlier: isEarlier})
		} else {
			c.testPoints = append(c.testPoints, point{Sample: sample, isEarlier: isEarlier})
		}
	}
	return count
}

func (c *comparison) isInView(sample *draw.Sample) bool {
	return sample.Unobserved == 0 || sample.Unobserved == c.unobserved
}

func matchesAny(terms []*term, p point) bool {
	return slices.ContainsFunc(terms, func(t *term) bool { return t.matches(p, 0) })
}

// computeScale returns the length of the current period over that of the baseline.
func (c *comparison) computeScale() float64 {
	return c.Current.Duration.Seconds() / c.baseline.Duration.Seconds()
}

func (c *comparison) scorePoints(rise float64) {
	for index := range c.searchPoints {
		p := &c.searchPoints[index]
		if p.gain = p.Estimate(c.Measure).Value / (searchShare * rise); !p.isEarlier {
			continue
		}
		if p.gain *= -c.computeScale(); p.IsUnpaired {
			p.gain = 0
		}
		p.cost = p.Weight / (searchShare * max(c.baseline.Reference.Estimate.Value, p.Weight))
	}
}

// measureRise returns what points have gained, over the length of the current period.
func (c *comparison) measureRise(points []point) (float64, interval.Interval) {
	var current, earlier interval.Count
	maxSize := 1.0
	for _, p := range c.testPoints {
		maxSize = max(maxSize, p.Estimate(c.Measure).Value/p.Weight)
	}
	current.Scope.Weight, earlier.Scope.Weight = maxSize*c.Current.MaxWeight, maxSize*c.baseline.MaxWeight
	for _, p := range points {
		if !p.isEarlier {
			current.Estimate = current.Estimate.Add(p.Estimate(c.Measure))
		} else if !p.IsUnpaired {
			earlier.Estimate = earlier.Estimate.Add(p.Estimate(c.Measure))
		}
	}
	return current.Estimate.Value - c.computeScale()*earlier.Estimate.Value, interval.BoundDifference(current, earlier, c.computeScale(), c.tailProbability)
}

// measureTerms reads only testPoints.
func (c *comparison) measureTerms(terms []*term) (riseShare, collateral Share) {
	var matched, unmatched []point
	var hits interval.Estimate
	for _, p := range c.testPoints {
		if !matchesAny(terms, p) {
			unmatched = append(unmatched, p)
		} else if matched = append(matched, p); p.isEarlier {
			hits = hits.Add(p.Estimate(traffic.Packets))
		}
	}
	inside, insideBounds := c.measureRise(matched)
	outside, outsideBounds := c.measureRise(unmatched)
	computeRiseShare := func(inside, outside float64) float64 { return computeShare(inside, inside+outside) }
	riseShare = Share{computeRiseShare(inside, outside), computeRiseShare(insideBounds.Lower, outsideBounds.Upper), computeRiseShare(insideBounds.Upper, outsideBounds.Lower)}

	return riseShare, c.boundCollateral(hits, 1-searchShare, c.baseline)
}

// boundCollateral returns the share of the baseline's reference that hits stand for. They are from sampleShare of its samples.
func (c *comparison) boundCollateral(hits interval.Estimate, sampleShare float64, baseline Baseline) Share {
	hitBounds := interval.Scope{Weight: baseline.MaxWeight, IsTotalInexact: true}.BoundAt(hits, c.tailProbability)
	reference := baseline.Reference
	reference.Scope.IsTotalInexact = true
	referenceBounds := reference.Scope.BoundAt(reference.Estimate, c.tailProbability)
	return Share{
		computeShare(hits.Value, sampleShare*reference.Estimate.Value),
		computeShare(hitBounds.Lower, sampleShare*referenceBounds.Upper),
		computeShare(hitBounds.Upper, sampleShare*referenceBounds.Lower),
	}
}

// computeShare returns part over whole, limited to [0, 1].
func computeShare(part, whole float64) float64 {
	if part <= 0 {
		return 0
	}
	return part / max(part, whole)
}
