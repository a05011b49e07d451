package recount

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// IsNeeded reports whether a counted direction of sealed lacks a table of schema.
func IsNeeded(sealed []byte, schema sketch.Schema) bool {
	whole, err := summary.Parse(sealed)
	for direction := traffic.Ingress; err == nil && direction < traffic.DirectionCount; direction++ {
		if own := whole.SelectDirection(direction); own != nil && own.Missing == "" &&
			slices.ContainsFunc(schema.Dimensions, func(d traffic.Dimension) bool { return schema.IsCounted(d) && own.FindTable(schema, d) == nil }) {
			return true
		}
	}
	return false
}

// IsRecordOf reports whether record is the result of EncodeRecord for sealed.
func IsRecordOf(record, sealed []byte) bool {
	return len(record) >= 8 && binary.LittleEndian.Uint64(record) == summary.ComputeDigest(sealed)
}

// Reseal returns the summary that the samples in record, that of sealed, give under schema and its map, customers. It takes at most
// about maxBytes, but keeps the totals of interfaces. The same arguments give the same bytes.
// Its checksum is that of sealed, by which the epoch's sample rows are admitted.
func Reseal(sealed, record []byte, schema sketch.Schema, customers *customer.Map, maxBytes int) (resealed []byte, _ error) {
	whole, err := summary.Parse(sealed)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(binary.LittleEndian.Uint64(record), whole.InstanceID))
	reader := recordReader{record[8:]}
	for direction := range traffic.Direction(traffic.DirectionCount) {
		own := whole.SelectDirection(direction)
		if own == nil {
			continue
		}
		options := summary.Options{Edge: own.Edge, InstanceID: own.InstanceID, Schema: schema, HasFineLengths: own.HasFineLengths}
		measurement := sketch.Measurement{Epoch: own.Epoch, Direction: direction, Probability: own.Probability, Schema: schema, Totals: own.Totals}
		if own.Missing == "" {
			measurement.Probability, options.Quantum = math.Float64frombits(reader.readUvarint()), math.Float64frombits(reader.readUvarint())
			options.ByteLimit = min(int(reader.readUvarint()), max(maxBytes, contract.MinSummaryBytes)/bits.OnesCount(uint(own.Directions)))
			if own.IsLimited() {
				options.ByteLimit = min(options.ByteLimit, max(own.Budget.LimitBytes, contract.MinSummaryBytes))
			}
			options.UnroundedKeys = reader.readKeys()
			scaleSampleCounts(&measurement.Totals, measurement.Probability/own.Probability)
			countSamples(&measurement, &reader, customers, random.Uint64())
			// For flows, these are wider than the samples show.
			measurement.MinSampledBytes, measurement.MaxSampledBytes = own.MinSampledBytes, own.MaxSampledBytes
			measurement.Interfaces, _ = own.ListInterfaces()
			options.ByteLimit = max(options.ByteLimit, summary.ComputeMinByteLimit(&measurement))
		}
		encoded := summary.Seal(options, measurement, random)
		if resealed != nil {
			if encoded, err = summary.Join(resealed, encoded); err != nil {
				return nil, err
			}
		}
		resealed = encoded
	}
	return summary.ReplaceChecksum(resealed, summary.ComputeChecksum(sealed)), nil
}

// scaleSampleCounts converts totals to a probability that is share times theirs, and removes the samples that the previous map left undecided.
func scaleSampleCounts(totals *sketch.Totals, share float64) {
	scale := func(sampleCount uint64) uint64 { return uint64(math.Ceil(float64(sampleCount) * share)) }
	totals.LostSamples, totals.AmbiguousSamples = scale(totals.CountLostSamples(false)), 0
	for index, sampleCount := range totals.CutOffSamples {
		totals.CutOffSamples[index] = scale(sampleCount)
	}
}

// countSamples sets the tables and statistics of measurement from the next samples of reader.
func countSamples(measurement *sketch.Measurement, reader *recordReader, customers *customer.Map, seed uint64) {
	var set sketch.Set
	set.Reset(sketch.Config{Schema: measurement.Schema, Epoch: measurement.Epoch, Probability: measurement.Probability, Seed: seed})
	batch := new(sketch.Batch)
	for key, group := range reader.readGroups {
		var ids [1]uint32
		// As on the packet path, a sample whose customer is undecided counts as none, and raises the upper bounds.
		if customers.LookupBatch([]traffic.Address{key.address}, func(int) (uint32, uint16) { return key.port, key.protocol }, ids[:]) > 0 {
			sampleCount := countSampledPackets(group, &measurement.Totals)
			measurement.LostSamples += sampleCount
			measurement.AmbiguousSamples += sampleCount
		}
		for _, own := range group {
			if batch.Append(own.prefix, ids[0], key.port, own.packetCount, own.byteCount) {
				set.Add(batch)
				batch.Length = 0
			}
		}
	}
	set.Add(batch)
	measurement.Statistics, measurement.Tables = set.Statistics(), set.Tables()
}

// countSampledPackets returns how many samples a bound must allow for group. A flow has one for each packet that its exporter sampled.
func countSampledPackets(group []origin, totals *sketch.Totals) (sampleCount uint64) {
	if totals.MaxDelaySeconds == 0 {
		return uint64(len(group))
	}
	for _, flow := range group {
		sampleCount += (uint64(flow.packetCount)-1)/uint64(totals.ExporterRate) + 1
	}
	return sampleCount
}
