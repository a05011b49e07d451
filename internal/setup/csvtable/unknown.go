package csvtable

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// ErrUnknownColumn indicates a column that a Format neither reads nor ignores. It could change the meaning of a row.
var ErrUnknownColumn = errors.New("unknown column")

// maxListedColumnCount limits the columns that an error names.
const maxListedColumnCount = 50

// IgnoreColumns returns f without the columns that names lists, also if f would read one of them. Names match as
// in Column, and need not occur in a table. A column without a header has its position, from 1, as its name.
func (f Format) IgnoreColumns(names []string) Format {
	f.ignoredHeaders = map[string]bool{}
	for _, name := range names {
		f.ignoredHeaders[foldHeader(name)] = true
	}
	return f
}

// isIgnored reports whether IgnoreColumns has named the column at index, whose header may be empty.
func (f Format) isIgnored(index int, header string) bool {
	if header == "" {
		header = strconv.Itoa(index + 1)
	}
	return f.ignoredHeaders[foldHeader(header)]
}

// checkHeaders fails if l has an unknown column with a header. It lists those without one in l.unnamedIndexes.
func (f Format) checkHeaders(l *layout) error {
	var unknown, known, accepted []string
	for index, header := range l.headers {
		switch column := slices.Index(l.cellIndexes, index); {
		case column >= 0:
			known = append(known, fmt.Sprintf("%q as %s", header, f.Columns[column].Name))
		case f.IgnoresUnknownColumns || f.isIgnored(index, header):
		case header == "":
			l.unnamedIndexes = append(l.unnamedIndexes, index)
		case f.IsFurtherColumn != nil && f.IsFurtherColumn(header):
			l.furtherIndexes = append(l.furtherIndexes, index)
		case len(unknown) < maxListedColumnCount:
			unknown = append(unknown, fmt.Sprintf("%.100q", header))
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	for _, column := range f.Columns {
		accepted = append(accepted, column.Name)
	}
	return fmt.Errorf("line %d: %w %s, beside %s; if it affects the rows, rewrite the table with the columns %s, and otherwise %s",
		l.skippedLines+1, ErrUnknownColumn, strings.Join(unknown, ", "), strings.Join(known, ", "), strings.Join(accepted, ", "), ignoreAdvice)
}

const ignoreAdvice = "list it in --ignore-columns (ignore_columns in the API)"

// checkUnnamedCells fails if cells, which are trimmed, have a value in an unknown column without a header.
func (l *layout) checkUnnamedCells(cells []string) error {
	for _, index := range l.unnamedIndexes {
		if index < len(cells) && cells[index] != "" {
			return fmt.Errorf("%w %d has no header, and the value %.100q; give it a header, or %s", ErrUnknownColumn, index+1, cells[index], ignoreAdvice)
		}
	}
	return nil
}
