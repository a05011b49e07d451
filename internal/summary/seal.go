package summary

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/meter"
	"github.com/rivermark/sketchmon/internal/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Options are the parameters of Seal.
type Options struct {
	Edge       traffic.EdgeID
	InstanceID uint64
	// Schema is the one under which the epoch was measured.
	Schema sketch.Schema
	// Quantum is the smallest estimate to send, in packets. A smaller estimate y is sent as
	// Quantum with probability y/Quantum, and otherwise dropped. A Quantum of at most one
	// sample's weight rounds no count.
	Quantum float64
	// ByteLimit raises the quantum until the summary fits, and until the pairs are at most
	// a quarter of it. 0 sets no limit of either kind; Decode may then refuse the summary.
	ByteLimit int
	// UnroundedKeys lists keys of single-field dimensions that no quantum applies to, at
	// most contract.MaxWatchCount for each. The count sketch ignores them.
	UnroundedKeys map[traffic.Dimension][]traffic.Key
}

// Seal rounds a measurement and encodes it. It does not modify the measurement.
// Call it once per epoch: a choice between two results would bias the counts.
func Seal(options Options, measurement meter.Measurement, random *rand.Rand) []byte {
	header := Header{
		Edge: options.Edge, Epoch: measurement.Epoch, InstanceID: options.InstanceID,
		Probability: measurement.Probability, SampledCount: measurement.SampledCount, Totals: measurement.Totals,
		Sketch: options.Schema.Kind, SketchDigest: computeSketchDigest(options.Schema), CustomerMapDigest: options.Schema.CustomerMapDigest,
		MinSampledBytes: measurement.MinSampledBytes, MaxSampledBytes: measurement.MaxSampledBytes,
	}
	header.ExporterRate = max(header.ExporterRate, 1)
	header.MaxPacketBytes = max(header.MaxPacketBytes, header.MaxSampledBytes)
	if header.Missing != "" {
		return header.appendTo(nil)
	}

	e := encoderPool.Get().(*encoder)
	defer encoderPool.Put(e)
	e.random.Seed(random.Uint64(), random.Uint64())
	e.data = appendUvarints(header.appendTo(e.data[:0]), uint64(len(measurement.Tables)))
	var singles, pairs []sketch.Table
	for _, table := range measurement.Tables {
		if table.Dimension.IsPair() {
			pairs = append(pairs, table)
		} else {
			singles = append(singles, table)
		}
	}
	byteLimit := min(options.ByteLimit, MaxBytes)
	if len(pairs) > 0 {
		byteLimit -= byteLimit / 4
	}
	e.appendTables(&header, singles, options, byteLimit-len(e.data))
	e.appendTables(&header, pairs, options, max(len(e.data)/3, minPairBytes))
	return slices.Clone(e.data)
}

// minPairBytes is the room of the pairs in a summary too small for a quarter of it to be useful.
const minPairBytes = contract.MinSummaryBytes / 4

// encoder holds the buffers of one Seal.
type encoder struct {
	random                   rand.PCG
	data, streams            []byte
	keySymbols, levelSymbols []byte
	fields                   bitWriter
	survivors                []IndexedKey
	sorter                   KeySorter
	huffman                  huff0.Scratch
}

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// appendTables encodes sources with one quantum, raised until they fit in byteBudget.
func (e *encoder) appendTables(header *Header, sources []sketch.Table, options Options, byteBudget int) {
	tables := make([]Table, len(sources))
	for i, source := range sources {
		tables[i] = Table{
			Dimension: source.Dimension, Header: header, quantizer: newQuantizer(1),
			threshold: max(source.Threshold, 1), compactionVariance: source.CompactionVariance,
		}
		if header.Sketch == traffic.SketchCount {
			tables[i].Candidates = sortDistinctKeys(source.Candidates)
		} else if !source.Dimension.IsPair() {
			tables[i].UnroundedKeys = sortDistinctKeys(options.UnroundedKeys[source.Dimension])
		}
	}
	quantum := 1.0
	if requested := options.Quantum / header.countWeight(); requested > minQuantum {
		quantum = min(requested, maxCount)
	}
	if options.ByteLimit > 0 {
		quantum = fitQuantum(tables, sources, quantum, byteBudget)
	}
	for i := range tables {
		table := &tables[i]
		// No count is below the threshold, so this only coarsens the counts of a compacted table.
		table.quantizer = newQuantizer(float64(float32(max(quantum, float64(table.threshold)))))
		e.drawSurvivors(table, sources[i].Entries)
		e.encodeSurvivors(table, sources[i].Entries)
		e.data = table.appendTo(e.data)
	}
}

// minQuantum keeps a quantum that equals the weight, but for floating-point error, from rounding.
const minQuantum = 1.001

func sortDistinctKeys(keys []traffic.Key) []traffic.Key {
	return slices.Compact(slices.SortedFunc(slices.Values(keys), traffic.Key.Compare))
}

// drawUniforms returns two independent uniform variates in [0, 1).
func (e *encoder) drawUniforms() (float64, float64) {
	random := e.random.Uint64()
	return float64(uint32(random)) / (1 << 32), float64(uint32(random>>32)) / (1 << 32)
}

// drawSurvivors sets e.survivors to the sorted keys of the entries that rounding keeps.
func (e *encoder) drawSurvivors(table *Table, entries []sketch.Entry) {
	survivors, survivorCount := slices.Grow(e.survivors[:0], len(entries))[:len(entries)], 0
	scale := table.quantum / (1 << 53)
	for i := range entries {
		entry := &entries[i]
		if len(table.UnroundedKeys) > 0 {
			if _, isFound := slices.BinarySearchFunc(table.UnroundedKeys, entry.Key, traffic.Key.Compare); isFound {
				table.unrounded = append(table.unrounded, *entry)
				continue
			}
		}
		// The store is unconditional, so that the unpredictable outcome needs no branch.
		survivors[survivorCount] = IndexedKey{Value: entry.Key.Value, Group: entry.Key.Group, Index: uint32(i)}
		if uint64(int64(float64(int64(e.random.Uint64()>>11))*scale)) < entry.Count {
			survivorCount++
		}
	}
	e.survivors = survivors[:survivorCount]
	e.sorter.Sort(e.survivors)
}

// encodeSurvivors sets the streams of table, which are valid until the next call.
func (e *encoder) encodeSurvivors(table *Table, entries []sketch.Entry) {
	e.keySymbols, e.levelSymbols, e.fields = e.keySymbols[:0], e.levelSymbols[:0], bitWriter{data: e.fields.data[:0]}
	var next traffic.Key
	for batch := range slices.Chunk(e.survivors, batchEntryCount) {
		for _, key := range batch {
			if key.Group != next.Group {
				e.keySymbols = append(e.keySymbols, groupSymbolBase+e.writeNumber(uint64(key.Group-next.Group-1)))
				next = traffic.Key{Group: key.Group}
			}
			e.keySymbols = append(e.keySymbols, e.writeNumber(key.Value-next.Value))
			next.Value = key.Value + 1
		}
		e.encodeCounts(table, batch, entries)
	}
	e.streams = appendSymbols(e.streams[:0], e.keySymbols, &e.huffman)
	e.streams = appendSymbols(e.streams, e.levelSymbols, &e.huffman)
	e.streams = append(e.streams, e.fields.finish()...)
	table.EntryCount, table.keySymbolCount, table.streams = len(e.survivors), len(e.keySymbols), e.streams
}

func (e *encoder) encodeCounts(table *Table, batch []IndexedKey, entries []sketch.Entry) {
	minSize, hasExactBytes := uint64(table.Header.MinSampledBytes), table.hasExactBytes()
	sizeRange := float64(table.Header.MaxSampledBytes - table.Header.MinSampledBytes)
	for _, key := range batch {
		entry := &entries[key.Index]
		levelUniform, sizeUniform := e.drawUniforms()
		level := table.drawLevel(entry.Count, levelUniform)
		symbol := byte(level)
		if level >= directLevelCount {
			symbol = directLevelCount + e.writeNumber(level) - directLevelBits - 1
		}
		e.levelSymbols = append(e.levelSymbols, symbol)

		count, excessBytes := float64(int64(entry.Count)), int64(entry.Bytes-entry.Count*minSize)
		if hasExactBytes {
			e.fields.write(uint64(excessBytes), countExactByteBits(count, sizeRange))
		} else if sizeRange > 0 {
			width := table.countSizeBits(level)
			e.fields.write(drawSizeCode(float64(excessBytes)/(count*sizeRange), width, sizeUniform), width)
		}
	}
}

// writeNumber writes the bits of number below its leading one, and returns its bit length.
func (e *encoder) writeNumber(number uint64) byte {
	length := bits.Len64(number)
	e.fields.write(number, uint(max(length, 1)-1))
	return byte(length)
}
