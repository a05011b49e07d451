// Package summary rounds one edge's measurement of one epoch without bias, and
// encodes, validates and decodes it. docs/internals/formats/summary.md specifies the format.
package summary

import (
	"errors"
	"slices"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Limits on a summary that Decode accepts.
const (
	MaxBytes      = contract.MaxSummaryBytes
	MaxEntryCount = 1 << 21
)

// ErrInvalid is wrapped by every error about the content of an encoded summary.
var ErrInvalid = errors.New("invalid summary")

// Header is everything in one direction of a summary but its tables. If Missing is set,
// there are no tables, and the fields after Totals are zero.
type Header struct {
	Edge  traffic.EdgeID
	Epoch traffic.Epoch
	// InstanceID identifies the process that sealed the summary.
	InstanceID uint64
	// IsClockUnverified is set if some of the counts may belong to the adjacent epochs. See MarkClockUnverified.
	IsClockUnverified bool
	// Directions has the directions of the whole summary. The fields below it describe Direction alone.
	Directions traffic.DirectionSet
	Direction  traffic.Direction

	// Probability is the one really used. It can be 0 only if Missing is set.
	Probability  float64
	SampledCount uint64
	sketch.Totals

	// Interfaces divides the totals. See ListInterfaces.
	Interfaces InterfaceList

	Sketch traffic.SketchKind
	// SketchDigest identifies the hash secret of a count sketch. It is 0 for a keyed one.
	SketchDigest      uint64
	CustomerMapDigest uint64
	Budget            Budget
	KeyList           ListReference
	// MinSampledBytes and MaxSampledBytes bound the length of every sampled packet.
	MinSampledBytes, MaxSampledBytes uint32
	// HasFineLengths gives the entries' mean packet lengths two more bits. That removes most of the variance that rounding them
	// adds to bytes. It is set only under a byte target, because it adds bytes to the summary (journal/allocation-byte-targets.md).
	HasFineLengths bool
	// FilterFields is not encoded. On the reply to a pull, it has the fields that the pull reads, which its table may lack.
	FilterFields traffic.FieldSet
}

// Summary is one direction of a parsed summary. Parse and Decode return the first one that
// the summary has, and SelectDirection any other. It aliases the encoded bytes, and decodes
// entries on demand. It is immutable, and so safe for concurrent use.
type Summary struct {
	Header
	Tables []Table
	// EncodedSize is the length of the encoding of all directions, in bytes.
	EncodedSize int
	// Member is nil unless the summary is the record that a bundle has in its place. All directions share it.
	Member *Member

	// next is the following direction, or nil.
	next *Summary
}

// SelectDirection returns the given direction of a result of Parse or Decode. It returns
// nil if the edge did not count that direction, or if s is nil.
func (s *Summary) SelectDirection(direction traffic.Direction) *Summary {
	for s != nil && s.Direction != direction {
		s = s.next
	}
	return s
}

// Counts are the estimates of one key in both measures.
type Counts struct{ Packets, Bytes interval.Estimate }

// Accumulate adds the counts of a disjoint set of packets.
func (c *Counts) Accumulate(other *Counts) {
	c.Packets, c.Bytes = c.Packets.Add(other.Packets), c.Bytes.Add(other.Bytes)
}

// Select returns the estimate in measure.
func (c *Counts) Select(measure traffic.Measure) interval.Estimate {
	if measure == traffic.Bytes {
		return c.Bytes
	}
	return c.Packets
}

// Entry is the counts of one key, or of one cell of a count sketch.
type Entry struct {
	Key traffic.Key
	Counts
}

// FindTable returns the table of dimension, or nil if the edge did not count that
// dimension in the way that schema states. A Member has no such table: its counts are in its site's.
func (s *Summary) FindTable(schema sketch.Schema, dimension traffic.Dimension) *Table {
	if s.Member != nil || !s.matchesSchema(schema, dimension) {
		return nil
	}
	return s.findTableBySchema(schema, dimension)
}

// findTableBySchema is findTable, but first tries the index that schema gives, since each table that it passes is a cache miss.
func (s *Summary) findTableBySchema(schema sketch.Schema, dimension traffic.Dimension) *Table {
	if index := slices.Index(schema.Dimensions, dimension); uint(index) < uint(len(s.Tables)) && s.Tables[index].Dimension == dimension {
		return &s.Tables[index]
	}
	return s.findTable(dimension)
}

func (s *Summary) matchesSchema(schema sketch.Schema, dimension traffic.Dimension) bool {
	return s.Sketch == schema.Kind && s.SketchDigest == s.findKind().ComputeDigest(schema.HashSecret) &&
		(!dimension.HasCustomer() || s.CustomerMapDigest == schema.CustomerMapDigest)
}

func (s *Summary) findTable(dimension traffic.Dimension) *Table {
	for i := range s.Tables {
		if s.Tables[i].Dimension == dimension {
			return &s.Tables[i]
		}
	}
	return nil
}

func (h *Header) findKind() sketch.Kind { return sketch.FindKind(h.Sketch) }

// computeCountWeight returns the packets that one unit of a sketch's counter stands for.
func (h *Header) computeCountWeight() float64 { return h.findKind().ComputeWeight(h.Probability) }

// SampleWeight returns the most packets that one sample stands for, over both sampling stages.
func (h *Header) SampleWeight() float64 { return h.computeCountWeight() * float64(h.ExporterRate) }

// ComputeScope returns the interval parameters of this edge in measure, given a
// table's dimension and its Weight or UnroundedWeight.
func (h *Header) ComputeScope(measure traffic.Measure, dimension traffic.Dimension, packetWeight float64) interval.Scope {
	sampleWeight := h.SampleWeight()
	var fields traffic.FieldSet
	if h.AmbiguousSamples > 0 || h.HasCutOffSamples() {
		fields = h.FilterFields | traffic.Filter{}.ListFields(dimension)
	}
	lostSamples := h.CountLostSamples(fields.Contains(traffic.Customer))
	size, lost := 1.0, float64(h.BoundLostPackets())
	total, excess := h.PacketCount, h.ExcessPackets
	isInexact := h.IsPacketCountEstimated
	if measure == traffic.Bytes {
		size, lost = float64(h.MaxPacketBytes), h.BoundLostBytes()
		total, excess = h.ByteCount, h.ExcessBytes
		isInexact = h.IsByteCountEstimated
	}
	if h.PacketCount == 0 && h.SampledCount == 0 && h.LostSamples == 0 && !h.IsPacketCountEstimated {
		packetWeight = 0 // An exact total of 0 leaves no unsampled packet to bound.
	}
	estimateSamples := func(sampleCount uint64) interval.Estimate {
		count := float64(sampleCount)
		return interval.Estimate{Value: count * float64(h.ExporterRate) / h.Probability * size, Variance: count * sampleWeight * (sampleWeight - 1) * size * size}
	}
	cutOff := estimateSamples(h.CountCutOffSamples(fields))
	return interval.Scope{
		Weight:         packetWeight * size,
		Loss:           estimateSamples(lostSamples).Add(interval.Estimate{Value: lost}).Add(cutOff),
		CutOff:         cutOff,
		Undecided:      estimateSamples(lostSamples - h.CountLostSamples(false)),
		Excess:         float64(excess),
		Total:          float64(total),
		IsTotalInexact: isInexact,
	}
}
