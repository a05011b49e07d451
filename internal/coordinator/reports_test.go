package coordinator_test

import (
	"errors"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestReportsSumTheShards(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		// Each epoch of the first five minutes has 11 packets, and each of the next five has 31.
		const stepEpochCount, endEpoch = 30, firstEpoch + 60
		c.endEpoch(endEpoch-1, midEpoch)
		for shard, edge := range edges {
			stream := edge.connect(shard)
			for epoch := firstEpoch; epoch < endEpoch; epoch++ {
				packetCount := 1
				if shard == 0 {
					packetCount = 10 + 20*int((epoch-firstEpoch)/stepEpochCount)
				}
				stream.backfill(edge.seal(epoch, packetCount), accepted)
			}
		}
		testkit.WaitUntil(t, func() error {
			percentiles, err := c.nodes[1].client.ComputePercentiles(t.Context(), url.Values{"start": {"10m"}, "percentile": {"50"}})
			expected := report.PercentileResult{Bounded: report.Bounded{Estimate: 330, Lower: 330, Upper: 330}, At: firstEpoch.Start()}
			if err == nil && (percentiles.Results[0] != expected || percentiles.StepCount != 2 || percentiles.Partial) {
				return fmt.Errorf("the median is %+v, expected %+v", percentiles, expected)
			}
			return err
		})

		// The baseline is 2 minutes long, and is scaled to the period's 5.
		changes := must(c.nodes[1].client.FindChanges(t.Context(), url.Values{
			"dimension": {traffic.DstPort.String()}, "start": {"5m"}, "baseline_start": {"9m"}, "baseline_end": {"7m"},
		}))
		expected := report.Bounded{Estimate: 600, Lower: 600, Upper: 600}
		if len(changes.Results) != 1 || changes.Results[0].Bounded != expected || changes.Results[0].Trend != report.TrendRose || changes.Partial {
			t.Errorf("the changes are %+v, expected a rise of %+v", changes, expected)
		}
		for _, shard := range must(c.nodes[0].client.Status(t.Context())).Shards {
			if actual, expected := shard.Coordinators[0].APIURL, c.nodes[shard.Shard].config.APIURL(); actual != expected {
				t.Errorf("shard %d has the API URL %q, expected %q", shard.Shard, actual, expected)
			}
		}
	})
}

func TestEveryAnswerNamesItsCoveredEdges(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		// The second edge lacks the last epoch of the second five minutes.
		const endEpoch = firstEpoch + 60
		c.endEpoch(endEpoch-1, midEpoch)
		for shard, edge := range edges {
			stream := edge.connect(shard)
			for epoch := firstEpoch; epoch < endEpoch-traffic.Epoch(shard); epoch++ {
				stream.backfill(edge.seal(epoch, 1), accepted)
			}
		}
		client := c.nodes[1].client
		for end, expected := range map[traffic.Epoch]string{firstEpoch + 30: "1-2", endEpoch: "1"} {
			period := url.Values{"start": {firstEpoch.Start().Format(time.RFC3339)}, "end": {end.Start().Format(time.RFC3339)}}
			testkit.WaitUntil(t, func() error {
				series, seriesErr := client.Series(t.Context(), url.Values{"dimension": {"customer"}, "start": period["start"], "end": period["end"]})
				percentiles, percentilesErr := client.ComputePercentiles(t.Context(), period)
				if err := errors.Join(seriesErr, percentilesErr); err != nil {
					return err
				}
				if series.CoveredIDs != expected || percentiles.CoveredIDs != expected {
					return fmt.Errorf("until epoch %d, the series covers %q and the percentile %q, expected %q", end, series.CoveredIDs, percentiles.CoveredIDs, expected)
				}
				return nil
			})
		}
		answer := must(client.Query(t.Context(), query.Request{Epoch: new(endEpoch - 1), Dimension: traffic.DstPort, Keys: []string{"443"}, SplitByRegion: true}))
		if regions := answer.Regions; len(regions) != 2 || regions[0].CoveredIDs != "" || regions[1].CoveredIDs != "1" {
			t.Errorf("the regions are %+v, expected no edge in ams and edge 1 in fra", regions)
		}
	})
}
