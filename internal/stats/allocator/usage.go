package allocator

import (
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// usage is what the newest summaries of Count edges show. They are all of Epoch, and have similar rates.
type usage struct {
	Epoch traffic.Epoch
	// Weight is the largest of any edge, and the other fields are sums.
	Count, Packets, Samples, Weight, Quantum, ForcedWeight float64
	// HasStartWeight is set if the edges are joining hosts whose weights grantStartWeights raised. Release 2b44958 sends none.
	HasStartWeight bool
}

// groupUsage sums the usage of edges.
func groupUsage(edges []EdgeLoad) (groups []usage) {
	indexes := map[usage]int{}
	for i := range edges {
		used := &edges[i].usage
		key := usage{
			Epoch: used.Epoch, Quantum: float64(findBucket(used.Quantum, 0)), ForcedWeight: float64(findBucket(used.ForcedWeight, 0)), HasStartWeight: used.HasStartWeight,
		}
		index, isFound := indexes[key]
		if !isFound {
			index, indexes[key] = len(groups), len(groups)
			groups = append(groups, usage{Epoch: used.Epoch, HasStartWeight: used.HasStartWeight})
		}
		sum := &groups[index]
		sum.Count += used.Count
		sum.Packets += used.Packets
		sum.Samples += used.Samples
		sum.Weight = max(sum.Weight, used.Weight)
		sum.Quantum += used.Quantum
		sum.ForcedWeight += used.ForcedWeight
	}
	return groups
}

// measureError returns the error in epoch of a key that was placed in the worst way on the edges of groups, if that misses goal, and
// otherwise 0. The key exceeds the floor by as much as leaves contract.Confidence of the keys of Zipf traffic above it.
func (m model) measureError(groups []usage, epoch traffic.Epoch, goal scopeGoal) float64 {
	var strata []stratum
	load := 0.0
	for _, used := range groups {
		load += used.Packets // The newest load stands in for an edge that has yet to report.
		if used.Epoch == epoch && used.Packets > 0 {
			strata = append(strata, stratum{
				edgeGroup: edgeGroup{Count: used.Count}, rates: rates{used.Weight, used.Quantum / used.Count}, forcedWeight: used.ForcedWeight / used.Count,
			})
		}
	}
	if strata == nil || !goal.IsSet() {
		return 0
	}
	computeError := func(part packetTarget) float64 { return m.computeScopeError(strata, part) }
	target := m.newScopeTarget(goal, load).scale(1/contract.Confidence, 1)
	return newAccuracy(target, computeError, func() Constraint { return ConstraintUnplannedLoad }).findMissedError()
}

// omitStartWeights returns a copy of groups for which measureError counts the joining hosts' load, but not their error.
func omitStartWeights(groups []usage) []usage {
	groups = slices.Clone(groups)
	for i := range groups {
		if groups[i].HasStartWeight {
			groups[i].Epoch = 0
		}
	}
	return groups
}

// ListMisses returns the targets of agreed, for the fleet and for regions, that the rates really used have missed in epoch,
// and the samples per second that they took. No plan can name a miss that an unforeseen load causes. It returns nothing unless
// epoch is the newest that edges have reported, and leaves out each kind of scope that planned names.
func (p *Planner) ListMisses(epoch traffic.Epoch, agreed contract.Contract, planned []Shortfall) (misses []Shortfall, sampleRate float64) {
	if p.solution == nil {
		return nil, 0
	}
	hasOtherCause := map[ScopeKind]bool{}
	check := func(miss *Shortfall, groups []usage, goal scopeGoal) {
		if actual := p.solution.model.measureError(groups, epoch, goal); actual > 0 {
			miss.Count, miss.WorstError = miss.Count+1, max(miss.WorstError, actual)
			if p.solution.model.measureError(omitStartWeights(groups), epoch, goal) > 0 {
				hasOtherCause[miss.Scope] = true
			}
		}
	}
	regionMiss, fleetMiss := Shortfall{Scope: ScopeRegion}, Shortfall{Scope: ScopeFleet}
	var fleet []usage
	for i := range p.solution.regions {
		r := &p.solution.regions[i]
		check(&regionMiss, r.Usage, scopeGoal{p.config.selectTargets(&agreed, r.Name).Region, r.lengths})
		fleet = append(fleet, r.Usage...)
	}
	for _, used := range fleet {
		if used.Epoch > epoch {
			return nil, 0
		} else if used.Epoch == epoch {
			sampleRate += used.Samples / epochSeconds
		}
	}
	check(&fleetMiss, fleet, scopeGoal{agreed.Fleet, p.solution.limits.Lengths})
	for _, miss := range []Shortfall{regionMiss, fleetMiss} {
		if miss.Count > 0 && !slices.ContainsFunc(planned, func(s Shortfall) bool { return s.Scope == miss.Scope }) {
			miss.LimitedBy = ConstraintUnplannedLoad
			cause := "joining hosts, which sampled coarsely to keep the fleet budget at an assumed load"
			if hasOtherCause[miss.Scope] {
				cause = reasons[miss.LimitedBy]
			}
			miss.Reason = fmt.Sprintf("The %s target was unmet in epoch %d, because of %s.", miss.Scope, epoch, cause)
			misses = append(misses, miss)
		}
	}
	return misses, sampleRate
}

// AddMisses adds the result of ListMisses to explanation, which is from Explain. It also
// names budget, the fleet's samples per second in epoch, if that is not 0 and was exceeded.
func (d *Duplex) AddMisses(explanation *FleetExplanation, epoch traffic.Epoch, agreed contract.Contract, budget float64) {
	totalRate := 0.0
	for direction, own := range []*FleetExplanation{traffic.Ingress: explanation, traffic.Egress: explanation.Egress} {
		if own != nil {
			misses, sampleRate := d.Select(traffic.Direction(direction)).ListMisses(epoch, agreed, own.Shortfalls)
			own.Shortfalls = append(slices.Clip(own.Shortfalls), misses...)
			totalRate += sampleRate
		}
	}
	if budget > 0 && totalRate > budget {
		explanation.Shortfalls = append(explanation.Shortfalls, Shortfall{
			Scope: ScopeFleet, Count: 1, LimitedBy: ConstraintUnplannedLoad,
			Reason: fmt.Sprintf("The fleet budget was unmet in epoch %d, with %.0f of %.0f samples/s, because of %s.", epoch, totalRate, budget, reasons[ConstraintUnplannedLoad]),
		})
	}
}
