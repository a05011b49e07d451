package sketch

import (
	"cmp"
	"math"
	"math/rand/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// keyedKind is the Kind of traffic.SketchKeyed: a counter for each sampled key.
type keyedKind struct{}

func (keyedKind) ListsKeys() bool                                  { return true }
func (keyedKind) ComputeWeight(probability float64) float64        { return 1 / probability }
func (keyedKind) RowCount() int                                    { return 1 }
func (keyedKind) KeyLimit(dimension traffic.Dimension) traffic.Key { return dimension.KeyLimit() }
func (keyedKind) ComputeDigest(uint64) uint64                      { return 0 }
func (keyedKind) NewHasher(uint64, traffic.Epoch) *CellHasher      { return nil }
func (keyedKind) newTableSet() tableSet                            { return new(keyedSketch) }

// keyedSketch is the tableSet of keyedKind.
type keyedSketch struct {
	dimensions []traffic.Dimension
	// tables is indexed by dimension.
	tables [traffic.MaxPushableDimension + 1]counters
}

func (s *keyedSketch) reset(config Config) {
	s.dimensions = config.Schema.appendPushedDimensions(s.dimensions[:0])
	seeds := rand.NewPCG(config.Seed, config.Seed)
	for _, dimension := range s.dimensions {
		maxEntryCount := cmp.Or(config.MaxEntryCount, MaxSingleFieldEntries)
		switch {
		case config.IsUnbounded:
			maxEntryCount = math.MaxInt
		case dimension.IsPair():
			maxEntryCount /= MaxSingleFieldEntries / MaxPairEntries
		}
		s.tables[dimension].reset(maxEntryCount, seeds)
		if exempt := config.ExemptKeys; exempt != nil && len(exempt[dimension]) <= maxEntryCount/2 {
			s.tables[dimension].exemptValues = exempt[dimension]
		}
	}
}

func (s *keyedSketch) preallocate() {
	for _, dimension := range s.dimensions {
		s.tables[dimension].preallocate()
	}
}

func (s *keyedSketch) add(batch *Batch) {
	for _, dimension := range s.dimensions {
		keys := batch.selectUpdates(dimension)
		s.tables[dimension].addUpdates(&keys)
	}
}

func (s *keyedSketch) fillTable(table *Table) { s.tables[table.Dimension].fillTable(table) }
