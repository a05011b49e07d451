package summary

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A feed has the counters of each table in full, in the sketch's order and aligned to bytes. It stays within
// its site, where sorting and bit packing would cost more than the bytes. docs/internals/formats/bundle.md has the format.
const (
	// sampleGroupBytes holds the first field of every pair.
	sampleGroupBytes = 3
	maxSampleBytes   = 1 + sampleGroupBytes + 3*8
	// samplePaddingBytes follows the last entry, so that each field is read with one load.
	samplePaddingBytes = 8
	// sampleChunkLength entries are decoded at a time, and stay in the first-level cache.
	sampleChunkLength = 512
)

// A control byte has a code for the length of the value in bits 0 to 2, of the count in bits 3 and 4, and of the excess bytes in bits 5 to 7.
var (
	sampleCountLengths  = [...]uint8{0, 1, 3, 8}
	sampleCountCodes    = [...]uint8{0, 1, 2, 2, 3, 3, 3, 3, 3}
	sampleExcessLengths = [...]uint8{0, 1, 2, 3, 4, 5, 6, 8}
	// sampleMasks is indexed by a field's length. It omits bit 63, which no valid field has, so that a field converts as an int64.
	sampleMasks = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<63 - 1}
)

func countValueBytes(value uint64) int { return (bits.Len64(value) + 7) / 8 }

func (t *Table) countSampleGroupBytes() int {
	if t.Dimension.IsPair() {
		return sampleGroupBytes
	}
	return 0
}

func (t *Table) isWatched(key traffic.Key) bool {
	_, isFound := slices.BinarySearchFunc(t.UnroundedKeys, key, traffic.Key.Compare)
	return isFound
}

// AppendSamples appends entries, which are the counters from which t was sealed, without its watched keys.
func (t *Table) AppendSamples(data []byte, entries []sketch.Entry) []byte {
	start, entryCount := len(data), uint32(0)
	data = append(data, make([]byte, 8)...)
	groupBytes, minSize, hasWatchedKeys := t.countSampleGroupBytes(), uint64(t.Header.MinSampledBytes), len(t.UnroundedKeys) > 0
	for chunk := range slices.Chunk(entries, sampleChunkLength) {
		offset := len(data)
		data = slices.Grow(data, len(chunk)*maxSampleBytes)[:offset+len(chunk)*maxSampleBytes]
		for i := range chunk {
			entry := &chunk[i]
			if entry.Count == 0 || hasWatchedKeys && t.isWatched(entry.Key) {
				continue
			}
			excessBytes := entry.Bytes - min(entry.Count*minSize, entry.Bytes)
			valueLength, countCode, excessCode := countValueBytes(entry.Key.Value|1), sampleCountCodes[countValueBytes(entry.Count-1)], min(countValueBytes(excessBytes), 7)
			data[offset] = byte(valueLength-1) | countCode<<3 | byte(excessCode)<<5
			// Each store is overwritten from its field's end on.
			binary.LittleEndian.PutUint32(data[offset+1:], entry.Key.Group)
			offset += 1 + groupBytes
			binary.LittleEndian.PutUint64(data[offset:], entry.Key.Value)
			offset += valueLength
			binary.LittleEndian.PutUint64(data[offset:], entry.Count-1)
			offset += int(sampleCountLengths[countCode])
			binary.LittleEndian.PutUint64(data[offset:], excessBytes)
			offset += int(sampleExcessLengths[excessCode])
			entryCount++
		}
		data = data[:offset]
	}
	data = append(data, make([]byte, samplePaddingBytes)...)
	binary.LittleEndian.PutUint32(data[start:], entryCount)
	binary.LittleEndian.PutUint32(data[start+4:], uint32(len(data)-start-8))
	return data
}

// Samples is a validated result of AppendSamples. It aliases those bytes.
type Samples struct {
	// table is that of the edge's record.
	table      *Table
	stream     []byte
	EntryCount int
}

// sample is a decoded entry. excessBytes is its bytes beyond the shortest sampled length.
type sample struct{ count, excessBytes float64 }

// sampleChunk has a run of entries. Each key has its position in the run as its Index.
type sampleChunk struct {
	keys    [sampleChunkLength]IndexedKey
	samples [sampleChunkLength]sample
	counts  [sampleChunkLength]Counts
}

var sampleChunkPool = sync.Pool{New: func() any { return new(sampleChunk) }}

// decode sets the first length entries of c from stream, and returns the rest of that, or nil if it is truncated.
func (c *sampleChunk) decode(stream []byte, length, groupBytes int) []byte {
	offset, groupMask := 0, uint32(sampleMasks[groupBytes])
	for i := range c.keys[:length] {
		if offset >= len(stream) {
			return nil
		}
		control := stream[offset]
		valueLength, countLength, excessLength := control&7+1, sampleCountLengths[control>>3&3], sampleExcessLengths[control>>5]
		valueOffset := offset + 1 + groupBytes
		countOffset := valueOffset + int(valueLength)
		excessOffset := countOffset + int(countLength)
		if excessOffset+8 > len(stream) {
			return nil
		}
		c.keys[i] = IndexedKey{
			Value: binary.LittleEndian.Uint64(stream[valueOffset:]) & sampleMasks[valueLength&15],
			Group: binary.LittleEndian.Uint32(stream[offset+1:]) & groupMask, Index: uint32(i),
		}
		c.samples[i] = sample{
			float64(int64(binary.LittleEndian.Uint64(stream[countOffset:])&sampleMasks[countLength&15])) + 1,
			float64(int64(binary.LittleEndian.Uint64(stream[excessOffset:]) & sampleMasks[excessLength&15])),
		}
		offset = excessOffset + int(excessLength)
	}
	return stream[offset:]
}

// visitChunks calls visit for consecutive runs of the entries, and reports whether those fill the stream exactly.
func (s Samples) visitChunks(visit func(chunk *sampleChunk, length int)) bool {
	chunk := sampleChunkPool.Get().(*sampleChunk)
	defer sampleChunkPool.Put(chunk)
	stream := s.stream
	for remaining := s.EntryCount; remaining > 0; remaining -= sampleChunkLength {
		length := min(remaining, sampleChunkLength)
		if stream = chunk.decode(stream, length, s.table.countSampleGroupBytes()); stream == nil {
			return false
		}
		visit(chunk, length)
	}
	return len(stream) == samplePaddingBytes
}

// ReadSamples validates the untrusted result of AppendSamples at the start of data, and returns what follows it. t is the same
// table in the edge's record, so that one faulty edge does not make its site's tables invalid. Errors wrap ErrInvalid.
func (t *Table) ReadSamples(data []byte) (_ Samples, rest []byte, _ error) {
	header := t.Header
	if len(data) < 8 || uint64(binary.LittleEndian.Uint32(data[4:])) > uint64(len(data)-8) || uint64(binary.LittleEndian.Uint32(data)) > uint64(len(data)) {
		return Samples{}, nil, fmt.Errorf("%w: the samples of edge %d in %s are truncated", ErrInvalid, header.Edge, t.Dimension)
	}
	end := 8 + int(binary.LittleEndian.Uint32(data[4:]))
	s := Samples{t, data[8:end], int(binary.LittleEndian.Uint32(data))}
	limit, hasPrefixValues, hasWatchedKeys := t.getKeyLimit(), t.hasPrefixValues(), len(t.UnroundedKeys) > 0
	var sum sample
	hasInvalidKey := false
	isWhole := s.visitChunks(func(chunk *sampleChunk, length int) {
		own := sum
		for i, key := range chunk.keys[:length] {
			if key.Value > limit.Value || key.Group > limit.Group || hasPrefixValues && isUnassignedPrefix(key.Value) || hasWatchedKeys && t.isWatched(key.Key()) {
				hasInvalidKey = true
			}
			own = sample{own.count + chunk.samples[i].count, own.excessBytes + chunk.samples[i].excessBytes}
		}
		sum = own
	})
	if !isWhole || hasInvalidKey || s.EntryCount > 0 && header.SampledCount == 0 {
		return Samples{}, nil, fmt.Errorf("%w: the samples of edge %d in %s are malformed or have an invalid or watched key, or its record has none", ErrInvalid, header.Edge, t.Dimension)
	}
	packetCount := sum.count / header.Probability
	byteCount := packetCount*float64(header.MinSampledBytes) + sum.excessBytes/header.Probability
	if err := t.checkSum(Counts{interval.Estimate{Value: packetCount}, interval.Estimate{Value: byteCount}}); err != nil {
		return Samples{}, nil, fmt.Errorf("the samples of edge %d: %w", header.Edge, err)
	}
	return s, data[end:], nil
}

// VisitEstimates calls visit for runs of the entries, as estimates with the variance of sampling. The columns are valid during the call.
func (s Samples) VisitEstimates(visit func(*Columns)) {
	h := s.table.Header
	m := model{
		weight: h.computeCountWeight(), sampleWeight: h.SampleWeight(),
		minSize: float64(h.MinSampledBytes), maxSize: float64(h.MaxSampledBytes), hasExemptKeys: true,
	}
	var columns Columns
	s.visitChunks(func(chunk *sampleChunk, length int) {
		for i, own := range chunk.samples[:length] {
			chunk.counts[i] = m.computeUnroundedCounts(own.count, own.count*m.minSize+own.excessBytes)
		}
		columns = Columns{chunk.keys[:length], chunk.counts[:length]}
		visit(&columns)
	})
}
