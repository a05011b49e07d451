// Package standing describes the queries that edges count continuously for alert rules, and sums
// the edges' reports.
package standing

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const (
	// SlotDuration is the resolution of windows.
	SlotDuration = 100 * time.Millisecond
	// MaxHold limits Query.Hold.
	MaxHold = time.Minute
)

// Slot N covers Unix time from N up to N + 1 times SlotDuration.
type Slot int64

// SlotAt returns the slot that contains the given Unix time.
func SlotAt(nanoseconds int64) Slot { return Slot(nanoseconds / int64(SlotDuration)) }

// Start returns the first instant of the slot, in UTC.
func (s Slot) Start() time.Time { return time.Unix(0, int64(s)*int64(SlotDuration)).UTC() }

// Query is what one rule asks of the edges in its scope.
type Query struct {
	// RuleIndex identifies the query within its version.
	RuleIndex int
	// Only the shards of Layer send the query to their edges. Region or Edge narrows the scope from those.
	Layer        traffic.Layer
	Region, Edge string
	Direction    traffic.Direction
	// Dimension is 0 if everything that Filter matches is one key.
	Dimension   traffic.Dimension
	Filter      traffic.Filter
	CountsBytes bool

	// Window, unless 0, asks for reports of the keys that rise towards Threshold, a count per second.
	Window    time.Duration
	Threshold float64
	// Hold is how long a key must stay over Threshold.
	Hold time.Duration
	// IsAligned starts each window at the start of its epoch. Edges do not receive it.
	IsAligned bool

	// TableQuantum, unless 0, asks for a table of each epoch, with smaller counts rounded to it.
	TableQuantum float64
}

// IsInScope reports whether edge is in the scope of a query with the given Region and Edge.
func IsInScope(edge traffic.Edge, region, edgeName string) bool {
	return (region == "" || region == edge.Region) && (edgeName == "" || edgeName == edge.Name)
}

// ComputeLimit returns the count of a window at Threshold.
func (q *Query) ComputeLimit() float64 { return q.Threshold * q.Window.Seconds() }

// Encode returns the query as a message.
func (q *Query) Encode() *querypb.StandingQuery {
	return &querypb.StandingQuery{
		RuleIndex:    uint32(q.RuleIndex),
		Layer:        string(q.Layer),
		Region:       q.Region,
		Edge:         q.Edge,
		Direction:    uint32(q.Direction),
		Dimension:    uint32(q.Dimension),
		Conditions:   querypb.EncodeFilter(q.Filter),
		CountsBytes:  q.CountsBytes,
		WindowMs:     uint32(q.Window.Milliseconds()),
		Threshold:    q.Threshold,
		HoldMs:       uint32(q.Hold.Milliseconds()),
		TableQuantum: q.TableQuantum,
	}
}

// DecodeQuery is the inverse of Query.Encode. It refuses a query that this release cannot count.
func DecodeQuery(message *querypb.StandingQuery) (Query, error) {
	filter, err := querypb.DecodeFilter(message.GetConditions())
	q := Query{
		RuleIndex:    int(message.GetRuleIndex()),
		Layer:        traffic.Layer(message.GetLayer()),
		Region:       message.GetRegion(),
		Edge:         message.GetEdge(),
		Direction:    traffic.Direction(message.GetDirection()),
		Dimension:    traffic.Dimension(message.GetDimension()),
		Filter:       filter,
		CountsBytes:  message.GetCountsBytes(),
		Window:       time.Duration(message.GetWindowMs()) * time.Millisecond,
		Threshold:    message.GetThreshold(),
		Hold:         time.Duration(message.GetHoldMs()) * time.Millisecond,
		TableQuantum: message.GetTableQuantum(),
	}
	if len(message.ProtoReflect().GetUnknown()) > 0 || q.Dimension != 0 && !q.Dimension.IsValid() {
		err = fmt.Errorf("the standing query of rule %d has a field or a dimension of a newer release", q.RuleIndex)
	}
	return q, err
}

// EncodeKey returns a varint for each field of dimension: 1 more than its value, or 0 followed by an IPv6 address.
func EncodeKey(dimension traffic.Dimension, tuple traffic.Tuple) (key []byte) {
	for _, value := range tuple[:len(dimension.Fields())] {
		if value.IsIPv6 {
			key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(key, 0), value.High), value.Low)
		} else {
			key = binary.AppendUvarint(key, value.Low+1)
		}
	}
	return key
}

// decodeKey is the inverse of EncodeKey.
func decodeKey(dimension traffic.Dimension, key []byte) (tuple traffic.Tuple, isValid bool) {
	const addressBytes = 16
	for index, field := range dimension.Fields() {
		number, length := binary.Uvarint(key)
		if length <= 0 || number == 0 && len(key) < length+addressBytes {
			return tuple, false
		}
		tuple[index].Low = number - 1
		if key = key[length:]; number == 0 {
			tuple[index] = traffic.Value{High: binary.BigEndian.Uint64(key), Low: binary.BigEndian.Uint64(key[8:]), IsIPv6: true}
			key = key[addressBytes:]
		}
		if !field.IsValid(tuple[index]) {
			return tuple, false
		}
	}
	return tuple, len(key) == 0
}

// EncodeCount returns the count of tuple as a message. uniform, which is random in [0, 1), rounds it without bias.
func (q *Query) EncodeCount(tuple traffic.Tuple, estimate interval.Estimate, uniform float64) *querypb.StandingCount {
	return &querypb.StandingCount{
		RuleIndex:  uint32(q.RuleIndex),
		Key:        EncodeKey(q.Dimension, tuple),
		Count:      uint64(estimate.Value + uniform),
		Dispersion: uint64(math.Ceil(estimate.Variance / estimate.Value)),
	}
}

func decodeEstimate(count, dispersion uint64) interval.Estimate {
	return interval.Estimate{Value: float64(count), Variance: float64(count) * float64(dispersion)}
}
