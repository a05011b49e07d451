package allocator

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/bytebudget"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// problem is the solver's input.
type problem struct {
	budgetShare   budgetShare
	sketch        traffic.SketchKind
	fleetContract contract.Contract
	// config gives the labels of regions.
	config *Config
	// shards starts with the planner's own.
	shards []*loadStatistics
	// silentGrants has the last grant to each of shards, by index, that is partitioned from the first.
	silentGrants map[int]grant
	// liveShare is the least part of the budget that the solutions behind silentGrants gave to the other shards.
	liveShare float64
	// unknownEdgeCount is the number of edges on the shards of which the planner has neither statistics nor limits.
	unknownEdgeCount int
	// oppositeUplink is the usage of the other direction.
	oppositeUplink bytebudget.Usage
	// skipsRounding spends all variance on sampling. Only Evaluate's callers set it.
	skipsRounding bool
	// ignoresBaseline plans for the low forecast alone. Only Evaluate sets it.
	ignoresBaseline bool
	// ignoresLists plans as if no edge had a key list.
	ignoresLists bool
}

// fleetLimits is the fleet-wide part of a solution: all that a shard needs to plan its regions.
type fleetLimits struct {
	Load     forecast.Range
	Lengths  *packetLengths
	Envelope envelope
	// Budget is the sampled packets that the fleet may take in an epoch.
	Budget float64
	// SamplesPerByte is the sampled packets worth spending to save one summary byte.
	SamplesPerByte float64
	// Scope holds the demands of the fleet's target.
	Scope  scopePlan
	Lists  fleetListLimits
	Uplink uplinkLimits
	// Relaxation fits the envelope into Budget. BudgetCause names the case that made it necessary.
	Relaxation  relaxation
	BudgetCause Constraint
	// WatchMultipliers holds the Lagrange multiplier of each watch, in sampled packets per unit of its
	// variance. WatchMaxWeight limits all weights for the watches' sake.
	WatchMultipliers map[WatchedKey]float64
	WatchMaxWeight   float64
	// HasWatchReserve is set if Budget includes the watches' work, which then outranks Relaxation.
	HasWatchReserve bool
	// An edge's share of the fleet budget is AllowanceFactor times its planned samples, plus AllowancePerEdge.
	AllowanceFactor, AllowancePerEdge float64
	// SpareShare is the share by which the work of every case of the envelope could grow within Budget.
	SpareShare float64
	// ShardBudget is the share of Budget of the shard that gets these limits. Release b365764 sends none.
	ShardBudget float64
	// HasTraffic is set if any shard has or usually has packets. Release 2b44958 sends none.
	HasTraffic bool
	// IsCold is set while no shard remembers a whole epoch of traffic. Release 2b44958 sends none.
	IsCold bool
	// Work is the used part of Budget, and MaxEdgeLoad the high forecast of the busiest edges. Release 2b44958 sends neither.
	Work, MaxEdgeLoad float64
	// StartAllowance is the least allowance of a joining host whose StartWeight exceeds 1. Release 2b44958 sends none.
	StartAllowance float64
	// MaxLoad is the fleet's load in the largest case of the envelope. Release 069217c1 sends none.
	MaxLoad float64
}

// scopePlan is what the target of a region or of the fleet demands of its edges.
type scopePlan struct {
	MaxWeights targetWeights
	// Preferred is the cheapest limit at the scope's lowest forecast, if the fleet budget does not bind.
	Preferred scopeLimit
	// Rounding gives the quanta at the final weights. It meets the target at a load of RoundingLoad.
	Rounding     scopeLimit
	RoundingLoad float64
	// ShortFactor is the largest that the target allows, or 0 without a byte target. See short.go.
	ShortFactor float64
}

// region is one region's part of a solution.
type region struct {
	*regionStatistics
	// strata parallels Groups.
	strata  []stratum
	scope   scopePlan
	targets contract.RegionTargets
	lengths *packetLengths
	// isSilent is set if the region is on a shard of problem.silentGrants.
	isSilent bool
	// minWeight is the least weight that relaxation.MeanWeight allows.
	minWeight float64
	// watchWork and watchProbability are what WatchMultipliers adds to the work and to the mean of 1/weight.
	watchWork, watchProbability float64
}

// solution holds the rates of every edgeGroup.
type solution struct {
	problem
	model   model
	regions []region
	limits  fleetLimits
	// caseBudgets limits the work in each case of the envelope. All equal limits.Budget, except on a partitioned shard.
	caseBudgets [caseCount]float64
	// startWork is the part of limits.Budget that is reserved for the StartAllowance of all shards' hosts. Only solveFleet sets it.
	startWork float64
	// silentWork is the part that is reserved for silentGrants, and minAllowanceWork the part for the other edges' least allowances.
	silentWork, minAllowanceWork float64
	// watches is in the contract's order.
	watches []watchResult
}

// solveFleet plans all shards, in three steps. It finds the cheapest rates that meet the targets, from
// each edge's own up to the fleet's. It raises weights until the envelope fits the fleet budget. Then it
// gives the variance that those weights leave to rounding.
func (p problem) solveFleet(watches []watch) *solution {
	limits := fleetLimits{Relaxation: noRelaxation, BudgetCause: ConstraintSurgeBudget, WatchMaxWeight: maxWeight}
	limits.IsCold = !slices.ContainsFunc(p.shards, func(shard *loadStatistics) bool { return shard.Memory.HasWholeEpoch() })
	for _, shard := range p.shards {
		limits.Load = limits.Load.Add(shard.Load)
		limits.HasTraffic = limits.HasTraffic || shard.hasTraffic()
		for i := range shard.Regions {
			limits.MaxEdgeLoad = max(limits.MaxEdgeLoad, shard.Regions[i].findMaxEdgeLoad())
		}
	}
	limits.Uplink = p.divideUplink()
	limits.Envelope = p.newEnvelope()
	limits.Load = limits.Envelope.Baseline.applyTo(limits.Load)
	limits.MaxLoad = max(limits.Envelope.ceiling, limits.Load.High)
	s := p.newSolution(limits)
	s.sumLengths()
	s.limits.Scope.MaxWeights = s.findScopeWeights(s.getFleetGoal(), limits.Load)
	s.buildStrata()
	s.setBudget(s.chooseBudget())
	s.reserveSilentGrants()
	s.reserveStartAllowances()
	s.reserveMinAllowances()
	s.limits.SamplesPerByte = s.chooseSamplesPerByte()
	s.model.samplesPerByte = s.limits.SamplesPerByte

	s.solveRegionTargets()
	s.solvePreferredLimit(&s.limits.Scope, s.listStrata(), s.getFleetGoal(), limits.Load)
	s.applyFleetTarget()

	for _, w := range watches {
		s.watches = append(s.watches, watchResult{watch: w})
	}
	s.fitBudget()

	if s.solveRegionRounding() {
		s.solveRounding(&s.limits.Scope, s.listStrata(), s.getFleetGoal(), limits.Load)
	}
	s.applyFleetRounding()
	s.solveShortFactors()
	s.checkWatches()
	s.setAllowances()
	w := s.computeWork()
	s.limits.Work = w.liveNominal + s.silentWork
	s.solveListLimits(watches)
	return s
}

func (p problem) newSolution(limits fleetLimits) *solution {
	s := &solution{problem: p, limits: limits, model: newModel(p.sketch, limits.SamplesPerByte, p.usesLists())}
	for index, shard := range p.shards {
		_, isSilent := p.silentGrants[index]
		for i := range shard.Regions {
			statistics := shard.Regions[i]
			statistics.Load = limits.Envelope.Baseline.applyTo(statistics.Load)
			r := region{regionStatistics: &statistics, isSilent: isSilent, targets: p.config.selectTargets(&p.fleetContract, statistics.Name)}
			for j := range r.Groups {
				r.lengths = addLengths(r.lengths, r.Groups[j].Lengths, r.Groups[j].Count)
			}
			s.regions = append(s.regions, r)
		}
	}
	return s
}

func (s *solution) visitRegions(visit func(r *region)) {
	parallel.Run(len(s.regions), func(i int) { visit(&s.regions[i]) })
}

func (s *solution) listStrata() []stratum {
	parts := make([][]stratum, len(s.regions))
	for i := range s.regions {
		parts[i] = s.regions[i].strata
	}
	return slices.Concat(parts...)
}

func (s *solution) findScopeWeights(target scopeGoal, load forecast.Range) targetWeights {
	return findTargetWeights(load, s.limits.Envelope.MedianScale, func(load float64) float64 {
		return s.model.findMaxWeight(s.model.newScopeTarget(target, load), 0)
	})
}

// buildStrata meets the edges' own targets.
func (s *solution) buildStrata() {
	s.visitRegions(func(r *region) {
		r.scope.MaxWeights = s.findScopeWeights(r.getGoal(), r.Load)
		r.strata = make([]stratum, len(r.Groups))
		for i, group := range r.Groups {
			r.strata[i] = s.newStratum(group, r)
			s.findMaxWeights(&r.strata[i], r.scope.MaxWeights.limit(s.limits.Scope.MaxWeights), true)
		}
	})
}

// chooseSamplesPerByte returns the contract's price. Without one, it relates the cost of a byte to the fleet's samples and the model's bytes without rounding.
// Where bytes outnumber samples, a fixed cost would multiply the samples to save a small share of the bytes.
func (s *solution) chooseSamplesPerByte() float64 {
	if s.skipsRounding {
		return 0
	}
	if price, isSet := s.fleetContract.Budgets.FindBytePrice(); isSet {
		return price
	}
	sampleCount := 0.0
	byteCount := 1.0
	for i := range s.regions {
		for j := range s.regions[i].strata {
			planned := &s.regions[i].strata[j]
			unrounded := rates{weight: planned.maxWeights.Lowest}
			sampleCount += planned.Count * planned.stableLoad / unrounded.weight
			byteCount += planned.Count * unrounded.estimateBytes(planned.stableLoad, defaultByteScale)
		}
	}
	return byteElasticity * sampleCount / byteCount
}

func (s *solution) solvePreferredLimit(scope *scopePlan, strata []stratum, target scopeGoal, load forecast.Range) {
	scope.Preferred = s.model.solveScope(strata, s.model.newScopeTarget(target, load.Lowest))
	scope.Rounding = scope.Preferred
	scope.RoundingLoad = load.Lowest
}

func (s *solution) solveRegionTargets() {
	s.visitRegions(func(r *region) {
		s.solvePreferredLimit(&r.scope, r.strata, r.getGoal(), r.Load)
		narrowAll(r.strata, r.scope.Preferred, ConstraintRegionTarget)
	})
}

// applyFleetTarget completes each stratum's preferred weight.
func (s *solution) applyFleetTarget() {
	s.visitRegions(func(r *region) {
		narrowAll(r.strata, s.limits.Scope.Preferred, ConstraintFleetTarget)
		for i := range r.strata {
			r.strata[i].preferredWeight = r.strata[i].weight
		}
	})
}

// fixWeight makes planned's weight final, names its cause, and resets its quantum to what the edge's own target allows.
func (s *solution) fixWeight(planned *stratum) {
	if planned.weight > planned.preferredWeight {
		planned.minCause = s.limits.BudgetCause
		planned.binding = s.limits.BudgetCause
	} else if planned.weight < planned.preferredWeight {
		planned.binding = ConstraintWatch
	}
	planned.minWeight = planned.weight
	planned.quantum = s.model.computeMaxEdgeQuantum(planned.getGoal(), planned.stableLoad)
}

// solveRegionRounding fixes the weights, and solves the rounding again in each region where the fleet
// budget raised one. It reports whether there was such a region.
func (s *solution) solveRegionRounding() bool {
	s.visitRegions(func(r *region) {
		for i := range r.strata {
			s.fixWeight(&r.strata[i])
		}
		if r.isRelaxed() {
			s.solveRounding(&r.scope, r.strata, r.getGoal(), r.Load)
		}
		for i := range r.strata {
			r.strata[i].narrowQuantum(r.scope.Rounding)
		}
	})
	return slices.ContainsFunc(s.regions, region.isRelaxed)
}

func (r region) isRelaxed() bool {
	return slices.ContainsFunc(r.strata, func(s stratum) bool { return s.weight > s.preferredWeight })
}

// solveRounding sets the scope's rounding for strata whose weights are final.
func (s *solution) solveRounding(scope *scopePlan, strata []stratum, target scopeGoal, load forecast.Range) {
	largestWeight, _ := findMinWeight(strata)
	if ratio := largestWeight / scope.Preferred.Weight; ratio > 1 && largestWeight > scope.MaxWeights.Lowest {
		// Such a weight has used up slack, so the rounding is planned for a floor that is higher by as much.
		scope.RoundingLoad = min(max(load.Lowest, target.MinPackets/max(target.MinShare, 1e-15))*ratio, load.Low)
	}
	scope.Rounding = s.model.solveScope(strata, s.model.newScopeTarget(target, scope.RoundingLoad))
}

func (s *solution) applyFleetRounding() {
	s.visitRegions(func(r *region) {
		for i := range r.strata {
			r.strata[i].narrowQuantum(s.limits.Scope.Rounding)
			r.strata[i].applyStartWeight()
		}
	})
}

// planStratum returns the final rates of group, which is in region r, apart from the watched keys that it carries.
// It repeats for one edge what solveFleet did for the edge's group.
func (s *solution) planStratum(group edgeGroup, r *region) stratum {
	planned := s.newStratum(group, r)
	planned.narrow(r.scope.Preferred.computeRates(&planned), ConstraintRegionTarget)
	planned.narrow(s.limits.Scope.Preferred.computeRates(&planned), ConstraintFleetTarget)
	planned.preferredWeight = planned.weight
	if s.limits.Relaxation != noRelaxation {
		s.findMaxWeights(&planned, r.scope.MaxWeights.limit(s.limits.Scope.MaxWeights), s.limits.Relaxation.RecoveredShare != 0)
	}
	planned.weight = s.limits.chooseWeight(&planned, r)
	s.fixWeight(&planned)
	planned.narrowQuantum(r.scope.Rounding)
	planned.narrowQuantum(s.limits.Scope.Rounding)
	planned.applyStartWeight()
	return planned
}
