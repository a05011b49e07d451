// Package display writes the API's replies for terminals, spreadsheets and scripts.
package display

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/setup/csvtable"
)

// Format is an output format. It implements the Value interface of command-line flags.
type Format string

// The formats.
const (
	Table Format = "table"
	JSON  Format = "json"
	CSV   Format = "csv"
)

func (f *Format) String() string { return string(*f) }

// Type names the flag's value in help text.
func (f *Format) Type() string { return "table|json|csv" }

// Set parses a format's name.
func (f *Format) Set(name string) error {
	if format := Format(name); format != Table && format != JSON && format != CSV {
		return fmt.Errorf("format %q is not one of table, json, csv", name)
	}
	*f = Format(name)
	return nil
}

// Document is a reply that can be written in every format.
type Document struct {
	// value is the JSON form.
	value any
	// records is the CSV form, with its header first. Strings are text, and are escaped.
	records [][]any
	// text is the table form.
	text bytes.Buffer
	// addContent, if set, adds the content only when the document is printed, and only that of format, since it can
	// have millions of rows. Its records then go straight to writeRecord.
	addContent  func(d *Document, format Format)
	writeRecord func(cells []any)
	// nextSuffix is appended to the next record, and rowSuffix to the later ones.
	nextSuffix, rowSuffix []any
}

// Printer writes a sequence of documents of one kind: JSON as one line each, and CSV with one header.
type Printer struct {
	Output io.Writer
	Format Format

	hasWritten bool
}

// Print writes document.
func (p *Printer) Print(document *Document) error {
	isFirst := !p.hasWritten
	p.hasWritten = true
	switch p.Format {
	case JSON:
		return api.WriteJSON(p.Output, document.value)
	case CSV:
		return document.writeCSV(p.Output, isFirst)
	default:
		if document.addContent != nil {
			table := &Document{writeRecord: func([]any) {}}
			document.addContent(table, Table)
			document = table
		}
		_, err := p.Output.Write(document.text.Bytes())
		return err
	}
}

func (d *Document) writeCSV(output io.Writer, hasHeader bool) (err error) {
	writer := csv.NewWriter(output)
	var texts []string
	isSkipped := !hasHeader
	writeRecord := func(cells []any) {
		if !isSkipped && err == nil {
			texts = texts[:0]
			for _, cell := range cells {
				texts = append(texts, formatCSVCell(cell))
			}
			err = writer.Write(texts)
		}
		isSkipped = false
	}
	for _, record := range d.records {
		writeRecord(record)
	}
	if d.addContent != nil {
		d.addContent(&Document{writeRecord: writeRecord}, CSV)
	}
	writer.Flush()
	return cmp.Or(err, writer.Error())
}

func formatCSVCell(cell any) string {
	switch cell := cell.(type) {
	case float64:
		return strconv.FormatFloat(cell, 'f', -1, 64)
	case string:
		return csvtable.EscapeFormula(cell)
	}
	return fmt.Sprint(cell)
}

func (d *Document) addRecord(cells ...any) {
	cells, d.nextSuffix = append(cells, d.nextSuffix...), d.rowSuffix
	if d.writeRecord != nil {
		d.writeRecord(cells)
	} else {
		d.records = append(d.records, cells)
	}
}

// addLine adds a line to the table form.
func (d *Document) addLine(format string, arguments ...any) {
	d.text.WriteString(escapeControls(fmt.Sprintf(format, arguments...)) + "\n")
}

// addTable adds aligned rows to the table form. A header that starts with ">" aligns its column to the right.
func (d *Document) addTable(headers []string, rows [][]string) {
	if len(rows) == 0 {
		rows = [][]string{{"(none)"}}
	}
	titles := make([]string, len(headers))
	for column, header := range headers {
		titles[column] = strings.TrimPrefix(header, ">")
	}
	rows = append([][]string{titles}, rows...)
	widths := make([]int, len(headers))
	for _, row := range rows {
		for column := range row {
			row[column] = escapeControls(row[column])
			widths[column] = max(widths[column], utf8.RuneCountInString(row[column]))
		}
	}
	if d.text.Len() > 0 {
		d.addLine("")
	}
	for _, row := range rows {
		var line []byte
		for column, cell := range row {
			width := widths[column]
			if titles[column] == headers[column] {
				width = -width
			}
			line = fmt.Appendf(line, "%*s  ", width, cell)
		}
		d.addLine("%s", bytes.TrimRight(line, " "))
	}
}

// escapeControls keeps a name from moving the cursor or reordering a line.
func escapeControls(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}
