package sketch

import (
	"math"
	"math/rand/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The most entries in a table. Each takes 48 bytes with its share of the index.
const (
	// MaxSingleFieldEntries is 1.5 times the source prefixes that a hot edge samples in an epoch.
	MaxSingleFieldEntries = 1 << 17
	// MaxPairEntries exceeds the pairs that fit in their share of a summary.
	MaxPairEntries = 1 << 13
	// MaxCellEntries limits the nonzero cells of the count sketch.
	MaxCellEntries = 1 << 19

	maxCandidateEntries = 1 << 11
)

// Config holds the parameters of one epoch of a Set.
type Config struct {
	Schema Schema
	Epoch  traffic.Epoch
	// Probability is that with which the caller sampled each packet, in (0, 1].
	Probability float64
	// Seed determines compaction and row sampling. It must be independent of the
	// sampler's seed and unknown to the senders of the traffic.
	Seed uint64
	// IsUnbounded disables compaction in the keyed sketch, so that memory grows with
	// the number of keys.
	IsUnbounded bool
}

// Statistics describes the samples that were added to a Set.
type Statistics struct {
	// SampledCount is the number of samples, and SampledBytes the sum of their Bytes.
	SampledCount, SampledBytes uint64
	// MinSampledBytes and MaxSampledBytes bound Bytes / Count of every sample. They are
	// 0 if there was no sample.
	MinSampledBytes, MaxSampledBytes uint32
}

// Merge adds the statistics of other samples to s.
func (s *Statistics) Merge(other Statistics) {
	if s.SampledCount == 0 || other.SampledCount != 0 && other.MinSampledBytes < s.MinSampledBytes {
		s.MinSampledBytes = other.MinSampledBytes
	}
	s.MaxSampledBytes = max(s.MaxSampledBytes, other.MaxSampledBytes)
	s.SampledCount += other.SampledCount
	s.SampledBytes += other.SampledBytes
}

// Set counts one epoch's samples in every dimension of a schema. Its memory grows
// with the number of keys, up to a fixed limit. It is not safe for concurrent use.
type Set struct {
	// The columns buffer pendingCount samples. fields is indexed by single-field
	// dimension; fields[0] remains zero, and is the Group of such a dimension.
	pendingCount  int
	fields        [traffic.DstPort + 1]column
	counts, bytes column

	config     Config
	statistics Statistics
	// keys is indexed by dimension. In the count sketch it holds the candidates.
	keys  [traffic.DstPortSrcPrefix + 1]counters
	cells countSketch
}

// Reset empties s and starts an epoch. The zero Set must be Reset before use. Its
// results depend only on config and the later samples.
func (s *Set) Reset(config Config) {
	s.config, s.pendingCount, s.statistics = config, 0, Statistics{}
	seeds := rand.NewPCG(config.Seed, config.Seed)
	for dimension := range config.Schema.countedDimensions {
		maxEntryCount := MaxSingleFieldEntries
		switch {
		case s.isCountSketch():
			maxEntryCount = maxCandidateEntries
		case config.IsUnbounded:
			maxEntryCount = math.MaxInt
		case dimension.IsPair():
			maxEntryCount = MaxPairEntries
		}
		s.keys[dimension].reset(maxEntryCount, seeds)
	}
	if s.isCountSketch() {
		s.cells.reset(config, seeds)
	}
}

// Preallocate obtains all the memory that Add can need for the current schema. The
// operating system supplies its pages only as they are used. s must be bounded.
func (s *Set) Preallocate() {
	for dimension := range s.config.Schema.countedDimensions {
		s.keys[dimension].preallocate()
		if s.isCountSketch() {
			s.cells.tables[dimension].preallocate()
		}
	}
}

func (s *Set) isCountSketch() bool { return s.config.Schema.Kind == traffic.SketchCount }

// Add counts sample, whose Count must not be 0.
func (s *Set) Add(sample traffic.Sample) {
	i := uint8(s.pendingCount)
	s.fields[traffic.SrcPrefix][i] = sample.SrcPrefix
	s.fields[traffic.Customer][i] = uint64(sample.Customer)
	s.fields[traffic.DstPort][i] = uint64(sample.DstPort)
	s.counts[i], s.bytes[i] = uint64(sample.Count), sample.Bytes
	if s.pendingCount++; s.pendingCount == batchLength {
		s.flush()
	}
}

func (s *Set) flush() {
	s.statistics.Merge(computeStatistics(s.counts[:s.pendingCount], s.bytes[:s.pendingCount]))
	for dimension := range s.config.Schema.countedDimensions {
		group, value := dimension.Fields()
		updates := batch{&s.fields[group], &s.fields[value], &s.counts, &s.bytes, s.pendingCount}
		s.keys[dimension].addBatch(&updates)
		if s.isCountSketch() {
			s.cells.addBatch(dimension, &updates)
		}
	}
	s.pendingCount = 0
}

func computeStatistics(counts, bytes []uint64) Statistics {
	sum, lowest, highest := uint64(0), uint64(math.MaxUint32), uint64(0)
	for i, count := range counts {
		floor, ceiling := bytes[i], bytes[i]
		sum += floor
		if count != 1 {
			floor, ceiling = floor/count, (ceiling+count-1)/count
		}
		lowest, highest = min(lowest, floor), max(highest, ceiling)
	}
	return Statistics{uint64(len(counts)), sum, uint32(min(lowest, highest)), uint32(min(highest, math.MaxUint32))}
}

// Statistics describes the samples since Reset.
func (s *Set) Statistics() Statistics {
	s.flush()
	return s.statistics
}

// Tables returns a copy of the counters, with a Table for each dimension for which
// Schema.IsCounted is true, in the schema's order.
func (s *Set) Tables() []Table {
	s.flush()
	tables := newEmptyTables(s.config.Schema, s.config.Probability)
	for i := range tables {
		table := &tables[i]
		source := &s.keys[table.Dimension]
		if s.isCountSketch() {
			table.Candidates, source = selectCandidates(source.copyEntries()), &s.cells.tables[table.Dimension]
		}
		table.Entries, table.Threshold = source.copyEntries(), source.threshold
		table.CompactionVariance = float64(source.threshold) * float64(source.threshold-1)
	}
	return tables
}

func newEmptyTables(schema Schema, probability float64) []Table {
	if schema.Kind == traffic.SketchCount {
		probability = RowProbability(probability)
	}
	var tables []Table
	for dimension := range schema.countedDimensions {
		tables = append(tables, Table{Dimension: dimension, Weight: 1 / probability, Threshold: 1})
	}
	return tables
}
