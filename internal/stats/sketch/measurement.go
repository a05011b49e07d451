package sketch

import (
	"cmp"
	"reflect"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Totals are the counters of an epoch that the input maintains.
type Totals struct {
	// PacketCount and ByteCount cover the packets offered to the sampler, sampled or not.
	PacketCount, ByteCount uint64
	// IsPacketCountEstimated is set by an input whose packets were sampled upstream.
	IsPacketCountEstimated bool
	// IsByteCountEstimated is set by an input that does not sum every packet's length.
	// meter.Recorder.Measure then estimates ByteCount from the samples.
	IsByteCountEstimated bool
	// LostPackets were dropped before sampling, and are not in PacketCount.
	LostPackets uint64
	// LostSamples were sampled, and dropped before they reached the sketch.
	LostSamples uint64
	// AmbiguousPackets and AmbiguousSamples are the parts of those two that are no loss, and only widen the bounds: the
	// further segments that a counted buffer may have had, and counted samples that may belong to another customer.
	AmbiguousPackets, AmbiguousSamples uint64
	// CutOffSamples were counted from a copy that lacks the fields at the same index of traffic.CutOffSets. They
	// are no part of LostSamples, and widen only the bounds of a count that reads one of those fields.
	CutOffSamples [len(traffic.CutOffSets)]uint64
	// ExcessPackets and ExcessBytes bound the part of PacketCount and ByteCount that was not on the
	// wire: packets that were dropped after they were counted, or that were counted twice.
	ExcessPackets, ExcessBytes uint64
	// ExporterRate is the largest N of upstream 1-in-N sampling. It is at least 1 in a Measurement.
	ExporterRate uint32
	// MaxPacketBytes is the length of the largest packet that the input can observe.
	// In a Measurement it is at least MaxSampledBytes.
	MaxPacketBytes uint32
	// Missing is the reason why the epoch's loss is unknown, or empty.
	Missing traffic.Reason
	// MaxDelaySeconds is 0 unless the input counts flows. It then counts a packet when its flow is exported, up to that
	// long after the packet was on the wire. IsDelayExceeded is set if a flow was later still.
	MaxDelaySeconds uint8 `handover:"-"`
	IsDelayExceeded bool  `handover:"-"`
	// IsTemplateUnconfirmed is set if a NetFlow record was decoded by a template or a rate that may have been outdated.
	IsTemplateUnconfirmed bool `handover:"-"`
	// IsLossUnbounded is set if the counts lack an unknown part of the traffic, such as that of a silent exporter.
	// They still give lower bounds. LostPackets then only estimates the share of traffic, and is in no bound.
	IsLossUnbounded bool `handover:"-"`
	// HasFlowRecords is set if a sample sums packets of unknown lengths, and may stand for any number of them. No
	// further stage may then keep samples with equal probabilities. A summary does not encode it.
	HasFlowRecords bool `handover:"-"`
}

// HasLoss reports whether any of the lost packets or samples is not merely ambiguous.
func (t *Totals) HasLoss() bool {
	return t.LostPackets > t.AmbiguousPackets || t.LostSamples > t.AmbiguousSamples
}

// CountLostSamples leaves out the ambiguous samples unless readsCustomers is set, since only their customer is undecided.
func (t *Totals) CountLostSamples(readsCustomers bool) uint64 {
	if readsCustomers {
		return t.LostSamples
	}
	return t.LostSamples - t.AmbiguousSamples
}

// CountCutOffSamples returns the CutOffSamples that lack any of fields.
func (t *Totals) CountCutOffSamples(fields traffic.FieldSet) (sampleCount uint64) {
	for index, absentFields := range traffic.CutOffSets {
		if absentFields&fields != 0 {
			sampleCount += t.CutOffSamples[index]
		}
	}
	return sampleCount
}

// HasCutOffSamples reports whether any of CutOffSamples is positive.
func (t *Totals) HasCutOffSamples() bool { return t.CutOffSamples != Totals{}.CutOffSamples }

// MaxAmbiguousPacketBytes is what each of Totals.AmbiguousPackets adds to an upper bound.
const MaxAmbiguousPacketBytes = 256

// BoundLostPackets returns what LostPackets add to upper bounds.
func (t *Totals) BoundLostPackets() uint64 {
	if t.IsLossUnbounded {
		return t.AmbiguousPackets
	}
	return t.LostPackets
}

// BoundLostBytes is BoundLostPackets in bytes. A further segment of a counted buffer adds only its headers.
func (t *Totals) BoundLostBytes() float64 {
	return float64(t.BoundLostPackets()-t.AmbiguousPackets)*float64(t.MaxPacketBytes) + float64(t.AmbiguousPackets)*float64(min(t.MaxPacketBytes, MaxAmbiguousPacketBytes))
}

// IsDegraded reports whether the totals have loss, excess or an unconfirmed template, so that an answer with them is partial.
func (t *Totals) IsDegraded() bool {
	return t.HasLoss() || t.ExcessPackets > 0 || t.IsTemplateUnconfirmed || t.IsLossUnbounded
}

// Measurement is the result of one epoch in one direction, ready to be sealed.
type Measurement struct {
	Epoch     traffic.Epoch
	Direction traffic.Direction
	// Probability and Schema are those really used. They are zero if the epoch had no settings.
	Probability float64
	Schema      Schema
	// Tables has a table for each counted dimension of the schema, unless the epoch is Missing.
	Tables []Table
	// Interfaces divides PacketCount and ByteCount, if it IsComplete. A handover omits it, since the kernel has those totals.
	Interfaces traffic.InterfaceTotals `handover:"-"`
	Totals
	Statistics
}

// AddTotals adds everything but the tables of other, which measured other packets
// with the same settings.
func (m *Measurement) AddTotals(other Measurement) {
	m.Merge(other.Statistics)
	m.Interfaces = m.Interfaces.Add(other.Interfaces...)
	m.PacketCount += other.PacketCount
	m.ByteCount += other.ByteCount
	m.IsPacketCountEstimated = m.IsPacketCountEstimated || other.IsPacketCountEstimated
	m.IsByteCountEstimated = m.IsByteCountEstimated || other.IsByteCountEstimated
	m.LostPackets += other.LostPackets
	m.LostSamples += other.LostSamples
	m.AmbiguousPackets += other.AmbiguousPackets
	m.AmbiguousSamples += other.AmbiguousSamples
	for index, sampleCount := range other.CutOffSamples {
		m.CutOffSamples[index] += sampleCount
	}
	m.ExcessPackets += other.ExcessPackets
	m.ExcessBytes += other.ExcessBytes
	m.ExporterRate = max(m.ExporterRate, other.ExporterRate)
	m.MaxPacketBytes = max(m.MaxPacketBytes, other.MaxPacketBytes)
	m.Missing = cmp.Or(m.Missing, other.Missing)
	m.MaxDelaySeconds = max(m.MaxDelaySeconds, other.MaxDelaySeconds)
	m.IsDelayExceeded = m.IsDelayExceeded || other.IsDelayExceeded
	m.IsTemplateUnconfirmed = m.IsTemplateUnconfirmed || other.IsTemplateUnconfirmed
	m.IsLossUnbounded = m.IsLossUnbounded || other.IsLossUnbounded
	m.HasFlowRecords = m.HasFlowRecords || other.HasFlowRecords
}

// AddEarlierPart adds the samples that another process recorded in the same epoch, with
// the same probability. The epoch is Missing if that process counted another schema.
func (m *Measurement) AddEarlierPart(earlier Measurement) {
	m.AddTotals(earlier)
	if !reflect.DeepEqual(m.Schema, earlier.Schema) {
		m.Missing = cmp.Or(m.Missing, traffic.ReasonConfigurationMismatch)
	}
	if m.Missing != "" {
		m.Tables = nil
		return
	}
	m.Tables = MergeTables(m.Schema, m.Probability, [][]Table{earlier.Tables, m.Tables})
}
