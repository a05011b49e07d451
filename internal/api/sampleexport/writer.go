// Package sampleexport writes sample rows and their coverage as Parquet files for other programs. docs/sample-rows.md lists the columns.
package sampleexport

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// coverageKey names the api.SampleCoverage, as JSON, in the metadata of a file of rows.
	coverageKey = "sketchmon.coverage"
	// minRowGroupLength is the number of rows from which a row group ends. It bounds the writer's memory.
	minRowGroupLength = 1 << 18
	// maxCachedTextCount bounds the formatted values that a column remembers.
	maxCachedTextCount = 1 << 16
)

// numericFields have a number as their text, and become integers.
var numericFields = []traffic.Dimension{traffic.DstPort, traffic.SrcPort, traffic.PacketLength, traffic.TTL}

// column computes one column of the file.
type column struct {
	name string
	node parquet.Node
	read func(batch *api.SampleBatch, index int) parquet.Value
}

// Writer writes one file of rows.
type Writer struct {
	columns []column
	file    *parquet.GenericWriter[any]
	values  []parquet.Value
	// groupLength is the number of rows since the last row group.
	groupLength int
}

// NewWriter returns a writer of rows in direction. It writes nothing to output until a row group is complete.
func NewWriter(output io.Writer, direction traffic.Direction) *Writer {
	w := &Writer{columns: listColumns(direction)}
	w.file = parquet.NewGenericWriter[any](output, parquet.NewSchema("samples", newOrderedGroup(w.columns)), parquet.Compression(&parquet.Zstd))
	return w
}

func listColumns(direction traffic.Direction) []column {
	text := parquet.Encoded(parquet.String(), &parquet.RLEDictionary)
	integer := parquet.Encoded(parquet.Int(64), &parquet.RLEDictionary)
	readEpoch := func(b *api.SampleBatch, index int) traffic.Epoch {
		return b.First + traffic.Epoch(b.Rows[samplerow.RowEpochOffset][index])
	}
	readEdge := func(b *api.SampleBatch, index int) traffic.Edge {
		return b.FindEdge(traffic.EdgeID(b.Rows[samplerow.RowEdge][index]), readEpoch(b, index))
	}
	directionValue := parquet.ValueOf(direction.String())
	columns := []column{
		{"time", parquet.Encoded(parquet.Timestamp(parquet.Millisecond), &parquet.RLEDictionary), func(b *api.SampleBatch, index int) parquet.Value {
			return parquet.Int64Value(readEpoch(b, index).Start().UnixMilli())
		}},
		{"direction", text, func(*api.SampleBatch, int) parquet.Value { return directionValue }},
		{"region", text, func(b *api.SampleBatch, index int) parquet.Value { return parquet.ValueOf(readEdge(b, index).Region) }},
		{"edge", text, func(b *api.SampleBatch, index int) parquet.Value { return parquet.ValueOf(readEdge(b, index).Name) }},
	}
	for _, stored := range samplerow.StoredFields {
		if slices.Contains(numericFields, stored.Field.ID) {
			columns = append(columns, column{stored.Field.Name, parquet.Optional(integer), func(b *api.SampleBatch, index int) parquet.Value {
				if value := b.Rows[stored.Low][index]; value != traffic.None {
					return parquet.Int64Value(int64(value - 1))
				}
				return parquet.NullValue()
			}})
		} else {
			columns = append(columns, column{stored.Field.Name, parquet.Optional(text), newTextReader(stored)})
		}
	}
	return append(columns,
		column{"weight", integer, func(b *api.SampleBatch, index int) parquet.Value {
			return parquet.Int64Value(int64(b.Rows[samplerow.RowWeight][index] * b.Rows[samplerow.RowCount][index]))
		}},
		column{"byte_weight", parquet.Int(64), func(b *api.SampleBatch, index int) parquet.Value {
			return parquet.Int64Value(int64(b.Rows[samplerow.RowWeight][index] * samplerow.ComputeRowBytes(b.Rows, index)))
		}},
		column{"sample_count", integer, func(b *api.SampleBatch, index int) parquet.Value {
			return parquet.Int64Value(int64(b.Rows[samplerow.RowCount][index]))
		}},
	)
}

// newTextReader returns the read function of a field whose values have the text of a key.
func newTextReader(stored samplerow.FieldColumns) func(*api.SampleBatch, int) parquet.Value {
	texts := map[traffic.Value]parquet.Value{}
	return func(b *api.SampleBatch, index int) parquet.Value {
		value := stored.ReadValue(b.Rows, index)
		if value == (traffic.Value{}) {
			return parquet.NullValue()
		}
		if stored.Field.ID == traffic.Interface {
			if name, isKnown := b.InterfaceNames[b.Rows[samplerow.RowEdge][index]<<32|value.Low]; isKnown {
				return parquet.ValueOf(name)
			}
		}
		text, isCached := texts[value]
		if !isCached {
			if len(texts) == maxCachedTextCount {
				clear(texts)
			}
			text = parquet.ValueOf(stored.Field.Format(traffic.ValueRange{First: value, Last: value}, b.Customers))
			texts[value] = text
		}
		return text
	}
}

// WriteBatch appends the rows of batch.
func (w *Writer) WriteBatch(batch *api.SampleBatch) error {
	w.values = slices.Grow(w.values[:0], batch.Rows.Len())[:batch.Rows.Len()]
	for position, c := range w.columns {
		isOptional := c.node.Optional()
		for index := range w.values {
			value, definitionLevel := c.read(batch, index), 0
			if isOptional && !value.IsNull() {
				definitionLevel = 1
			}
			w.values[index] = value.Level(0, definitionLevel, position)
		}
		if _, err := w.file.ColumnWriters()[position].WriteRowValues(w.values); err != nil {
			return fmt.Errorf("write column %s: %w", c.name, err)
		}
	}
	if w.groupLength += len(w.values); w.groupLength < minRowGroupLength {
		return nil
	}
	w.groupLength = 0
	return w.file.Flush()
}

// Close completes the file, with coverage in its metadata.
func (w *Writer) Close(coverage *api.SampleCoverage) error {
	encoded, err := json.Marshal(coverage)
	if err != nil {
		return err
	}
	w.file.SetKeyValueMetadata(coverageKey, string(encoded))
	return w.file.Close()
}

// orderedGroup is a parquet.Group whose fields keep their order. That type sorts them by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func newOrderedGroup(columns []column) orderedGroup {
	g := orderedGroup{Group: parquet.Group{}}
	for _, c := range columns {
		g.Group[c.name] = c.node
		g.fields = append(g.fields, parquet.Group{c.name: c.node}.Fields()...)
	}
	return g
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }
