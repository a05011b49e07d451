package stepexport

import (
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/setup/csvtable"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// Format is the encoding of an export.
type Format string

// The formats. JSON has one line for each Step, and the others one Row for each key and step.
const (
	JSON    Format = "json"
	CSV     Format = "csv"
	Parquet Format = "parquet"
)

// ContentTypes has the media type of each Format.
var ContentTypes = map[Format]string{JSON: api.JSONLinesContentType, CSV: "text/csv; charset=utf-8", Parquet: api.ParquetContentType}

// maxRowGroupLength bounds the memory of a Parquet writer.
const maxRowGroupLength = 1 << 18

// Row is one key in one step. A step without a key has one row whose Key and counts are nil, so that a gap never reads as no traffic.
type Row struct {
	Start              time.Time `parquet:"start,timestamp(millisecond)"`
	End                time.Time `parquet:"end,timestamp(millisecond)"`
	Key                *string   `parquet:"key,dict"`
	Name               string    `parquet:"name,dict"`
	Estimate           *int64    `parquet:"estimate"`
	Lower              *int64    `parquet:"lower"`
	Upper              *int64    `parquet:"upper"`
	IsBelowResolution  bool      `parquet:"below_resolution"`
	Dimension          string    `parquet:"dimension,dict"`
	Unit               string    `parquet:"unit,dict"`
	Direction          string    `parquet:"direction,dict"`
	Source             string    `parquet:"source,dict"`
	Total              int64     `parquet:"total,dict"`
	MaxOmittedEstimate int64     `parquet:"max_omitted_estimate,dict"`
	Partial            bool      `parquet:"partial"`
	CoveredShare       float64   `parquet:"covered_share,dict"`
	IsLoadUnknown      bool      `parquet:"load_unknown"`
	ExpectedCount      int64     `parquet:"expected_count,dict"`
	CoveredCount       int64     `parquet:"covered_count,dict"`
	Uncovered          string    `parquet:"uncovered,dict"`
	TimeBasis          string    `parquet:"time_basis,dict"`
	MaxDelaySeconds    int64     `parquet:"max_delay,dict"`
	// CoveredIDs is set only in the first row of a step, since it can have thousands of ranges.
	CoveredIDs string `parquet:"covered_ids,dict"`
}

// appendCells appends the text of the fields, in their order.
func (r *Row) appendCells(cells []string) []string {
	key, counts := "", [3]string{}
	if r.Key != nil {
		key, counts = csvtable.EscapeFormula(*r.Key), [3]string{formatInteger(*r.Estimate), formatInteger(*r.Lower)}
	}
	if r.Upper != nil {
		counts[2] = formatInteger(*r.Upper)
	}
	return append(cells, r.Start.Format(time.RFC3339), r.End.Format(time.RFC3339), key, csvtable.EscapeFormula(r.Name), counts[0], counts[1], counts[2],
		strconv.FormatBool(r.IsBelowResolution), r.Dimension, r.Unit, r.Direction, r.Source, formatInteger(r.Total), formatInteger(r.MaxOmittedEstimate),
		strconv.FormatBool(r.Partial), strconv.FormatFloat(r.CoveredShare, 'f', -1, 64), strconv.FormatBool(r.IsLoadUnknown),
		formatInteger(r.ExpectedCount), formatInteger(r.CoveredCount), r.Uncovered, r.TimeBasis, formatInteger(r.MaxDelaySeconds), r.CoveredIDs)
}

func formatInteger(number int64) string { return strconv.FormatInt(number, 10) }

func listRows(step *Step) []Row {
	var uncovered []string
	for _, period := range step.Uncovered {
		uncovered = append(uncovered, fmt.Sprintf("%s/%s %s", period.Start.Format(time.RFC3339), period.End.Format(time.RFC3339), period.Reason))
	}
	common := Row{
		Start: step.Start, End: step.End, Dimension: step.Dimension.String(), Unit: string(step.Measure), Direction: step.Direction.String(),
		Source: string(step.Source), Total: int64(step.Total), MaxOmittedEstimate: int64(step.MaxOmittedEstimate),
		Partial: step.Partial, CoveredShare: step.CoveredShare, IsLoadUnknown: step.IsLoadUnknown,
		ExpectedCount: int64(step.ExpectedCount), CoveredCount: int64(step.CoveredCount), Uncovered: strings.Join(uncovered, "; "),
		TimeBasis: step.TimeBasis, MaxDelaySeconds: int64(step.MaxDelaySeconds),
	}
	rows := make([]Row, max(len(step.Results), 1))
	rows[0] = common
	for index := range step.Results {
		result, row := &step.Results[index], &rows[index]
		*row = common
		row.Key, row.Name, row.IsBelowResolution = &result.Key, result.Name, result.IsBelowResolution
		row.Estimate, row.Lower, row.Upper = new(int64(result.Estimate)), new(int64(result.Lower)), new(int64(result.Upper))
		if result.IsUpperUnknown {
			row.Upper = nil
		}
	}
	rows[0].CoveredIDs = step.CoveredIDs
	return rows
}

// Writer encodes the steps of one export. It writes nothing to its output before the first step.
type Writer struct {
	output io.Writer
	// At most one of csv and parquet is set.
	csv     *csv.Writer
	parquet *parquet.GenericWriter[Row]
}

// NewWriter fails with query.ErrBadRequest for an unknown format.
func NewWriter(output io.Writer, format Format) (*Writer, error) {
	w := &Writer{output: output}
	switch format {
	case JSON:
	case CSV:
		var header []string
		for _, field := range parquet.SchemaOf(Row{}).Fields() {
			header = append(header, field.Name())
		}
		w.csv = csv.NewWriter(output)
		return w, w.csv.Write(header) // The header fits the buffer.
	case Parquet:
		w.parquet = parquet.NewGenericWriter[Row](output, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(maxRowGroupLength))
	default:
		return nil, query.NewBadRequest("format %q is not one of json, csv, parquet", format)
	}
	return w, nil
}

// WriteStep appends step.
func (w *Writer) WriteStep(step *Step) error {
	switch {
	case w.parquet != nil:
		_, err := w.parquet.Write(listRows(step))
		return err
	case w.csv != nil:
		var cells []string
		for _, row := range listRows(step) {
			cells = row.appendCells(cells[:0])
			_ = w.csv.Write(cells) // Error reports the first failure.
		}
		w.csv.Flush()
		return w.csv.Error()
	default:
		return api.WriteJSON(w.output, step)
	}
}

// Close completes the file. It does not close the output.
func (w *Writer) Close() error {
	if w.parquet != nil {
		return w.parquet.Close()
	}
	return nil
}
