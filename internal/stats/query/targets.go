package query

import (
	"math"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// scopeTargets is what the contract asks of the results of one scope, in the plan's measure.
type scopeTargets struct {
	// scope is nil if there is no target.
	scope *Target
	// large is scope, or for bytes without a target the scope's packet target with a floor in bytes. It is zero if there is neither.
	large   Target
	watches map[traffic.KeyRange]Target
}

// hasTarget is false for a Subset, of which the contract promises nothing.
func (p *plan) hasTarget() bool { return !p.Dimension.IsPair() && p.Subset == nil }

// findTargets returns the targets of scope, whose shards have given replies.
func (e *Engine) findTargets(p *plan, scope aggregate.Scope, replies []*ShardReply) (targets scopeTargets) {
	if !p.hasTarget() {
		return targets
	}
	var total, packets float64
	for _, reply := range replies {
		total += reply.Total
		packets += reply.PacketTotal
	}
	convertTarget := func(target contract.Target) Target {
		target.MinPackets *= float64(p.EpochCount)
		return Target{RelativeError: target.SelectError(p.Measure), Floor: target.ComputeFloor(p.Measure, total, packets)}
	}
	target := e.selectTarget(scope)
	if converted := convertTarget(target); converted.RelativeError > 0 {
		targets.scope, targets.large = &converted, converted
	} else if p.Measure == traffic.Bytes {
		targets.large = Target{RelativeError: target.RelativeError, Floor: converted.Floor}
	}
	if p.Derivation.isSet() || scope != (aggregate.Scope{}) {
		return targets
	}
	targets.watches = map[traffic.KeyRange]Target{}
	for _, watch := range e.Contract.Watches {
		if watch.Direction != p.Direction || watch.Dimension != p.Dimension || watch.Target().SelectError(p.Measure) == 0 {
			continue
		}
		// A watch whose key does not parse matches no result.
		if keys, err := ParseKeyRange(watch.Dimension, watch.Key, e.Customers); err == nil {
			targets.watches[keys] = convertTarget(watch.Target())
		}
	}
	return targets
}

// selectTarget returns the contract's target for scope. An edge has that of its region's labels.
func (e *Engine) selectTarget(scope aggregate.Scope) contract.Target {
	switch {
	case scope.Edge != "":
		for _, shard := range e.Shards {
			if edges := shard.Roster().ListEdges(scope); len(edges) > 0 {
				return e.selectRegionTargets(edges[0].Region).Edge
			}
		}
		return e.Contract.Edge
	case scope.Region != "":
		return e.selectRegionTargets(scope.Region).Region
	default:
		return e.Contract.Fleet
	}
}

func (e *Engine) selectRegionTargets(region string) contract.RegionTargets {
	if e.FindRegionLabels == nil {
		return e.Contract.SelectTargets(nil)
	}
	return e.Contract.SelectTargets(e.FindRegionLabels(region))
}

// isLarge reports whether row should get the stricter level. Rounded lengths make the error of bytes less normal
// than that of packets, so a key below the floor gets it too if its bytes are already within the relative error.
func (t *scopeTargets) isLarge(row aggregate.Row, measure traffic.Measure) bool {
	estimate := row.Estimate
	isPrecise := measure == traffic.Bytes && interval.Z*math.Hypot(math.Sqrt(estimate.Variance), row.Scope.Weight) < t.large.RelativeError*estimate.Value
	return t.large.RelativeError > 0 && (estimate.Value >= t.large.Floor || isPrecise)
}
