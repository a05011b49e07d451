package csvtable

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
)

// Row is a data row. Its methods take an index into Format.Columns.
type Row struct {
	// Line is the row's line number in the input, from 1.
	Line int

	columns     []Column
	cellIndexes []int
	cells       []string
	// headers and furtherIndexes are as in layout.
	headers        []string
	furtherIndexes []int
}

// ScanFurther calls visit with the header and the Name of each cell in a column that Format.IsFurtherColumn accepts. It skips empty cells.
func (r *Row) ScanFurther(visit func(header, text string) error) error {
	for _, index := range r.furtherIndexes {
		if index >= len(r.cells) || r.cells[index] == "" {
			continue
		}
		err := checkName(r.cells[index])
		if err == nil {
			err = visit(r.headers[index], unescapeFormula(r.cells[index]))
		}
		if err != nil {
			return fmt.Errorf("column %q: %w; correct it, or %s", r.headers[index], err, ignoreAdvice)
		}
	}
	return nil
}

// Text returns the cell without surrounding space or the apostrophe of EscapeFormula. It is empty if the row has no such cell.
func (r *Row) Text(column int) string { return unescapeFormula(r.findCell(column)) }

// Name is Text for a cell that identifies something. It refuses what a spreadsheet saves in place of a value.
func (r *Row) Name(column int) (string, error) {
	if err := checkName(r.findCell(column)); err != nil {
		return "", fmt.Errorf("%s %w", r.columns[column].Name, err)
	}
	return r.Text(column), nil
}

func (r *Row) findCell(column int) string {
	if index := r.cellIndexes[column]; index >= 0 && index < len(r.cells) {
		return r.cells[index]
	}
	return ""
}

var (
	decimalNumber = regexp.MustCompile(`^\d+(\.\d+)?([eE][+-]?\d+)?$`)
	// groupedNumber is a thousand times larger where the point separates digit groups.
	groupedNumber = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}$`)
)

// Float parses the cell as a finite, non-negative number, such as 12, 12.5 or 3E+06.
func (r *Row) Float(column int) (float64, error) {
	name := r.columns[column].Name
	cell := r.Text(column)
	if groupedNumber.MatchString(cell) {
		return 0, fmt.Errorf("%s %q is ambiguous; write it without a thousands separator or with another number of decimals", name, cell)
	}
	value, err := strconv.ParseFloat(cell, 64)
	if err != nil || !decimalNumber.MatchString(cell) {
		return 0, fmt.Errorf("%s %q is not a non-negative number without units or thousands separators", name, cell)
	}
	return value, nil
}

// Uint parses the cell as an integer in [0, maximum], such as 12, 12.0 or 3E+06.
func (r *Row) Uint(column int, maximum uint64) (uint64, error) {
	if value, err := strconv.ParseUint(r.Text(column), 10, 64); err == nil && value <= maximum {
		return value, nil
	}
	value, err := r.Float(column)
	if err != nil {
		return 0, err
	}
	const firstInexactInteger = 1 << 53
	if value != math.Trunc(value) || value >= firstInexactInteger || uint64(value) > maximum {
		return 0, fmt.Errorf("%s %q is not an integer in [0, %d]", r.columns[column].Name, r.Text(column), maximum)
	}
	return uint64(value), nil
}

// ListEmptyFurther returns the headers of the further columns that ScanFurther skips.
func (r *Row) ListEmptyFurther() (headers []string) {
	for _, index := range r.furtherIndexes {
		if index >= len(r.cells) || r.cells[index] == "" {
			headers = append(headers, r.headers[index])
		}
	}
	return headers
}
