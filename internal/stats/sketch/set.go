package sketch

import "github.com/rivermark/sketchmon/internal/traffic"

// The most entries in a table. Each takes 48 bytes with its share of the index.
const (
	// MaxSingleFieldEntries is nearly twice the source prefixes that a hot edge samples in an epoch.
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
	// MaxEntryCount, unless 0, replaces MaxSingleFieldEntries in the keyed sketch. The limit of the pairs
	// changes in proportion. It must be a power of two from 1,024 up.
	MaxEntryCount int
	// ExemptKeys may be nil. The count sketch ignores it.
	ExemptKeys *ExemptKeys
}

// Set counts one epoch's samples in every pushable dimension of a schema. Its memory grows
// with the number of keys, up to a fixed limit. It is not safe for concurrent use.
type Set struct {
	config     Config
	statistics Statistics
	// tables is of the kind config.Schema.Kind.
	tables tableSet
}

// Reset empties s and starts an epoch. The zero Set must be Reset before use. Its
// results depend only on config and the later samples.
func (s *Set) Reset(config Config) {
	if s.tables == nil || config.Schema.Kind != s.config.Schema.Kind {
		s.tables = FindKind(config.Schema.Kind).newTableSet()
	}
	s.config = config
	s.statistics = Statistics{}
	s.tables.reset(config)
}

// Preallocate obtains all the memory that Add can need for the current schema. The
// operating system supplies its pages only as they are used. s must be bounded.
func (s *Set) Preallocate() { s.tables.preallocate() }

// Add counts the samples of batch.
func (s *Set) Add(batch *Batch) {
	s.statistics.addBatch(batch)
	s.tables.add(batch)
}

// Statistics describes the samples since Reset.
func (s *Set) Statistics() Statistics { return s.statistics }

// Tables returns a copy of the counters, with a Table for each pushable dimension for which
// Schema.IsCounted is true, in the schema's order.
func (s *Set) Tables() []Table {
	tables := newEmptyTables(s.config.Schema, s.config.Probability)
	for i := range tables {
		s.tables.fillTable(&tables[i])
	}
	return tables
}

func newEmptyTables(schema Schema, probability float64) []Table {
	var tables []Table
	for _, dimension := range schema.appendPushedDimensions(nil) {
		tables = append(tables, Table{Dimension: dimension, Weight: FindKind(schema.Kind).ComputeWeight(probability), Threshold: 1})
	}
	return tables
}
