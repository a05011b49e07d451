package rowstore

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxBlockRowCount trades the bytes of each column's bins against the rows that a query of one customer decodes.
// journal/row-scans.md has the figures.
const maxBlockRowCount = 1 << 10

// divideRows yields the fewest ranges of at most maxCount rows. They have about equal lengths, so that the last is not small.
func divideRows(rowCount, maxCount int) iter.Seq2[int, int] {
	return func(yield func(first, end int) bool) {
		partCount := (rowCount + maxCount - 1) / maxCount
		for part := range partCount {
			if !yield(part*rowCount/partCount, (part+1)*rowCount/partCount) {
				return
			}
		}
	}
}

// encodeChunk returns the stored form of rows, which are sorted by customer. Each block of them is decoded alone.
func encodeChunk(rows samplerow.Frame) (chunk []byte) {
	var block, encoded []byte
	for first, end := range divideRows(rows.Len(), maxBlockRowCount) {
		block = block[:0]
		for column, values := range rows {
			if values = values[first:end]; slices.Max(values) > 0 {
				encoded = appendColumn(encoded[:0], values)
				block = protowire.AppendBytes(binary.AppendUvarint(block, samplerow.RowLayout[column]), encoded)
			}
		}
		customers := rows[samplerow.RowCustomer]
		chunk = binary.AppendUvarint(binary.AppendUvarint(chunk, customers[first]), customers[end-1])
		chunk = protowire.AppendBytes(binary.AppendUvarint(chunk, uint64(end-first)), block)
	}
	return chunk
}

// columnsByID has the index of each ID of samplerow.RowLayout, or -1.
var columnsByID = func() []int {
	columns := make([]int, slices.Max(samplerow.RowLayout)+1)
	for id := range columns {
		columns[id] = slices.Index(samplerow.RowLayout, uint64(id))
	}
	return columns
}()

// blockReader decodes the columns of one block at a time, each when it is first read. It reuses its memory.
type blockReader struct {
	// rows has the columns that isRead lists. All have the length of the block.
	rows   samplerow.Frame
	isRead []bool
	// encoded is nil for a column that is all 0.
	encoded [][]byte
	decoder columnDecoder
}

func newBlockReader() *blockReader {
	r := &blockReader{rows: samplerow.RowLayout.NewFrame(), isRead: make([]bool, len(samplerow.RowLayout)), encoded: make([][]byte, len(samplerow.RowLayout))}
	for column := range r.rows {
		r.rows[column] = make([]uint64, maxBlockRowCount)
	}
	return r
}

// visitBlocks opens each block of chunk that may have a row of customers, and calls visit. chunk has rowCount rows.
func (r *blockReader) visitBlocks(chunk []byte, rowCount int, customers traffic.ValueRange, visit func() error) error {
	for len(chunk) > 0 {
		header := &r.decoder
		header.data, header.isMalformed = chunk, false
		firstCustomer, lastCustomer, blockRowCount := header.readNumber(1<<32-1), header.readNumber(1<<32-1), int(header.readNumber(maxBlockRowCount))
		block := header.readBytes()
		if chunk, rowCount = header.data, rowCount-blockRowCount; header.isMalformed {
			return errMalformedChunk
		}
		if firstCustomer > customers.Last.Low || lastCustomer < customers.First.Low {
			continue
		}
		if err := r.openBlock(block, blockRowCount); err != nil {
			return err
		}
		if err := visit(); err != nil {
			return err
		}
	}
	if rowCount != 0 {
		return fmt.Errorf("%w: its marker states %d more rows", errMalformedChunk, rowCount)
	}
	return nil
}

func (r *blockReader) openBlock(block []byte, rowCount int) error {
	clear(r.isRead)
	clear(r.encoded)
	for column := range r.rows {
		r.rows[column] = r.rows[column][:rowCount]
	}
	for r.decoder.data = block; len(r.decoder.data) > 0; {
		if id, encoded := r.decoder.readNumber(1<<64-1), r.decoder.readBytes(); id < uint64(len(columnsByID)) && columnsByID[id] >= 0 {
			r.encoded[columnsByID[id]] = encoded
		}
	}
	if r.decoder.isMalformed {
		return errMalformedChunk
	}
	return nil
}

// readColumns decodes the given columns of r.rows.
func (r *blockReader) readColumns(columns ...int) error {
	for _, column := range columns {
		if r.isRead[column] {
			continue
		}
		if r.isRead[column] = true; r.encoded[column] == nil {
			clear(r.rows[column])
		} else if err := r.decoder.decodeColumn(r.rows[column], r.encoded[column]); err != nil {
			return fmt.Errorf("column %d: %w", samplerow.RowLayout[column], err)
		}
	}
	return nil
}
