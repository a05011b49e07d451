package display_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func formatDocument(t *testing.T, document *display.Document, format display.Format) string {
	var output strings.Builder
	printer := display.Printer{Output: &output, Format: format}
	testkit.RequireNoError(t, printer.Print(document))
	return output.String()
}

func TestKeyWithoutACoveredEdgeHasNoNumbers(t *testing.T) {
	start, end, dimension := time.Unix(0, 0), time.Unix(10, 0), traffic.NamedDimension{Grouping: traffic.EdgeAttribute}
	period := report.ComparedPeriod{Start: start, End: end}
	for name, document := range map[string]*display.Document{
		"count": display.NewAnswer(&query.Answer{Start: start, End: end, Dimension: dimension, Partial: true, Results: []query.Result{{Key: "fra-1", HasNoCoveredEdge: true}}}, end),
		"series": display.NewSeries(api.Series{
			Key: "fra-1", Dimension: dimension, Points: []api.Point{{Start: start, End: end, Partial: true, CoveredCount: 1, HasNoCoveredEdge: true}},
		}),
		"changes": display.NewChanges(&report.Changes{Dimension: dimension, Period: period, Baseline: period, Results: []report.Change{{Key: "fra-1", HasNoCoveredEdge: true}}}, end),
		"percentile": display.NewPercentiles(&report.Percentiles{
			Start: start, End: end, Dimension: dimension, StepSeconds: 300, Results: []report.PercentileResult{{Key: "fra-1", HasNoCoveredEdge: true}},
		}, end),
	} {
		if actual := formatDocument(t, document, display.CSV); !regexp.MustCompile(`\n(fra-1|\S+Z),,,,`).MatchString(actual) {
			t.Errorf("%s has %q, expected an empty estimate and empty bounds", name, actual)
		}
		if actual := formatDocument(t, document, display.Table); !regexp.MustCompile(`\n(fra-1|\S+ \S+)( +-){3}`).MatchString(actual) {
			t.Errorf("%s has %q, expected dashes", name, actual)
		}
	}
}
