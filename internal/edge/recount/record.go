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
	// Quantum and ByteLimit are those with which the summary was sealed.
	Quantum   float64
	ByteLimit int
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
		encodeDraw := func() []byte { return encodeSamples(epoch.DrawSamples(probability, random.Uint64())) }
		encoded := encodeDraw()
		if len(encoded) > sourceLimit {
			if !mayThin {
				return nil
			}
			for ; len(encoded) > sourceLimit; encoded = encodeDraw() {
				probability *= thinningMargin * float64(sourceLimit) / float64(len(encoded))
			}
			encoded = encodeDraw() // To keep a draw because it fits would bias the counts.
		}
		record = append(appendUvarints(record, math.Float64bits(probability), math.Float64bits(source.Quantum), uint64(source.ByteLimit)), encoded...)
	}
	return record
}

const (
	// maxMemoryRatio exceeds the ratio of a sample's size in the sample memory to its size in a record.
	maxMemoryRatio = 8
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

// encodeSamples groups the samples by destination, and orders each group by source prefix.
func encodeSamples(drawn iter.Seq[*traffic.Sample]) []byte {
	var destinations []destination
	var groups [][]origin
	indexes := map[destination]int{}
	for sample := range drawn {
		key := destination{sample.DstAddr, sample.DstPort, sample.Protocol}
		index, exists := indexes[key]
		if !exists {
			index, indexes[key] = len(groups), len(groups)
			destinations, groups = append(destinations, key), append(groups, nil)
		}
		groups[index] = append(groups[index], origin{sample.SrcPrefix, sample.Bytes, sample.Count})
	}
	data := appendUvarints(nil, uint64(len(groups)))
	for index, key := range destinations {
		// An address is padded at its end, and a varint omits leading zeros.
		data = appendUvarints(data, uint64(key.address.Family), bits.ReverseBytes64(key.address.Words[0]), key.address.Words[1],
			uint64(key.port), uint64(key.protocol), uint64(len(groups[index])))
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
	return data
}

// recordReader requires a result of EncodeRecord, which the spool's checksum ensures.
type recordReader struct{ data []byte }

func (r *recordReader) readUvarint() uint64 {
	number, size := binary.Uvarint(r.data)
	r.data = r.data[size:]
	return number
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
