package rowstore

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// keyMemoryBytes is the memory of a key in one worker's sum and in the sorted copies of that, and tupleMemoryBytes that of its entry in a dictionary.
const keyMemoryBytes, tupleMemoryBytes = 160, 150

// sumRows returns the table of q in tier for each group that has a row. Without Scope.Selector, the group is "".
// The tables have no Scopes. If countsRows is set, each row counts as one packet. It reports their memory to querybudget.UseMemory.
func (s *Selection) sumRows(ctx context.Context, q Query, tier int, countsRows bool) (map[string]*aggregate.Table, error) {
	var fields []*samplerow.FieldColumns
	var columns []int
	for _, field := range q.Dimension.Fields() {
		fields = append(fields, samplerow.FindColumns(field.ID))
		columns = append(columns, samplerow.FindColumns(field.ID).ListIndexes()...)
	}
	maskedIndex := -1
	if q.AddressMask != (traffic.AddressMask{}) {
		maskedIndex = slices.Index(fields, samplerow.FindColumns(traffic.DstAddr))
	}
	if s.scope.Selector != nil {
		columns = append(columns, groupColumns...)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	summers := make([]*rowSummer, parallel.CountWorkers())
	err := s.Scan(ctx, q.Filter, tier, columns, len(summers), func(worker int) Visitor {
		summer := &rowSummer{
			query: &q, fields: fields, maskedIndex: maskedIndex, byteSlope: s.Totals.ComputeFlowByteSlope(), countsRows: countsRows,
			reader: traffic.NewKeyReader(q.Dimension), tables: map[string]*keyTable{}, dictionary: traffic.Dictionary{},
		}
		if summers[worker] = summer; s.scope.Selector != nil {
			summer.groups = newGroupIndex(s, summer.loadTable)
		}
		return func(batch *Batch) {
			if ctx.Err() != nil {
				return
			}
			if err := querybudget.UseMemory(ctx, summer.addBatch(batch)); err != nil {
				cancel(err)
			}
		}
	})
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return nil, err
	}
	return mergeSummers(slices.DeleteFunc(summers, func(summer *rowSummer) bool { return summer == nil })), nil
}

// mergeSummers consumes summers, and returns the sum of their tables of each group. All share one Dictionary.
func mergeSummers(summers []*rowSummer) map[string]*aggregate.Table {
	var parts []*keyTable
	for _, summer := range summers {
		parts = slices.AppendSeq(parts, maps.Values(summer.tables))
	}
	var dictionary traffic.Dictionary
	sorted := make([]*aggregate.Table, len(parts))
	parallel.Run(1+len(parts), func(task int) {
		if task > 0 {
			sorted[task-1], parts[task-1].sums = &aggregate.Table{Entries: parts[task-1].sums.TakeSorted()}, aggregate.Sums{}
			return
		}
		for index, summer := range summers {
			if index == 0 {
				dictionary = summer.dictionary
			} else {
				maps.Copy(dictionary, summer.dictionary)
			}
		}
	})
	partsByGroup := map[string][]*aggregate.Table{}
	for index, part := range parts {
		partsByGroup[part.group] = append(partsByGroup[part.group], sorted[index])
	}
	tables := map[string]*aggregate.Table{}
	for group, parts := range partsByGroup {
		tables[group] = aggregate.Sum(parts...)
		tables[group].Dictionary = dictionary
	}
	return tables
}

// rowSummer sums the rows of one worker.
type rowSummer struct {
	query  *Query
	fields []*samplerow.FieldColumns
	// maskedIndex is the position of dst_addr in fields if the query has an AddressMask, and otherwise -1.
	maskedIndex int
	// byteSlope is the result of samplerow.Totals.ComputeFlowByteSlope.
	byteSlope  float64
	countsRows bool
	reader     traffic.KeyReader
	// groups is nil without Scope.Selector.
	groups     *groupIndex[keyTable]
	tables     map[string]*keyTable
	dictionary traffic.Dictionary
	// counts has an element for each run of rows with one key in a batch. changedTables have keys that refer to those.
	counts        []summary.Counts
	changedTables []*keyTable
}

// keyTable is one worker's sum of one group.
type keyTable struct {
	group string
	sums  aggregate.Sums
	// keys are those of a batch. sums takes them together, so that their cache misses overlap.
	keys []summary.IndexedKey
}

func (r *rowSummer) loadTable(group string) *keyTable {
	if r.tables[group] == nil {
		r.tables[group] = &keyTable{group: group}
		r.tables[group].sums.ResetKeys(0)
	}
	return r.tables[group]
}

// addBatch returns the memory of the keys that batch has added.
func (r *rowSummer) addBatch(batch *Batch) (addedBytes int) {
	tupleCount := len(r.dictionary)
	var table, previousTable *keyTable
	if r.groups == nil {
		table = r.loadTable("")
	}
	var tuple traffic.Tuple
	// counts is that of tuple in previousTable, or nil if the query excludes its key. Sorted rows often repeat a key.
	var counts *summary.Counts
	r.counts = slices.Grow(r.counts[:0], len(batch.Indexes))
	for _, index := range batch.Indexes {
		if r.groups != nil {
			if table = r.groups.findValue(batch, index); table == nil {
				continue
			}
		}
		isRepeated := table == previousTable
		for field, columns := range r.fields {
			value := columns.ReadValue(batch.Rows, int(index))
			if field == r.maskedIndex {
				r.query.AddressMask.ApplyToValue(&value)
			}
			tuple[field], isRepeated = value, isRepeated && value == tuple[field]
		}
		if !isRepeated {
			counts, previousTable = r.addKey(table, &tuple), table
		}
		if counts != nil {
			r.addRow(counts, batch, index)
		}
	}
	for _, changed := range r.changedTables {
		addedBytes += changed.sums.AddSparse(changed.keys, r.counts) * keyMemoryBytes
		changed.keys = changed.keys[:0]
	}
	r.changedTables = r.changedTables[:0]
	return addedBytes + (len(r.dictionary)-tupleCount)*tupleMemoryBytes
}

// addKey adds the key of tuple to table, and returns its new element of r.counts, or nil if the query excludes it.
func (r *rowSummer) addKey(table *keyTable, tuple *traffic.Tuple) *summary.Counts {
	key := r.reader.EncodeKey(tuple)
	if keys := r.query.Keys; len(keys) > 0 {
		index, _ := slices.BinarySearchFunc(keys, key, func(keys traffic.KeyRange, key traffic.Key) int { return keys.Last.Compare(key) })
		if index == len(keys) || !keys[index].Contains(key) {
			return nil
		}
	}
	if key.IsDigest() && !r.countsRows {
		r.dictionary[key] = *tuple
	}
	if len(table.keys) == 0 {
		r.changedTables = append(r.changedTables, table)
	}
	table.keys = append(table.keys, summary.IndexedKey{Value: key.Value, Group: key.Group, Index: uint32(len(r.counts))})
	r.counts = append(r.counts, summary.Counts{})
	return &r.counts[len(r.counts)-1]
}

func (r *rowSummer) addRow(counts *summary.Counts, batch *Batch, index int32) {
	if r.countsRows {
		counts.Packets.Value++
		return
	}
	weight, count := float64(batch.ComputeWeight(index)), float64(batch.Rows[samplerow.RowCount][index])
	byteCount := float64(samplerow.ComputeRowBytes(batch.Rows, int(index)))
	counts.Packets = counts.Packets.Add(interval.Estimate{Value: weight * count, Variance: weight * (weight - 1) * count})
	counts.Bytes = counts.Bytes.Add(interval.Estimate{Value: weight * byteCount, Variance: weight*(weight-1)*byteCount*byteCount/count + r.byteSlope*weight*byteCount})
}
