package reads

import (
	"context"
	"errors"
	"math"
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/api/stepexport"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func formatPeriod(start, end time.Time) string {
	return "&start=" + start.UTC().Format(time.RFC3339) + "&end=" + end.UTC().Format(time.RFC3339)
}

func (f *fleet) exportSteps(reader *client.Client, text string) (steps []*stepexport.Step, err error) {
	err = reader.ExportSteps(f.t.Context(), must(url.ParseQuery(text)), nil, func(step *stepexport.Step, _ []byte) error {
		steps = append(steps, step)
		return nil
	})
	return steps, err
}

func TestBillAtItsStatedEndIsWholeOrPartial(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 18*time.Minute)
		start := time.Now().Truncate(time.Minute).Add(-16 * time.Minute)
		for _, filter := range []string{"", "&label=role=cache"} {
			// A client's clock can be ahead.
			for _, delay := range []time.Duration{-time.Second, 0, 4 * time.Second, 25 * time.Second} {
				end := time.Now().Truncate(time.Minute).Add(2 * time.Minute)
				time.Sleep(time.Until(end.Add(delay)))
				parameters := must(url.ParseQuery("measure=packets" + filter + formatPeriod(start, end)))
				answer, err := f.Admin().ExportCounts(t.Context(), parameters)
				testkit.RequireNoError(t, err)
				expected := sumTruth(addParameters(parameters, "dimension=customer"), start, end)
				if mayBePartial := filter != "" && delay < 20*time.Second; !answer.End.Equal(end) || answer.Partial && !mayBePartial {
					t.Errorf("%s after the end, the bill of %q ends at %s, and partial is %t; expected %s", delay, filter, answer.End, answer.Partial, end)
				}
				for _, result := range answer.Results {
					if count := expected[result.Key]; !answer.Partial && (count < result.Lower || count > result.Upper) {
						t.Errorf("%s after the end, the bill of %q has %+v, expected %g", delay, filter, result, count)
					}
				}
			}
		}
		for _, compute := range []func(context.Context, url.Values) (*report.Percentiles, error){f.Admin().ComputePercentiles, f.Admin().ComputeAllPercentiles} {
			end := time.Now().Truncate(5 * time.Minute).Add(5 * time.Minute)
			time.Sleep(time.Until(end))
			if answer := must(compute(t.Context(), must(url.ParseQuery(formatPeriod(end.Add(-10*time.Minute), end))))); answer.StepCount != 2 || answer.Partial {
				t.Errorf("at their end, the percentiles are %+v, expected two complete steps", answer)
			}
		}
	})
}

func TestBillUntilTheCurrentTimeEndsWithTheLastWholeEpoch(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 18*time.Minute)
		start := time.Now().Truncate(time.Minute).Add(-16 * time.Minute)
		for _, filter := range []string{"", "&label=role=cache"} {
			for _, offset := range []time.Duration{time.Second, 9 * time.Second} {
				boundary := traffic.EpochAt(time.Now()).End()
				time.Sleep(time.Until(boundary.Add(offset)))
				answer, err := f.Admin().ExportCounts(t.Context(), must(url.ParseQuery("measure=packets"+filter+formatPeriod(start, time.Now()))))
				if err != nil || !answer.End.Equal(boundary) || answer.Partial && filter == "" || len(answer.Uncovered) != 1 || answer.Uncovered[0].Reason != query.PeriodNotEnded {
					t.Errorf("%s into an epoch, the bill of %q is %+v with the error %v; expected the end %s, and the rest as not ended", offset, filter, answer, err, boundary)
				}
			}
		}
	})
}

func TestStepsSumToTheCoverageOfTheirSeries(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, time.Minute)
		surgeEpoch := traffic.EpochAt(time.Now()) + 12
		host := f.startHost("lon-1", api.NewEdge{Region: "lon"}, func(epoch traffic.Epoch) []testcluster.Flow {
			flows := listFlows(0, epoch)
			if epoch >= surgeEpoch {
				flows[0].Packets, flows[0].Bytes = 1000*flows[0].Packets, 1000*flows[0].Bytes
			}
			return flows
		})
		time.Sleep(time.Until(surgeEpoch.End().Add(2 * time.Second)))
		host.Stop()
		time.Sleep(time.Minute)
		text := "dimension=customer&key=acme&measure=packets&step=10s" + formatPeriod((surgeEpoch-9).Start(), (surgeEpoch+1).End())
		var sum stepexport.Coverage
		for _, step := range must(f.exportSteps(f.Admin(), text)) {
			sum.AddStep(step)
		}
		series := must(f.Admin().Series(t.Context(), must(url.ParseQuery(text))))
		if actual, expected := sum.ComputeCoveredShare(), series.ComputeCoveredShare(); math.Abs(actual-expected) > 1e-9 || expected > 0.8 {
			t.Errorf("the steps cover %g, and the series %g; expected one share below 0.8", actual, expected)
		}
	})
}

// The pulled source retains 15 minutes, so a time expires sooner than in history or in the sample rows.
func TestRangeWhoseEdgesHaveExpiredIsNoEmptyScope(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 0)
		start := time.Now()
		host := f.startHost("lon-1", api.NewEdge{Region: "lon"}, func(epoch traffic.Epoch) []testcluster.Flow { return listFlows(0, epoch) })
		time.Sleep(time.Minute)
		testkit.RequireNoError(t, f.Admin().RemoveEdges(t.Context(), []string{"lon-1"}))
		host.Stop()
		time.Sleep(18 * time.Minute)
		f.startHost("lon-2", api.NewEdge{Region: "lon"}, func(epoch traffic.Epoch) []testcluster.Flow { return listFlows(0, epoch) })
		boundary := time.Now().Truncate(traffic.EpochDuration)
		time.Sleep(2 * time.Minute)
		if _, err := f.query("dimension=ttl&region=lon&pull=true" + formatPeriod(start, boundary)); !errors.Is(err, query.ErrNotFound) {
			t.Errorf("the range returned %v, expected the error of an expired time", err)
		}
		// The cluster starts at midnight, so the first step has the expired edge, and the second the new one.
		steps, err := f.exportSteps(f.Admin(), "dimension=ttl&region=lon&pull=true&step=10m"+formatPeriod(start.Truncate(10*time.Minute), boundary.Add(time.Minute)))
		if err != nil || len(steps) < 2 || steps[0].Start.After(start) || !steps[0].Partial || !steps[0].Uncovered.HasExpired() {
			t.Errorf("the export has the steps %+v and the error %v, expected a first one that has expired", steps, err)
		}
	})
}

func TestExportByStepsNeedsOnlyItsOwnSource(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		editProvision func(*provision.Options)
		text          string
	}{
		"count sketch": {func(options *provision.Options) { options.Sketch = traffic.SketchCount }, "dimension=src_port&source=rows"},
		"no pairs": {func(options *provision.Options) {
			options.Dimensions = []traffic.Dimension{traffic.SrcPrefix, traffic.Customer, traffic.DstPort}
		}, "dimension=customer"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.Run(t, func(t *testing.T) {
				f := &fleet{t: t, Cluster: testcluster.Start(t, testcluster.Options{ShardCount: 2, MemberCount: 1, Retention: time.Minute, EditProvision: test.editProvision})}
				must(f.Admin().SetCustomers(t.Context(), []byte("192.0.2.0/31,acme\n")))
				f.startHost("fra-1", api.NewEdge{Region: "fra"}, func(epoch traffic.Epoch) []testcluster.Flow { return listFlows(0, epoch) })
				start := time.Now().Truncate(time.Minute).Add(2 * time.Minute)
				time.Sleep(7 * time.Minute)
				for _, reader := range []*client.Client{f.Admin(), f.createCustomerClient()} {
					steps, err := f.exportSteps(reader, test.text+"&step=1m"+formatPeriod(start, start.Add(2*time.Minute)))
					if err != nil || len(steps) != 2 || steps[0].Partial || len(steps[0].Results) == 0 {
						t.Errorf("the export has the steps %+v and the error %v, expected two complete ones", steps, err)
					}
				}
			})
		})
	}
}

// The host is expected in the last epoch, and its shard has declared that epoch ready without it.
func TestBillAtItsStatedEndIsAnsweredByEveryMemberAfterAJoin(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{MemberCount: 3})
		enrolled := c.NewHost("ams-1")
		testkit.RequireNoError(t, enrolled.Enroll(api.NewEdge{Region: "ams"}))
		enrolled.Start()
		testkit.RequireNoError(t, c.CreateJoinToken("pool", "ams", time.Hour))
		end := time.Now().Truncate(time.Minute).Add(3 * time.Minute)
		time.Sleep(time.Until(end.Add(300 * time.Millisecond)))
		joining := c.NewHost("ams-2")
		joining.UseJoinToken("pool")
		joining.ClockOffset = -time.Minute
		joining.Start()
		time.Sleep(100 * time.Millisecond)
		for _, n := range c.ListNodes() {
			answer, err := n.Client.ExportCounts(t.Context(), must(url.ParseQuery("measure=packets"+formatPeriod(end.Add(-time.Minute), end))))
			if err != nil || !answer.End.Equal(end) || answer.Coverage.ExpectedCount != 2 {
				t.Errorf("on %s the bill is %+v with the error %v, expected two edges and the end %s", n.Config.Name, answer, err, end)
			}
		}
	})
}
