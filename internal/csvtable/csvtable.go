// Package csvtable reads CSV tables as spreadsheets save them: separated by commas,
// semicolons or tabs, with any line ending, title rows above the header, empty rows,
// and columns in any order and letter case. Text is UTF-8, or UTF-16 with a byte
// order mark. The input may be gzip-compressed.
package csvtable

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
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

// Format describes a table. Columns that it does not list are ignored.
type Format struct {
	Columns []Column
	// IsFirstCell, if set, permits a table without a header, with its cells in the order
	// of Columns. It reports whether cell is a value of the first column.
	IsFirstCell func(cell string) bool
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
	if _, err := text.Discard(layout.skippedBytes); err != nil {
		return err
	}
	reader := lineSplitter{text: text, records: newRecordReader(text, layout.separator), splitLineCount: layout.skippedLines}
	row := Row{columns: f.Columns, cellIndexes: layout.cellIndexes}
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
		row.cells, row.Line, lines.rowBytes = cells, line, 0
		switch cellCount := len(trimCells(row.cells)); {
		case cellCount > layout.cellCount:
			err = fmt.Errorf("row has %d cells, but the table has %d columns; quote cells that contain %q",
				cellCount, layout.cellCount, layout.separator)
		case cellCount > 0:
			err = visit(&row)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
}

// lineSplitter splits a buffered line without quotes itself, which is faster than records.
type lineSplitter struct {
	text *bufio.Reader
	// records reads text with no buffer of its own.
	records *csv.Reader
	cells   []string
	// recordLineCount is the lines that records has read, and splitLineCount all others.
	recordLineCount, splitLineCount int
}

// readCells returns the next row, and the number of its first line.
func (s *lineSplitter) readCells() ([]string, int, error) {
	buffered, _ := s.text.Peek(s.text.Buffered())
	if end := bytes.IndexByte(buffered, '\n'); end >= 0 && bytes.IndexByte(buffered[:end], '"') < 0 {
		line, start := string(buffered[:end]), 0
		s.cells = s.cells[:0]
		for index := range len(line) {
			if line[index] == byte(s.records.Comma) {
				s.cells, start = append(s.cells, line[start:index]), index+1
			}
		}
		s.cells = append(s.cells, line[start:])
		s.splitLineCount++
		_, err := s.text.Discard(end + 1)
		return s.cells, s.splitLineCount + s.recordLineCount, err
	}
	cells, err := s.records.Read()
	if err != nil {
		return nil, 0, err
	}
	firstLine, _ := s.records.FieldPos(0)
	lastCellLine, _ := s.records.FieldPos(len(cells) - 1)
	s.recordLineCount = lastCellLine + strings.Count(cells[len(cells)-1], "\n")
	return cells, s.splitLineCount + firstLine, nil
}

// decodeText returns input as UTF-8 text.
func decodeText(input io.Reader) (io.Reader, error) {
	buffered := bufio.NewReaderSize(input, bufferBytes)
	input = buffered
	if magic, _ := buffered.Peek(len(gzipMagic)); string(magic) == gzipMagic {
		var err error
		if input, err = gzip.NewReader(buffered); err != nil {
			return nil, err
		}
	}
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop)), nil
}

// lineReader replaces "\r\n" and "\r" with "\n", and fails when rowBytes passes maxRowBytes.
type lineReader struct {
	input    io.Reader
	previous byte
	// rowBytes is the output since the last complete row, give or take one buffer.
	rowBytes int
}

func (r *lineReader) Read(buffer []byte) (int, error) {
	readCount, err := r.input.Read(buffer)
	output, input := buffer[:0], buffer[:readCount]
	if r.previous != '\r' && bytes.IndexByte(input, '\r') < 0 {
		output, input = input, nil
	}
	for _, character := range input {
		if character == '\r' {
			output = append(output, '\n')
		} else if character != '\n' || r.previous != '\r' {
			output = append(output, character)
		}
		r.previous = character
	}
	if r.rowBytes += len(output); r.rowBytes > maxRowBytes {
		return 0, fmt.Errorf("row is longer than %d bytes, or has an unclosed quote", maxRowBytes)
	}
	return len(output), err
}

func newRecordReader(text io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(text)
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.ReuseRecord = true
	// With a tab as the separator, this option would remove empty cells.
	reader.TrimLeadingSpace = separator != '\t'
	return reader
}

// trimCells trims the space around each cell, and returns cells without its trailing empty ones.
func trimCells(cells []string) []string {
	cellCount := 0
	for index, cell := range cells {
		if cells[index] = strings.TrimSpace(cell); cells[index] != "" {
			cellCount = index + 1
		}
	}
	return slices.Clip(cells[:cellCount])
}
