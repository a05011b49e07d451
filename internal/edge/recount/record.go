// Package recount seals an epoch again, under a schema that the edge did not have when it counted. A record
// keeps the samples for that. docs/internals/formats/spool.md specifies it.
package recount

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Source is one direction of a summary that is not Missing.
type Source struct {
	Samples *samples.Epoch
	// Quantum, ByteLimit and UnroundedKeys are as in summary.Options.
	Quantum       float64
	ByteLimit     int
	UnroundedKeys map[traffic.Dimension][]traffic.Key
}

// EncodeRecord returns the record of sealed, given each of its counted directions in ascending order. It takes about
// byteLimit at most. The result is nil if that requires thinning and mayThin is false, or if a customer does not follow from its packet.
func EncodeRecord(sealed []byte, sources []Source, byteLimit int, mayThin bool, random *rand.Rand) []byte {
	record := binary.LittleEndian.AppendUint64(nil, summary.ComputeDigest(sealed))
	for _, source := range sources {
		epoch := source.Samples
		if epoch.HasStatedCustomers {
			return nil
		}
		// One flow can hold most of a key's packets, so no bound would hold after thinning.
		mayThin := mayThin && epoch.Totals.MaxDelaySeconds == 0
		probability, sourceLimit := epoch.RetainedProbability, byteLimit/len(sources)
		// The bytes of the sample memory are several times those of the encoding, so this spares a hot edge the attempt.
		if !mayThin && (probability < epoch.Probability || epoch.ByteCount > maxMemoryRatio*sourceLimit) {
			return nil
		}
		encodeDraw := func(byteLimit int) []byte {
			return encodeSamples(epoch.DrawSamples(probability, random.Uint64()), byteLimit)
		}
		encoded := encodeDraw(sourceLimit)
		if encoded == nil {
			if !mayThin {
				return nil
			}
			for encoded = encodeDraw(math.MaxInt); len(encoded) > sourceLimit; encoded = encodeDraw(math.MaxInt) {
				probability *= thinningMargin * float64(sourceLimit) / float64(len(encoded))
			}
			encoded = encodeDraw(math.MaxInt) // To keep a draw because it fits would bias the counts.
		}
		record = appendUvarints(record, math.Float64bits(probability), math.Float64bits(source.Quantum), uint64(source.ByteLimit))
		record = append(appendKeys(record, source.UnroundedKeys), encoded...)
	}
	return record
}

const (
	// maxMemoryRatio exceeds the ratio of a sample's size in the sample memory to its size in a record.
	maxMemoryRatio = 8
	// minSampleBytes is for the two varints that each sample has.
	minSampleBytes = 2
	thinningMargin = 0.9
)

// destination has the fields from which a sample's customer follows.
type destination struct {
	address  traffic.Address
	port     uint32
	protocol uint16
}

// origin has the other fields that a summary counts.
type origin struct {
	prefix, byteCount uint64
	packetCount       uint32
}

func appendUvarints(data []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		data = binary.AppendUvarint(data, number)
	}
	return data
}

// appendKeys requires keys of single-field dimensions.
func appendKeys(data []byte, keys map[traffic.Dimension][]traffic.Key) []byte {
	data = appendUvarints(data, uint64(len(keys)))
	for dimension, own := range keys {
		data = appendUvarints(data, uint64(dimension), uint64(len(own)))
		for _, key := range own {
			data = appendUvarints(data, key.Value)
		}
	}
	return data
}

// appendTo encodes the start of a group of sampleCount samples.
func (d destination) appendTo(data []byte, sampleCount int) []byte {
	// An address is padded at its end, and a varint omits leading zeros.
	return appendUvarints(data, uint64(d.address.Family), bits.ReverseBytes64(d.address.Words[0]), d.address.Words[1],
		uint64(d.port), uint64(d.protocol), uint64(sampleCount))
}

// encodeSamples groups the samples by destination, and orders each group by source prefix. It returns nil if that takes over
// byteLimit. A destination takes far more memory than encoding, so it stops early in a flood to random addresses or ports.
func encodeSamples(drawn iter.Seq[*traffic.Sample], byteLimit int) []byte {
	var destinations []destination
	var groups [][]origin
	var scratch []byte
	indexes, minByteCount := map[destination]int{}, 0
	for sample := range drawn {
		key := destination{sample.DstAddr, sample.DstPort, sample.Protocol}
		index, exists := indexes[key]
		if !exists {
			index, indexes[key] = len(groups), len(groups)
			destinations, groups = append(destinations, key), append(groups, nil)
			scratch = appendUvarints(key.appendTo(scratch[:0], 1), sample.SrcPrefix)
			minByteCount += len(scratch) - 1 // The differences of a group sum to at least this prefix.
		}
		if minByteCount += minSampleBytes; minByteCount > byteLimit {
			return nil
		}
		groups[index] = append(groups[index], origin{sample.SrcPrefix, sample.Bytes, sample.Count})
	}
	data := appendUvarints(nil, uint64(len(groups)))
	for index, key := range destinations {
		data = key.appendTo(data, len(groups[index]))
		slices.SortFunc(groups[index], func(a, b origin) int { return cmp.Compare(a.prefix, b.prefix) })
		var previousPrefix uint64
		for _, own := range groups[index] {
			if own.packetCount == 1 {
				data = appendUvarints(data, own.prefix-previousPrefix, 2*own.byteCount)
			} else {
				data = appendUvarints(data, own.prefix-previousPrefix, 2*own.byteCount+1, uint64(own.packetCount))
			}
			previousPrefix = own.prefix
		}
	}
	if len(data) > byteLimit {
		return nil
	}
	return data
}

// recordReader requires a result of EncodeRecord, which the spool's checksum ensures.
type recordReader struct{ data []byte }

func (r *recordReader) readUvarint() uint64 {
	number, size := binary.Uvarint(r.data)
	r.data = r.data[size:]
	return number
}

// readKeys is the inverse of appendKeys.
func (r *recordReader) readKeys() map[traffic.Dimension][]traffic.Key {
	keys := map[traffic.Dimension][]traffic.Key{}
	for range r.readUvarint() {
		dimension := traffic.Dimension(r.readUvarint())
		for range r.readUvarint() {
			keys[dimension] = append(keys[dimension], traffic.Key{Value: r.readUvarint()})
		}
	}
	return keys
}

// readGroups yields the destinations of a result of encodeSamples. The slice is valid until the next one.
func (r *recordReader) readGroups(yield func(destination, []origin) bool) {
	var group []origin
	for range r.readUvarint() {
		var key destination
		key.address.Family = traffic.Family(r.readUvarint())
		key.address.Words = [2]uint64{bits.ReverseBytes64(r.readUvarint()), r.readUvarint()}
		key.port, key.protocol = uint32(r.readUvarint()), uint16(r.readUvarint())
		group = group[:0]
		var prefix uint64
		for range r.readUvarint() {
			prefix += r.readUvarint()
			size, packetCount := r.readUvarint(), uint64(1)
			if size%2 == 1 {
				packetCount = r.readUvarint()
			}
			group = append(group, origin{prefix, size / 2, uint32(packetCount)})
		}
		if !yield(key, group) {
			return
		}
	}
}
