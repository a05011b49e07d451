package allocator

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// minAllowance is the samples per epoch that the budget reserves for each edge, whatever its planned load. An edge
	// whose load rises while no plan can reach it keeps to its allowance, and its largest keys need about that many.
	minAllowance = 1024
	// maxReservedShare limits the sum of these reservations to a part of the budget.
	maxReservedShare = 1.0 / 32
)

// grant is a shard's part, Work, of the Budget of a fleet of EdgeCount edges. The shard keeps to it in a partition.
type grant struct {
	Work, Budget, EdgeCount float64
	// FirstShardWork and shardBudgets are the parts of the first and of the other shards in the same solution.
	FirstShardWork float64
	shardBudgets   map[string]float64
}

// findSilentGrants returns problem.silentGrants and problem.liveShare.
func (p *Planner) findSilentGrants() (silentGrants map[int]grant, liveShare float64) {
	e := &p.exchange
	names := slices.Sorted(maps.Keys(e.shards))
	silentGrants, liveShare = map[int]grant{}, 1
	for index, name := range names {
		grants := e.grants[name]
		largest := slices.MaxFunc(grants[:], func(a, b grant) int { return cmp.Compare(a.Work, b.Work) })
		if largest.Work == 0 || !e.isSilent(e.shards[name].importedAt) || p.config.OtherEdgeCounts[name] == 0 {
			continue
		}
		silentGrants[1+index] = largest
		liveWork := largest.FirstShardWork
		for _, other := range names {
			if !e.isSilent(e.shards[other].importedAt) {
				liveWork += largest.shardBudgets[other]
			}
		}
		liveShare = min(liveShare, liveWork/largest.Budget)
	}
	return silentGrants, liveShare
}

// scaleGrant returns the work to reserve for granted. It counts less if the budget for each edge has fallen since.
func (s *solution) scaleGrant(granted grant) float64 {
	return granted.Work * min(s.limits.Budget/granted.Budget*min(granted.EdgeCount/s.countEdges(), 1), 1)
}

// reserveSilentGrants sets s.silentWork. The grants are from different solutions, so their sum can
// exceed the budget. The other shards still keep the least share that any of these solutions gave them.
func (s *solution) reserveSilentGrants() {
	for index := range s.shards {
		if granted, isSilent := s.silentGrants[index]; isSilent {
			s.silentWork += s.scaleGrant(granted)
		}
	}
	liveShare := max(s.liveShare, maxReservedShare*(s.countLiveEdges()+1)/(s.countEdges()+1))
	s.silentWork = min(s.silentWork, s.limits.Budget*(1-liveShare))
}

// reserveMinAllowances sets s.minAllowanceWork. It must follow the other reservations, so that all of them leave work for the plans.
func (s *solution) reserveMinAllowances() {
	s.minAllowanceWork = min(minAllowance*s.countLiveEdges(), maxReservedShare*(s.caseBudgets[caseHigh]-s.silentWork-s.startWork))
}

// countLiveEdges counts the edges that are not on a shard of s.silentGrants.
func (s *solution) countLiveEdges() (count float64) {
	for i := range s.regions {
		if !s.regions[i].isSilent {
			count += s.regions[i].EdgeCount
		}
	}
	return count
}
