package labels

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func indexResults(percentiles *report.Percentiles) map[string]report.PercentileResult {
	results := map[string]report.PercentileResult{}
	for _, result := range percentiles.Results {
		results[result.Key] = result
	}
	return results
}

func TestPercentilesOfAllCustomersEqualThoseOfEach(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 11*time.Minute)
		// The first step is short, and the edge of the second shard is missing in the last.
		for _, isPartial := range []bool{false, true} {
			for _, node := range f.ListNodes() {
				for _, text := range []string{"measure=bytes", "direction=egress&percentile=50", "region=sin"} {
					parameters := must(url.ParseQuery(text + "&start=1d"))
					all := must(node.Client.ComputeAllPercentiles(t.Context(), parameters))
					parameters["key"] = []string{"acme", "none"}
					each := must(node.Client.ComputePercentiles(t.Context(), parameters))
					if !maps.Equal(indexResults(all), indexResults(each)) || all.Partial != isPartial || all.GapCount != each.GapCount || all.CoveredIDs != each.CoveredIDs {
						t.Errorf("%s: the percentiles of all are %+v, expected %+v and partial: %t", text, all, each, isPartial)
					}
				}
			}
			if !isPartial {
				f.hosts[3].Stop()
				time.Sleep(5 * time.Minute)
			}
		}
	})
}

func TestPercentilesStateTheirScopeAndTheTimeThatHasNotEnded(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 11*time.Minute)
		parameters := url.Values{"start": {"1d"}, "end": {time.Now().Add(24 * time.Hour).UTC().Format(time.RFC3339)}}
		all, total := must(f.Admin().ComputeAllPercentiles(t.Context(), parameters)), must(f.Admin().ComputePercentiles(t.Context(), parameters))
		if !slices.Equal(all.Uncovered, total.Uncovered) || total.Uncovered[len(total.Uncovered)-1].Reason != query.PeriodNotEnded {
			t.Errorf("all customers have the uncovered time %v, expected %v, which has not ended", all.Uncovered, total.Uncovered)
		}
		link := must(f.Admin().ComputePercentiles(t.Context(), must(url.ParseQuery("start=1d&edge=fra-1&interface=eth0&label=provider=lumen"))))
		for _, format := range []display.Format{display.Table, display.CSV} {
			var output strings.Builder
			printer := display.Printer{Output: &output, Format: format}
			testkit.RequireNoError(t, printer.Print(display.NewPercentiles(link, time.Now())))
			if expected := "edge fra-1, provider=lumen, interface eth0"; !strings.Contains(output.String(), expected) {
				t.Errorf("the percentile is %s, expected the scope %q", &output, expected)
			}
		}
	})
}

func TestPercentileOfASampledLinkHasTheBoundsOfItsPackets(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := &fleet{Cluster: testcluster.Start(t, testcluster.Options{MemberCount: 1}), t: t}
		host := f.NewHost("switch")
		host.ListFlows = func(epoch traffic.Epoch, direction traffic.Direction) []testcluster.Flow {
			return listFlows(0, epoch, direction)
		}
		host.EditTotals = func(_ traffic.Epoch, totals *meter.Totals) {
			totals.IsByteCountEstimated, totals.MaxPacketBytes = true, 65535
		}
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "fra"}))
		host.Start()
		time.Sleep(11 * time.Minute)
		f.setLabels("", "switch", "eth0", "provider", "lumen")
		for _, scope := range []string{"edge=switch&interface=eth0", "label=provider=lumen"} {
			result := must(f.Admin().ComputePercentiles(t.Context(), must(url.ParseQuery("start=5m&measure=bytes&"+scope)))).Results[0]
			if result.IsBelowResolution || result.Key != "" || result.Lower == result.Upper || result.Lower < 0.9*result.Estimate {
				t.Errorf("%s has %+v, expected a resolved estimate within 10%%", scope, result)
			}
		}
	})
}

func TestPercentilesOfAllCustomersMarkADroppedOne(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 6*time.Minute)
		must(f.Admin().ChangeCustomers(t.Context(), []byte("192.0.2.2/31,globex\n"), api.CustomerMapOptions{IsConfirmed: true}))
		time.Sleep(10 * time.Minute)
		all := must(f.Admin().ComputeAllPercentiles(t.Context(), url.Values{"start": {"1d"}}))
		if results := indexResults(all); !all.Partial || !results["acme"].IsDropped || results["acme"].Lower == 0 || results["globex"].IsDropped || results["globex"].Lower == 0 {
			t.Errorf("the percentiles are %+v, expected a partial answer in which only acme is dropped", all)
		}
		parameters := url.Values{"start": {"4m"}, "dimension": {"customer"}}
		all = must(f.Admin().ComputeAllPercentiles(t.Context(), url.Values{"start": parameters["start"]}))
		// The customers of the first map are those of sumTruth, and globex has what had none.
		truth, _ := sumTruth(parameters, all.Start, all.End)
		results := indexResults(all)
		if names := slices.Sorted(maps.Keys(results)); all.Partial || !slices.Equal(names, []string{"globex", "none"}) || results["globex"].Lower != truth["none"] || results["globex"].Upper != truth["none"] {
			t.Errorf("after the drop, the percentiles are %+v, expected exactly %g for globex, and no acme", all, truth["none"])
		}
	})
}

func TestPercentileOfAKeyHasNoGapOfAnotherKeysEdge(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, time.Minute)
		f.hosts[3].Stop()
		time.Sleep(10 * time.Minute)
		for text, isPartial := range map[string]bool{
			"dimension=edge+interface&key=fra-1%2Beth1": false, "dimension=region&key=fra&key=ams": false, "dimension=label.provider&key=lumen": false,
			"dimension=label.continent&key=europe&key=asia": true, "dimension=edge&key=sin-1": true,
		} {
			parameters := must(url.ParseQuery(text + "&start=6m"))
			answer := must(f.Admin().ComputePercentiles(t.Context(), parameters))
			truth, _ := sumTruth(parameters, answer.Results[0].At, answer.Results[0].At.Add(5*time.Minute))
			if result := answer.Results[0]; answer.Partial != isPartial || !isPartial && (result.Lower != truth[result.Key] || result.Upper != truth[result.Key]) {
				t.Errorf("%s: the percentile is %+v, expected %v and partial: %t", text, answer, truth, isPartial)
			}
		}
	})
}

// The three requests are those of the commands in docs/labels.md. Their month begins before the cluster's first edge.
func TestAMonthsQuestionsHoldKnownTraffic(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 17*time.Minute)
		for _, node := range f.ListNodes() {
			f.checkAnswer(node.Client, "dimension=src_asn&measure=bytes&label=provider=lumen&start=30d", false)
			f.checkAnswer(node.Client, "dimension=label.continent&customer=acme&direction=egress&measure=bytes&start=30d", false)
			parameters := must(url.ParseQuery("edge=fra-1&interface=eth1&measure=bytes&start=30d"))
			answer := must(node.Client.ComputePercentiles(t.Context(), parameters))
			// Of fewer than 20 steps, it is the largest. The cluster's first step has the mean rate of its part.
			firstStart := answer.Uncovered[0].End
			var expected float64
			for end := answer.Start.Add(5 * time.Minute); !end.After(answer.End); end = end.Add(5 * time.Minute) {
				start := slices.MaxFunc([]time.Time{firstStart, end.Add(-5 * time.Minute)}, time.Time.Compare)
				counts, _ := sumTruth(parameters, start, end)
				expected = max(expected, counts[""]*300/end.Sub(start).Seconds())
			}
			if result := answer.Results[0]; answer.Partial || expected < result.Lower || expected > result.Upper || result.Upper-result.Lower > 1 {
				t.Errorf("the percentile is %+v, expected exactly %g", answer, expected)
			}
		}
	})
}

// A batch is sized by the requested steps, so 3,000 days divide 300 customers into four.
func TestPercentilesOfAllCustomersSpanSeveralBatches(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 0)
		csv := []byte("192.0.2.0/31,acme\n")
		for index := range 298 {
			csv = fmt.Appendf(csv, "10.%d.%d.0/24,filler-%d\n", index/256, index%256, index)
		}
		must(f.Admin().SetCustomers(t.Context(), append(csv, "192.0.2.2/31,globex\n"...)))
		time.Sleep(6 * time.Minute)
		all := indexResults(must(f.Admin().ComputeAllPercentiles(t.Context(), url.Values{"start": {"3000d"}})))
		each := indexResults(must(f.Admin().ComputePercentiles(t.Context(), url.Values{"start": {"1d"}, "key": {"acme", "globex", "filler-150"}})))
		for name, expected := range each {
			if len(all) != 301 || all[name] != expected || (expected.Lower == 0) != (name == "filler-150") {
				t.Errorf("%s has %+v among %d results, expected %+v among 301", name, all[name], len(all), expected)
			}
		}
	})
}
