package csvtable

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

const separators = ",;\t"

// layout locates a Format's columns in one input.
type layout struct {
	separator rune
	// cellIndexes holds each Column's index in a row, or -1 if the column is absent.
	cellIndexes []int
	cellCount   int
	// skippedBytes and skippedLines measure the text before the first data row.
	skippedBytes, skippedLines int
	// titleBytes measures the text above the header.
	titleBytes int
	// unnamedIndexes has the unknown columns whose header is empty.
	unnamedIndexes []int
	// furtherIndexes has the columns that Format.IsFurtherColumn accepts.
	furtherIndexes []int
	// headers is empty in a table without one.
	headers []string
}

// findLayout finds the header, or the first row of a table without one, in the start of an input.
func (f Format) findLayout(start string) (layout, error) {
	var result layout
	isFirstRow := true
	// closestError describes the row that has the fewest missing columns.
	closestError := errors.New("table is empty")
	fewestMissing := len(f.Columns) + 1
	for line := range strings.Lines(start) {
		if strings.Trim(line, separators+" \"\n") == "" {
			result.skip(line)
			continue
		}
		for _, result.separator = range separators {
			cells, _ := newRecordReader(strings.NewReader(line), result.separator).Read()
			cells = trimCells(cells)
			if isFirstRow && f.IsFirstCell != nil && len(cells) > 0 && f.IsFirstCell(cells[0]) {
				result.cellIndexes = nil
				if len(f.ignoredHeaders) > 0 {
					return layout{}, errors.New("the table has no header, which ignored columns need")
				}
				result.cellCount = len(f.Columns)
				for index := range f.Columns {
					result.cellIndexes = append(result.cellIndexes, index)
				}
				return result, nil
			}
			missing, err := result.matchHeader(f, cells)
			if len(missing) == 0 {
				if index := slices.IndexFunc(cells, f.endsWithFirstCell); index >= 0 {
					err = fmt.Errorf("line %d: the header has the cell %.100q, which looks like data; check that the line breaks have arrived, as with curl --data-binary", result.skippedLines+1, cells[index])
				}
				result.titleBytes, result.headers = result.skippedBytes, cells
				err = cmp.Or(err, f.checkHeaders(&result))
				result.skip(line)
				return result, err
			}
			if len(missing) < fewestMissing {
				fewestMissing = len(missing)
				closestError = fmt.Errorf("line %d: header %.100q has no column named %s",
					result.skippedLines+1, strings.TrimSpace(line), strings.Join(missing, ", "))
			}
		}
		isFirstRow = false
		result.skip(line)
	}
	return layout{}, closestError
}

// endsWithFirstCell reports whether cell is a value of the first column, alone or after a header that a lost line break has joined to it.
func (f Format) endsWithFirstCell(cell string) bool {
	const maxValueBytes = 64
	for start := max(0, len(cell)-maxValueBytes); f.IsFirstCell != nil && start < len(cell); start++ {
		if unicode.IsDigit(rune(cell[start])) && f.IsFirstCell(cell[start:]) {
			return true
		}
	}
	return false
}

// isHeader reports whether cells, which are trimmed, repeat the header.
func (l *layout) isHeader(cells []string) bool {
	return slices.EqualFunc(cells, l.headers, strings.EqualFold)
}

// isOtherHeader reports whether cells have the header's names in every column that columns require.
func (l *layout) isOtherHeader(columns []Column, cells []string) bool {
	for index, column := range columns {
		if cell := l.cellIndexes[index]; !column.Optional && (cell >= min(len(cells), len(l.headers)) || !strings.EqualFold(cells[cell], l.headers[cell])) {
			return false
		}
	}
	return true
}

func (l *layout) skip(line string) {
	l.skippedBytes += len(line)
	l.skippedLines++
}

// matchHeader sets cellIndexes from a header's cells, and returns the names of the
// required columns that it lacks. It returns an error if two cells name one column.
func (l *layout) matchHeader(f Format, cells []string) (missing []string, err error) {
	l.cellIndexes = nil
	l.cellCount = len(cells)
	for _, column := range f.Columns {
		index := -1
		// A column's name takes precedence over its aliases.
		for _, name := range append([]string{column.Name}, column.Aliases...) {
			if f.ignoredHeaders[foldHeader(name)] {
				continue
			}
			isMatch := func(cell string) bool { return foldHeader(cell) == foldHeader(name) }
			if index = slices.IndexFunc(cells, isMatch); index < 0 {
				continue
			}
			if slices.ContainsFunc(cells[index+1:], isMatch) {
				err = fmt.Errorf("line %d: header has two columns named %s", l.skippedLines+1, name)
			}
			break
		}
		if index < 0 && !column.Optional {
			missing = append(missing, column.Name)
		}
		l.cellIndexes = append(l.cellIndexes, index)
	}
	return missing, err
}

// foldHeader returns the letters and digits of header, in lower case.
func foldHeader(header string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, header)
}
