// Package coverage decides which edges an answer counts, and whether it is complete. It does no
// I/O and reads no table. Every kind of read takes the same three steps:
//
//  1. Classify compares the catalog's record of one edge with what a source counted of it in one epoch.
//  2. A Tally sums those results, and Tally.Prove checks the sum against one shard's roster.
//  3. Decide joins the shards' results with their confirmations and the state of the catalog.
//
// In each step, an absent fact makes the answer partial.
package coverage

import (
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Source is what one edge counted in one epoch and direction. It does not depend on the
// catalog. The zero value describes an edge without a summary.
type Source struct {
	// HasSummary is set if the edge has a summary of any direction.
	HasSummary, HasDirection bool
	// IsConflicted is set if two different summaries have arrived. The first one stays counted.
	// HasRefusedCounts is set if Loss includes packets of the others.
	IsConflicted, HasRefusedCounts bool
	// Missing is the reason that the summary gives for counting nothing, or empty.
	Missing                traffic.Reason
	CustomerMapDigest      uint64
	PacketCount, ByteCount uint64
	Loss                   Loss
}

// Loss is the known error of an edge's counts, which widens an answer's bounds.
type Loss struct {
	// Reason is empty if there is none.
	Reason traffic.Reason
	// These are as in Gap.
	LostPackets, LostSamples, ExcessPackets uint64
	// UnsampledPackets estimates the packets that the lost samples stood for. Source.PacketCount includes them.
	UnsampledPackets float64
	// MeanPacketBytes is the length that the lost, unsampled and unreported packets are taken to have.
	MeanPacketBytes float64
	// These are as in Gap.
	IsLossEstimated   bool
	UnreportedPackets uint64
}

// Describe returns the facts of one direction of whole, which may be nil.
func Describe(whole *summary.Summary, direction traffic.Direction) Source {
	sealed := whole.SelectDirection(direction)
	if sealed == nil {
		return Source{HasSummary: whole != nil}
	}
	source := Source{
		HasSummary:        true,
		HasDirection:      true,
		Missing:           sealed.Missing,
		CustomerMapDigest: sealed.CustomerMapDigest,
		PacketCount:       sealed.PacketCount,
		ByteCount:         sealed.ByteCount,
	}
	if sealed.Missing == "" && sealed.IsDegraded() {
		lostSamples := sealed.CountLostSamples(false)
		unsampledPackets := min(float64(lostSamples)*float64(sealed.ExporterRate)/sealed.Probability, float64(sealed.PacketCount))
		source.Loss = Loss{
			Reason: traffic.ReasonCountedLoss, LostPackets: sealed.LostPackets - sealed.AmbiguousPackets, LostSamples: lostSamples,
			ExcessPackets: sealed.ExcessPackets, UnsampledPackets: unsampledPackets, MeanPacketBytes: float64(sealed.MaxPacketBytes),
		}
		if sealed.PacketCount > 0 {
			source.Loss.MeanPacketBytes = float64(sealed.ByteCount) / float64(sealed.PacketCount)
		}
	}
	if sealed.Missing == "" && sealed.IsDelayExceeded {
		source.Loss.Reason = traffic.ReasonDelayExceeded
	}
	if sealed.Missing == "" && sealed.IsTemplateUnconfirmed {
		source.Loss.Reason = traffic.ReasonTemplateUnconfirmed
	}
	if sealed.Missing == "" && sealed.IsClockUnverified {
		source.Loss.Reason = traffic.ReasonClockUnverified
	}
	if sealed.Missing == "" && sealed.IsLossUnbounded {
		source.Loss.Reason = traffic.ReasonUnboundedLoss
	}
	return source
}

// IsUsable reports whether PacketCount is the edge's load in the whole epoch.
func (s *Source) IsUsable() bool { return s.HasDirection && s.Missing == "" }

// GetLoad returns the edge's load, which is unknown unless s is usable.
func (s *Source) GetLoad() Load {
	if !s.IsUsable() {
		return Load{}
	}
	return NewLoad(float64(s.PacketCount), float64(s.ByteCount))
}

// Status is the part that one edge has in one epoch of an answer.
type Status struct {
	// Missing is the reason for which the edge adds nothing, or empty if it is covered.
	Missing traffic.Reason
	// IsExempt is set if the edge is covered without a count: the catalog states that it has no traffic in the direction.
	IsExempt bool
	// Load is that of the edge, whether or not it is counted.
	Load Load
	// Loss makes a counted edge degraded, unless it is zero.
	Loss Loss
	// Reassigned is the part of Load that a table by customer omits, since the edge got the customer map late.
	Reassigned Volume
}

// IsCounted reports whether the edge's counts belong in the answer.
func (s *Status) IsCounted() bool { return s.Missing == "" && !s.IsExempt }

// Classify returns the status of edge in direction. matchesSchema states that source counted what
// the answer reads, with the sketch and the customer map that the catalog prescribes for the epoch.
func Classify(edge *traffic.Edge, direction traffic.Direction, source Source, matchesSchema bool) Status {
	status := Status{Load: source.GetLoad()}
	switch {
	case !source.HasDirection && !edge.HasTraffic(direction):
		status.IsExempt = true
	case source.IsConflicted && !source.IsUsable():
		status.Missing = traffic.ReasonIdentityConflict
	case !source.HasSummary:
		status.Missing = traffic.ReasonNoSummary
	case !source.HasDirection:
		status.Missing = traffic.ReasonDirectionNotCounted
	case source.Missing != "":
		status.Missing = source.Missing
	case !matchesSchema:
		status.Missing = traffic.ReasonConfigurationMismatch
	default:
		if status.Loss = source.Loss; source.IsConflicted {
			status.Loss = source.describeConflict()
		}
	}
	return status
}

// describeConflict returns the loss of a counted edge that is in conflict. A second host that has
// stated no counts, as one that was suspended, is taken to be as busy as the first.
func (s *Source) describeConflict() Loss {
	loss := s.Loss
	loss.Reason, loss.IsLossEstimated = traffic.ReasonIdentityConflict, loss.Reason == "" || loss.Reason == traffic.ReasonCountedLoss
	if !s.HasRefusedCounts && s.PacketCount > 0 {
		loss.UnreportedPackets, loss.MeanPacketBytes = s.PacketCount, float64(s.ByteCount)/float64(s.PacketCount)
	}
	return loss
}

// EstimateLoad gives a missing edge the load from estimate, which may be nil, unless its summary states one.
func (s *Status) EstimateLoad(estimate LoadEstimator, id traffic.EdgeID, direction traffic.Direction) {
	// An edge that does not count a direction has no earlier load in it.
	if s.Missing != "" && s.Missing != traffic.ReasonDirectionNotCounted && !s.Load.IsKnown() && estimate != nil {
		s.Load = estimate(id, direction)
	}
}
