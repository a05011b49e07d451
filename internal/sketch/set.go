package sketch

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Hash table sizes, in slots of 32 bytes.
const (
	singleFieldSlotCount = 1 << 18
	pairSlotCount        = 1 << 14
	cellSlotCount        = 1 << 20
	candidateSlotCount   = 1 << 12
)

// minCandidateCount is the fewest samples of a candidate.
const minCandidateCount = 4

// Config holds the parameters of one epoch of a Set.
type Config struct {
	Schema Schema
	Epoch  traffic.Epoch
	// Probability is that with which the caller sampled each packet, in (0, 1].
	Probability float64
	// Seed determines compaction and row sampling. It must be independent of the
	// sampler's seed and unknown to the senders of the traffic.
	Seed uint64
	// IsUnbounded disables compaction, so that memory grows with the number of keys.
	IsUnbounded bool
}

// Set counts one epoch's samples in every dimension of a schema. Its memory grows
// with the number of keys, up to a fixed limit. It is not safe for concurrent use.
type Set struct {
	config     Config
	dimensions []dimensionCounters
	random     *rand.Rand
	hasher     CellHasher
	rows       rowSampler
}

type dimensionCounters struct {
	dimension traffic.Dimension
	// keys holds the candidates of a count sketch.
	keys, cells counters
}

// Reset empties s and starts an epoch. The zero Set must be Reset before use.
func (s *Set) Reset(config Config) {
	s.config, s.random, s.dimensions = config, rand.New(rand.NewPCG(config.Seed, config.Seed)), nil
	s.hasher, s.rows = NewCellHasher(config.Schema.HashSecret, config.Epoch), newRowSampler(config.Probability)
	for _, dimension := range config.Schema.Dimensions {
		if !config.Schema.IsCounted(dimension) {
			continue
		}
		d, slotCount := dimensionCounters{dimension: dimension}, singleFieldSlotCount
		switch {
		case config.Schema.Kind == traffic.SketchCount:
			d.cells.reset(cellSlotCount, s.random)
			slotCount = candidateSlotCount
		case config.IsUnbounded:
			slotCount = math.MaxInt
		case dimension.IsPair():
			slotCount = pairSlotCount
		}
		d.keys.reset(slotCount, s.random)
		s.dimensions = append(s.dimensions, d)
	}
}

// Add counts samples, each of which must have a nonzero Count.
func (s *Set) Add(samples []traffic.Sample) {
	for i := range s.dimensions {
		d := &s.dimensions[i]
		for j := range samples {
			entry := Entry{Key: samples[j].Key(d.dimension), Count: uint64(samples[j].Count), Bytes: samples[j].Bytes}
			d.keys.add(entry)
			if s.config.Schema.Kind != traffic.SketchCount {
				continue
			}
			for mask := s.rows.drawMask(s.random.Float64()); mask != 0; mask &= mask - 1 {
				d.cells.add(Entry{Key: s.hasher.Cell(entry.Key, bits.TrailingZeros(mask)), Count: entry.Count, Bytes: entry.Bytes})
			}
		}
	}
}

// Tables returns a copy of the counters, with a Table for each dimension for which
// Schema.IsCounted is true, in the schema's order.
func (s *Set) Tables() []Table {
	tables := make([]Table, len(s.dimensions))
	for i := range s.dimensions {
		d := &s.dimensions[i]
		source, table := &d.keys, Table{Dimension: d.dimension, Weight: 1 / s.config.Probability}
		if s.config.Schema.Kind == traffic.SketchCount {
			source, table.Weight = &d.cells, 1/RowProbability(s.config.Probability)
			entries := slices.DeleteFunc(d.keys.listEntries(), func(e Entry) bool { return e.Count < minCandidateCount })
			slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(b.Count, a.Count) })
			for _, entry := range entries[:min(len(entries), MaxCandidates)] {
				table.Candidates = append(table.Candidates, entry.Key)
			}
		}
		table.Entries, table.Threshold = source.listEntries(), source.threshold
		table.CompactionVariance = float64(source.threshold) * float64(source.threshold-1)
		tables[i] = table
	}
	return tables
}
