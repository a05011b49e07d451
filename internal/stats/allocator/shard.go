package allocator

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/proto/planpb"
)

// exchangeTimeout is the silence after which two shards count as partitioned from each other.
// Each then keeps to the share of the fleet budget that the last limits gave it.
// It covers the pause of the exchange after a boundary. Before a boundary, the timeout is urgentPeriod.
const exchangeTimeout = 5 * time.Second

// exchange is what a planner has from other shards: statistics on the first shard, and limits on any other.
type exchange struct {
	// now is the time of the last call to Plan.
	now    time.Time
	shards map[string]importedStatistics
	// silentCount is the number of imports, of statistics or limits, that had timed out at now.
	silentCount int
	// isOverloaded is set if this shard alone has had a load that passes the fleet budget while isPartitionUndetectable.
	// The other shards may have one too, so until the boundary they count as partitioned.
	isOverloaded bool
	// shardBudgets has the share of the fleet budget that the newest solution gives each of shards, and ownBudget that of the first shard.
	shardBudgets map[string]float64
	ownBudget    float64
	// solvedShards has those of shards that were neither unknown nor silent in the newest solution. Only they may get its limits.
	solvedShards map[string]bool
	// exportedLimits caches the results of ExportLimits for the newest solution.
	exportedLimits map[string][]byte
	// grants has what the last two replies gave each of shards. The last one may have been lost.
	grants map[string][2]grant
	// regions has the statistics of each region of the fleet, by name, as its shard last reported them.
	regions map[string]ownedRegion

	limits *fleetLimits
	// encodedLimits is limits as ImportLimits got them, or nil.
	encodedLimits []byte
	importedAt    time.Time
	// caseBudgets is this shard's share of the fleet budget under limits.
	caseBudgets [caseCount]float64
	// partitionBudgets is the lowest caseBudgets since importedAt. A surge raises those without the first shard's knowledge.
	partitionBudgets [caseCount]float64
}

type importedStatistics struct {
	*loadStatistics
	importedAt time.Time
	// isRestored is set for the statistics of a checkpoint.
	isRestored bool
}

// isSilent reports whether a shard whose last message was imported at importedAt counts as partitioned.
func (e *exchange) isSilent(importedAt time.Time) bool {
	silence := e.now.Sub(importedAt)
	return silence > exchangeTimeout || (silence > urgentPeriod || e.isOverloaded) && isBeforeBoundary(e.now)
}

// isPartitionUndetectable reports whether a partition that begins at now would time out only during or after the urgentPeriod.
func isPartitionUndetectable(now time.Time) bool {
	return isBeforeBoundary(now) || isBeforeBoundary(now.Add(urgentPeriod))
}

// detectOverload sets exchange.isOverloaded if the sent plans pass a fixed budget at p.loads.
func (p *Planner) detectOverload(now time.Time) {
	hasOtherShard := p.exchange.limits != nil || len(p.exchange.shards) > 0
	if !hasOtherShard || p.exchange.isOverloaded || !isPartitionUndetectable(now) || p.solution == nil || p.config.Contract.Budgets.FollowsLoad() {
		return
	}
	work := 0.0
	for i, region := range p.regions {
		for j, edge := range region.edges {
			if edge.encodedPlan != nil && !edge.sentPlan.IsProvisional {
				work += p.loads.Regions[i].Edges[j].Load.Expected / edge.sentPlan.Weight
			}
		}
	}
	if work > p.solution.limits.Budget {
		p.exchange.isOverloaded, p.isPlanStale = true, true
	}
}

// advanceTime sets e.now, and reports whether a partition has begun or ended since the last call.
func (e *exchange) advanceTime(now time.Time) (hasChanged bool) {
	previousCount := e.silentCount
	e.isOverloaded = e.isOverloaded && isPartitionUndetectable(now)
	e.now, e.silentCount = now, 0
	for _, shard := range e.shards {
		if e.isSilent(shard.importedAt) {
			e.silentCount++
		}
	}
	if e.limits != nil && e.isSilent(e.importedAt) {
		e.silentCount++
	}
	return e.silentCount != previousCount
}

// hasTraffic reports whether the imported statistics or limits show packets.
func (e *exchange) hasTraffic() bool {
	for _, shard := range e.shards {
		if shard.hasTraffic() {
			return true
		}
	}
	return e.limits != nil && (e.limits.HasTraffic || e.limits.Load.Expected > 0)
}

// countUnknownEdges returns problem.unknownEdgeCount. A shard omits a direction that none of its edges counts.
func (p *Planner) countUnknownEdges() (count int) {
	for name, edgeCount := range p.config.OtherEdgeCounts {
		_, isKnown := p.exchange.shards[name]
		if !isKnown && p.opposite != nil {
			_, isKnown = p.opposite.exchange.shards[name]
		}
		if !isKnown {
			count += edgeCount
		}
	}
	return count
}

// isWaitingForShards reports whether the edges should keep their plans, because this shard's share of the fleet budget
// is unknown. The first shard waits only for exchangeTimeout, since all others depend on its limits.
func (p *Planner) isWaitingForShards(now time.Time) bool {
	return p.exchange.limits == nil && p.countUnknownEdges() > 0 && (p.config.NeedsLimits || now.Sub(p.startedAt) <= exchangeTimeout)
}

// ExportStatistics returns the shard's per-region statistics. Every shard but the first
// sends them to the first shard's leader, about every PlanInterval. It returns nil while
// the planner is still learning the loads after an election.
func (p *Planner) ExportStatistics(now time.Time) *planpb.LoadStatistics {
	if !p.isWarm(now) {
		return nil
	}
	return p.refreshStatistics(now).convertToMessage()
}

// ImportStatistics gives the first shard's planner the statistics of another shard. They stay
// in use until that shard's next ones arrive. A nil message is ignored, and so is any on another shard.
func (p *Planner) ImportStatistics(shard string, now time.Time, message *planpb.LoadStatistics) error {
	if message == nil || p.config.NeedsLimits {
		return nil
	}
	imported := convertStatisticsMessage(message)
	if err := imported.validate(shard); err != nil {
		return err
	}
	p.recordStatistics(shard, now, imported)
	return nil
}

// recordStatistics stores what has arrived from shard at now.
func (p *Planner) recordStatistics(shard string, now time.Time, statistics *loadStatistics) {
	known, isKnown := p.exchange.shards[shard]
	if !isKnown || known.isRestored {
		delete(p.exchange.solvedShards, shard)
	}
	if !p.exchange.solvedShards[shard] {
		// The shard gets no limits before the next solution, so that must not wait for minReplanInterval.
		p.solvedAt, p.isPlanStale = time.Time{}, true
	}
	p.isPlanStale = p.isPlanStale || !known.At.Equal(statistics.At)
	p.exchange.shards[shard] = importedStatistics{loadStatistics: statistics, importedAt: now}
}

// keepRole deletes the imports that do not belong to the planner's role: a planner holds either statistics or limits.
func (e *exchange) keepRole(needsLimits bool) {
	if needsLimits {
		clear(e.shards)
		clear(e.grants)
		clear(e.solvedShards)
		clear(e.regions)
	} else {
		e.limits, e.encodedLimits, e.caseBudgets, e.partitionBudgets = nil, nil, [caseCount]float64{}, [caseCount]float64{}
	}
}

func decodeStatistics(shard string, encoded []byte) (*loadStatistics, error) {
	imported := new(loadStatistics)
	if err := decodeExchange(encoded, imported); err != nil {
		return nil, fmt.Errorf("decode the statistics of shard %s: %w", shard, err)
	}
	if err := imported.validate(shard); err != nil {
		return nil, err
	}
	return imported, nil
}

func (s *loadStatistics) validate(shard string) error {
	for _, r := range s.Regions {
		for _, groups := range r.Watches {
			if slices.ContainsFunc(groups, func(c watchGroup) bool { return c.GroupIndex < 0 || c.GroupIndex >= len(r.Groups) }) {
				return fmt.Errorf("statistics of shard %s: a watch in region %s names a group beyond its %d", shard, r.Name, len(r.Groups))
			}
		}
	}
	return nil
}

// ExportLimits returns the encoded fleet limits of the first shard's newest plan: the reply
// to ImportStatistics. It returns nil while the planner is still learning the loads, and if shard was unknown
// or silent in that plan: its limits then fit only the other shards into what is left of the budget. The result is read-only.
func (p *Planner) ExportLimits(shard string) []byte {
	e := &p.exchange
	if p.isProvisional || !e.solvedShards[shard] {
		return nil
	}
	limits := p.solution.limits
	limits.ShardBudget = e.shardBudgets[shard]
	e.grants[shard] = [2]grant{e.grants[shard][1], {limits.ShardBudget, limits.Budget, p.solution.countEdges(), e.ownBudget, e.shardBudgets}}
	if e.exportedLimits[shard] == nil {
		e.exportedLimits[shard] = encodeExchange(limits)
	}
	return e.exportedLimits[shard]
}

// ImportLimits makes the planner of any other shard plan under the fleet's limits, until the
// next ones arrive. Empty limits are ignored, and so are any on the first shard.
func (p *Planner) ImportLimits(now time.Time, encoded []byte) error {
	if len(encoded) == 0 || !p.config.NeedsLimits {
		return nil
	}
	e := &p.exchange
	if !bytes.Equal(encoded, e.encodedLimits) {
		imported := new(fleetLimits)
		if err := decodeExchange(encoded, imported); err != nil {
			return fmt.Errorf("decode the fleet limits: %w", err)
		}
		if !(imported.Relaxation.MeanWeight > 0 && imported.Scope.Preferred.Weight >= 1 && imported.WatchMaxWeight >= 1) {
			return fmt.Errorf("fleet limits have mean weight %g and largest weight %g", imported.Relaxation.MeanWeight, imported.Scope.Preferred.Weight)
		}
		p.isPlanStale = p.isPlanStale || !reflect.DeepEqual(imported, e.limits)
		e.limits, e.encodedLimits = imported, bytes.Clone(encoded)
	}
	e.importedAt, e.partitionBudgets = now, e.caseBudgets
	return nil
}

// newProblem returns the problem of own, followed by the imported statistics in a fixed order.
func (p *Planner) newProblem(fleetContract contract.Contract, own *loadStatistics) problem {
	result := problem{sketch: p.config.Sketch, config: &p.config, fleetContract: fleetContract, budgetShare: p.budgetShare, shards: []*loadStatistics{own}}
	result.unknownEdgeCount = p.countUnknownEdges()
	if p.opposite != nil && p.opposite.solution != nil {
		result.oppositeUplink = p.opposite.solution.limits.Uplink.Usage
	}
	for _, name := range slices.Sorted(maps.Keys(p.exchange.shards)) {
		result.shards = append(result.shards, p.exchange.shards[name].loadStatistics)
	}
	result.silentGrants, result.liveShare = p.findSilentGrants()
	return result
}

// recordFleetSolution takes the first shard's newest solution.
func (e *exchange) recordFleetSolution(s *solution) {
	part, regions := *s, s.regions
	computeBudget := func(index int) float64 {
		regionCount := len(s.shards[index].Regions)
		part.regions, regions = regions[:regionCount], regions[regionCount:]
		if granted, isSilent := s.silentGrants[index]; isSilent {
			return s.scaleGrant(granted)
		}
		nominalWork := part.computeWork().nominal
		return nominalWork + part.computeSpareAllowance(nominalWork)
	}
	e.ownBudget = computeBudget(0)
	e.shardBudgets, e.solvedShards, e.exportedLimits = map[string]float64{}, map[string]bool{}, map[string][]byte{}
	for index, name := range slices.Sorted(maps.Keys(e.shards)) {
		e.shardBudgets[name] = computeBudget(1 + index)
		e.solvedShards[name] = !e.isSilent(e.shards[name].importedAt)
	}
}

// computeSpareAllowance returns by how much the allowances of the edges of s exceed their nominalWork.
func (s *solution) computeSpareAllowance(nominalWork float64) float64 {
	return (s.limits.AllowanceFactor-1)*nominalWork + s.limits.AllowancePerEdge*s.countEdges()
}

// solveShard plans under the imported limits. If those are out of date, the shard
// still uses them, but also fits its work into its own share of the budget.
func (e *exchange) solveShard(p problem) *solution {
	s := p.newSolution(*e.limits)
	own := p.newEnvelope()
	s.limits.Envelope.median = own.median
	s.limits.Envelope.ceiling = own.ceiling
	// A flash crowd raises only this shard's peak. The imported limits cover its return, as caseSurge.
	if budgets := p.fleetContract.Budgets; budgets.FollowsLoad() && own.peak <= own.median+budgets.SurgeShare*s.limits.Load.High*peakHeadroom {
		s.limits.Envelope.ceiling = max(budgets.SurgeGrowth, 1) * own.median
	}
	s.buildStrata()
	s.solveRegionTargets()
	s.applyFleetTarget()
	s.applyLimits()
	if isPartitioned := e.isSilent(e.importedAt) && e.partitionBudgets[caseHigh] > 0; isPartitioned {
		s.caseBudgets = e.partitionBudgets
		// The last limits can predate a surge for which this shard had planned when they arrived.
		if scale := s.limits.ShardBudget / s.caseBudgets[caseHigh]; scale > 0 && scale < 1 {
			s.caseBudgets[caseHigh] *= scale
			s.caseBudgets[caseGrowth] *= scale
		}
		s.reserveMinAllowances()
		s.reduceSlack()
		s.relaxTargets()
		s.setAllowances()
	} else {
		w := s.computeWork()
		budget := w.nominal + s.computeSpareAllowance(w.nominal)
		// The other cases depend on the whole fleet, and the imported relaxation covers them.
		e.caseBudgets = [caseCount]float64{budget, max(budget, w.cases[caseGrowth]), math.MaxFloat32, math.MaxFloat32}
		if previous := e.partitionBudgets[caseHigh]; previous == 0 || budget < previous {
			e.partitionBudgets = e.caseBudgets
		}
	}
	s.solveRegionRounding()
	s.applyFleetRounding()
	s.solveRegionShortFactors()
	return s
}
