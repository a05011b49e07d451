package reads

import (
	"maps"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testcluster"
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
