package allocator

import (
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A Plan's quantum meets the targets for any key, so an edge without a list needs nothing else, and an
// edge with one gives that quantum to the listed keys. This file adds the quanta of the other keys.

// sizePerErrorFactor is the largest unlisted key, in floors, over contract.KeyLists.ErrorFactor.
// A smaller value lengthens the lists and coarsens the other keys.
const sizePerErrorFactor = 1.0 / 8

// standbyUnlistedSize is the largest unlisted key, in floors, of lists that serve only the uplink budget.
const standbyUnlistedSize = 0.5

// fleetListLimits is the part of fleetLimits that a contract with key lists adds.
type fleetListLimits struct {
	// Plain holds the limits of the solution in which no edge has a list. It is nil if none has.
	Plain *fleetLimits
	// Coarse is what the fleet's target demands of unlisted keys.
	Coarse scopeLimit
}

// ListLimits is what the choice of a shard's key lists needs from its plan.
type ListLimits struct {
	// MaxUnlistedSize is the largest key, in floors of its scope, for which the coarse quanta give the planned error.
	MaxUnlistedSize float64
	// IsCoarse is set if an unlisted key needs a pull to get the floor's absolute error.
	IsCoarse bool
	// IsStandby is set if the contract has no key_lists. Edges then use their lists only under the uplink budget, and have no Quanta.
	IsStandby bool
	// NeedsShardCustomers is set if the base quanta add variance to a key at the fleet's floor, so that the shard's list must have such customers.
	NeedsShardCustomers bool
	Regions             []RegionListLimits

	fleet     scopeGoal
	fleetLoad float64
}

// RegionListLimits is one region's part of ListLimits.
type RegionListLimits struct {
	Name  string
	Edges []EdgeListLimits

	goal scopeGoal
}

// EdgeListLimits holds the quanta with which one edge would use its lists. They are zero if it has none.
type EdgeListLimits struct {
	ID traffic.EdgeID
	keylist.Quanta
}

// FindFloor returns the fewest packets of a key at the region's floor, given the region's packets, or infinity if it has no target.
func (l *RegionListLimits) FindFloor(packets float64) float64 {
	return l.goal.computeMinKeyPackets(packets)
}

// FindShardFloor returns the part of the fleet's floor that is in proportion to a shard's packets. A key at
// the fleet's floor reaches it in at least one shard, so shards choose their lists without exchanging keys.
func (l *ListLimits) FindShardFloor(packets float64) float64 {
	if packets == 0 {
		return math.Inf(1)
	}
	fleetPackets := max(l.fleetLoad, packets)
	return l.fleet.computeMinKeyPackets(fleetPackets) * packets / fleetPackets
}

// SetListBytes states the encoded length of the list of each edge that rounds with one. A list
// lowers what a finer quantum costs, so the solver gives more of the variance to sampling.
func (p *Planner) SetListBytes(listBytes map[traffic.EdgeID]float64) {
	for id, edge := range p.edges {
		if edge.listBytes != listBytes[id] {
			edge.listBytes = listBytes[id]
			p.loads = nil
		}
	}
}

// ComputeListLimits returns the limits under the newest plan. It returns nil if the sketch or the
// cluster has no key lists, or the planner does not know the loads yet.
func (p *Planner) ComputeListLimits() *ListLimits {
	s := p.solution
	if s == nil || p.isProvisional || p.config.LacksUplinkBudget || s.model.isCountSketch {
		return nil
	}
	limits := &ListLimits{
		MaxUnlistedSize: standbyUnlistedSize,
		IsStandby:       !s.usesLists() || s.limits.Lists.Coarse == scopeLimit{},
		fleet:           s.getFleetGoal(),
		fleetLoad:       s.limits.Load.Expected,
	}
	lengths := map[string]*packetLengths{}
	for i := range s.shards[0].Regions {
		lengths[s.regions[i].Name] = s.regions[i].lengths
	}
	for _, state := range p.regions {
		edges := make([]EdgeListLimits, len(state.edges))
		for i, edge := range state.edges {
			edges[i].ID = edge.ID
		}
		limits.Regions = append(limits.Regions, RegionListLimits{state.name, edges, scopeGoal{p.config.selectTargets(&s.fleetContract, state.name).Region, lengths[state.name]}})
	}
	if !limits.IsStandby {
		p.addListQuanta(limits)
	}
	return limits
}

// addListQuanta completes limits for a contract with key_lists.
func (p *Planner) addListQuanta(limits *ListLimits) {
	s, plain := p.solution, p.solution
	if plainLimits := s.limits.Lists.Plain; plainLimits != nil {
		own := s.problem
		own.shards = own.shards[:1]
		own.ignoresLists = true
		plain = (&exchange{limits: plainLimits}).solveShard(own)
	}
	limits.MaxUnlistedSize, limits.IsCoarse = s.computeMaxUnlistedSize(), s.fleetContract.KeyLists.ErrorFactor() > 1
	for i := range s.shards[0].Regions {
		r := &s.regions[i]
		index := slices.IndexFunc(p.regions, func(state *regionState) bool { return state.name == r.Name })
		if index < 0 {
			continue
		}
		_, regionCoarse := s.solveRegionCoarse(r)
		for j, edge := range p.regions[index].edges {
			if !edge.load.HasData() || edge.planned.Count == 0 {
				continue
			}
			coarse := s.newCoarseStratum(edge.planned)
			coarse.narrowQuantum(regionCoarse)
			coarse.narrowQuantum(s.limits.Lists.Coarse)
			base := plain.planStratum(edge.planned.edgeGroup, &plain.regions[i])
			limits.Regions[index].Edges[j].Quanta = keylist.Quanta{Load: base.Load.Expected, BaseQuantum: base.quantum, CoarseQuantum: max(coarse.quantum, base.quantum)}
			limits.NeedsShardCustomers = limits.NeedsShardCustomers || base.quantum > s.limits.Scope.Rounding.Weight
		}
	}
}

// ComputeListQuanta returns the quanta of instruction for an epoch in which the edge received load
// packets. They follow the load as the plan's own quantum does, and are never below it.
func (p *Plan) ComputeListQuanta(instruction keylist.Quanta, load float64) (base, coarse float64) {
	listed := p.ComputeQuantum(load)
	planned := p.ComputeQuantum(instruction.Load)
	if planned == 0 || instruction.BaseQuantum == 0 {
		return listed, listed
	}
	scale := min(listed/planned, model{}.computeMaxEdgeQuantum(scopeGoal{Target: p.edgeTarget}, load)/instruction.BaseQuantum)
	return max(scale*instruction.BaseQuantum, listed), max(scale*instruction.CoarseQuantum, listed)
}

func (p problem) usesLists() bool {
	return p.fleetContract.KeyLists.ErrorFactor() > 0 && sketch.FindKind(p.sketch).ListsKeys() && !p.ignoresLists && !p.skipsRounding
}

func (p problem) computeMaxUnlistedSize() float64 {
	return sizePerErrorFactor * p.fleetContract.KeyLists.ErrorFactor()
}

// solveListLimits completes the fleet's limits, once the weights are final.
func (s *solution) solveListLimits(watches []watch) {
	if !s.usesLists() {
		return
	}
	if slices.ContainsFunc(s.listStrata(), func(planned stratum) bool { return planned.ListBytes > 0 }) {
		plain := s.problem
		plain.ignoresLists = true
		s.limits.Lists.Plain = &plain.solveFleet(watches).limits
	}
	var strata []stratum
	for i := range s.regions {
		regionStrata, _ := s.solveRegionCoarse(&s.regions[i])
		strata = append(strata, regionStrata...)
	}
	s.limits.Lists.Coarse = s.solveCoarseLimit(strata, s.getFleetGoal(), s.limits.Scope.RoundingLoad)
}

// newCoarseStratum returns planned with the largest quantum that the edge's own target allows for unlisted keys.
func (s *solution) newCoarseStratum(planned stratum) stratum {
	target := planned.getGoal()
	target.RelativeError *= s.fleetContract.KeyLists.ErrorFactor()
	target.ByteError *= s.fleetContract.KeyLists.ErrorFactor()
	planned.quantum = s.model.computeMaxEdgeQuantum(target, planned.stableLoad)
	planned.minWeight = planned.weight
	planned.ListBytes = 0
	return planned
}

// solveRegionCoarse returns the strata of r with the quanta of unlisted keys, and the limit that gives them.
func (s *solution) solveRegionCoarse(r *region) ([]stratum, scopeLimit) {
	strata := make([]stratum, len(r.strata))
	for i := range strata {
		strata[i] = s.newCoarseStratum(r.strata[i])
	}
	limit := s.solveCoarseLimit(strata, r.getGoal(), r.scope.RoundingLoad)
	for i := range strata {
		strata[i].narrowQuantum(limit)
	}
	return strata, limit
}

// solveCoarseLimit plans for the largest unlisted key, at the level of an interval that a pull may replace.
func (s *solution) solveCoarseLimit(strata []stratum, goal scopeGoal, load float64) scopeLimit {
	size := s.computeMaxUnlistedSize()
	errorFactor := s.fleetContract.KeyLists.ErrorFactor() / size * interval.Z / interval.ReplaceableZ
	return s.model.solveScope(strata, s.model.newScopeTarget(goal, load).scale(size, errorFactor))
}
