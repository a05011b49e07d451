package allocator

import (
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// startBudget divides the unused fleet budget among the edges with a declared start. The first plan of such
// an edge applies at once, when its load is unknown and the other edges' rates are fixed, so no envelope covers it.
type startBudget struct {
	epoch traffic.Epoch
	// fixedWork is fleetLimits.Work as it was when epoch began.
	fixedWork float64
	// grantedWork has the work of the first plans of the previous epoch and of epoch. Such a plan can last for two epochs.
	grantedWork [2]float64
	// inheritedCounts parallels grantedWork, with the edges that may have had their first plans from an earlier leader.
	inheritedCounts [2]int
	// hasRequests is set if edgeState.needsStartWeight may be.
	hasRequests bool
}

// advanceTime must precede any solution at now. last is the newest solution, or nil.
func (b *startBudget) advanceTime(now time.Time, last *solution) {
	epoch := traffic.EpochAt(now)
	if epoch == b.epoch {
		return
	}
	if epoch != b.epoch+1 {
		b.grantedWork[1], b.inheritedCounts[1] = 0, 0
	}
	b.epoch, b.grantedWork, b.inheritedCounts = epoch, [2]float64{b.grantedWork[1], 0}, [2]int{b.inheritedCounts[1], 0}
	if last != nil {
		b.fixedWork = last.limits.Work
	}
}

// RestoreJoins gives a new planner the numbers of edges whose first epoch precedes epoch, the current one, by one, and equals it.
func (p *Planner) RestoreJoins(epoch traffic.Epoch, previousCount, currentCount int) {
	p.starts.epoch, p.starts.inheritedCounts = epoch, [2]int{previousCount, currentCount}
}

// ObserveStart records that edge has no traffic yet, and will apply its first final plan at once. A repeat reserves no more work.
func (p *Planner) ObserveStart(edge traffic.EdgeID, now time.Time) {
	if state := p.edges[edge]; state != nil && state.startWeight == 0 {
		state.needsStartWeight, p.starts.hasRequests = true, true
	}
	p.ObserveHint(edge, now, 0)
}

// ObserveStart is as in Planner.
func (d *Duplex) ObserveStart(edge traffic.EdgeID, direction traffic.Direction, now time.Time) {
	d.observe(edge, d.directions[edge].With(direction), func() { d.planners[direction].ObserveStart(edge, now) })
}

// grantStartWeights sets the startWeight of each edge that needs one, and reports whether p.solution
// lacks a weight or a reservation for one. These edges share half of what is left, so any number of later starts fits too.
func (p *Planner) grantStartWeights() (needsSolution bool) {
	if !p.starts.hasRequests {
		return false
	}
	p.starts.hasRequests = false
	requestCount := 0.0
	for _, edge := range p.edges {
		if edge.needsStartWeight {
			requestCount++
		}
	}
	s, granted := p.solution, &p.starts.grantedWork
	// The other shards may be starting edges too.
	shardWork := (s.limits.Budget - max(s.limits.Work, p.starts.fixedWork)) / float64(1+len(p.config.OtherEdgeCounts))
	// Each start under an earlier leader has taken at most half of what was left.
	shardWork = math.Ldexp(shardWork, -p.starts.inheritedCounts[0]-p.starts.inheritedCounts[1])
	edgeWork := (shardWork - granted[0] - granted[1]) / 2 / max(requestCount, 1)
	equalShare := s.limits.Budget / max(s.countEdges()+float64(s.unknownEdgeCount), 1)
	builtInWeight := traffic.DefaultPeakPacketRate * epochSeconds / NewBuiltInPlan().Allowance
	isCold := p.isFleetCold()
	// A budget that follows the load is no limit of the operator's, and has room for the fleet's growth.
	// An assumed load must not cost a target under it, except while the budget itself rests on one.
	prefersTargets := p.config.Contract.Budgets.FollowsLoad() && !isCold
	needsSolution = !prefersTargets && edgeWork < s.limits.StartAllowance
	// The fleet's busiest edge shows what to expect. The whole of an idle fleet may be starting.
	assumedLoad, isIdle := s.limits.MaxEdgeLoad, isCold || s.limits.MaxEdgeLoad == 0
	if isIdle {
		assumedLoad = p.computeAssumedRate() * epochSeconds
	}
	for i, region := range p.regions {
		r := &s.regions[i]
		for j, edge := range region.edges {
			if !edge.needsStartWeight {
				continue
			}
			// The default peak says nothing about a host, and would leave a small one almost no samples.
			load := edge.findStatedPeak() * epochSeconds
			if isIdle || edge.findStatedPeak() == traffic.DefaultPeakPacketRate {
				load = min(load, assumedLoad)
			}
			// If nothing is left, the edge samples as one without a plan does, within an equal share of the budget.
			edge.startWeight = max(load/max(edgeWork, min(load/builtInWeight, equalShare)), 1)
			if prefersTargets {
				edge.startWeight = 1
			}
			edge.needsStartWeight = false
			weight := s.planEdge(&p.loads.Regions[i].Edges[j], r).weight
			granted[1] += load / max(weight, edge.startWeight)
			if edge.startWeight > weight {
				edge.startWeightEnd, needsSolution = p.starts.epoch+traffic.Epoch(len(granted)), true
			}
		}
	}
	return needsSolution
}

// reserveStartAllowances sets limits.StartAllowance and startWork. A joining host's planned load is 0, so a spent budget would
// allow it few samples in each epoch until its hint is answered. It gets the built-in plan's allowance, within an equal share.
func (s *solution) reserveStartAllowances() {
	// One more share keeps the budget feasible if every edge is joining.
	s.limits.StartAllowance = min(NewBuiltInPlan().Allowance, (s.limits.Budget-s.silentWork)/(s.countLiveEdges()+1))
	if s.shards[0].IsAssumed {
		return // The assumed load covers the hosts.
	}
	for i := range s.regions {
		for _, group := range s.regions[i].Groups {
			if group.StartWeight > 1 && !s.regions[i].isSilent {
				s.startWork += group.Count * s.limits.StartAllowance
			}
		}
	}
}

// applyStartWeight follows the solver's other steps, so that it outranks the watches and changes no other edge's rates.
func (s *stratum) applyStartWeight() {
	if s.StartWeight > s.weight && s.FixedWeight == 0 {
		s.raiseMinWeight(s.StartWeight, ConstraintUnknownLoad)
		s.weight, s.binding = s.minWeight, s.minCause
	}
}

// findMaxEdgeLoad returns the largest high forecast of the region's groups.
func (r *regionStatistics) findMaxEdgeLoad() (load float64) {
	for i := range r.Groups {
		load = max(load, r.Groups[i].Load.High)
	}
	return load
}

// computeIdleDemand returns the least budget that follows the load for the first epoch of an idle fleet. That budget must hold at
// assumedFleetRate, but a small fleet is far more likely to get about assumedEdgeRate on each edge, where its floors are much lower.
// So it covers the former load at the weights that the fleet's lowest floor needs, as far as the likely load then takes no more
// than demand: 500 edges sample 1 in 6, and 4,000 gain nothing. It always covers the weights that the likely load needs.
func (s *solution) computeIdleDemand(demand float64) float64 {
	if s.shards[0].IsWarmingUp {
		return 0 // The fleet may have traffic, and its edges are about to report it.
	}
	var assumedWork float64
	for _, planned := range s.listStrata() {
		assumedWork += planned.Count * planned.Load.High / planned.maxWeights.Low
	}
	computeWork := func(load float64) float64 {
		return assumedWork * s.limits.Scope.MaxWeights.Low / s.findScopeWeights(s.getFleetGoal(), forecast.NewExactRange(load)).Low
	}
	likelyLoad := assumedEdgeRate * epochSeconds * s.countEdges()
	return max(computeWork(likelyLoad), min(computeWork(1), demand*s.limits.Load.High/max(likelyLoad, 1)))
}
