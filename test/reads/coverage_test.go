package reads

import (
	"encoding/csv"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/api/stepexport"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxShareError allows for rounded totals. One epoch of an edge is at least 0.0033.
const maxShareError = 1e-6

// statedCoverage is what a reply states, from which a command takes its exit code and the result of --min-coverage.
type statedCoverage struct {
	isPartial, isLoadUnknown bool
	share                    float64
	// document is nil for an export by steps.
	document *display.Document
}

// checkFormats compares the table and the CSV of document with the stated coverage. shareColumn has that of all the time, or is empty.
func (c statedCoverage) checkFormats(t *testing.T, name, shareColumn string) {
	var table, text strings.Builder
	testkit.RequireNoError(t, (&display.Printer{Output: &table, Format: display.Table}).Print(c.document))
	testkit.RequireNoError(t, (&display.Printer{Output: &text, Format: display.CSV}).Print(c.document))
	records := must(csv.NewReader(strings.NewReader(text.String())).ReadAll())
	hasPartialRow := slices.ContainsFunc(records, func(record []string) bool { return record[slices.Index(records[0], "partial")] == "true" })
	if strings.Contains(table.String(), "PARTIAL") != c.isPartial || hasPartialRow != c.isPartial {
		t.Errorf("%s has partial=%t, the table %s and the CSV %s", name, c.isPartial, &table, &text)
	}
	if shareColumn != "" && math.Abs(must(strconv.ParseFloat(records[1][slices.Index(records[0], shareColumn)], 64))-c.share) > maxShareError {
		t.Errorf("%s covers %g, and has the CSV %s", name, c.share, &text)
	}
}

func TestEveryReportStatesTheSameCoverage(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 0)
		start := time.Now().Truncate(5 * time.Minute).Add(10 * time.Minute)
		end, gap := start.Add(10*time.Minute), traffic.EpochSpan{First: traffic.EpochAt(start) + 25, End: traffic.EpochAt(start) + 37}
		// The edge is the quietest, and steady, so the share of edge-epochs is the lower one.
		host := f.NewHost("lon-1")
		host.ListFlows = func(traffic.Epoch, traffic.Direction) []testcluster.Flow { return listFlows(0, 0)[:1] }
		host.EditTotals = func(epoch traffic.Epoch, totals *meter.Totals) {
			if gap.First <= epoch && epoch < gap.End {
				totals.Missing = traffic.ReasonDeadInput
			}
		}
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "lon"}))
		host.Start()
		time.Sleep(time.Until(end.Add(2 * time.Minute)))

		reader, ctx := f.Admin(), t.Context()
		type report struct {
			shareColumn string
			read        func(parameters url.Values) statedCoverage
		}
		readSeries := func(parameters url.Values) statedCoverage {
			series := must(retryPull(func() (api.Series, error) { return reader.Series(ctx, addParameters(parameters, "step=1m")) }))
			return statedCoverage{series.Partial, series.IsLoadUnknown(), series.ComputeCoveredShare(), display.NewSeries(series)}
		}
		reports := map[string]report{
			"top": {"edge_epoch_share", func(parameters url.Values) statedCoverage {
				answer := must(reader.QueryParameters(ctx, parameters))
				return statedCoverage{answer.Partial, answer.Coverage.IsLoadUnknown, answer.ComputeCoveredShare(), display.NewAnswer(answer, end)}
			}},
			"series": {"", readSeries},
			"changes": {"covered_share", func(parameters url.Values) statedCoverage {
				baseline := "baseline_start=" + start.Add(-time.Minute).UTC().Format(time.RFC3339) + "&baseline_end=" + parameters.Get("start")
				changes := must(reader.FindChanges(ctx, addParameters(parameters, baseline)))
				return statedCoverage{changes.Partial, changes.IsLoadUnknown(), changes.Period.ConvertToAnswer().ComputeCoveredShare(), display.NewChanges(changes, end)}
			}},
			"percentile": {"covered_share", func(parameters url.Values) statedCoverage {
				percentiles := must(reader.ComputePercentiles(ctx, parameters))
				return statedCoverage{percentiles.Partial, percentiles.IsLoadUnknown, percentiles.CoveredShare, display.NewPercentiles(percentiles, end)}
			}},
			"export by steps": {"", func(parameters url.Values) (stated statedCoverage) {
				var sum stepexport.Coverage
				for _, step := range must(f.exportSteps(reader, parameters.Encode()+"&step=5m")) {
					sum.AddStep(step)
					stated = statedCoverage{stated.isPartial || step.Partial, stated.isLoadUnknown || step.IsLoadUnknown, sum.ComputeCoveredShare(), nil}
				}
				return stated
			}},
		}
		for scope, expectedShare := range map[string]float64{"": 1 - 12.0/300, "&region=lon": 1 - 12.0/60, "&region=lon,fra": 1 - 12.0/180, "&region=fra": 1} {
			check := func(name, shareColumn string, actual statedCoverage) {
				if actual.isPartial != (expectedShare < 1) || actual.isLoadUnknown || math.Abs(actual.share-expectedShare) > maxShareError {
					t.Errorf("%s has %+v, expected the share %g", name+scope, actual, expectedShare)
				}
				if actual.document != nil {
					actual.checkFormats(t, name+scope, shareColumn)
				}
			}
			period := must(url.ParseQuery("measure=packets" + scope + formatPeriod(start, end)))
			// These are read from history, from the totals of edges, from sample rows, and by default from a pull.
			for _, source := range []string{"dimension=customer&key=acme", "dimension=interface&key=eth0", "dimension=ttl&key=64&source=rows", "dimension=src_port&key=123"} {
				for name, report := range reports {
					time.Sleep(time.Second) // The coordinator limits the rate of pulls.
					check(name+" "+source, report.shareColumn, report.read(addParameters(period, source)))
				}
			}
			bill := must(reader.ExportCounts(ctx, period))
			check("export", "edge_epoch_share", statedCoverage{bill.Partial, bill.Coverage.IsLoadUnknown, bill.ComputeCoveredShare(), display.NewAnswer(bill, end)})
			if !strings.Contains(scope, ",") {
				all := must(reader.ComputeAllPercentiles(ctx, period))
				check("all percentiles", "covered_share", statedCoverage{all.Partial, all.IsLoadUnknown, all.CoveredShare, display.NewPercentiles(all, end)})
			}
		}
	})
}
