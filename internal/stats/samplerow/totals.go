package samplerow

import (
	"math"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The indexes of Totals, which are part of the stored format. Those before firstMaximum are sums, and the others maxima.
const (
	TotalPackets = iota
	TotalBytes
	// TotalLostPackets and TotalLostSamples are counted loss.
	TotalLostPackets
	TotalLostSamples
	// totalLostBytes bounds the bytes of TotalLostPackets and totalAmbiguousPackets.
	totalLostBytes
	totalAmbiguousPackets
	TotalExcessPackets
	totalExcessBytes
	// TotalUnsampledPackets, totalUndecidedPackets and one total for each of traffic.CutOffSets are the
	// packets that the lost, the ambiguous and the cut-off samples stand for.
	TotalUnsampledPackets
	totalUndecidedPackets
	totalCutOffPackets
	_
	_
	_

	// maxSampleWeight is the packets that one of the edge's own samples stands for.
	maxSampleWeight
	maxPacketBytes
	maxIsPacketCountEstimated
	// maxIsByteCountEstimated is 1 for estimated bytes, and sampledFlows if those are also of flows.
	maxIsByteCountEstimated
	// The weights that were in force, as in rowpb.Plan.
	maxBaseWeight
	maxFloorWeight
	maxClassWeight
	maxCustomerScale

	totalCount
	firstMaximum = maxSampleWeight
)

const sampledFlows = 2

const _ = uint(firstMaximum - totalCutOffPackets - len(traffic.CutOffSets))

// Totals is all that the bounds need of some edge-epochs, apart from their rows. The zero value is the empty set.
type Totals [totalCount]uint64

// newTotals returns the totals of one edge-epoch, without its weights. probability is the edge's own.
func newTotals(source *sketch.Totals, probability float64) (t Totals) {
	sampleWeight := float64(max(source.ExporterRate, 1)) / probability
	estimatePackets := func(sampleCount uint64) uint64 { return uint64(math.Ceil(float64(sampleCount) * sampleWeight)) }
	t[TotalPackets], t[TotalBytes] = source.PacketCount, source.ByteCount
	t[TotalLostPackets], t[totalAmbiguousPackets] = source.BoundLostPackets()-source.AmbiguousPackets, source.AmbiguousPackets
	t[TotalLostSamples], t[totalLostBytes] = source.CountLostSamples(false), uint64(source.BoundLostBytes())
	t[TotalExcessPackets], t[totalExcessBytes] = source.ExcessPackets, source.ExcessBytes
	t[TotalUnsampledPackets], t[totalUndecidedPackets] = estimatePackets(t[TotalLostSamples]), estimatePackets(source.AmbiguousSamples)
	for set, sampleCount := range source.CutOffSamples {
		t[totalCutOffPackets+set] = estimatePackets(sampleCount)
	}
	t[maxSampleWeight], t[maxPacketBytes] = estimatePackets(1), uint64(source.MaxPacketBytes)
	t[maxIsPacketCountEstimated], t[maxIsByteCountEstimated] = encodeBool(source.IsPacketCountEstimated), encodeBool(source.IsByteCountEstimated)
	if source.HasFlowRecords && source.ExporterRate > 1 {
		t[maxIsByteCountEstimated] = sampledFlows
	}
	return t
}

// NewLossTotals returns the totals of only counted loss.
func NewLossTotals(packetCount, byteCount uint64) *Totals {
	return &Totals{TotalLostPackets: packetCount, totalLostBytes: byteCount}
}

// Add includes the totals of other edge-epochs.
func (t *Totals) Add(other *Totals) {
	for index := range firstMaximum {
		t[index] += other[index]
	}
	for index := firstMaximum; index < totalCount; index++ {
		t[index] = max(t[index], other[index])
	}
}

// GetSampleWeight returns the highest weight of the edges' own samples.
func (t *Totals) GetSampleWeight() uint64 { return t[maxSampleWeight] }

// ComputeFlowByteSlope returns the variance that each estimated byte has beyond that of its row's packet_length, which in a flow is only a mean.
func (t *Totals) ComputeFlowByteSlope() float64 {
	if t[maxIsByteCountEstimated] < sampledFlows {
		return 0
	}
	return float64(max(t[maxSampleWeight], 1)-1) * float64(t[maxPacketBytes])
}

// EstimatePacketBytes returns the length that a lost packet is taken to have.
func (t *Totals) EstimatePacketBytes() float64 {
	if t[TotalPackets] == 0 {
		return max(float64(t[maxPacketBytes]), float64(t[totalLostBytes])/float64(max(t[TotalLostPackets], 1)))
	}
	return float64(t[TotalBytes]) / float64(t[TotalPackets])
}

// ScaleWeight returns the interval.Scope.Weight in measure of rows that stand for up to weight packets.
func (t *Totals) ScaleWeight(weight uint64, measure traffic.Measure) float64 {
	switch {
	case weight <= 1:
		return 0 // Every packet is a row.
	case measure == traffic.Bytes:
		return float64(weight) * float64(t[maxPacketBytes])
	default:
		return float64(weight)
	}
}

// ComputeScope returns the interval parameters, apart from Weight, of a count that reads fields.
// It is summary.Header.ComputeScope for a sum, so each variance has the highest weight and length.
func (t *Totals) ComputeScope(measure traffic.Measure, fields traffic.FieldSet) interval.Scope {
	size, lost := 1.0, t[TotalLostPackets]+t[totalAmbiguousPackets]
	total, excess, isInexact := t[TotalPackets], t[TotalExcessPackets], t[maxIsPacketCountEstimated]
	if measure == traffic.Bytes {
		size, lost = float64(t[maxPacketBytes]), t[totalLostBytes]
		total, excess, isInexact = t[TotalBytes], t[totalExcessBytes], t[maxIsByteCountEstimated]
	}
	estimateSampled := func(packetCount uint64) interval.Estimate {
		value := float64(packetCount) * size
		return interval.Estimate{Value: value, Variance: value * size * float64(max(t[maxSampleWeight], 1)-1)}
	}
	scope := interval.Scope{Excess: float64(excess), Total: float64(total), IsTotalInexact: isInexact != 0}
	if fields.Contains(traffic.Customer) {
		scope.Undecided = estimateSampled(t[totalUndecidedPackets])
	}
	for set, absentFields := range traffic.CutOffSets {
		if absentFields&fields != 0 {
			scope.CutOff = scope.CutOff.Add(estimateSampled(t[totalCutOffPackets+set]))
		}
	}
	scope.Loss = estimateSampled(t[TotalUnsampledPackets]).Add(interval.Estimate{Value: float64(lost)}).Add(scope.Undecided).Add(scope.CutOff)
	return scope
}
