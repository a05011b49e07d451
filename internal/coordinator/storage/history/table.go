package history

import (
	"maps"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// table is one scope and dimension over some epochs, or a subset of its keys.
type table struct {
	entries []summary.Entry
	// dense is a further part of the counts, which only a read with keySelection.dense has.
	dense *aggregate.DenseCounts
	// scopes are the interval parameters before any rounding by this package.
	scopes aggregate.Scopes
	// threshold is the largest of all the roundings. It applies to a key without an entry.
	threshold threshold
	// keyThresholds has, for each entry, the largest threshold that its key was below. A key's
	// interval need allow only for that one. It is empty if no rounding applied.
	keyThresholds []threshold
	// watchedKeys is sorted.
	watchedKeys []traffic.Key
	coverage    coverage.Tally
	// missingPackets is historypb.Header.missing_packets, the only estimate that releases up to b365764 read.
	missingPackets float64
	// lateEpochCounts is historypb.Header.late_epoch_counts.
	lateEpochCounts map[uint32]uint32
	// isAbsent is set if the store has no header of the table.
	isAbsent bool
	// reportedBytes is what a read has passed to keySelection.useMemory for this table.
	reportedBytes int
}

// threshold is the most that one rounding decision adds to an estimate.
type threshold struct{ packets, bytes float64 }

func (t threshold) raise(other threshold) threshold {
	return threshold{selectLarger(t.packets, other.packets), selectLarger(t.bytes, other.bytes)}
}

// selectLarger is a faster max for numbers that are not negative, which order as their bits do.
func selectLarger(a, b float64) float64 {
	return math.Float64frombits(max(math.Float64bits(a), math.Float64bits(b)))
}

// convertParameters returns one epoch's view, whose scope has edges, without its entries and the gaps of idleEdges.
func convertParameters(view *aggregate.View, edges []traffic.Edge, idleEdges *roaring.Bitmap) *table {
	return &table{
		scopes:         view.Scopes,
		coverage:       convertCoverage(view.Coverage, edges, idleEdges),
		missingPackets: view.Coverage.Traffic[coverage.PacketsIndex].SumUncounted(),
		watchedKeys:    slices.SortedFunc(maps.Keys(view.KeyScopes), traffic.Key.Compare),
	}
}

// convertView copies the selected entries of one epoch's view, whose scope has edges.
func convertView(view *aggregate.View, edges []traffic.Edge, selection keySelection) *table {
	t := convertParameters(view, edges, nil)
	if selection.ranges[0] == allKeys && !selection.sumsRanges {
		t.entries = make([]summary.Entry, 0, view.Entries.Count())
	}
	for _, keys := range selection.ranges {
		for entry := range view.Entries.SelectRange(keys) {
			if selection.sumsRanges {
				t.addToRange(keys, &entry.Counts, threshold{})
			} else if selection.isValueSelected(entry.Key) {
				t.entries = append(t.entries, entry)
			}
		}
	}
	return t
}

// resetTo makes t a copy of parameters without entries. t keeps its memory.
func (t *table) resetTo(parameters *table) {
	entries, keyThresholds := t.entries[:0], t.keyThresholds[:0]
	*t = *parameters
	t.entries, t.keyThresholds = entries, keyThresholds
}

// reserveEntries makes room for the entries of a table that is rounded to limit, which is at least their present number.
func (t *table) reserveEntries(limit int) {
	t.entries = slices.Grow(t.entries, limit+limit/8-len(t.entries))
	t.keyThresholds = slices.Grow(t.keyThresholds, limit+limit/8-len(t.keyThresholds))
}

func (t *table) getKeyThreshold(index int) threshold {
	if len(t.keyThresholds) == 0 {
		return threshold{}
	}
	return t.keyThresholds[index]
}

// countKeyScopes returns the size of the KeyScopes of the table's view.
func (t *table) countKeyScopes() (count int) {
	for _, applied := range t.keyThresholds {
		count += convertToBit(applied.packets < t.threshold.packets)
	}
	return count
}

// buildView consumes the table, and returns it in the form that queries read. roster is that of its epochs.
func (t *table) buildView(revision uint64, roster *aggregate.Roster, scope aggregate.Scope) *aggregate.View {
	widenScopes := func(applied threshold) aggregate.Scopes {
		scopes := t.scopes
		scopes.Packets.Weight, scopes.Bytes.Weight = max(scopes.Packets.Weight, applied.packets), max(scopes.Bytes.Weight, applied.bytes)
		return scopes
	}
	result := &aggregate.Table{Entries: aggregate.NewEntries(t.entries), Scopes: widenScopes(t.threshold), KeyScopes: map[traffic.Key]aggregate.Scopes{}}
	for index, applied := range t.keyThresholds {
		if applied.packets < t.threshold.packets {
			result.KeyScopes[t.entries[index].Key] = widenScopes(applied)
		}
	}
	return &aggregate.View{Table: result, Coverage: t.coverage.Prove(roster.Expect(scope), true), Revision: revision}
}
