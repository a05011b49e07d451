package allocator

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// DryRun describes the plan that proposed would give at the current forecasts. It changes no plan.
// The cost of a watch that the current contract lacks comes from its traffic in recent, which
// holds at most one summary for each of this shard's edges. So does the growth of summaries at finer rates.
func (p *Planner) DryRun(now time.Time, proposed contract.Contract, recent ...*summary.Summary) FleetExplanation {
	return p.dryRun(now, proposed, recent, nil)
}

// dryRun is DryRun with what other shards, by name, have returned from summarizeProposal.
func (p *Planner) dryRun(now time.Time, proposed contract.Contract, recent []*summary.Summary, others map[string]*loadStatistics) FleetExplanation {
	watches := resolveWatches(p.config, proposed.Watches)
	problem := p.newProblem(proposed, p.summarizeProposal(now, proposed, recent))
	for index, name := range slices.Sorted(maps.Keys(p.exchange.shards)) {
		problem.shards[1+index] = cmp.Or(others[name], problem.shards[1+index])
	}
	s := problem.solveFleet(watches)
	if exponent, isKnown := measureSizeExponent(recent); isKnown {
		problem.fleetContract = p.config.Contract
		s.correctByteScales(problem.solveFleet(p.watches), exponent)
	}
	return s.explain()
}

// measureSizeExponent returns the percentage by which summaries grow if their resolution is 1% finer. That is the share of their
// entries of at most one sample or quantum (Good and Turing): 3/4 on Zipf traffic, and far less on sessions.
func measureSizeExponent(summaries []*summary.Summary) (exponent float64, isKnown bool) {
	const maxSummaryCount = 1000
	var marginalCount, entryCount float64
	var columns summary.Columns
	for index := 0; index < len(summaries); index += 1 + len(summaries)/maxSummaryCount {
		sealed := summaries[index]
		for i := range sealed.Tables {
			// Stored summaries were validated.
			if columns.Reset(); sealed.Tables[i].Dimension.IsPair() || sealed.Tables[i].AppendColumns(&columns) != nil {
				continue
			}
			maxPackets := errorTolerance * sealed.Tables[i].Weight()
			for _, key := range columns.Keys {
				entryCount++
				if columns.Counts[key.Index].Packets.Value <= maxPackets {
					marginalCount++
				}
			}
		}
	}
	return marginalCount / max(entryCount, 1), entryCount > 0
}

// correctByteScales makes the stated bytes of s follow from those of current, which has the same strata, by exponent.
func (s *solution) correctByteScales(current *solution, exponent float64) {
	for i := range s.regions {
		for j := range s.regions[i].strata {
			planned, used := &s.regions[i].strata[j], &current.regions[i].strata[j]
			ratio := max(used.weight, used.quantum) / max(planned.weight, planned.quantum)
			planned.ByteScale *= math.Pow(ratio, exponent-0.75)
		}
	}
}

// summarizeProposal returns the shard's statistics with the watched keys and the packet lengths that proposed needs.
func (p *Planner) summarizeProposal(now time.Time, proposed contract.Contract, recent []*summary.Summary) *loadStatistics {
	newKeys := slices.DeleteFunc(listWatchedKeys(resolveWatches(p.config, proposed.Watches)), func(key WatchedKey) bool { return slices.Contains(p.watchedKeys, key) })
	estimates := map[traffic.EdgeID]map[WatchedKey]watchedCount{}
	for _, sealed := range recent {
		estimates[sealed.Edge] = findEstimates(sealed, newKeys)
	}
	loads := p.forecastLoads(now, proposed.HasByteTarget())
	for _, region := range loads.Regions {
		for i := range region.Edges {
			edge := &region.Edges[i]
			if watchedCounts := estimates[edge.ID]; len(watchedCounts) > 0 {
				maps.Copy(watchedCounts, edge.watchedCounts)
				edge.watchedCounts = watchedCounts
			}
		}
	}
	return loads.summarize(slices.Concat(p.watchedKeys, newKeys))
}

// Rates is what the solver chose for one edge.
type Rates struct {
	// Weight is the packets per sampled packet. Quantum has no effect unless it is larger.
	Weight, Quantum float64
	// Binding is the constraint that sets Weight.
	Binding Constraint
}

// Evaluate solves fleetContract for loads, which the caller got from ForecastLoads and may have changed.
// It changes no plan. The comparison policies use it.
func (p *Planner) Evaluate(loads *Loads, fleetContract contract.Contract, allowsRounding bool) (map[traffic.EdgeID]Rates, FleetExplanation) {
	problem := p.newProblem(fleetContract, loads.summarize(p.watchedKeys))
	problem.skipsRounding = !allowsRounding
	problem.ignoresBaseline = true
	s := problem.solveFleet(p.watches)
	edgeRates := make(map[traffic.EdgeID]Rates, len(p.edges))
	for i, region := range loads.Regions {
		for j := range region.Edges {
			planned := s.planEdge(&region.Edges[j], &s.regions[i])
			if !allowsRounding {
				planned.quantum = 0
			}
			edgeRates[region.Edges[j].ID] = Rates{planned.weight, planned.quantum, planned.binding}
		}
	}
	return edgeRates, s.explain()
}

// ListMaxWeights returns the largest weight of each edge of loads at which all its scopes meet their targets without rounding.
func (p *Planner) ListMaxWeights(loads *Loads) map[traffic.EdgeID]float64 {
	s := p.newProblem(p.config.Contract, loads.summarize(nil)).newSolution(fleetLimits{})
	s.sumLengths()
	findWeight := func(goal scopeGoal, load float64) float64 {
		return s.model.findMaxWeight(s.model.newScopeTarget(goal, load), 0)
	}
	weights := make(map[traffic.EdgeID]float64, len(p.edges))
	for i, region := range loads.Regions {
		r := &s.regions[i]
		scopeWeight := min(findWeight(s.getFleetGoal(), loads.Fleet.Low), findWeight(r.getGoal(), region.Load.Low))
		for _, edge := range region.Edges {
			weights[edge.ID] = min(scopeWeight, findWeight(scopeGoal{r.targets.Edge, edge.Lengths}, edge.Load.Low))
		}
	}
	return weights
}

// findEstimates returns the counts of those keys that sealed holds.
func findEstimates(sealed *summary.Summary, keys []WatchedKey) map[WatchedKey]watchedCount {
	estimates := map[WatchedKey]watchedCount{}
	for i := range sealed.Tables {
		table := &sealed.Tables[i]
		if !slices.ContainsFunc(keys, func(key WatchedKey) bool { return key.Dimension == table.Dimension }) {
			continue
		}
		// Stored summaries were validated, and a table that fails to decode would only lower the stated cost.
		entries, _ := table.AppendEntries(nil)
		for _, key := range keys {
			if index, isFound := slices.BinarySearchFunc(entries, key.Key, compareEntryKey); isFound && key.Dimension == table.Dimension {
				estimates[key] = watchedCount{entries[index].Packets.Value, entries[index].Bytes.Value}
			}
		}
	}
	return estimates
}

func compareEntryKey(entry summary.Entry, key traffic.Key) int { return entry.Key.Compare(key) }
