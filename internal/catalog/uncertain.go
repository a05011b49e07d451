package catalog

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// UncertaintyReason is why a catalog may be wrong about some epochs.
type UncertaintyReason string

// The values of UncertainSpan.Reason. Only a recovery by an earlier release leaves the last.
const (
	// ReasonOutdated applies to a shard that has not reached the first one, or is a copy.
	ReasonOutdated UncertaintyReason = "outdated"
	// ReasonUnconfirmed applies from a recovery until the confirmation of the roster.
	ReasonUnconfirmed   UncertaintyReason = "unconfirmed"
	ReasonLostChanges   UncertaintyReason = "lost_changes"
	ReasonLostJoins     UncertaintyReason = "lost_joins"
	ReasonUndatedUpdate UncertaintyReason = "undated_update"
	ReasonUndatedMap    UncertaintyReason = "undated_map"
)

// fleetRegion stands for the whole fleet in a list of regions.
const fleetRegion = ""

// UncertainScope selects answers. Its zero value selects all.
type UncertainScope struct {
	// Regions, unless empty, lists the affected ones. It has fleetRegion if the fleet is affected too.
	Regions []string
	// Direction, unless nil, is the only affected one.
	Direction *traffic.Direction
	// IsByCustomer limits the scope to answers that use the customer map.
	IsByCustomer bool
	// ExcludesEnrolledEdges is set for unknown hosts, which can have an edge's name only while no edge has it.
	ExcludesEnrolledEdges bool
}

// UncertainSpan states that the answers of Scope about the epochs [FirstEpoch, EndEpoch) are not known to be complete.
type UncertainSpan struct {
	Scope                UncertainScope
	FirstEpoch, EndEpoch traffic.Epoch
	Reason               UncertaintyReason
}

// NewUnboundedSpan returns the span of every answer.
func NewUnboundedSpan(reason UncertaintyReason) UncertainSpan {
	return UncertainSpan{FirstEpoch: -noEndEpoch, EndEpoch: noEndEpoch, Reason: reason}
}

func newLostJoinsSpan(first, end traffic.Epoch, regions []string) UncertainSpan {
	return UncertainSpan{UncertainScope{Regions: append(slices.Clip(regions), fleetRegion), ExcludesEnrolledEdges: true}, first, end, ReasonLostJoins}
}

// UncertainSpans is everything that coverage needs to know about recoveries.
type UncertainSpans []UncertainSpan

// ListUncertainSpans returns the lasting spans of c.
func (c *Catalog) ListUncertainSpans() UncertainSpans {
	spans := c.listReplayedSpans()
	for _, span := range c.recoveries.BlindSpans {
		if len(span.Regions) > 0 {
			spans = append(spans, newLostJoinsSpan(span.FirstEpoch, span.EndEpoch, span.Regions))
		} else {
			spans = append(spans, UncertainSpan{FirstEpoch: span.FirstEpoch, EndEpoch: span.EndEpoch, Reason: ReasonLostChanges})
		}
	}
	return spans
}

// Subject is what one answer is about.
type Subject struct {
	// Region is empty for the fleet, and for an edge.
	Region      string
	Direction   traffic.Direction
	First, Last traffic.Epoch
	// IsSplit is set if the answer has a part for each region.
	IsSplit      bool
	IsByCustomer bool
	// IsEdgeEnrolled is nil unless the answer is about an edge. It reports whether some edge has that name in each of the epochs.
	IsEdgeEnrolled func(first, last traffic.Epoch) bool
}

// Affects reports whether one of s makes the answer about subject uncertain.
func (s UncertainSpans) Affects(subject Subject) bool {
	return slices.ContainsFunc(s, func(span UncertainSpan) bool {
		scope, first, last := span.Scope, max(subject.First, span.FirstEpoch), min(subject.Last, span.EndEpoch-1)
		hasEveryRegion := subject.IsSplit && subject.Region == fleetRegion
		switch {
		case first > last:
			return false
		case scope.IsByCustomer && !subject.IsByCustomer, scope.Direction != nil && *scope.Direction != subject.Direction:
			return false
		case len(scope.Regions) > 0 && !hasEveryRegion && !slices.Contains(scope.Regions, subject.Region):
			return false
		}
		return !scope.ExcludesEnrolledEdges || subject.IsEdgeEnrolled == nil || !subject.IsEdgeEnrolled(first, last)
	})
}
