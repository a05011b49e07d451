package sampleexport

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/rivermark/sketchmon/internal/api"
)

// ReadCoverage returns the coverage and the number of rows of a file of size bytes from a Writer. It fails unless the file is whole.
func ReadCoverage(input io.ReaderAt, size int64) (_ *api.SampleCoverage, rowCount int64, _ error) {
	file, err := parquet.OpenFile(input, size, parquet.SkipPageIndex(true))
	if err != nil {
		return nil, 0, fmt.Errorf("read the exported file: %w", err)
	}
	encoded, exists := file.Lookup(coverageKey)
	if !exists {
		return nil, 0, errors.New("the exported file has no metadata " + coverageKey)
	}
	coverage := &api.SampleCoverage{}
	return coverage, file.NumRows(), json.Unmarshal([]byte(encoded), coverage)
}

// coverageRow is one row of a file of coverage. Edge is null if the row concerns every edge.
type coverageRow struct {
	Edge      string    `parquet:"edge,optional,dict"`
	StartTime time.Time `parquet:"start_time,timestamp(millisecond)"`
	EndTime   time.Time `parquet:"end_time,timestamp(millisecond)"`
	Reason    string    `parquet:"reason,dict"`
	HasRows   bool      `parquet:"has_rows"`
	// Fields is api.SampleGap.Fields, joined by commas.
	Fields string `parquet:"fields,optional,dict"`
}

// WriteCoverage writes a file with a row for each part of the requested traffic that an export lacks, or may lack.
func WriteCoverage(output io.Writer, coverage *api.SampleCoverage) error {
	var rows []coverageRow
	for _, period := range coverage.Uncovered {
		rows = append(rows, coverageRow{StartTime: period.Start, EndTime: period.End, Reason: string(period.Reason)})
	}
	if coverage.IsRosterUnconfirmed {
		rows = append(rows, coverageRow{StartTime: coverage.Start, EndTime: coverage.End, Reason: "roster_unconfirmed", HasRows: true})
	}
	if len(coverage.UnmappedCustomers) > 0 {
		rows = append(rows, coverageRow{StartTime: coverage.Start, EndTime: coverage.End, Reason: "unmapped_customers", HasRows: true})
	}
	for _, gap := range slices.Concat(coverage.Gaps, coverage.Unobserved) {
		rows = append(rows, coverageRow{
			Edge: gap.Edge, StartTime: gap.Start, EndTime: gap.End, Reason: string(gap.Reason),
			HasRows: gap.Reason.IsDegradation() || gap.Fields != nil, Fields: strings.Join(gap.Fields, ","),
		})
	}
	return parquet.Write(output, rows, parquet.Compression(&parquet.Zstd))
}
