package display

import (
	"encoding/csv"
	"math"
	"math/big"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestFormatQuantity(t *testing.T) {
	for value, expected := range map[float64]string{
		0: "0", 0.1: "0.100", 1.15: "1.15", 999.4: "999", 999.5: "1.00 k", 18430: "18.4 k", 1.32e8: "132 M", -4200: "-4.20 k", 5e21: "5000 E",
	} {
		if actual := formatQuantity(value, ""); actual != expected {
			t.Errorf("formatQuantity(%g) = %q, expected %q", value, actual, expected)
		}
	}
}

func TestDisplayedBoundsHoldTheExactOnes(t *testing.T) {
	parseQuantity := func(text string) *big.Rat {
		value, _ := new(big.Rat).SetString(strings.NewReplacer(" k", "e3", " M", "e6", " G", "e9").Replace(text))
		return value
	}
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.Int64Range(1, 1e12).Draw(t, "count")
		if cells := formatInterval(float64(count), float64(count), float64(count), 0.1, false); !slices.Equal(cells, []string{cells[0], cells[0], cells[0], "exact"}) {
			t.Fatalf("exactly %d packets per epoch are shown as %q", count, cells)
		}
		cells := formatInterval(float64(count), float64(count), float64(count), 0.1, true)
		exact := big.NewRat(count, 10)
		lower, upper := parseQuantity(cells[1]), parseQuantity(cells[2])
		width, _ := new(big.Rat).Sub(upper, lower).Float64()
		if lower.Cmp(exact) > 0 || upper.Cmp(exact) < 0 || width > float64(count)/1000*(1+1e-9) {
			t.Fatalf("%d packets per epoch are shown as %q", count, cells)
		}
	})
}

func printDocuments(t *testing.T, format Format, documents ...*Document) string {
	var output strings.Builder
	printer := Printer{Output: &output, Format: format}
	for _, document := range documents {
		if err := printer.Print(document); err != nil {
			t.Fatal(err)
		}
	}
	return output.String()
}

func newPartialAnswer(results ...query.Result) *Document {
	const epoch traffic.Epoch = 179937312
	return NewAnswer(&query.Answer{
		Epoch: epoch, Start: epoch.Start(), End: epoch.End(), Scope: "region", Region: "fra", Confidence: 0.95,
		Dimension: traffic.NamedDimension{Dimension: traffic.Customer}, Measure: traffic.Bytes, Total: 1e10, Partial: true, Results: results,
		Coverage: query.Coverage{
			ExpectedCount: 4000, CoveredCount: 3999, EstimatedTrafficShare: math.Nextafter(1, 0),
			Missing:  []query.Gap{{Edge: "fra-017", Reason: traffic.ReasonNoSummary}},
			Degraded: []query.Gap{{Edge: "fra-002", Reason: traffic.ReasonCountedLoss, ExcessPackets: 1800}},
		},
	}, epoch.End().Add(3*time.Second))
}

func TestPartialAnswerTable(t *testing.T) {
	actual := printDocuments(t, Table, newPartialAnswer(
		query.Result{Key: "Müller", Estimate: 2.5e9, Lower: 2.401e9, Upper: 2.601e9},
		query.Result{Key: "a\x1b[2J", Upper: 45000, IsUnknown: true}))
	const expected = `Epoch 179937312: 2027-01-08 01:52:00 to 01:52:10 UTC, ended 3 seconds ago
Scope: region fra, ingress. Bounds hold the true count with 95% confidence.
PARTIAL: 3,999 of 4,000 edges. About 99.99% of the traffic is counted; the true counts may be higher.
  1 missing (no_summary): fra-017
  1 degraded (counted_loss): fra-002
  The true counts may also be lower: up to 1,800 counted packets were dropped later, or counted twice.

CUSTOMER     BIT/S   LOWER   UPPER  ERROR  SHARE          BYTES
Müller      2.00 G  1.92 G  2.09 G  ±4.0%    25%  2,500,000,000
"a\x1b[2J"       0       0  36.0 k  >100%     0%              0  not in the customer map
`
	if actual != expected {
		t.Errorf("table:\n%s\nexpected:\n%s", actual, expected)
	}
}

func TestRangeSaysForHowLongEdgesAreMissing(t *testing.T) {
	start := traffic.Epoch(0).Start()
	actual := printDocuments(t, Table, NewAnswer(&query.Answer{
		Start:   start,
		End:     start.Add(5 * time.Minute),
		Partial: true,
		Coverage: query.Coverage{
			ExpectedCount: 2, EstimatedTrafficShare: 0.93,
			Missing: []query.Gap{{Edge: "a", Reason: traffic.ReasonPaused, EpochCount: 3}, {Edge: "b", Reason: traffic.ReasonPaused, EpochCount: 1}},
		},
	}, start))
	for _, expected := range []string{"0 of 2 edges are covered in all 30 epochs. About 93%", "2 missing in up to 3 of the epochs (paused): a, b"} {
		if !strings.Contains(actual, expected) {
			t.Errorf("table:\n%s\nexpected %q", actual, expected)
		}
	}
}

func TestCSVHasOneHeaderCoverageOnEveryRowAndNoFormula(t *testing.T) {
	actual := printDocuments(t, CSV,
		newPartialAnswer(query.Result{Key: `=HYPERLINK("x","y")`, Estimate: 2.5e21, Lower: 1, Upper: 3e21}),
		newPartialAnswer(query.Result{Key: "@a", Estimate: -5}))
	const suffix = ",,customer,bytes,region fra,179937312,2027-01-08T01:52:00Z,2027-01-08T01:52:10Z,true,3999,4000,ingress,false,0,0.9999999999999999,,false,false,false,0\n"
	const expected = "key,estimate,lower,upper,meets_target,dimension,measure,scope,epoch,start,end,partial,covered_count,expected_count,direction," +
		"below_resolution,edge_epoch_share,estimated_traffic_share,uncovered,load_unknown,unknown_key,may_omit_keys,max_omitted_estimate\n" +
		`"'=HYPERLINK(""x"",""y"")",2500000000000000000000,1,3000000000000000000000` + suffix + "'@a,-5,0,0" + suffix
	if actual != expected {
		t.Errorf("CSV:\n%s\nexpected:\n%s", actual, expected)
	}
}

func TestSeriesTableMarksGapsAndScalesShortSteps(t *testing.T) {
	start := time.Date(2027, 1, 8, 1, 0, 0, 0, time.UTC)
	newPoint := func(offset, length time.Duration, count float64, coveredCount int) api.Point {
		return api.Point{
			Start:         start.Add(offset),
			End:           start.Add(offset + length),
			Estimate:      count,
			Lower:         count,
			Upper:         count,
			Partial:       coveredCount < 6,
			CoveredCount:  coveredCount,
			ExpectedCount: 6,
		}
	}
	series := NewSeries(api.Series{Measure: traffic.Packets, Points: []api.Point{
		newPoint(-time.Minute, time.Minute, 0, 0), newPoint(0, time.Minute, 300, 3), newPoint(2*time.Minute, 20*time.Second, 200, 6),
	}})
	if actual := printDocuments(t, CSV, series); !strings.Contains(actual, "01:00:00Z,,,,true,0,6,ingress,") {
		t.Errorf("CSV:\n%s\nexpected empty counts in the step without coverage", actual)
	}
	actual := printDocuments(t, Table, series)
	const expected = `
2027-01-08 00:59:00          -      -      -      -  PARTIAL: 0 of 6 summaries
2027-01-08 01:00:00       5.00   5.00   5.00      -  PARTIAL: 3 of 6 summaries
2027-01-08 01:01:00          -      -      -      -  no data
2027-01-08 01:02:00       10.0   10.0   10.0  exact
`
	if !strings.HasSuffix(actual, expected) {
		t.Errorf("table:\n%s\nexpected it to end with:%s", actual, expected)
	}
}

func TestSeriesTableStatesWhyAStepWithEverySummaryIsPartial(t *testing.T) {
	start := time.Date(2027, 1, 8, 1, 0, 0, 0, time.UTC)
	point := api.Point{Start: start, End: start.Add(time.Minute), Partial: true, CoveredCount: 6, ExpectedCount: 6, IsRosterUnconfirmed: true}
	const expected = "PARTIAL: 6 of 6 summaries, roster unconfirmed\n"
	if actual := printDocuments(t, Table, NewSeries(api.Series{Measure: traffic.Packets, Points: []api.Point{point}})); !strings.HasSuffix(actual, expected) {
		t.Errorf("table:\n%s\nexpected it to end with %q", actual, expected)
	}
}

func TestPartialAnswerWithoutKeysHasACSVRow(t *testing.T) {
	const expected = "\n,,,,,customer,bytes,region fra,179937312,2027-01-08T01:52:00Z,2027-01-08T01:52:10Z,true,3999,4000,ingress,,0,0.9999999999999999,,false,,false,0\n"
	if actual := printDocuments(t, CSV, newPartialAnswer()); !strings.HasSuffix(actual, expected) {
		t.Errorf("CSV = %q, expected the suffix %q", actual, expected)
	}
}

func TestEachReasonHasItsOwnEpochCount(t *testing.T) {
	document := new(Document)
	document.addGaps("missing", []query.Gap{
		{Edge: "a", Reason: traffic.ReasonPaused, EpochCount: 4}, {Edge: "b", Reason: traffic.ReasonPaused, EpochCount: 10, Reasons: "no_summary:9,paused:1"},
		{Edge: "c", Reason: traffic.ReasonShardUnreachable},
	})
	const expected = "  1 missing in up to 9 of the epochs (no_summary): b\n  2 missing in up to 4 of the epochs (paused): a, b\n  1 missing (shard_unreachable): c\n"
	if actual := printDocuments(t, Table, document); actual != expected {
		t.Errorf("table = %q, expected %q", actual, expected)
	}
}

func TestUnknownCustomerIsMarkedInEveryFormat(t *testing.T) {
	start := time.Date(2027, 1, 8, 1, 0, 0, 0, time.UTC)
	series := NewSeries(api.Series{Key: "acmee", Points: []api.Point{{Start: start, End: start.Add(time.Minute), IsUnknown: true}}})
	for _, document := range []*Document{series, newPartialAnswer(query.Result{Key: "acmee", IsUnknown: true})} {
		for format, expected := range map[Format]string{Table: unknownKeyNote, JSON: `"unknown_key":true`, CSV: ",,false,true"} {
			if actual := printDocuments(t, format, document); !strings.Contains(actual, expected) {
				t.Errorf("the %s form is %q, expected it to contain %q", format, actual, expected)
			}
		}
	}
}

func TestTotalsMarkAnUnknownCustomer(t *testing.T) {
	answer := &query.Answer{Dimension: traffic.NamedDimension{Dimension: traffic.Customer}, Results: []query.Result{{Key: "acmee", IsUnknown: true}}}
	for format, expected := range map[Format]string{Table: unknownKeyNote, CSV: "unknown_key\nacmee,0,0,0,customer,,false,true\n"} {
		if actual := printDocuments(t, format, NewTotals(answer)); !strings.Contains(actual, expected) {
			t.Errorf("the %s form is %q, expected it to contain %q", format, actual, expected)
		}
	}
}

func TestCSVStatesOmittedKeys(t *testing.T) {
	for expected, document := range map[string]*Document{
		"may_omit_keys=true":        NewAnswer(&query.Answer{MayOmitKeys: true, Results: []query.Result{{}}}, time.Now()),
		"max_omitted_estimate=7":    NewAnswer(&query.Answer{MayOmitKeys: true, MaxOmittedEstimate: 7}, time.Now()),
		"max_omitted_difference=26": NewChanges(&report.Changes{MaxOmittedDifference: 26}, time.Now()),
	} {
		records, err := csv.NewReader(strings.NewReader(printDocuments(t, CSV, document))).ReadAll()
		name, value, _ := strings.Cut(expected, "=")
		if err != nil || len(records) != 2 || !slices.Contains(records[0], name) || records[1][slices.Index(records[0], name)] != value {
			t.Errorf("the CSV is %q with error %v, expected one row with %s", records, err, expected)
		}
	}
}

func TestPercentileStepsWithoutAnEdgeAreCounted(t *testing.T) {
	atMinute := func(minute int) time.Time { return time.Date(2027, 1, 8, 1, minute, 0, 0, time.UTC) }
	actual := printDocuments(t, Table, NewPercentiles(&report.Percentiles{Start: atMinute(5), End: atMinute(30), StepSeconds: 300, Uncovered: query.Periods{
		{Start: atMinute(0), End: atMinute(7), Reason: query.PeriodNotEnrolled}, {Start: atMinute(10), End: atMinute(20), Reason: query.PeriodNotEnrolled},
	}}, atMinute(30)))
	const expected = "  Not covered: 2027-01-08 01:00:00 to 2027-01-08 01:07:00 UTC (no edge was enrolled)\n" +
		"  Counted as 0: 2027-01-08 01:10:00 to 2027-01-08 01:20:00 UTC (no edge was enrolled)\n"
	if !strings.Contains(actual, expected) {
		t.Errorf("table = %q, expected it to contain %q", actual, expected)
	}
}

// peakHeapWriter records the live heap at each 100th write.
type peakHeapWriter struct {
	writeCount int
	peakBytes  uint64
}

func (w *peakHeapWriter) Write(data []byte) (int, error) {
	if w.writeCount%100 == 0 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		w.peakBytes = max(w.peakBytes, statistics.HeapAlloc)
	}
	w.writeCount++
	return len(data), nil
}

func TestLongAnswerIsPrintedInConstantMemory(t *testing.T) {
	const rowCount, maxRowBytes = 50_000, 20
	answer := &query.Answer{Results: make([]query.Result, rowCount)}
	var before peakHeapWriter
	_, _ = before.Write(nil)
	for _, format := range []Format{CSV, JSON} {
		var output peakHeapWriter
		printer := Printer{Output: &output, Format: format}
		if err := printer.Print(NewAnswer(answer, time.Now())); err != nil || output.peakBytes > before.peakBytes+rowCount*maxRowBytes {
			t.Errorf("%s raises the heap from %d to %d bytes with error %v, expected at most %d more for each row", format, before.peakBytes, output.peakBytes, err, maxRowBytes)
		}
	}
	runtime.KeepAlive(answer)
}
