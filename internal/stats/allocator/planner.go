// Package allocator chooses each edge's sampling probability and rounding quantum, so
// that the contract's targets are met with the least work and egress. A Planner runs on a
// shard's leader, and gives each edge a Plan. It does no I/O, reads no clock, and is
// not safe for concurrent use. docs/internals/allocation.md describes the method.
package allocator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// PlanInterval is the period at which the caller should call Planner.Plan.
const PlanInterval = 250 * time.Millisecond

const (
	// Rates change only at a boundary, so plans are at least minReplanInterval apart,
	// except in the urgentPeriod before one.
	minReplanInterval = time.Second
	urgentPeriod      = time.Second
	// warmUpDuration is how long after its first report a new planner waits for the other
	// edges' loads. Meanwhile its plans are provisional, and edges keep those of the last leader.
	warmUpDuration = 3 * time.Second
)

// Config is the replicated state from which a Planner works.
type Config struct {
	Contract contract.Contract
	// Edges is the shard's roster.
	Edges []traffic.Edge
	// OtherEdgeCounts has the roster's size of each other shard that has an edge.
	OtherEdgeCounts map[string]int
	// NeedsLimits is set on every shard but the first.
	NeedsLimits bool
	// LacksUplinkBudget is set until every coordinator reads summary.Budget. Edges then get no share and no key list.
	LacksUplinkBudget bool
	Sketch            traffic.SketchKind
	// UnbundledEdges has the names of the edges that must send their own summaries.
	UnbundledEdges map[string]bool
	// FindRegionLabels selects among the contract's overrides, for the regions of all shards. If it is nil, no region has labels.
	FindRegionLabels func(region string) traffic.Labels
	// ParseKey resolves the text of a watched key. A watch that it refuses is reported and not planned for.
	ParseKey func(dimension traffic.Dimension, text string) (traffic.Key, error)
}

// Update is an encoded plan to send to an edge.
type Update struct {
	Edge      traffic.EdgeID
	Direction traffic.Direction
	Plan      []byte
}

// Planner plans the rates of one shard's edges in one direction.
type Planner struct {
	direction traffic.Direction
	// opposite plans the other direction. It is nil outside a Duplex.
	opposite *Planner
	// budgetShare is zero if the planner has the whole fleet budget.
	budgetShare   budgetShare
	config        Config
	hasByteTarget bool
	watches       []watch
	watchedKeys   []WatchedKey
	edges         map[traffic.EdgeID]*edgeState
	// rosterCount also counts the edges that have only the other direction.
	rosterCount int
	// regions is sorted by name.
	regions []*regionState
	history forecast.History
	memory  forecast.Memory

	// startedAt is the time of the first call of Plan. firstReportAt is zero until an edge has reported its load.
	startedAt, firstReportAt time.Time
	hasSeenTraffic           bool
	// hasWarmedUp is set once the planner has made plans from known loads.
	hasWarmedUp bool
	// loads is nil after an observation, until refreshStatistics. statistics summarizes it.
	loads      *Loads
	statistics *loadStatistics

	exchange exchange
	starts   startBudget

	isPlanStale bool
	// isProvisional is set while the newest plans lack the loads of this shard or the share of the others.
	isProvisional bool
	version       Version
	solution      *solution
	solvedAt      time.Time
	// explanation caches the description of solution.
	explanation *FleetExplanation
}

type regionState struct {
	name    string
	edges   []*edgeState
	history forecast.History
}

// NewPlanner returns a planner with no history, for a leader elected in term.
func NewPlanner(term uint64, config Config) *Planner {
	p := &Planner{
		version:       Version{Term: term},
		memory:        forecast.Memory{},
		exchange:      exchange{shards: map[string]importedStatistics{}, grants: map[string][2]grant{}},
		isProvisional: true,
	}
	p.Configure(config)
	return p
}

// Configure replaces the configuration, and keeps the history of the edges that remain.
func (p *Planner) Configure(config Config) {
	p.config, p.rosterCount = config, len(config.Edges)
	p.exchange.keepRole(config.NeedsLimits)
	p.hasByteTarget = config.Contract.HasByteTarget()
	p.loads = nil
	p.solvedAt = time.Time{}
	p.watches = resolveWatches(config, config.Contract.Watches)
	p.watchedKeys = listWatchedKeys(p.watches)

	regions := map[string]*regionState{}
	for _, r := range p.regions {
		r.edges = nil
		regions[r.name] = r
	}
	edges := make(map[traffic.EdgeID]*edgeState, len(config.Edges))
	for _, entry := range config.Edges {
		edge := p.edges[entry.ID]
		if edge == nil {
			edge = &edgeState{exporterRate: 1, byteScale: defaultByteScale, directionCount: 1}
		}
		if regions[entry.Region] == nil {
			regions[entry.Region] = &regionState{name: entry.Region}
		}
		edge.Edge = entry
		edge.region = regions[entry.Region]
		edges[entry.ID] = edge
		edge.region.edges = append(edge.region.edges, edge)
	}
	maps.DeleteFunc(regions, func(_ string, r *regionState) bool { return len(r.edges) == 0 })
	p.edges = edges
	p.regions = slices.SortedFunc(maps.Values(regions), func(a, b *regionState) int { return cmp.Compare(a.name, b.name) })
}

// Plan returns the plans that differ materially from those that it last returned.
// It does almost no work if nothing was observed since the last call.
func (p *Planner) Plan(now time.Time) []Update {
	if p.startedAt.IsZero() {
		p.startedAt = now
	}
	p.starts.advanceTime(now, p.solution)
	p.isPlanStale = p.exchange.advanceTime(now) || p.isPlanStale
	if isUrgent := p.isProvisional || isBeforeBoundary(now); !isUrgent && now.Sub(p.solvedAt).Abs() < minReplanInterval {
		return nil
	}
	own := p.refreshStatistics(now)
	p.detectOverload(now)
	isProvisional := own.IsWarmingUp || p.isWaitingForShards(now)
	if !p.isPlanStale && isProvisional == p.isProvisional {
		return nil
	}
	p.isProvisional = isProvisional
	p.hasWarmedUp = !own.IsWarmingUp && !p.areEdgesSilent(now)
	p.version.Sequence++
	p.solution = p.solve(own)
	if !isProvisional && p.grantStartWeights() {
		p.loads = nil
		p.solution = p.solve(p.refreshStatistics(now))
	}
	p.isPlanStale = false
	p.solvedAt = now
	p.explanation = nil

	updates, sites := make([][]Update, len(p.regions)), p.planSites(now)
	fleetEdgeCount := p.rosterCount
	for _, edgeCount := range p.config.OtherEdgeCounts {
		fleetEdgeCount += edgeCount
	}
	parallel.Run(len(p.regions), func(i int) {
		r := &p.solution.regions[i]
		for j, edge := range p.regions[i].edges {
			edge.planned = p.solution.planEdge(&p.loads.Regions[i].Edges[j], r)
			edge.planned.weight = min(edge.planned.weight, p.solution.computeWeightLimit(&edge.planned, fleetEdgeCount))
			next := p.buildPlan(edge, r)
			next.site = p.selectSitePlan(edge, sites[i], now)
			// An edge hints until its plan names its load, so a change well below a hinted one is answered too.
			needsAnswer := edge.hasHinted && (edge.sentPlan.ExceedsAllowance(next.Load) ||
				forecast.HasChanged(next.Load+(next.Load-edge.sentPlan.Load)/4, edge.sentPlan.Load))
			edge.hasHinted = false
			if edge.encodedPlan == nil || needsAnswer || next.differsFrom(&edge.sentPlan, p.solution.computeWeightTolerance(&edge.planned, r)) {
				edge.sentPlan = next
				edge.encodedPlan = next.Encode(p.version)
				updates[i] = append(updates[i], Update{edge.ID, p.direction, edge.encodedPlan})
			}
		}
	})
	return slices.Concat(updates...)
}

// isBeforeBoundary reports whether now is in the urgentPeriod of its epoch.
func isBeforeBoundary(now time.Time) bool {
	return traffic.EpochAt(now.Add(urgentPeriod)) > traffic.EpochAt(now)
}

// CurrentPlan returns the plan that Plan last returned for edge, to send when its stream opens, or nil.
func (p *Planner) CurrentPlan(edge traffic.EdgeID) []byte {
	if state := p.edges[edge]; state != nil {
		return state.encodedPlan
	}
	return nil
}

// solve returns a solution whose first regions are those of own.
func (p *Planner) solve(own *loadStatistics) *solution {
	problem := p.newProblem(p.config.Contract, own)
	if p.exchange.limits != nil {
		return p.exchange.solveShard(problem)
	}
	p.retainMovedRegions(problem.shards)
	solved := problem.solveFleet(p.watches)
	p.exchange.recordFleetSolution(solved)
	return solved
}

// planEdge returns the final rates of an edge of region r.
func (s *solution) planEdge(edge *EdgeLoad, r *region) stratum {
	planned := s.planStratum(edge.edgeGroup, r)
	for key, count := range edge.watchedCounts {
		planned.applyWatchWeight(computeWatchWeight(edge.Load.High+1, count.packets, s.limits.WatchMultipliers[key]))
	}
	return planned
}

// buildPlan returns the plan for edge.planned.
func (p *Planner) buildPlan(edge *edgeState, r *region) Plan {
	s := p.solution
	planned := &edge.planned
	fleet := &s.limits.Scope
	load := planned.Load.Expected
	// The fleet's variance counts on the quantum that the edge's own target leaves, so the plan must not allow more.
	// A quantum up to the scopes' weights adds no variance to them.
	edgeQuantum := max(s.model.computeMaxEdgeQuantum(planned.getGoal(), planned.stableLoad), min(r.scope.Rounding.Weight, fleet.Rounding.Weight))
	regionQuantum := min(r.scope.Rounding.computeRates(planned).quantum, edgeQuantum)
	allowance := s.limits.chooseAllowance(load*(1+forecast.Margin)/planned.weight, edge.sentPlan.Allowance)
	// An edge without data may start at any time, and divides its allowance by its peak until it has measured its load.
	if !edge.load.HasData() || edge.load.IsStarting() && edge.startWeight > 1 {
		allowance = max(allowance, s.limits.StartAllowance)
	}
	edgeTarget := planned.getGoal().convertToPackets(load)
	edgeTarget.MinPackets = max(edgeTarget.MinPackets, 0) // A stored contract can have any value in a target that is not set.
	return Plan{
		IsProvisional:  p.isProvisional || !edge.load.HasData(),
		Load:           load,
		Weight:         planned.weight,
		Allowance:      allowance,
		EdgeSampleRate: s.fleetContract.Budgets.EdgeSampleRate / edge.directionCount,
		ByteLimit:      float64(s.fleetContract.Budgets.SummaryBytes),
		WatchedKeys:    p.watchedKeys,
		Uplink:         p.chooseShare(edge),
		isCountSketch:  s.model.isCountSketch,
		HasByteTarget:  p.hasByteTarget,
		ShortFactor:    s.chooseShortFactor(planned, r),
		edgeTarget:     edgeTarget,
		region:         newQuantumLimit(max(regionQuantum, planned.minQuantum), r.targets.Region, r.scope.RoundingLoad),
		fleet:          newQuantumLimit(fleet.Rounding.computeRates(planned).quantum, s.fleetContract.Fleet, fleet.RoundingLoad),
	}
}

// computeWeightTolerance returns how far the weight of planned, which is in region r, may be from the one last sent.
func (s *solution) computeWeightTolerance(planned *stratum, r *region) tolerance {
	// A sent weight that is too low costs work, and a new plan is worth planCost sampled packets.
	const planCost = 1000
	maxExcess := 0.2
	if planned.binding == ConstraintRegionTarget || planned.binding == ConstraintFleetTarget {
		maxExcess = 0.04 // All edges of the scope would keep the lowest weight that it ever had.
	}
	t := tolerance{1 - forecast.Margin, 1 + min(max(planCost*planned.weight/(planned.Load.Expected+1), 0.005), maxExcess)}
	t.high = min(t.high, 1+max(s.limits.SpareShare, forecast.Margin/2))
	if planned.weight < planned.ownMinWeight*t.high {
		t.high = 1
	}
	// forecast.Margin absorbs a sent weight that is slightly too high, unless the scope's floor is at its minimum.
	isFloorAtMinimum := func(target contract.Target, load forecast.Range) bool {
		return target.MinShare*load.Low <= target.MinPackets
	}
	if planned.binding == ConstraintEdgeTarget && isFloorAtMinimum(r.targets.Edge, planned.Load) ||
		isFloorAtMinimum(r.targets.Region, r.Load) || isFloorAtMinimum(s.fleetContract.Fleet, s.limits.Load) {
		t.low = 1 / (errorTolerance * errorTolerance)
	}
	return t
}

// isWarm reports whether the planner knows enough loads to replace the plans of an earlier leader.
func (p *Planner) isWarm(now time.Time) bool {
	if p.hasWarmedUp || p.areEdgesSilent(now) || !p.firstReportAt.IsZero() && now.Sub(p.firstReportAt) >= warmUpDuration {
		return true
	}
	for _, edge := range p.edges {
		if !edge.load.HasData() {
			return false
		}
	}
	return true
}

// areEdgesSilent reports whether other shards have waited warmUpDuration for a planner to which no edge has
// reported. It then plans without those edges, and warms up at their first report.
func (p *Planner) areEdgesSilent(now time.Time) bool {
	return len(p.config.OtherEdgeCounts) > 0 && len(p.edges) > 0 && p.firstReportAt.IsZero() &&
		!p.startedAt.IsZero() && now.Sub(p.startedAt) >= warmUpDuration
}

// refreshStatistics forecasts every load, if an observation or the passing of time calls for it.
func (p *Planner) refreshStatistics(now time.Time) *loadStatistics {
	if p.loads == nil || now.Sub(p.loads.at).Abs() >= traffic.EpochDuration ||
		p.isWarm(now) == p.loads.isWarmingUp || p.hasOtherTraffic() != p.loads.hasOtherTraffic {
		p.loads = p.ForecastLoads(now)
		p.statistics = p.loads.summarize(p.watchedKeys)
		p.isPlanStale = true
	}
	return p.statistics
}
