package display

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// SampleExport describes the files of an export of sample rows.
type SampleExport struct {
	File         string              `json:"file"`
	CoverageFile string              `json:"coverage_file"`
	RowCount     int64               `json:"row_count"`
	Coverage     *api.SampleCoverage `json:"coverage"`
}

// NewSampleExport returns the document of export.
func NewSampleExport(export SampleExport) *Document {
	d, coverage := &Document{value: export}, export.Coverage
	d.addLine("Wrote %s sample rows of %s to %s UTC to %s.", formatCount(int(export.RowCount)), coverage.Start.UTC().Format(time.DateTime), coverage.End.UTC().Format(time.DateTime), export.File)
	if coverage.Partial {
		d.addLine("PARTIAL: %s lists what the rows lack.", export.CoverageFile)
	} else {
		d.addLine("They cover every edge in that time.")
	}
	unobserved := map[string]bool{}
	for _, gap := range coverage.Unobserved {
		for _, field := range gap.Fields {
			unobserved[field] = true
		}
	}
	if len(unobserved) > 0 {
		d.addLine("Some edges do not observe %s. Their rows are null there, and %s lists them.", strings.Join(slices.Sorted(maps.Keys(unobserved)), ", "), export.CoverageFile)
	}
	d.addUncovered(coverage.Uncovered)
	d.addRecord("file", "coverage_file", "row_count", "start", "end", "partial", "uncovered")
	d.addRecord(export.File, export.CoverageFile, export.RowCount, coverage.Start.Format(time.RFC3339), coverage.End.Format(time.RFC3339), coverage.Partial, formatPeriods(coverage.Uncovered))
	return d
}

// addRowSource names sample rows as the source, unless that is another.
func (d *Document) addRowSource(source query.SourceKind, tier int) {
	switch {
	case source != query.SourceRows:
	case tier == 0:
		d.addLine("Counted from the stored sample rows.")
	default:
		d.addLine("Counted from tier %d of the stored sample rows.", tier)
	}
}
