package rowstore

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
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

// blockFormat describes the frames of chunks or of pages, which are stored as blocks that are each decoded alone.
type blockFormat struct {
	layout samplerow.Layout
	// The elements of a frame ascend by sortedColumn, whose range each block states.
	sortedColumn int
	maxRowCount  int
	// columnsByID has the index of each ID of layout, or -1.
	columnsByID []int
	// readers has *blockReader. A series opens some for each of its steps.
	readers sync.Pool
}

var (
	chunkFormat = newBlockFormat(samplerow.RowLayout, samplerow.RowCustomer, maxBlockRowCount)
	// A block of a page holds 64 edges, which a query of one edge decodes.
	pageFormat = newBlockFormat(samplerow.SectionLayout, samplerow.SectionEdge, 64*samplerow.MinuteEpochCount)
)

func newBlockFormat(layout samplerow.Layout, sortedColumn, maxRowCount int) *blockFormat {
	f := &blockFormat{layout: layout, sortedColumn: sortedColumn, maxRowCount: maxRowCount, columnsByID: make([]int, slices.Max(layout)+1)}
	for id := range f.columnsByID {
		f.columnsByID[id] = slices.Index(layout, uint64(id))
	}
	f.readers.New = func() any {
		r := &blockReader{format: f, rows: layout.NewFrame(), isRead: make([]bool, len(layout)), encoded: make([][]byte, len(layout))}
		for column := range r.rows {
			r.rows[column] = make([]uint64, maxRowCount)
		}
		return r
	}
	return f
}

// encodeFrame returns the stored form of rows.
func (f *blockFormat) encodeFrame(rows samplerow.Frame) (blocks []byte) {
	var block, encoded []byte
	for first, end := range divideRows(rows.Len(), f.maxRowCount) {
		block = block[:0]
		for column, values := range rows {
			if values = values[first:end]; slices.Max(values) > 0 {
				encoded = appendColumn(encoded[:0], values)
				block = protowire.AppendBytes(binary.AppendUvarint(block, f.layout[column]), encoded)
			}
		}
		blocks = binary.AppendUvarint(binary.AppendUvarint(blocks, rows[f.sortedColumn][first]), rows[f.sortedColumn][end-1])
		blocks = protowire.AppendBytes(binary.AppendUvarint(blocks, uint64(end-first)), block)
	}
	return blocks
}

// acquireReader returns a reader that the caller must release.
func (f *blockFormat) acquireReader() *blockReader { return f.readers.Get().(*blockReader) }

// blockReader decodes the columns of one block at a time, each when it is first read. It reuses its memory.
type blockReader struct {
	format *blockFormat
	// rows has the columns that isRead lists. All have the length of the block.
	rows   samplerow.Frame
	isRead []bool
	// encoded is nil for a column that is all 0.
	encoded [][]byte
	decoder columnDecoder
}

func (r *blockReader) release() {
	clear(r.encoded)
	r.decoder.data = nil
	r.format.readers.Put(r)
}

// visitBlocks opens each of blocks whose range of the sorted column isNeeded accepts, and calls visit. It returns the rows of all blocks.
func (r *blockReader) visitBlocks(blocks []byte, isNeeded func(first, last uint64) bool, visit func() error) (rowCount int, _ error) {
	for len(blocks) > 0 {
		header := &r.decoder
		header.data, header.isMalformed = blocks, false
		first, last, blockRowCount := header.readNumber(math.MaxUint32), header.readNumber(math.MaxUint32), int(header.readNumber(uint64(r.format.maxRowCount)))
		block := header.readBytes()
		if blocks, rowCount = header.data, rowCount+blockRowCount; header.isMalformed {
			return 0, errMalformedBlock
		}
		if !isNeeded(first, last) {
			continue
		}
		if err := r.openBlock(block, blockRowCount); err != nil {
			return 0, err
		}
		if err := visit(); err != nil {
			return 0, err
		}
	}
	return rowCount, nil
}

// readAllColumns decodes r.rows.
func (r *blockReader) readAllColumns() (err error) {
	for column := 0; column < len(r.rows) && err == nil; column++ {
		err = r.readColumns(column)
	}
	return err
}

func (r *blockReader) openBlock(block []byte, rowCount int) error {
	clear(r.isRead)
	clear(r.encoded)
	for column := range r.rows {
		r.rows[column] = r.rows[column][:rowCount]
	}
	for r.decoder.data = block; len(r.decoder.data) > 0; {
		if id, encoded := r.decoder.readNumber(1<<64-1), r.decoder.readBytes(); id < uint64(len(r.format.columnsByID)) && r.format.columnsByID[id] >= 0 {
			r.encoded[r.format.columnsByID[id]] = encoded
		}
	}
	if r.decoder.isMalformed {
		return errMalformedBlock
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
			return fmt.Errorf("column %d: %w", r.format.layout[column], err)
		}
	}
	return nil
}
