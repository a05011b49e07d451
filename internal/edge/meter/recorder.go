package meter

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/edge/detector"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/sampler"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Recorder samples and counts one epoch. The zero Recorder must be Reset before use,
// and reuses its memory after every later Reset. It is not safe for concurrent use.
type Recorder struct {
	// Totals is for the input to update. Reset clears it.
	Totals
	// IsUnbounded, set before Reset, disables compaction. See sketch.Config.
	IsUnbounded bool
	// MaxEntryCount, set before Reset, is as in sketch.Config.
	MaxEntryCount int
	// ObserveSamples, if set before Reset, receives every sample with all its fields, in batches.
	// It runs on the packet path, and must not retain the slice.
	ObserveSamples func([]traffic.Sample)

	// Unobserved has the fields that the input leaves out of its samples. Reset clears it.
	Unobserved traffic.FieldSet
	// ArrivalTime is when the next sample's packet arrived, in Unix nanoseconds. An input that
	// queues samples sets it. Reset clears it, and 0 selects the time at which the sample is added.
	ArrivalTime int64

	settings   Settings
	writer     samples.Writer
	tap        detector.Tap
	sampler    sampler.Sampler
	set        sketch.Set
	interfaces interfaceCounts

	// batch buffers samples. Those at headerIndexes await the customers of destinations.
	batch         sketch.Batch
	headerCount   int
	headerIndexes [sketch.BatchCapacity]uint8
	destinations  [sketch.BatchCapacity]traffic.Address
	protocols     [sketch.BatchCapacity]uint16
	// samples has the samples of batch in full. It is nil unless ObserveSamples or Settings.Samples is set.
	samples *[sketch.BatchCapacity]traffic.Sample
}

// Reset starts an epoch. All of its random choices are a function of seed.
func (r *Recorder) Reset(settings Settings, seed uint64) {
	seeds := rand.NewPCG(seed, uint64(settings.Epoch))
	r.Totals = Totals{}
	r.settings = settings
	r.batch.Length = 0
	r.headerCount = 0
	r.Unobserved = 0
	r.ArrivalTime = 0
	r.interfaces.reset()
	if r.ObserveSamples == nil && settings.Samples == nil {
		r.samples = nil
	} else if r.samples == nil {
		r.samples = new([sketch.BatchCapacity]traffic.Sample)
	}
	r.sampler.Reset(settings.Probability, seeds.Uint64())
	r.set.Reset(sketch.Config{
		Schema:        settings.Schema,
		Epoch:         settings.Epoch,
		Probability:   settings.Probability,
		Seed:          seeds.Uint64(),
		IsUnbounded:   r.IsUnbounded,
		MaxEntryCount: r.MaxEntryCount,
		ExemptKeys:    settings.ExemptKeys,
	})
	r.writer.Reset(settings.Samples, settings.Epoch, seeds.Uint64())
	r.tap.Reset(settings.Detector, settings.Epoch, settings.Probability, settings.Customers, seeds.Uint64())
}

// Settings returns the settings of the epoch, which the caller must not modify.
func (r *Recorder) Settings() *Settings { return &r.settings }

// Select returns the ascending indexes of the sampled packets among the next
// packetCount. The slice is valid until the next call. It does not update Totals.
func (r *Recorder) Select(packetCount int) []uint32 {
	return r.sampler.Select(packetCount)
}

// Add counts a sample that was drawn with the epoch's probability, by Select or by the
// input itself. sample.Count must not be 0. Its interface is that of SelectInterface.
func (r *Recorder) Add(sample traffic.Sample) {
	r.interfaces.sampledBytes += sample.Bytes
	r.writer.HasStatedCustomers = true
	if r.samples != nil {
		stored := &r.samples[uint8(r.batch.Length)]
		*stored = sample
		stored.Interface = r.interfaces.value
	}
	if r.tap.IsEnabled() && r.tap.Select(sample.Count, sample.Bytes) {
		r.addToTap(sample, false)
	}
	if r.batch.Append(sample.SrcPrefix, sample.Customer, sample.DstPort, sample.Count, sample.Bytes) {
		r.flush()
	}
}

// AddHeader is Add for a sample of count packets with the given header and total length.
func (r *Recorder) AddHeader(header *packet.Header, count uint32, bytes uint64) {
	r.headerIndexes[r.headerCount] = uint8(r.batch.Length)
	// The parser has just stored these members one by one. A copy of the whole address would
	// load them 16 bytes at a time, which stalls until those stores reach the cache.
	destination := &r.destinations[r.headerCount]
	destination.Words[0] = header.Destination.Words[0]
	destination.Words[1] = header.Destination.Words[1]
	destination.Family = header.Destination.Family
	r.protocols[r.headerCount] = header.Protocol
	r.headerCount++
	r.interfaces.sampledBytes += bytes
	if r.samples != nil {
		sample := &r.samples[uint8(r.batch.Length)]
		header.CopyFields(sample)
		sample.Interface = r.interfaces.value
		sample.Count = count
		sample.Bytes = bytes
		sample.EncapsulationBytes = header.MeasureEncapsulation(count, bytes)
	}
	if r.tap.IsEnabled() && r.tap.Select(count, bytes) {
		r.addToTap(header.Sample(count, bytes), true)
	}
	if r.batch.Append(header.SrcPrefix, traffic.None, header.DstPort, count, bytes) {
		r.flush()
	}
}

// AddCutOff notes that sampleCount of the samples for AddHeader have a header that IsCutOff.
// They are loss only if their addresses are unknown, since they may then belong to any key.
func (r *Recorder) AddCutOff(header *packet.Header, sampleCount uint64) {
	var sample traffic.Sample
	header.CopyFields(&sample)
	if index := slices.Index(traffic.CutOffSets[:], sample.ListAbsentFields()); index < 0 || header.LacksAddresses() {
		r.LostSamples += sampleCount
	} else {
		r.CutOffSamples[index] += sampleCount
	}
}

func (r *Recorder) addToTap(sample traffic.Sample, needsCustomer bool) {
	sample.Interface = r.interfaces.value
	unobserved := r.listUnobserved(!r.interfaces.isSelected)
	r.tap.Add(sample, detector.Origin{ArrivalTime: r.ArrivalTime, Unobserved: unobserved, IsExported: r.ExporterRate > 1, NeedsCustomer: needsCustomer})
}

// AddNamedHeader is AddHeader for one packet whose customer has the given name, unless that is
// empty. It reports whether the epoch's customer map has that customer.
//
// A packet of an unknown customer counts as none. It may belong to any customer, as after a
// misspelling, so it is also a lost sample: that raises every upper bound and marks the answer.
// Without a map, no customer has a count that could be short.
func (r *Recorder) AddNamedHeader(header *packet.Header, customerName string, bytes uint64) (isKnown bool) {
	if customerName == "" {
		r.AddHeader(header, 1, bytes)
		return true
	}
	sample := header.Sample(1, bytes)
	if sample.Customer, isKnown = r.settings.Customers.LookupName(customerName); !isKnown && r.settings.Customers != nil {
		r.LostSamples++
	}
	r.Add(sample)
	return isKnown
}

func (r *Recorder) flush() {
	var customers [sketch.BatchCapacity]uint32
	getService := func(i int) (uint32, uint16) { return uint32(r.batch.DstPort[r.headerIndexes[i]]), r.protocols[i] }
	// A packet whose customer is undecided counts as none, and raises every upper bound.
	undecidedCount := uint64(r.settings.Customers.LookupBatch(r.destinations[:r.headerCount], getService, customers[:r.headerCount]))
	r.LostSamples += undecidedCount
	r.AmbiguousSamples += undecidedCount
	for i, index := range r.headerIndexes[:r.headerCount] {
		r.batch.Customer[index] = uint64(customers[i])
	}
	r.set.Add(&r.batch)
	if r.samples != nil {
		for _, index := range r.headerIndexes[:r.headerCount] {
			r.samples[index].Customer = uint32(r.batch.Customer[index])
		}
		r.writer.Add(r.samples[:r.batch.Length])
		if r.ObserveSamples != nil {
			r.ObserveSamples(r.samples[:r.batch.Length])
		}
	}
	r.batch.Length = 0
	r.headerCount = 0
}

// Measure returns the epoch's measurement so far, which shares no memory with r.
// It also hands the samples so far to Settings.Samples.
func (r *Recorder) Measure() Measurement {
	r.flush()
	interfaces := r.measureInterfaces()
	r.writer.Flush(r.listUnobserved(false))
	r.tap.Flush(r.listUnobserved(false))
	m := Measurement{
		Epoch:       r.settings.Epoch,
		Probability: r.settings.Probability,
		Schema:      r.settings.Schema,
		Totals:      r.Totals,
		Interfaces:  interfaces,
		Statistics:  r.set.Statistics(),
	}
	m.ExporterRate = max(m.ExporterRate, 1)
	m.MaxPacketBytes = max(m.MaxPacketBytes, m.MaxSampledBytes)
	if m.IsByteCountEstimated {
		m.ByteCount = uint64(math.Round(float64(m.SampledBytes) / m.Probability))
	}
	if m.Missing == "" {
		m.Tables = r.set.Tables()
	}
	return m
}
