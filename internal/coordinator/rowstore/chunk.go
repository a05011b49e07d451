package rowstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
)

const (
	// minParquetRowCount is the size from which a chunk is a Parquet file. The footer of a smaller one would be over a fifth of it.
	minParquetRowCount = 1 << 10
	// pageBufferBytes holds any column of a chunk in one page. The writer allocates it for each column.
	pageBufferBytes = 9 * maxChunkRowCount
)

// isParquet reports whether the chunk with rowCount rows is a Parquet file, and not a frame.
func isParquet(rowCount int) bool { return rowCount >= minParquetRowCount }

// encodeChunk returns the stored form of rows. A Parquet file has one row group, and omits the columns that are all 0.
func encodeChunk(rows samplerow.Frame) ([]byte, error) {
	if !isParquet(rows.Len()) {
		return samplerow.RowLayout.Encode(rows), nil
	}
	nodes := parquet.Group{}
	options := []parquet.WriterOption{parquet.Compression(&parquet.Zstd), parquet.PageBufferSize(pageBufferBytes), parquet.DataPageStatistics(false), parquet.WriteBufferSize(0)}
	for column, values := range rows {
		if highest := slices.Max(values); highest > 0 {
			name, node := samplerow.RowColumnNames[column], parquet.Uint(64)
			if highest <= math.MaxUint32 {
				node = parquet.Uint(32)
			}
			nodes[name] = parquet.Encoded(node, chooseEncoding(values))
			options = append(options, parquet.SkipPageBounds(name))
		}
	}
	schema := parquet.NewSchema("rows", nodes)
	var file bytes.Buffer
	writer := parquet.NewWriter(&file, append(options, schema)...)
	converted := make([]parquet.Value, rows.Len())
	for position, field := range schema.Fields() {
		is32Bits := field.Type().Kind() == parquet.Int32
		for index, value := range rows[slices.Index(samplerow.RowColumnNames, field.Name())] {
			if converted[index] = parquet.Int64Value(int64(value)); is32Bits {
				converted[index] = parquet.Int32Value(int32(value))
			}
		}
		if _, err := writer.ColumnWriters()[position].WriteRowValues(converted); err != nil {
			return nil, fmt.Errorf("write column %s: %w", field.Name(), err)
		}
	}
	err := writer.Close()
	return file.Bytes(), err
}

func chooseEncoding(values []uint64) encoding.Encoding {
	if slices.IsSorted(values) {
		return &parquet.DeltaBinaryPacked
	}
	return &parquet.ByteStreamSplit
}

// chunkReader decodes the columns of one chunk at a time, each when it is first read. It reuses its memory.
type chunkReader struct {
	// rows has the columns that isRead lists.
	rows     samplerow.Frame
	isRead   []bool
	rowCount int
	// file is nil unless the chunk is a Parquet file.
	file *parquet.File
}

func (r *chunkReader) open(value []byte, rowCount int) (err error) {
	r.rowCount, r.file = rowCount, nil
	if !isParquet(rowCount) {
		if r.rows, err = samplerow.RowLayout.Decode(value, rowCount); err == nil && r.rows.Len() != rowCount {
			err = fmt.Errorf("the chunk has %d rows, expected %d", r.rows.Len(), rowCount)
		}
		return err
	}
	if r.rows == nil {
		r.rows = samplerow.RowLayout.NewFrame()
	}
	r.isRead = append(r.isRead[:0], make([]bool, len(r.rows))...)
	r.file, err = parquet.OpenFile(bytes.NewReader(value), int64(len(value)), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err == nil && (len(r.file.RowGroups()) != 1 || r.file.NumRows() != int64(rowCount)) {
		err = fmt.Errorf("the chunk has %d rows in %d row groups, expected %d in one", r.file.NumRows(), len(r.file.RowGroups()), rowCount)
	}
	return err
}

// readColumns decodes the given columns of r.rows.
func (r *chunkReader) readColumns(columns ...int) error {
	for _, column := range columns {
		if r.file == nil || r.isRead[column] {
			continue
		}
		r.isRead[column] = true
		r.rows[column] = slices.Grow(r.rows[column][:0], r.rowCount)[:r.rowCount]
		stored := r.file.Root().Column(samplerow.RowColumnNames[column])
		if stored == nil {
			clear(r.rows[column])
		} else if err := readPages(r.file.RowGroups()[0].ColumnChunks()[stored.Index()].Pages(), r.rows[column]); err != nil {
			return fmt.Errorf("read column %s: %w", stored.Name(), err)
		}
	}
	return nil
}

// readPages fills values from pages, and closes those.
func readPages(pages parquet.Pages, values []uint64) (err error) {
	defer func() { err = errors.Join(err, pages.Close()) }()
	for len(values) > 0 {
		page, err := pages.ReadPage()
		if err != nil {
			return err
		}
		count := int(page.NumValues())
		if count > len(values) || page.Dictionary() != nil {
			parquet.Release(page)
			return io.ErrUnexpectedEOF
		}
		if data := page.Data(); data.Kind() == encoding.Int32 {
			for index, value := range data.Uint32() {
				values[index] = uint64(value)
			}
		} else {
			copy(values, data.Uint64())
		}
		parquet.Release(page)
		values = values[count:]
	}
	return nil
}
