package allocator

import (
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/bytebudget"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// uplinkLimits is the part of fleetLimits for the fleet's uplink budget, in one direction.
type uplinkLimits struct {
	// Usage covers all shards.
	Usage bytebudget.Usage
	Share bytebudget.Share
}

// describeUplink returns what the edge's newest summary states. Its limit counts for three epochs.
func (e *edgeState) describeUplink(now time.Time) bytebudget.Usage {
	described := bytebudget.Usage{
		UsualBytes: float64(e.budget.UsualBytes), EdgeCount: 1, NewestBytes: float64(e.summaryBytes + e.contentBytes), ContentBytes: float64(e.contentBytes),
	}
	if e.budget.UsualBytes > 0 {
		described.KnownCount = 1
	}
	if e.budget.LimitBytes > 0 && traffic.EpochAt(now) <= e.usage.Epoch+3 {
		described.LimitedCount = 1
		if e.budget.IsFlood {
			described.FloodedCount = 1
		}
	}
	return described
}

// divideUplink returns the shares of the fleet's uplink budget. Both directions share a fixed one.
func (p problem) divideUplink() (limits uplinkLimits) {
	for _, shard := range p.shards {
		limits.Usage = limits.Usage.Add(shard.Uplink)
	}
	limits.Share = bytebudget.DivideAutomatic(limits.Usage)
	if budgetBytes := p.fleetContract.Budgets.FleetSummaryBytes; budgetBytes > 0 {
		unknown := bytebudget.Usage{EdgeCount: float64(p.unknownEdgeCount)}
		limits.Share = bytebudget.DivideFixed(limits.Usage.Add(p.oppositeUplink).Add(unknown), float64(budgetBytes))
	}
	return limits
}

// chooseShare returns the Plan.Uplink of edge.
func (p *Planner) chooseShare(edge *edgeState) bytebudget.Share {
	if p.config.LacksUplinkBudget {
		return bytebudget.Share{}
	}
	limits := &p.solution.limits.Uplink
	share := limits.Share
	if edge.budget.UsualBytes == 0 && limits.Usage.FloodedCount > 0 && share.Mode != bytebudget.ModeFixed {
		share.AssumedBytes = limits.Usage.ComputeMeanBytes()
	}
	return share
}

// isShareChanged reports whether an edge that holds sent should get share.
func isShareChanged(share, sent bytebudget.Share) bool {
	shareTolerance := tolerance{0.95, 1.15}
	return share.Mode != sent.Mode || shareTolerance.isExceeded(share.OwnFactor, sent.OwnFactor) ||
		shareTolerance.isExceeded(share.EqualBytes, sent.EqualBytes) || loadTolerance.isExceeded(share.AssumedBytes, sent.AssumedBytes)
}

// explainUplink adds the uplink budget to e, and names it if it has limited the newest summary of an edge.
func (s *solution) explainUplink(e *FleetExplanation) {
	limits := &s.limits.Uplink
	if limits.Usage.LimitedCount > 0 {
		// The model of a summary's size knows neither a flood nor a limit.
		e.Cost.SummaryBytes = limits.Usage.NewestBytes
		e.Shortfalls = append(e.Shortfalls, Shortfall{
			Scope: ScopeEdge, Count: int(limits.Usage.LimitedCount), LimitedBy: ConstraintFleetSummaryBytes,
			Reason: fmt.Sprintf("The bounds of small and new prefixes and ports are wider on %.0f edges, limited by %s.",
				limits.Usage.LimitedCount, reasons[ConstraintFleetSummaryBytes]),
		})
	}
	switch {
	case limits.Share.OwnFactor == 0:
	case limits.Share.Mode == bytebudget.ModeFixed:
		// The directions' parts sum to the contract's value.
		own, opposite := limits.Share.ComputeTotalBytes(limits.Usage), limits.Share.ComputeTotalBytes(s.oppositeUplink)
		e.SummaryBytesBudget = float64(s.fleetContract.Budgets.FleetSummaryBytes) * own / max(own+opposite, 1)
	default:
		// It follows any traffic but a flood.
		e.SummaryBytesBudget = max(limits.Share.ComputeTotalBytes(limits.Usage), e.Cost.SummaryBytes)
	}
}
