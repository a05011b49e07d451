package allocator

import (
	"math"

	"github.com/rivermark/sketchmon/internal/contract"
)

// sitePlan is the part of a Plan for the bundles of the edge's site.
type sitePlan struct {
	// quantum is for a bundle of edgeCount such edges. Both are 0 until the planner has seen the edge in a bundle.
	quantum   float64
	edgeCount int
	// needsSummary is set if the edge must stay out of bundles.
	needsSummary bool
}

// SiteLimits is what a Plan allows a bundle in one epoch.
type SiteLimits struct {
	// Quantum is that of the edge's own summary. SiteQuantum is
	// for a bundle whose members' SiteShare sum to 1. The quanta are in packets.
	Quantum, SiteQuantum, SiteShare float64
	// CutQuantum rounds the keys of the edge's cut tables.
	CutQuantum float64

	target contract.Target
}

// ComputeSiteLimits returns the limits for an epoch in which the edge received load packets. canFeed is false if the edge must send its summary.
func (p *Plan) ComputeSiteLimits(load float64) (limits SiteLimits, canFeed bool) {
	limits = SiteLimits{Quantum: p.ComputeQuantum(load), target: p.edgeTarget}
	if p.site.edgeCount > 0 {
		limits.SiteQuantum, limits.SiteShare = p.site.quantum, 1/float64(p.site.edgeCount)
	}
	if !limits.target.IsSet() {
		limits.target = contract.Default().Edge
	}
	limits.CutQuantum = model{}.computeMaxEdgeQuantum(scopeGoal{Target: limits.target}, load)
	return limits, !p.isCountSketch && !p.site.needsSummary && !p.IsProvisional
}

// ComputeCutError returns the largest upper bound, in packets, of a key that the cut tables of load packets omit.
// The plan has converted a byte target to packets.
func (l *SiteLimits) ComputeCutError(load float64) float64 {
	return l.target.RelativeError * l.target.Floor(load)
}

// A byte of an encoded plan tells the sketch and the site. Release 94e35a2e reads any value but kindCountSketch as kindKeyed.
const (
	kindKeyed = iota
	kindCountSketch
	// kindNeedsSummary plus a sitePlan.edgeCount is the kind of a plan with a site's quantum.
	kindNeedsSummary
	maxSiteEdgeCount = math.MaxUint8 - kindNeedsSummary
)

func (p *Plan) encodeKind() byte {
	switch {
	case p.isCountSketch:
		return kindCountSketch
	case p.site.needsSummary || p.site.edgeCount > 0:
		return byte(kindNeedsSummary + p.site.edgeCount)
	default:
		return kindKeyed
	}
}

func (p *Plan) decodeKind(kind byte) {
	p.isCountSketch, p.site.needsSummary = kind == kindCountSketch, kind == kindNeedsSummary
	if p.site.edgeCount = max(int(kind)-kindNeedsSummary, 0); p.site.edgeCount == 0 {
		p.site.quantum = 0 // Release 94e35a2e sends a weight in its place.
	}
}

// differsFrom reports whether an edge that holds sent should get s.
func (s sitePlan) differsFrom(sent sitePlan) bool {
	return s.needsSummary != sent.needsSummary || loadTolerance.isExceeded(float64(s.edgeCount), float64(sent.edgeCount)) ||
		tolerance{siteQuantumMargin, 1.2}.isExceeded(s.quantum, sent.quantum)
}
