package allocator

import (
	"cmp"
	"math"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
)

// These factors multiply the least budget that meets the targets at the median load, to give the budget that follows the load.
const (
	// budgetHeadroom keeps the targets at any baseline in caseGrowth.
	budgetHeadroom = 1 / forecast.MinBaselineShare
	// peakHeadroom applies to caseSurge at the hour's peak. It covers only the forecasts' margins.
	peakHeadroom = 1.1
	// minHeadroom covers rounding and watches. It applies to caseSurge, whose load falls with the fleet's, and to an assumed load.
	minHeadroom = 1.5
)

// minorRiseShare separates the sizes of edge that a rise concerns from those that have only noise.
const minorRiseShare = 0.05

// The cases of the envelope: the next epoch's loads for which the fleet budget must hold, one at a time.
const (
	// caseHigh is the high forecast.
	caseHigh = iota
	// caseGrowth is the larger of the last hour's peak and SurgeGrowth times its median. What the
	// fleet lacks of the median returns to the edges that are below their usual loads, and then all grow alike.
	caseGrowth
	// caseSurge moves SurgeShare of the expected load onto any one region.
	caseSurge
	// caseRise adds any rise of the last ten minutes to the expected load, on any edges of the same size.
	caseRise
	caseCount
)

// envelope holds what the cases need from the fleet's memory.
type envelope struct {
	// An edge's usual load times MedianScale is its part of the hour's median.
	MedianScale float64
	// RiseShares is 1 for each size of edge on which at least minorRiseShare of the largest rises can
	// recur, and proportionally less for the others.
	RiseShares forecast.Rises
	Baseline   baseline
	// The other fields cover only the shards of one solution, so they are not exported to other shards.
	// median and peak are those of the hour's loads, and ceiling is the load in caseGrowth.
	median, peak, ceiling float64
	rises                 []forecast.Rises
}

// newEnvelope returns the envelope of the problem's shards.
func (p problem) newEnvelope() envelope {
	var memories []forecast.Memory
	var rosterCounts []int
	usual, measuredLoads := 0.0, make([]float64, len(p.shards))
	for index, shard := range p.shards {
		if !shard.IsAssumed && len(p.shards) > 1 {
			measuredLoads[index] = shard.Load.Usual
		}
		memories = append(memories, shard.Memory)
		rosterCounts = append(rosterCounts, max(shard.RosterCount, int(shard.countEdges())))
		usual += shard.Load.Usual
	}
	memory := forecast.MergeMemories(memories, rosterCounts, measuredLoads)
	levels := memory.Summarize()
	e := envelope{median: cmp.Or(levels.Median, usual), peak: levels.Peak, rises: memory.ListRises(p.shards[0].At)}
	e.ceiling = max(levels.Peak, p.fleetContract.Budgets.SurgeGrowth*e.median)
	e.Baseline = p.newBaseline(levels)
	if usual > 0 {
		e.MedianScale = e.median / usual
	}
	total := 0.0
	for size := range forecast.SizeCount {
		largest := 0.0
		for i := range e.rises {
			largest = max(largest, e.rises[i][size])
		}
		total += largest
		e.RiseShares[findSmallestPeer(size)] = total
	}
	e.RiseShares[forecast.SizeCount-1] = total
	for size, rise := range e.RiseShares {
		e.RiseShares[size] = min(rise/max(minorRiseShare*total, 1), 1)
	}
	return e
}

// findSmallestPeer returns the smallest size of edge on which a rise on edges of size can recur. It
// can recur on larger edges too, which costs less as a rule, since those have larger weights.
func findSmallestPeer(size int) int { return max(size-1, 0) }

// work is the sampled packets of an epoch.
type work struct {
	// nominal is at the expected load plus forecast.Margin.
	nominal float64
	// liveNominal is nominal without the partitioned shards.
	liveNominal float64
	// lowestProbability is that of the edge that samples least.
	lowestProbability float64
	cases             [caseCount]float64
}

// sampledLoad is a sum of packets, and of the samples that they give.
type sampledLoad struct{ load, work float64 }

func (l *sampledLoad) add(load, probability float64) {
	l.load += load
	l.work += load * probability
}

// computeWork returns the samples of load packets that are spread as those of l, or 0 if l has none.
func (l sampledLoad) computeWork(load float64) float64 {
	if l.load == 0 {
		return 0
	}
	return l.work * load / l.load
}

// computeWork returns the work at the strata's current weights.
func (s *solution) computeWork() work {
	var expected, excess, deficit sampledLoad
	var watchWork, liveWatchWork, liveWork, maxMeanProbability float64
	var maxProbabilities [forecast.SizeCount]float64
	w := work{lowestProbability: 1}
	for i := range s.regions {
		r := &s.regions[i]
		watchWork += r.watchWork
		if !r.isSilent {
			liveWatchWork += r.watchWork
		}
		maxMeanProbability = max(maxMeanProbability, r.computeMeanProbability(1))
		for j := range r.strata {
			planned := &r.strata[j]
			probability := 1 / planned.weight
			expected.add(planned.Count*planned.Load.Expected, probability)
			if !r.isSilent {
				liveWork += planned.Count * planned.Load.Expected * probability
				excess.add(planned.Count*(planned.Load.High-planned.Load.Expected), probability)
			}
			deficit.add(planned.Count*math.Dim(planned.Load.Usual, planned.Load.Expected), probability)
			w.lowestProbability = min(w.lowestProbability, probability)
			maxProbabilities[planned.size] = max(maxProbabilities[planned.size], probability+r.watchProbability)
		}
	}
	load := s.limits.Load
	e := &s.limits.Envelope
	w.nominal = expected.work*(1+forecast.Margin) + watchWork
	// The edges are not all at their high forecasts at once: the fleet's own limits their sum.
	excessWork := excess.computeWork(min(load.High-load.Expected, excess.load))
	w.liveNominal = liveWork*(1+forecast.Margin) + liveWatchWork
	// A silent shard counts as exactly its grant, whatever weights this solution has for it.
	w.cases[caseHigh] = max(liveWork+excessWork+liveWatchWork, w.liveNominal) + s.silentWork + s.startWork + s.minAllowanceWork
	if !s.shards[0].IsAssumed { // An assumed load is an upper bound already.
		recovered := expected
		recovered.add(math.Dim(e.median, expected.load), cmp.Or(deficit.computeWork(1), expected.computeWork(1)))
		recovered.work += watchWork
		w.cases[caseGrowth] = recovered.computeWork(e.ceiling) * (1 + forecast.Margin)
	}
	w.cases[caseSurge] = s.computeSurgeWork(w, maxMeanProbability)
	w.cases[caseRise] = w.nominal + s.limits.Envelope.computeRiseWork(maxProbabilities)*(1+forecast.Margin)
	return w
}

// computeSurgeWork returns the fleet's work after the surge has moved onto a region with
// meanProbability. In the worst case it comes from the edges that sample least. It starts from
// the nominal work: after a flash crowd, the high forecasts already hold a surge.
func (s *solution) computeSurgeWork(w work, meanProbability float64) float64 {
	movedLoad := s.fleetContract.Budgets.SurgeShare * s.limits.Load.Expected * (1 + forecast.Margin)
	return w.nominal + movedLoad*max(meanProbability-w.lowestProbability, 0)
}

// computeRiseWork returns the work of the costliest rise, given the largest probability of each size of edge.
func (e *envelope) computeRiseWork(maxProbabilities [forecast.SizeCount]float64) float64 {
	for size := forecast.SizeCount - 2; size >= 0; size-- {
		maxProbabilities[size] = max(maxProbabilities[size], maxProbabilities[size+1])
	}
	largest := 0.0
	for i := range e.rises {
		sum := 0.0
		for size, rise := range &e.rises[i] {
			sum += rise * maxProbabilities[findSmallestPeer(size)]
		}
		largest = max(largest, sum)
	}
	return largest
}

// chooseBudget returns the sampled packets that the fleet may take in an epoch.
func (s *solution) chooseBudget() float64 {
	budgets := s.fleetContract.Budgets
	edgeCount := max(int(s.countEdges()), s.budgetShare.edgeCount)
	fixed := budgets.FleetSampleRate(edgeCount+s.unknownEdgeCount) * epochSeconds * cmp.Or(s.budgetShare.share, 1)
	// Unknown shards keep a share in proportion to their edges.
	fixed *= float64(max(edgeCount, 1)) / float64(max(edgeCount, 1)+s.unknownEdgeCount)
	switch {
	case !budgets.FollowsLoad():
		return fixed
	case s.shards[0].IsAssumed:
		demand := max(s.computeDemand(), fixed)
		return max(demand, s.computeIdleDemand(demand))
	default:
		return s.computeDemand()
	}
}

// computeDemand returns the budget that follows the load. It covers caseGrowth and caseSurge
// at the weights that the targets need at the hour's median load.
func (s *solution) computeDemand() float64 {
	budgets := s.fleetContract.Budgets
	var usual sampledLoad
	maxMeanProbability := 0.0
	lowestProbability := 1.0
	for i := range s.regions {
		r := &s.regions[i]
		meanProbability := 0.0
		for j := range r.strata {
			planned := &r.strata[j]
			probability := 1 / planned.maxWeights.Median
			usual.add(planned.Count*planned.Load.Usual, probability)
			meanProbability += planned.Count * probability / r.EdgeCount
			lowestProbability = min(lowestProbability, probability)
		}
		maxMeanProbability = max(maxMeanProbability, meanProbability)
	}
	e := &s.limits.Envelope
	surgeWorkPerPacket := usual.computeWork(1) + budgets.SurgeShare*math.Dim(maxMeanProbability, lowestProbability)
	headroom := budgetHeadroom
	if s.shards[0].IsAssumed {
		headroom = minHeadroom
	}
	surgeWork := surgeWorkPerPacket * max(minHeadroom*e.median, peakHeadroom*max(e.peak, s.limits.Load.Expected))
	return max(surgeWork, headroom*usual.computeWork(e.ceiling), contract.DefaultMinFleetSampleRate*epochSeconds)
}
