package allocator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// reasons completes the sentence "The rate is set by ..." or "The target is unmet, limited by ...".
var reasons = map[Constraint]string{
	ConstraintEdgeTarget:        "the edge's own accuracy target",
	ConstraintRegionTarget:      "its region's accuracy target",
	ConstraintFleetTarget:       "the fleet's accuracy target",
	ConstraintWatch:             "the target of a watched key",
	ConstraintMinSamples:        "the edge's low load, at which a lower rate would save nothing",
	ConstraintEdgeBudget:        "the edge budget, which must hold at the edge's peak packet rate (budgets.edge_sample_rate)",
	ConstraintFleetBudget:       "the fleet's budget of sampled packets (budgets.fleet_sample_rate_per_edge)",
	ConstraintSurgeBudget:       "the fleet budget, which must also hold in a surge, in growth and in a repeat of a recent rise (budgets.surge_share, budgets.surge_growth)",
	ConstraintSurgeEnd:          "a budget that keeps it during the present surge, but not when the surge ends (budgets.fleet_sample_rate_per_edge, budgets.edge_sample_rate)",
	ConstraintUnknownLoad:       "the fleet budget, which must hold for an assumed load until the first packet of the fleet or of a joining host",
	ConstraintUnplannedLoad:     "traffic that changed after the rates were fixed, or an edge without a current plan",
	ConstraintSummaryBytes:      "the byte limit of a summary (budgets.summary_bytes)",
	ConstraintDistinctKeys:      "an edge that samples more distinct keys than its tables hold, as in a flood from random sources",
	ConstraintExporterRate:      "the sampling rate of an sFlow or NetFlow exporter",
	ConstraintFleetSummaryBytes: "the fleet's uplink budget (budgets.fleet_summary_bytes)",
	ConstraintPolicy:            "the comparison policy",
}

// Explain describes the newest plan. On the first shard it covers the whole fleet, and on
// any other that shard's regions. The caller must not modify the result's slices.
func (p *Planner) Explain(now time.Time) FleetExplanation {
	if p.solution == nil {
		return p.DryRun(now, p.config.Contract)
	}
	if p.explanation == nil {
		explanation := p.solution.explain()
		explanation.Version = p.version
		p.explanation = &explanation
	}
	explanation := *p.explanation
	explanation.DataAgeSeconds += max(now.Sub(p.solution.shards[0].At).Seconds(), 0)
	return explanation
}

// ExplainEdge describes the newest plan of edge. It returns false if there is none.
func (p *Planner) ExplainEdge(edge traffic.EdgeID, now time.Time) (EdgeExplanation, bool) {
	state := p.edges[edge]
	if state == nil || state.encodedPlan == nil {
		return EdgeExplanation{}, false
	}
	planned := state.planned
	explanation := EdgeExplanation{
		Edge:            state.Name,
		Region:          state.Region,
		Direction:       p.direction,
		HasData:         state.load.HasData(),
		DataAgeSeconds:  state.load.Age(now).Seconds(),
		Load:            explainLoad(planned.Load),
		Probability:     planned.computeProbability(),
		ExporterRate:    planned.ExporterRate,
		Binding:         planned.binding,
		Reason:          fmt.Sprintf("The rate is set by %s.", reasons[planned.binding]),
		Cost:            planned.explainCost(),
		SampleAllowance: state.sentPlan.Allowance / epochSeconds,
		Accuracy:        p.solution.explainEdgeAccuracy(&planned),
	}
	if planned.quantum > planned.weight {
		explanation.Quantum = planned.quantum
	}
	if state.sentPlan.IsProvisional {
		explanation.Accuracy = Accuracy{}
		explanation.Reason = "The load or the shard's share of the fleet budget is not known yet, so the edge keeps its earlier plan if it has one. " + explanation.Reason
	}
	return explanation, true
}

// ReplaceRates returns e for rates that a comparison policy chose, without what only a plan can state.
func (e EdgeExplanation) ReplaceRates(r Rates) EdgeExplanation {
	e.Probability = 1 / r.Weight
	e.Quantum = r.Quantum
	e.Binding = ConstraintPolicy
	e.Reason = fmt.Sprintf("The rate is set by %s.", reasons[ConstraintPolicy])
	e.Cost = Cost{SampleRate: e.Load.Expected / r.Weight}
	e.Accuracy = Accuracy{}
	return e
}

func (s *solution) explain() FleetExplanation {
	e := FleetExplanation{
		EdgeCount:        int(s.countEdges()),
		Load:             explainLoad(s.limits.Load),
		SampleRateBudget: s.limits.Budget / epochSeconds,
		Accuracy:         s.explainAccuracy(s.listStrata(), s.getFleetGoal(), s.limits.Load, s.limits.Scope.ShortFactor),
		TargetCosts:      s.explainTargetCosts(),
		BytePrice:        s.limits.SamplesPerByte,
		Regions:          []RegionExplanation{},
		Shortfalls:       []Shortfall{},
		Watches:          []WatchExplanation{},
	}
	load := 1.0
	for _, shard := range s.shards {
		e.ReportingEdgeCount += shard.ReportingEdgeCount
		e.DataAgeSeconds += shard.LoadSeconds
		load += shard.Load.Expected
	}
	e.DataAgeSeconds /= load

	w := s.computeWork()
	e.SurgeSampleRate = w.computeMaxWork() / epochSeconds
	for i := range s.regions {
		r := &s.regions[i]
		row := RegionExplanation{
			Region:          r.Name,
			OverrideLabels:  s.findOverrideLabels(r.targets.OverrideNumber),
			EdgeCount:       int(r.EdgeCount),
			Load:            explainLoad(r.Load),
			MinProbability:  1,
			Cost:            Cost{SampleRate: r.watchWork / epochSeconds},
			SurgeSampleRate: s.computeSurgeWork(w, r.computeMeanProbability(1)) / epochSeconds,
			Accuracy:        s.explainAccuracy(r.strata, r.getGoal(), r.Load, r.scope.ShortFactor),
		}
		for j := range r.strata {
			planned := &r.strata[j]
			row.MinProbability = min(row.MinProbability, planned.computeProbability())
			row.MaxProbability = max(row.MaxProbability, planned.computeProbability())
			row.Cost = row.Cost.add(planned.explainCost())
			e.addShortfall(ScopeEdge, int(planned.Count), s.explainEdgeAccuracy(planned))
		}
		e.addShortfall(ScopeRegion, 1, row.Accuracy)
		e.Regions = append(e.Regions, row)
		e.Cost = e.Cost.add(row.Cost)
	}
	e.addShortfall(ScopeFleet, 1, e.Accuracy)
	s.explainUplink(&e)
	scopeOrder := []ScopeKind{ScopeEdge, ScopeRegion, ScopeFleet}
	slices.SortStableFunc(e.Shortfalls, func(a, b Shortfall) int {
		return cmp.Compare(slices.Index(scopeOrder, a.Scope), slices.Index(scopeOrder, b.Scope))
	})
	for _, result := range s.watches {
		e.Watches = append(e.Watches, result.explain())
	}
	return e
}

func (e *FleetExplanation) addShortfall(scope ScopeKind, count int, accuracy Accuracy) {
	if accuracy.LimitedBy == "" {
		return
	}
	index := slices.IndexFunc(e.Shortfalls, func(s Shortfall) bool { return s.Scope == scope && s.LimitedBy == accuracy.LimitedBy })
	if index < 0 {
		index = len(e.Shortfalls)
		reason := fmt.Sprintf("The %s target is unmet, limited by %s.", scope, reasons[accuracy.LimitedBy])
		e.Shortfalls = append(e.Shortfalls, Shortfall{Scope: scope, LimitedBy: accuracy.LimitedBy, Reason: reason})
	}
	e.Shortfalls[index].Count += count
	e.Shortfalls[index].WorstError = max(e.Shortfalls[index].WorstError, accuracy.findMissedError())
}

func (s *solution) explainAccuracy(strata []stratum, goal scopeGoal, load forecast.Range, shortFactor float64) Accuracy {
	return s.checkPromise(goal, load, func(load float64) Accuracy {
		target := s.model.newScopeTarget(goal, load)
		computeError := func(part packetTarget) float64 {
			if part.isBytes() {
				return s.model.computeScopeError(strata, part)
			}
			return s.model.computeScopeError(scaleRates(strata, shortFactor), part)
		}
		return newAccuracy(target, computeError, func() Constraint { return s.model.findMissCause(strata, target) })
	})
}

func (s *solution) explainEdgeAccuracy(planned *stratum) Accuracy {
	goal := planned.getGoal()
	return s.checkPromise(goal, planned.Load, func(load float64) Accuracy {
		target := s.model.newScopeTarget(goal, load)
		// The edge limits its quantum at the seal.
		sealed := planned.limitRates(rates{planned.weight, s.model.computeMaxEdgeQuantum(goal, load)})
		sealed.weight = planned.weight
		computeError := func(part packetTarget) float64 {
			return max(s.model.computeEdgeError(part, sealed), absentKeyBound*part.scaleWeight(sealed.quantum)/part.floor)
		}
		return newAccuracy(target, computeError, func() Constraint { return s.model.findMissCause([]stratum{*planned}, target) })
	})
}

// checkPromise returns a scope's accuracy at its low forecast. If the scope has a surge, and a budget
// of samples would leave target unmet when that ends, it returns the accuracy after the surge.
func (s *solution) checkPromise(target scopeGoal, load forecast.Range, computeAccuracy func(load float64) Accuracy) Accuracy {
	if !target.IsSet() || s.shards[0].IsWarmingUp {
		return Accuracy{}
	}
	accuracy := computeAccuracy(load.Low)
	laterLoad := max(load.Lowest, load.Usual*s.limits.Envelope.MedianScale*load.Low/(load.Expected+1))
	if accuracy.LimitedBy == "" && laterLoad < load.Low && forecast.HasChanged(laterLoad, load.Low) {
		if later := computeAccuracy(laterLoad); later.LimitedBy.isFleetBudget() || later.LimitedBy == ConstraintEdgeBudget {
			later.LimitedBy = ConstraintSurgeEnd
			return later
		}
	}
	return accuracy
}

func (r watchResult) explain() WatchExplanation {
	e := WatchExplanation{
		Direction:       r.Direction,
		Dimension:       r.Dimension,
		Key:             r.Key,
		PacketRate:      r.packets / epochSeconds,
		EdgeCount:       int(r.edgeCount),
		Accuracy:        r.accuracy,
		ExtraSampleRate: r.extraWork / epochSeconds,
	}
	e.Accuracy.TargetError, e.Accuracy.ByteTargetError = r.RelativeError, r.ByteError
	switch {
	case r.err != nil:
		e.Reason = fmt.Sprintf("The watch is not planned for: %v.", r.err)
	case r.accuracy.LimitedBy != "":
		e.Reason = fmt.Sprintf("The target is unmet, limited by %s. The best rates for it cost %.0f more sampled packets/s.", reasons[r.accuracy.LimitedBy], e.ExtraSampleRate)
	case r.packets == 0:
		e.Reason = "No traffic of the key has been seen yet."
	default:
		e.Reason = fmt.Sprintf("The target is met for %.0f more sampled packets/s.", e.ExtraSampleRate)
	}
	return e
}

// computeProbability returns the share of its input that the edge itself samples.
func (s *stratum) computeProbability() float64 { return min(s.ExporterRate/s.weight, 1) }

func (s *stratum) explainCost() Cost {
	return Cost{s.Count * s.Load.Expected / s.weight / epochSeconds, s.Count * s.estimateBytes(s.Load.Expected, s.ByteScale)}
}

func (c Cost) add(other Cost) Cost {
	return Cost{c.SampleRate + other.SampleRate, c.SummaryBytes + other.SummaryBytes}
}

func explainLoad(load forecast.Range) LoadForecast {
	return LoadForecast{load.Low / epochSeconds, load.Expected / epochSeconds, load.High / epochSeconds}
}
