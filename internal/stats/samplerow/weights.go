package samplerow

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"math/bits"
	"unique"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

const (
	// MaxWeight limits the weight of a row in tier 0.
	MaxWeight = 1 << 40
	// scaleBits is the number of fractional bits in rowpb.Plan.CustomerScale.
	scaleBits = 16
	// maxClassPortValue is the src_port value of port 1023.
	maxClassPortValue = 1024
)

// Table has the level of each customer's usual traffic: the bit length of its packets in an epoch.
// The zero value gives every customer level 0.
type Table struct {
	// ID has the epoch in which the table was made in its high half, and a checksum of the levels in its low half.
	ID uint64
	// levels is interned, since the edges of one process have the same table.
	levels string
}

var levelLayout = Layout{0}

// NewTable returns the table of levels, which is indexed by customer ID.
func NewTable(epoch traffic.Epoch, levels []byte) Table {
	return Table{ID: uint64(epoch)<<32 | uint64(crc32.ChecksumIEEE(levels)), levels: unique.Make(string(levels)).Value()}
}

// FindTableEpoch returns the epoch in which the table with id was made.
func FindTableEpoch(id uint64) traffic.Epoch { return traffic.Epoch(id >> 32) }

// GetLevel returns the level of the customer with the given ID.
func (t *Table) GetLevel(customer uint32) uint8 {
	if int(customer) < len(t.levels) {
		return t.levels[customer]
	}
	return 0
}

// Encode returns the message of t.
func (t *Table) Encode() *rowpb.Table {
	levels := make([]uint64, len(t.levels))
	for index := range levels {
		levels[index] = uint64(t.levels[index])
	}
	return &rowpb.Table{Id: t.ID, Levels: levelLayout.Encode(Frame{levels})}
}

// DecodeTable is the inverse of Table.Encode.
func DecodeTable(message *rowpb.Table) (Table, error) {
	frame, err := levelLayout.Decode(message.GetLevels(), traffic.MaxCustomerID+1)
	if err != nil {
		return Table{}, fmt.Errorf("decode row table %x: %w", message.GetId(), err)
	}
	levels := make([]byte, frame.Len())
	for index, level := range frame[0] {
		levels[index] = byte(level)
	}
	table := NewTable(FindTableEpoch(message.GetId()), levels)
	if table.ID != message.GetId() {
		return Table{}, fmt.Errorf("the levels of row table %x have the ID %x", message.GetId(), table.ID)
	}
	return table, nil
}

// computeCustomerWeight returns the weight of a customer of the given level. It grows with each of the weights of t.
func (t *Totals) computeCustomerWeight(level uint8) uint64 {
	if bits.Len64(t[maxCustomerScale])+int(level) > 64 {
		return t[maxBaseWeight]
	}
	return min(max(t[maxCustomerScale]<<level>>scaleBits, t[maxFloorWeight]), t[maxBaseWeight])
}

// isInClass reports whether a packet with these field values is UDP from a port below 1024, as a reflection is.
func isInClass(protocol, srcPort uint64) bool {
	return protocol == traffic.ProtocolUDP+1 && srcPort-1 < maxClassPortValue
}

// ListRises returns the weight of each risen customer of plan, and an ID of that list, which is 0 if it is empty.
func ListRises(plan *rowpb.Plan) (id uint32, weights map[uint32]uint64) {
	var encoded []byte
	weights = map[uint32]uint64{}
	for index := range min(len(plan.GetRisenCustomers()), len(plan.GetRisenWeights()), MaxRiseCount) {
		customer, weight := plan.GetRisenCustomers()[index], plan.GetRisenWeights()[index]
		encoded, weights[customer] = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(customer)), weight), weight
	}
	return crc32.ChecksumIEEE(encoded), weights
}

// Stratum is what a query's filter and key state about every packet that they select. The zero value states nothing.
type Stratum struct {
	Customer                  uint32
	HasCustomer               bool
	isUDP, isFromReservedPort bool
}

// Restrict returns s for only the packets whose value in field is within values.
func (s Stratum) Restrict(field traffic.Dimension, values traffic.ValueRange) Stratum {
	first, last := values.First.Low, values.Last.Low
	switch {
	case field == traffic.Customer && first == last:
		s.Customer, s.HasCustomer = uint32(first), true
	case field == traffic.Protocol && first == last && first == traffic.ProtocolUDP+1:
		s.isUDP = true
	case field == traffic.SrcPort && first != traffic.None && last <= maxClassPortValue:
		s.isFromReservedPort = true
	}
	return s
}

// Limits are the highest weights that could apply in some edge-epochs, which share a table.
type Limits struct {
	Totals
	// Table is nil if it is unknown.
	Table *Table
	// RaisedWeights is as in rowpb.Block.
	RaisedWeights map[uint32]uint64
	// RisenWeights has the customers that were risen in every edge-epoch with traffic, and the highest weight of each.
	RisenWeights map[uint32]uint64
}

// Include adds the limits of further edge-epochs, apart from their Table.
func (l *Limits) Include(other *Limits) {
	switch {
	case other.Totals[maxBaseWeight] == 0: // They have no packet.
	case l.Totals[maxBaseWeight] == 0:
		l.RisenWeights = maps.Clone(other.RisenWeights)
	default:
		for customer, weight := range l.RisenWeights {
			if otherWeight, isRisen := other.RisenWeights[customer]; isRisen {
				l.RisenWeights[customer] = max(weight, otherWeight)
			} else {
				delete(l.RisenWeights, customer)
			}
		}
	}
	l.Add(&other.Totals)
	l.RaisedWeights = MergeWeights(l.RaisedWeights, other.RaisedWeights)
}

// BoundWeight returns the most packets that one row of stratum stands for in tier, whether or not any was drawn.
func (l *Limits) BoundWeight(stratum Stratum, tier int) uint64 {
	weight := l.Totals[maxBaseWeight]
	if stratum.HasCustomer && l.Table != nil {
		weight = l.computeCustomerWeight(l.Table.GetLevel(stratum.Customer))
	}
	isClass := stratum.isUDP && stratum.isFromReservedPort
	if isClass {
		weight = min(weight, l.Totals[maxClassWeight])
	}
	weight *= ComputeTierFactor(tier, isClass)
	if risen, isRisen := l.RisenWeights[stratum.Customer]; isRisen && stratum.HasCustomer {
		weight = min(weight, max(risen, l.Totals[maxFloorWeight])*ComputeTierFactor(tier, true))
	}
	for customer, raised := range l.RaisedWeights {
		if !stratum.HasCustomer || customer == stratum.Customer {
			weight = max(weight, raised*ComputeTierFactor(tier, true))
		}
	}
	return weight
}
