package summary

import (
	"slices"
	"sort"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// CutTable has the large keys and the watched keys of one member of a bundle. It omits every other key, so its
// estimates are too low on average, and it is a type of its own that no sum accepts. A pair's table has no key.
type CutTable struct {
	table Table
	// minCount is the smallest count that the table cannot have omitted, or 0 if it has omitted every key.
	minCount uint64
}

// cutEntries is the part of a record's table that only its CutTable reads.
type cutEntries struct {
	minCount   uint64
	quantizer  quantizer
	entryCount int
	stream     []byte
}

// appendCutTable appends source with only its large keys and watchedKeys.
func (e *encoder) appendCutTable(header *Header, source sketch.Table, watchedKeys []traffic.Key, part RecordPart) {
	entries := source.Entries
	var minCount uint64
	if source.Entries = nil; !source.Dimension.IsPair() {
		table := Table{Header: header, threshold: max(source.Threshold, 1), compactionVariance: source.CompactionVariance}
		// The quantum is at least the threshold, and must drop no count from minCount on.
		minCount = max(table.findMinCount(part.MaxError), table.threshold/2+1)
		for i := range entries {
			isKept := entries[i].Count >= minCount
			if !isKept && len(watchedKeys) > 0 {
				_, isKept = slices.BinarySearchFunc(watchedKeys, entries[i].Key, traffic.Key.Compare)
			}
			if isKept {
				source.Entries = append(source.Entries, entries[i])
			}
		}
	}
	options := Options{
		Quantum:       min(part.Quantum, (2*float64(minCount)-2)*header.computeCountWeight()),
		UnroundedKeys: map[traffic.Dimension][]traffic.Key{source.Dimension: watchedKeys},
	}
	e.appendTables(header, []sketch.Table{source}, options, 0)
	e.data = appendUvarints(e.data, minCount)
}

// findMinCount returns the largest CutTable.minCount at which an omitted key's upper bound is at most maxError packets.
func (t *Table) findMinCount(maxError float64) uint64 {
	maxOmittedCount := int(min(maxError/t.Header.computeCountWeight(), maxCount-1))
	return 1 + uint64(sort.Search(maxOmittedCount, func(index int) bool {
		scope := interval.Scope{Weight: max(t.UnroundedWeight(), 1), Loss: t.boundCounts(uint64(index + 1)).Packets}
		// An answer rounds the bound to an integer.
		return scope.ComputeUpperBound(interval.Estimate{})+1 > maxError
	}))
}

// boundCounts returns the largest estimates and variances that a counter of count can have.
func (t *Table) boundCounts(count uint64) Counts {
	if count == 0 {
		return Counts{}
	}
	m := t.newModel()
	m.hasExemptKeys = false
	return m.computeUnroundedCounts(float64(count), float64(count)*m.maxSize)
}

// separateCutEntries reads the field that follows the table t of a record, and leaves only the watched keys in t.
func (t *Table) separateCutEntries(r *reader) {
	if t.unlisted.quantum > 1 {
		r.fail("the cut table of %s has an unlisted quantum", t.Dimension)
	}
	t.cut = &cutEntries{r.readUvarint("smallest count of a cut table", 0, maxCount), t.quantizer, t.EntryCount, t.stream}
	t.quantizer, t.EntryCount, t.stream = newQuantizer(1), 0, nil
}

func (t *Table) openCutTable() *CutTable {
	c := &CutTable{table: *t, minCount: t.cut.minCount}
	c.table.quantizer, c.table.EntryCount, c.table.stream, c.table.cut = t.cut.quantizer, t.cut.entryCount, t.cut.stream, nil
	return c
}

// FindCutTable is FindTable for the scope of the edge alone, in a Summary that has a Member.
func (s *Summary) FindCutTable(schema sketch.Schema, dimension traffic.Dimension) *CutTable {
	if table := s.FindMemberTable(schema, dimension); table != nil {
		return table.openCutTable()
	}
	return nil
}

// ListEntries returns the keys that the table has, sorted.
func (c *CutTable) ListEntries() ([]Entry, error) { return c.table.AppendEntries(nil) }

// BoundOmittedKey returns the most that one absent key would have been estimated as, had it not been omitted. Its bytes
// are at the longest sampled packet. isBounded is false if the table omits keys of any size.
func (c *CutTable) BoundOmittedKey() (counts Counts, isBounded bool) {
	if c.minCount == 0 {
		return Counts{}, false
	}
	return c.table.boundCounts(c.minCount - 1), true
}

// IsReassigned reports whether ReassignCustomers has changed the table. Any absent key may then be another customer's.
func (c *CutTable) IsReassigned() bool { return c.table.reassignment != nil }

// EstimateOmittedSum returns the sum of all absent keys: the edge's totals without entries, which is the result of ListEntries.
func (c *CutTable) EstimateOmittedSum(entries []Entry) Counts {
	header := c.table.Header
	if c.minCount == 1 && !c.IsReassigned() || header.SampledCount == 0 {
		return Counts{}
	}
	var kept Counts
	for i := range entries {
		kept.Accumulate(&entries[i].Counts)
	}
	omitted := Counts{
		interval.Estimate{Value: max(float64(header.PacketCount)-kept.Packets.Value, 0), Variance: kept.Packets.Variance},
		interval.Estimate{Value: max(float64(header.ByteCount)-kept.Bytes.Value, 0), Variance: kept.Bytes.Variance},
	}
	slope := header.SampleWeight() - 1
	if header.IsPacketCountEstimated {
		omitted.Packets.Variance += float64(header.PacketCount) * slope
	}
	if header.IsByteCountEstimated {
		omitted.Bytes.Variance += float64(header.ByteCount) * slope * float64(header.MaxPacketBytes)
	}
	return omitted
}

// ComputeSentWeight returns the extra weight in measure of a key that the table has with counts, and that is not watched.
func (c *CutTable) ComputeSentWeight(measure traffic.Measure, counts Counts) float64 {
	if measure == traffic.Packets {
		return c.table.SentWeight()
	}
	return c.table.ComputeSentByteWeight(counts.Packets.Value, counts.Bytes.Value)
}
