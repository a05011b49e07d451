package reads

import (
	"maps"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestPullFollowsAnEdgeFromRegionToRegion(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, time.Minute)
		start := time.Now().Truncate(time.Minute)
		for _, region := range []string{"lon", "fra"} {
			must(f.Admin().UpdateEdges(t.Context(), []api.EdgeUpdate{{Name: "fra-2", Region: region}}))
			time.Sleep(time.Minute)
		}
		period := formatPeriod(start, start.Add(2*time.Minute))
		// The tables of the regions divide the edge too. The customer has the two addresses.
		for _, grouping := range []string{"region", "label.continent"} {
			expected := map[string]float64{}
			for _, result := range must(f.query("dimension=" + grouping + "&customer=acme" + period)).Results {
				expected[result.Key] = result.Estimate
			}
			for _, text := range []string{"&dst_addr=192.0.2.0/31", "&dst_addr=192.0.2.0/31&interface=eth0,eth1"} {
				parameters := must(url.ParseQuery("pull=true&dimension=" + grouping + text + period))
				answer, actual := must(f.query(parameters.Encode())), map[string]float64{}
				for _, result := range answer.Results {
					actual[result.Key] = result.Estimate
				}
				if answer.Partial || len(expected) < 3 || !maps.Equal(actual, expected) {
					t.Errorf("%s has %v and lacks %v, expected %v", parameters.Encode(), actual, answer.Coverage.Missing, expected)
				}
				parameters["key"] = slices.Collect(maps.Keys(expected))
				parameters.Set("step", "1m")
				series, sums := must(retryPull(func() (api.Series, error) { return f.Admin().Series(t.Context(), parameters) })), map[string]float64{}
				for _, point := range series.Points {
					for _, result := range point.Results {
						sums[result.Key] += result.Estimate
					}
				}
				if series.Partial || !maps.Equal(sums, expected) {
					t.Errorf("the series of %s sums to %v, and partial is %t; expected %v", parameters.Encode(), sums, series.Partial, expected)
				}
			}
		}
	})
}

func TestTotalsFollowAnEdgeFromRegionToRegion(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := &fleet{t: t, Cluster: testcluster.Start(t, testcluster.Options{MemberCount: 1, Retention: 5 * time.Minute})}
		host := f.startHost("fra-1", api.NewEdge{Region: "fra"}, func(epoch traffic.Epoch) []testcluster.Flow { return listFlows(0, epoch) })
		start := time.Now().Truncate(time.Minute).Add(time.Minute)
		time.Sleep(time.Until(start.Add(85 * time.Second)))
		must(f.Admin().UpdateEdges(t.Context(), []api.EdgeUpdate{{Name: "fra-1", Region: "lon"}}))
		changeEpoch := traffic.EpochAt(time.Now()) + 1
		time.Sleep(time.Until(start.Add(3*time.Minute + 5*time.Second)))
		host.Stop()
		time.Sleep(time.Until(start.Add(4*time.Minute + 5*time.Second)))
		check := func(end, fraEnd, lonStart time.Time, missingCount int) {
			t.Helper()
			sum := func(start, end time.Time) float64 {
				return sumTruth(url.Values{"dimension": {"edge"}}, start, end)["fra-1"]
			}
			expected := map[string]float64{"fra-1+fra": sum(start, fraEnd), "fra-1+lon": sum(lonStart, start.Add(3*time.Minute))}
			answer, actual := must(f.query("dimension=edge%2Bregion"+formatPeriod(start, end))), map[string]float64{}
			for _, result := range answer.Results {
				actual[result.Key] = result.Estimate
			}
			if c := answer.Coverage; !maps.Equal(actual, expected) || c.ExpectedEdgeEpochCount-c.CoveredEdgeEpochCount != missingCount || answer.Partial != (missingCount > 0) {
				t.Errorf("the totals are %v with %+v, expected %v and %d missing epochs", actual, c, expected, missingCount)
			}
			if actual := must(f.query("dimension=edge&region=fra" + formatPeriod(start, end))).Results[0].Estimate; actual != expected["fra-1+fra"] {
				t.Errorf("the total in fra is %g, expected %g", actual, expected["fra-1+fra"])
			}
		}
		check(start.Add(3*time.Minute), changeEpoch.Start(), changeEpoch.Start(), 0)
		check(start.Add(4*time.Minute), changeEpoch.Start(), changeEpoch.Start(), 6)
		// History now has only the minute of the change.
		time.Sleep(10 * time.Minute)
		check(start.Add(3*time.Minute), changeEpoch.Start(), changeEpoch.Start(), 0)
		check(start.Add(4*time.Minute), changeEpoch.Start(), changeEpoch.Start(), 6)
	})
}

// The edge is stopped for two epochs before its change, and delivers those around the change after their retention.
func TestTotalsOfEachStoredPeriodAreDividedAtAChangeOfRegion(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := &fleet{t: t, Cluster: testcluster.Start(t, testcluster.Options{MemberCount: 1, Retention: time.Minute, EditConfig: func(config *coordinator.Config) {
			config.ReportRetentionDays = 3
		}})}
		host := f.startHost("fra-1", api.NewEdge{Region: "fra"}, func(epoch traffic.Epoch) []testcluster.Flow { return listFlows(0, epoch) })
		hour := time.Now().Truncate(time.Hour)
		time.Sleep(time.Until(hour.Add(5*time.Minute + 25*time.Second)))
		host.Stop()
		time.Sleep(traffic.EpochDuration)
		host.Start()
		time.Sleep(traffic.EpochDuration)
		host.SetCutOff(true)
		time.Sleep(time.Until(hour.Add(6*time.Minute + 25*time.Second)))
		must(f.Admin().UpdateEdges(t.Context(), []api.EdgeUpdate{{Name: "fra-1", Region: "lon"}}))
		change := traffic.EpochAt(time.Now()).End()
		time.Sleep(4 * time.Minute)
		host.SetCutOff(false)
		end := hour.Add(15 * time.Minute)
		time.Sleep(time.Until(end.Add(2 * time.Second)))
		host.Stop()
		testkit.RequireNoError(t, f.Admin().CorrectDates(t.Context(), []string{"fra-1"}, url.Values{"as_of": {end.UTC().Format(time.RFC3339)}}))
		check := func(level string) {
			answer := must(f.query("dimension=edge%2Binterface&region=lon" + formatPeriod(hour, hour.Add(time.Hour))))
			expected := sumTruth(url.Values{"dimension": {"edge+interface"}, "edge": {"fra-1"}}, change, end)
			if answer.Partial || len(answer.Results) != 2 || slices.ContainsFunc(answer.Results, func(r query.Result) bool { return r.Estimate != expected[r.Key] }) {
				t.Errorf("from %s, lon has %+v with %+v, expected all of %v", level, answer.Results, answer.Coverage, expected)
			}
			answer = must(f.query("dimension=edge&region=fra" + formatPeriod(hour, hour.Add(time.Hour))))
			if c := answer.Coverage; c.ExpectedEdgeEpochCount-c.CoveredEdgeEpochCount != 2 {
				t.Errorf("from %s, fra has the coverage %+v, expected 2 missing epochs", level, c)
			}
		}
		time.Sleep(15 * time.Minute)
		check("minutes")
		for _, level := range []string{"five-minute periods", "hours"} {
			f.StopShard(0)
			time.Sleep(54 * time.Hour)
			f.StartShard(0)
			time.Sleep(5 * time.Minute)
			check(level)
		}
	})
}
