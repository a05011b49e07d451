package allocator

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// WatchedKey is the key of a contract.Watch.
type WatchedKey struct {
	Dimension traffic.Dimension
	Key       traffic.Key
}

// watch is a contract.Watch with its key, or the reason that it has none.
type watch struct {
	contract.Watch
	key WatchedKey
	err error
}

var errCountSketch = errors.New("the count sketch cannot single out a key; use the keyed sketch")

func resolveWatches(config Config, watches []contract.Watch) []watch {
	resolved := make([]watch, len(watches))
	for i, w := range watches {
		if w.MinPackets > 0 {
			w.MinPackets = max(w.MinPackets, 1) // An error relative to a smaller floor can overflow.
		}
		resolved[i] = watch{w, WatchedKey{Dimension: w.Dimension}, errCountSketch}
		if sketch.FindKind(config.Sketch).ListsKeys() {
			resolved[i].key.Key, resolved[i].err = config.ParseKey(w.Dimension, w.Key)
		}
	}
	return resolved
}

// listWatchedKeys returns the distinct keys of the watches that have one.
func listWatchedKeys(watches []watch) []WatchedKey {
	var keys []WatchedKey
	for _, w := range watches {
		if w.err == nil && !slices.Contains(keys, w.key) {
			keys = append(keys, w.key)
		}
	}
	return keys
}

// watchResult is the outcome of planning for a watch.
type watchResult struct {
	watch
	packets, edgeCount float64
	// choice meets the target, or comes as close as the edges' own budgets allow. It adds extraWork, in sampled packets.
	choice    watchChoice
	extraWork float64
	// ownLimit names the edge budget or the exporter that puts the target out of reach, if any.
	ownLimit Constraint
	accuracy Accuracy
}

// computeWatchWeight returns the Neyman weight of edges that carry packets of a watched
// key within load, at a Lagrange multiplier in sampled packets per unit of the key's variance.
func computeWatchWeight(load, packets, varianceMultiplier float64) float64 {
	return math.Sqrt(load / (varianceMultiplier * packets))
}

// addWatchWork sets watchWork and watchProbability. An edge with several watched keys counts for each.
func (r *region) addWatchWork(multipliers map[WatchedKey]float64) {
	r.watchWork = 0
	r.watchProbability = 0
	if len(multipliers) == 0 {
		return
	}
	// The order is fixed, so that the sums do not vary in their last bits.
	for _, key := range slices.SortedFunc(maps.Keys(r.Watches), WatchedKey.compare) {
		varianceMultiplier := multipliers[key]
		if varianceMultiplier == 0 {
			continue
		}
		for _, c := range r.Watches[key] {
			s := &r.strata[c.GroupIndex]
			added := max(1/max(computeWatchWeight(c.Load, c.Packets, varianceMultiplier), s.ownMinWeight)-1/s.weight, 0)
			r.watchWork += c.Load * added
			r.watchProbability += c.Count * added / r.EdgeCount
		}
	}
}

func (k WatchedKey) compare(other WatchedKey) int {
	return cmp.Or(cmp.Compare(k.Dimension, other.Dimension), k.Key.Compare(other.Key))
}

// visitWatches calls visit, in parallel, for each watch that has a target.
func (s *solution) visitWatches(visit func(result *watchResult, p *watchProblem)) {
	if len(s.watches) == 0 {
		return
	}
	strata := s.listStrata()
	parallel.Run(len(s.watches), func(i int) {
		result := &s.watches[i]
		p := s.newWatchProblem(result.watch, strata)
		result.packets = p.packets
		result.edgeCount = p.edgeCount
		if p.target.packets.floor > 0 {
			visit(result, p)
		}
	})
}

// solveWatches chooses each watch's demands at the strata's current weights, and funds them all.
func (s *solution) solveWatches() {
	s.visitWatches(func(result *watchResult, p *watchProblem) {
		result.choice, result.ownLimit = p.solveBestEffort()
		result.extraWork = p.computeExtraWork(result.choice)
	})
	s.applyWatches(s.watches, 0)
}

// applyWatches sets the fleet's limits for the watches in admitted. All others get share, in [0, 1], of the probabilities that they ask for.
func (s *solution) applyWatches(admitted []watchResult, share float64) {
	s.limits.WatchMultipliers = map[WatchedKey]float64{}
	s.limits.WatchMaxWeight = maxWeight
	apply := func(results []watchResult, share float64) {
		for i := range results {
			result := &results[i]
			if varianceMultiplier := result.choice.varianceMultiplier * share * share; varianceMultiplier > s.limits.WatchMultipliers[result.key] {
				s.limits.WatchMultipliers[result.key] = varianceMultiplier
			}
			s.limits.WatchMaxWeight = min(s.limits.WatchMaxWeight, cmp.Or(result.choice.maxWeight, maxWeight)/share)
		}
	}
	apply(admitted, 1)
	apply(s.watches, share)
}

// admitWatches admits as many watches in full as leave computeSpareWork at least 0, the cheapest of those within
// reach first. The others get the largest equal share of their probabilities that still fits.
func (s *solution) admitWatches(computeSpareWork func() float64) {
	const minShare = 1e-3
	ranked := slices.DeleteFunc(slices.Clone(s.watches), func(result watchResult) bool { return result.ownLimit != "" })
	slices.SortStableFunc(ranked, func(a, b watchResult) int { return cmp.Compare(a.extraWork, b.extraWork) })
	admitted := ranked[:sort.Search(len(ranked), func(index int) bool {
		s.applyWatches(ranked[:index+1], 0)
		return computeSpareWork() < 0
	})]
	share, isAffordable := findLargest(minShare, 1, func(share float64) float64 {
		s.applyWatches(admitted, share)
		return computeSpareWork()
	})
	if !isAffordable {
		share = 0
	}
	s.applyWatches(admitted, share)
}

// checkWatches sets each watch's error under the final weights.
func (s *solution) checkWatches() {
	s.visitWatches(func(result *watchResult, p *watchProblem) {
		lowest, highest := p.findWeightRange()
		choice := watchChoice{s.limits.WatchMultipliers[p.key], highest}
		computeError := func(part packetTarget) float64 { return p.computeError(part, choice, false) }
		result.accuracy = newAccuracy(p.target, computeError, func() Constraint {
			// The edges' own limits bind only once the fleet budget has paid for all that they allow.
			ownChoice := watchChoice{result.choice.varianceMultiplier, min(max(result.choice.maxWeight, lowest), highest)}
			if result.ownLimit != "" && p.computeErrorRatio(choice, false) <= p.computeErrorRatio(ownChoice, false)*errorTolerance {
				return result.ownLimit
			}
			return s.limits.BudgetCause
		})
	})
}
