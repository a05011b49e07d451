package allocator

import (
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The solver plans every edge as if it sent its own summary, which it does whenever its relay fails. An edge in a bundle
// does not round, and so frees the variance of its quantum. This file spends that variance on one quantum for each site.
// A larger quantum also widens every interval of the scope by itself, which usually costs more than its variance does.

const (
	// bundledEpochCount is how long an edge counts as bundled after its last record, so that a straggler changes no plan.
	bundledEpochCount = 3
	// siteQuantumMargin lets a sent quantum stay in force while the planned one falls by a few percent.
	siteQuantumMargin = 0.95
)

// site is the bundled edges of one region.
type site struct {
	region *region
	// edgeCount is the number of those edges, and directShare the others' part in the variance of the region's rounding.
	edgeCount   int
	directShare float64
	// bundle describes the site's bundles as if they were edges.
	bundle stratum
}

func (e *edgeState) isBundled(now time.Time) bool {
	return e.bundledEpoch > 0 && traffic.EpochAt(now) <= e.bundledEpoch+bundledEpochCount
}

// planSites returns the plan of the bundled edges of each of the planner's regions.
func (p *Planner) planSites(now time.Time) []sitePlan {
	s, plans, sites := p.solution, make([]sitePlan, len(p.regions)), make([]site, len(p.regions))
	isBundled := func(edge *edgeState) bool { return edge.isBundled(now) }
	if !slices.ContainsFunc(p.regions, func(r *regionState) bool { return slices.ContainsFunc(r.edges, isBundled) }) {
		return plans
	}
	parallel.Run(len(sites), func(i int) {
		if sites[i] = p.describeSite(i, now); sites[i].edgeCount > 0 {
			sites[i].bundle.quantum = s.findRegionQuantum(&sites[i])
		}
	})
	s.narrowSiteQuanta(sites)
	for i := range sites {
		if sites[i].edgeCount > 0 {
			plans[i] = sitePlan{quantum: siteQuantumMargin * sites[i].bundle.quantum, edgeCount: min(sites[i].edgeCount, maxSiteEdgeCount)}
		}
	}
	return plans
}

// describeSite returns the site of the region at index, without its quantum.
func (p *Planner) describeSite(index int, now time.Time) site {
	described := site{region: &p.solution.regions[index], directShare: 1}
	var load, variance, bundledVariance float64
	for j, edge := range p.regions[index].edges {
		own := p.loads.Regions[index].Edges[j].Load.FindStable()
		// A quantum grows with the cube root of the load.
		root := math.Cbrt(own)
		if variance += root * root; edge.isBundled(now) {
			described.edgeCount, load, bundledVariance = described.edgeCount+1, load+own, bundledVariance+root*root
		}
	}
	if described.edgeCount == 0 {
		return described
	}
	described.directShare = 1 - bundledVariance/max(variance, 1)
	// However a relay divides the edges, their bundles add at most the variance of this many with the whole quantum.
	bundleCount := max(float64(described.edgeCount)/maxSiteEdgeCount, 1)
	described.bundle = stratum{edgeGroup: edgeGroup{Count: bundleCount}, stableLoad: load / bundleCount, cubeRoot: math.Cbrt(load / bundleCount)}
	described.bundle.weight = findLargestWeight(described.region.strata)
	return described
}

func findLargestWeight(strata []stratum) float64 {
	weight := 1.0
	for i := range strata {
		weight = max(weight, strata[i].weight)
	}
	return weight
}

// fixRates returns planned with a Count and a quantum that no scopeLimit changes.
func fixRates(planned stratum, count, quantum float64) stratum {
	planned.Count, planned.quantum, planned.minQuantum, planned.minWeight = count, quantum, quantum, planned.weight
	return planned
}

// appendEdges appends the strata of the site's region, of which only directShare rounds.
func (s *site) appendEdges(strata []stratum, directShare float64) []stratum {
	for _, planned := range s.region.strata {
		if directShare > 0 {
			strata = append(strata, fixRates(planned, directShare*planned.Count, planned.quantum))
		}
		if directShare < 1 && planned.forcedWeight > 0 {
			strata = append(strata, fixRates(planned, (1-directShare)*planned.Count, 0))
		}
	}
	return strata
}

// findRegionQuantum returns the largest quantum of a site's bundles that meets the target of its region.
func (s *solution) findRegionQuantum(own *site) float64 {
	scope, highest := &own.region.scope, min(own.bundle.stableLoad/minSampleCount, maxWeight)
	target := s.model.newScopeTarget(own.region.getGoal(), scope.RoundingLoad)
	if !target.isSet() {
		return highest
	}
	strata := append(own.appendEdges(nil, own.directShare), own.bundle)
	quantum, _ := findLargest(1, min(highest, target.computeMaxQuantum()), func(quantum float64) float64 {
		strata[len(strata)-1] = fixRates(own.bundle, own.bundle.Count, quantum)
		// A quantum up to the scope's weight adds no variance, so either weight can give the lower bound.
		return max(s.model.computeScopeSlack(strata, target, scopeLimit{Weight: own.bundle.weight}),
			s.model.computeScopeSlack(strata, target, scopeLimit{Weight: max(scope.Rounding.Weight, own.bundle.weight)}))
	})
	return quantum
}

// narrowSiteQuanta lowers the quanta of sites, which are all of the shard's, until they meet the fleet's target. The shard takes
// the other shards to spend all the variance that its own edges leave. Each shard thus pays for the largest quantum in full.
func (s *solution) narrowSiteQuanta(sites []site) {
	limit := s.limits.Scope.Rounding
	target := s.model.newScopeTarget(s.getFleetGoal(), s.limits.Scope.RoundingLoad)
	if !target.isSet() {
		return
	}
	stratumCount := 0
	for i := range sites {
		stratumCount += len(sites[i].region.strata)
	}
	direct, strata := make([]stratum, 0, stratumCount), make([]stratum, 0, stratumCount+len(sites))
	var bundles []stratum
	for i := range sites {
		direct, strata = sites[i].appendEdges(direct, 1), sites[i].appendEdges(strata, sites[i].directShare)
		if sites[i].edgeCount > 0 {
			bundles = append(bundles, sites[i].bundle)
		}
	}
	const minOtherCount, maxOtherCount = 1e-6, 1e9
	others := stratum{rates: rates{weight: limit.Weight}}
	direct = append(direct, others)
	otherCount, _ := findLargest(minOtherCount, maxOtherCount, func(count float64) float64 {
		direct[len(direct)-1] = fixRates(others, count, limit.MaxQuantum)
		return s.model.computeScopeSlack(direct, target, limit)
	})
	strata = append(strata, fixRates(others, otherCount, limit.MaxQuantum))
	edgeCount, maxCubeRoot := len(strata), findMaxCubeRoot(bundles)
	// As among edges, the quantum grows with the cube root of the load, up to that of the largest sites.
	computeQuantum := func(bundle *stratum, maxQuantum float64) float64 {
		return min(bundle.quantum, limit.Weight+(maxQuantum-limit.Weight)*min(bundle.cubeRoot/maxCubeRoot, 1))
	}
	maxQuantum, _ := findLargest(limit.Weight, target.computeMaxQuantum(), func(maxQuantum float64) float64 {
		strata = strata[:edgeCount]
		for i := range bundles {
			strata = append(strata, fixRates(bundles[i], bundles[i].Count, computeQuantum(&bundles[i], maxQuantum)))
		}
		return s.model.computeScopeSlack(strata, target, limit)
	})
	for i := range sites {
		sites[i].bundle.quantum = computeQuantum(&sites[i].bundle, maxQuantum)
	}
}

// selectSitePlan returns the part of the plan of edge that is for bundles. own is that of its region.
func (p *Planner) selectSitePlan(edge *edgeState, own sitePlan, now time.Time) sitePlan {
	if p.config.UnbundledEdges[edge.Name] {
		return sitePlan{needsSummary: true}
	}
	if !edge.isBundled(now) {
		return sitePlan{}
	}
	return own
}
