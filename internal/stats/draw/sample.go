// Package draw collects a random subset of the edges' retained samples, with all their fields. One draw
// answers any question about the joint distribution of the fields, for which pulls would need a round
// each. docs/internals/signatures.md describes the protocol.
package draw

import (
	"math"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// fields are those that a draw returns, by ascending ID. A filter can also read any other.
var fields = [...]traffic.Dimension{
	traffic.SrcPrefix, traffic.Customer, traffic.DstPort, traffic.Protocol, traffic.SrcPort, traffic.DstAddr, traffic.TCPFlags, traffic.PacketLength,
}

// Fields has each of fields.
var Fields = func() (set traffic.FieldSet) {
	for _, field := range fields {
		set = set.With(field)
	}
	return set
}()

// definitions is indexed like fields.
var definitions = func() (list [len(fields)]*traffic.Field) {
	for index, field := range fields {
		list[index] = field.Fields()[0]
	}
	return list
}()

// Sample stands for Weight packets with the same field values.
type Sample struct {
	Weight float64
	// Unobserved has the fields whose values are unknown. An unknown packet_length has the mean length.
	Unobserved traffic.FieldSet
	// IsUnpaired is set in a baseline if the selection that it is compared with cannot have such a sample.
	IsUnpaired bool
	// IPLength is as from traffic.Sample.ComputeIPLength, or 0 if the edge's release does not report it.
	IPLength uint16
	// AbsenceMask has bit N set if the sample's edge lacks the Nth selection of its group, counted from 0.
	AbsenceMask uint32

	// lows has the Value.Low of each field, by ID. Only dst_addr has the other two members of a Value.
	lows        [traffic.PacketLength + 1]uint64
	addressHigh uint64
	isIPv6      bool
}

// rowAbsenceMask is the AbsenceMask of a sample row. No other sample has it, since its edge has the sample's own selection.
const rowAbsenceMask = math.MaxUint32

// IsRow reports whether s is from the stored sample rows of an earlier time than its selection's.
func (s *Sample) IsRow() bool { return s.AbsenceMask == rowAbsenceMask }

// NewSample returns a sample with the value that readValue gives for each of Fields, and an unknown IP length.
func NewSample(weight float64, readValue func(*traffic.Field) traffic.Value) Sample {
	sample := Sample{Weight: weight}
	for _, field := range definitions {
		sample.setValue(field.ID, readValue(field))
	}
	return sample
}

// Value returns the value of one of Fields.
func (s *Sample) Value(field traffic.Dimension) traffic.Value {
	if field == traffic.DstAddr {
		return traffic.Value{High: s.addressHigh, Low: s.lows[field], IsIPv6: s.isIPv6}
	}
	return traffic.Value{Low: s.lows[field]}
}

func (s *Sample) setValue(field traffic.Dimension, value traffic.Value) {
	if s.lows[field] = value.Low; field == traffic.DstAddr {
		s.addressHigh, s.isIPv6 = value.High, value.IsIPv6
	}
}

// Estimate returns what the sample adds to a count in measure. The variance is that of a Poisson process.
func (s *Sample) Estimate(measure traffic.Measure) interval.Estimate {
	value := s.Weight
	if measure == traffic.Bytes {
		value *= float64(max(s.lows[traffic.PacketLength], 1) - 1)
	}
	return interval.Estimate{Value: value, Variance: value * value}
}
