// Package csvtable reads CSV tables as spreadsheets save them: separated by commas,
// semicolons or tabs, with any line ending, title rows above the header, empty rows,
// and columns in any order and letter case. Text is UTF-8, or UTF-16 with a byte
// order mark. The input may be gzip-compressed.
package csvtable

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

const (
	// bufferBytes is also the part of the input that is searched for the header.
	bufferBytes = 64 << 10
	// maxRowBytes limits the memory that an unclosed quote can take.
	maxRowBytes = 1 << 20
	gzipMagic   = "\x1f\x8b"
)

// Column describes a column by its header. Headers match regardless of letter case,
// spaces and punctuation, so "Dst Port" matches "dst_port".
type Column struct {
	Name    string
	Aliases []string
	// Optional columns may be absent from the header. Their cells are then empty.
	Optional bool
}

// Format describes a table. A column that it does not list is an ErrUnknownColumn, unless IgnoreColumns has named it.
type Format struct {
	Columns []Column
	// IgnoresUnknownColumns accepts any further column. It is for tables that change no stored state.
	IgnoresUnknownColumns bool
	// IsFurtherColumn, if set, accepts columns that Columns lacks, by their headers. Row.ScanFurther reads them.
	IsFurtherColumn func(header string) bool
	// IsFirstCell, if set, permits a table without a header, with its cells in the order
	// of Columns. It reports whether cell is a value of the first column.
	IsFirstCell func(cell string) bool

	// ignoredHeaders has the foldHeader of each name of IgnoreColumns.
	ignoredHeaders map[string]bool
}

// ReadFile calls Read on the file at path, and adds path to its error.
func (f Format) ReadFile(path string, visit func(*Row) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := f.Read(file, visit); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Read calls visit for each non-empty data row. It reuses the Row, but not the strings
// that the Row returns. It stops at the first error, and adds the line number to it.
func (f Format) Read(input io.Reader, visit func(*Row) error) error {
	decoded, err := decodeText(input)
	if err != nil {
		return err
	}
	lines := &lineReader{input: decoded}
	text := bufio.NewReaderSize(lines, bufferBytes)
	start, err := text.Peek(bufferBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	layout, err := f.findLayout(string(start))
	if err != nil {
		return err
	}
	if err := f.checkTitle(layout, string(start[:layout.titleBytes])); err != nil {
		return err
	}
	if _, err := text.Discard(layout.skippedBytes); err != nil {
		return err
	}
	reader := lineSplitter{text: text, records: newRecordReader(text, layout.separator), splitLineCount: layout.skippedLines}
	row := Row{columns: f.Columns, cellIndexes: layout.cellIndexes, headers: layout.headers, furtherIndexes: layout.furtherIndexes}
	for {
		cells, line, err := reader.readCells()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", reader.splitLineCount+parseError.StartLine, parseError.Err)
		}
		if err != nil {
			return fmt.Errorf("after line %d: %w", row.Line, err)
		}
		row.cells = cells
		row.Line = line
		lines.rowBytes = 0
		if reader.isMultiline {
			if err := f.checkQuotedLines(layout, cells); err != nil {
				return fmt.Errorf("line %d: %w", line, err)
			}
		}
		switch cellCount := len(trimCells(row.cells)); {
		case cellCount > layout.cellCount:
			err = fmt.Errorf("row has %d cells, but the table has %d columns; quote cells that contain %q",
				cellCount, layout.cellCount, layout.separator)
		case cellCount > 0 && layout.isHeader(row.cells[:cellCount]): // as in concatenated files
		case cellCount > 0 && layout.isOtherHeader(f.Columns, row.cells):
			err = errors.New("row is a second header, with other columns than the first")
		case cellCount > 0:
			if err = layout.checkUnnamedCells(row.cells); err == nil {
				err = visit(&row)
			}
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
}

// trimCells removes each cell's invisible characters and surrounding space, and returns cells
// without its trailing empty ones.
func trimCells(cells []string) []string {
	cellCount := 0
	for index, cell := range cells {
		if cells[index] = strings.TrimSpace(RemoveInvisible(cell)); cells[index] != "" {
			cellCount = index + 1
		}
	}
	return slices.Clip(cells[:cellCount])
}
