package coordinator_test

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestHistoryOutlivesSummariesAcrossShardsAndFailover(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 3, 1)
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		const epochCount, gapEpoch = 8, firstEpoch + 6
		for epoch := firstEpoch; epoch < firstEpoch+epochCount; epoch++ {
			c.endEpoch(epoch, midEpoch)
			edges[0].connect(0).submit(edges[0].seal(epoch, 10), accepted)
			if epoch != gapEpoch {
				edges[1].connect(1).submit(edges[1].seal(epoch, 1), accepted)
			}
		}
		start, end := firstEpoch.Start(), (firstEpoch + epochCount).Start()
		expectRange := func(node *testNode, expectedCount float64, expectedMissing ...query.Gap) {
			t.Helper()
			testkit.WaitUntil(t, func() error {
				answer, err := node.client.Query(t.Context(), query.Request{Start: start, End: end, Dimension: traffic.DstPort})
				if err == nil && (answer.Results[0].Lower != expectedCount || fmt.Sprint(answer.Coverage.Missing) != fmt.Sprint(expectedMissing)) {
					return fmt.Errorf("the range has %+v and missing %v, expected %g", answer.Results, answer.Coverage.Missing, expectedCount)
				}
				return err
			})
		}
		expectRange(c.nodes[3], 87, query.Gap{Edge: "ams-1", Reason: traffic.ReasonNoSummary, EpochCount: 1})

		const lastEpoch = firstEpoch + epochCount - 1
		for _, test := range []struct {
			first          traffic.Epoch
			step, expected string
		}{
			{gapEpoch - 1, "10s", "10s: 11 false 2/2; 10 true 1/2; 11 false 2/2; "},
			{firstEpoch - 2, "10s", "10s: 11 false 2/2; 11 false 2/2; 10 true 1/2; 11 false 2/2; not_enrolled -2-0; expired 0-4; "},
			// The default step is the shortest that is retained throughout.
			{firstEpoch, "", "1m0s: 66 false 12/12; 21 true 3/4; "},
		} {
			if actual := c.nodes[0].describeSeries(test.first, lastEpoch, url.Values{"step": {test.step}}); actual != test.expected {
				t.Errorf("the series is %q, expected %q", actual, test.expected)
			}
		}
		if answer := c.nodes[0].queryRange(firstEpoch-100, lastEpoch+5, query.Request{}); describePeriods(answer.Uncovered) != "not_enrolled -100-0; not_ended 8-13; " ||
			answer.Coverage.EdgeEpochShare != 15.0/16 {
			t.Errorf("a range beyond both ends of history is %+v, expected both named and 15 of 16 edge-epochs", answer)
		}

		edges[1].connect(1).backfill(edges[1].seal(gapEpoch, 1), accepted)
		testkit.WaitUntil(t, func() error {
			if _, err := c.nodes[0].queryPort(firstEpoch); !errors.Is(err, query.ErrNotFound) {
				return fmt.Errorf("the query of the first epoch returned %w, expected ErrNotFound", err)
			}
			return nil
		})
		c.findLeader(0).stop()
		for _, node := range c.listRunningNodes() {
			expectRange(node, 88)
		}
	})
}

func TestSeriesOfARegionWhoseEpochsHaveExpiredIsPartial(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 1)
		node := c.nodes[0]
		edges := node.enroll("fra-1", "ams-1")
		const lastEpoch = firstEpoch + 7
		for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
			c.endEpoch(epoch, midEpoch)
			edges[0].connect(0).submit(edges[0].seal(epoch, 10), accepted)
			if epoch == firstEpoch {
				edges[1].connect(0).submit(edges[1].seal(epoch, 1), accepted)
				testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"ams-1"}))
			}
		}
		node.waitUntilExpired(lastEpoch - 4)
		for _, test := range []struct {
			region    string
			first     traffic.Epoch
			isRefused bool
		}{{"ams", firstEpoch, false}, {"ams", firstEpoch + 2, true}, {"misspelled", firstEpoch, true}} {
			series, err := node.client.Series(t.Context(), url.Values{
				"dimension": {"dst_port"}, "region": {test.region}, "step": {"10s"},
				"start": {test.first.Start().Format(time.RFC3339)}, "end": {lastEpoch.End().Format(time.RFC3339)},
			})
			if errors.Is(err, query.ErrBadRequest) != test.isRefused || !test.isRefused && (!series.Partial || !series.Uncovered.HasExpired()) {
				t.Errorf("%+v gives %+v and the error %v", test, series, err)
			}
		}
	})
}

// queryRange counts port 443 in the epochs from first to last.
func (n *testNode) queryRange(first, last traffic.Epoch, request query.Request) *query.Answer {
	request.Start, request.End = first.Start(), last.End()
	request.Dimension = traffic.DstPort
	request.Keys = []string{"443"}
	return must(n.client.Query(n.cluster.t.Context(), request))
}

// describeSeries returns the step, the points and the uncovered periods of port 443.
func (n *testNode) describeSeries(first, last traffic.Epoch, parameters url.Values) string {
	maps.Copy(parameters, url.Values{
		"dimension": {"dst_port"}, "key": {"443"}, "start": {first.Start().Format(time.RFC3339)}, "end": {last.End().Format(time.RFC3339)},
	})
	series := must(n.client.Series(n.cluster.t.Context(), parameters))
	text := fmt.Sprint(time.Duration(series.StepSeconds)*time.Second, ": ")
	for _, point := range series.Points {
		text += fmt.Sprintf("%g %t %d/%d; ", point.Estimate, point.Partial, point.CoveredCount, point.ExpectedCount)
	}
	return text + describePeriods(series.Uncovered)
}

// describePeriods gives times in epochs since firstEpoch.
func describePeriods(periods query.Periods) (text string) {
	for _, period := range periods {
		text += fmt.Sprintf("%s %d-%d; ", period.Reason, traffic.EpochAt(period.Start)-firstEpoch, traffic.EpochAt(period.End)-firstEpoch)
	}
	return text
}

func TestRangeCountsRemovedShardAndRegion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		const lastEpoch = firstEpoch + 3
		for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
			c.endEpoch(epoch, midEpoch)
			edges[0].connect(0).submit(edges[0].seal(epoch, 10), accepted)
			if epoch == firstEpoch {
				edges[1].connect(1).submit(edges[1].seal(epoch, 1), accepted)
				// The edge stays enrolled for the epoch in progress, for which it sends nothing.
				testkit.RequireNoError(t, c.nodes[0].client.RemoveEdges(t.Context(), []string{"ams-1"}))
			}
		}
		for _, node := range c.nodes {
			testkit.WaitUntil(t, func() error {
				answer := node.queryRange(firstEpoch, lastEpoch, query.Request{SplitByRegion: true})
				actual := fmt.Sprint(answer.Results[0].Lower, answer.Coverage.Missing)
				for _, region := range answer.Regions {
					// The region of a shard that has not replied in time has no results.
					actual += " " + region.Region + "="
					for _, result := range region.Results {
						actual += fmt.Sprint(result.Lower)
					}
				}
				if expected := fmt.Sprintf("41 %v ams=1 fra=40", []query.Gap{{Edge: "ams-1", Reason: traffic.ReasonNoSummary, EpochCount: 1}}); actual != expected {
					return fmt.Errorf("%s answers %q, expected %q", node.config.Name, actual, expected)
				}
				return nil
			})
			if actual := node.queryRange(firstEpoch, lastEpoch, query.Request{Region: "ams"}).Results[0]; actual.Lower != 1 {
				t.Errorf("%s counts %+v in the removed region, expected 1", node.config.Name, actual)
			}
			// firstEpoch starts a minute, so one step holds 4 epochs of fra-1 and 2 of ams-1.
			for region, expected := range map[string]string{"": "1m0s: 41 true 5/6; ", "ams": "10s: 1 false 1/1; 0 true 0/1; not_enrolled 2-4; "} {
				step := map[string]string{"": "1m", "ams": "10s"}[region]
				if actual := node.describeSeries(firstEpoch, lastEpoch, url.Values{"region": {region}, "step": {step}}); actual != expected {
					t.Errorf("%s has the series %q for region %q, expected %q", node.config.Name, actual, region, expected)
				}
			}
		}
	})
}

func TestRangeIsAnsweredWhileTheNewestEpochHasOnlyUnreachableEdges(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1", "ams-1")[0]
		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(0).submit(edge.seal(firstEpoch, 10), accepted)
		testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"fra-1"}))
		c.endEpoch(firstEpoch+3, midEpoch)
		// History may have recorded the epoch before its summary.
		testkit.WaitUntil(t, func() error {
			if answer := node.queryRange(firstEpoch, firstEpoch, query.Request{Region: "fra"}); answer.Partial {
				return fmt.Errorf("the answer %+v is partial", answer)
			}
			return nil
		})
		c.nodes[1].stop()
		if answer := node.queryRange(firstEpoch, firstEpoch, query.Request{Region: "fra"}); answer.Partial || answer.Results[0].Lower != 10 {
			t.Errorf("the answer is %+v, expected a complete count of 10", answer)
		}
		if actual, expected := node.describeSeries(firstEpoch, firstEpoch, url.Values{"region": {"fra"}, "step": {"10s"}}), "10s: 10 false 1/1; "; actual != expected {
			t.Errorf("the series is %q, expected %q", actual, expected)
		}
	})
}

// Just after a boundary, leaders defer their history.
func TestRangeEndsInUnrecordedEpoch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		c.endEpoch(firstEpoch, 500*time.Millisecond)
		for number, edge := range edges {
			edge.connect(number).submit(edge.seal(firstEpoch, 10<<number), accepted)
		}
		testkit.WaitUntil(t, func() error {
			_, err := c.nodes[0].client.Query(t.Context(), query.Request{Dimension: traffic.DstPort})
			return err
		})
		if answer := c.nodes[0].queryRange(firstEpoch, firstEpoch, query.Request{}); answer.Partial || answer.Results[0].Lower != 30 {
			t.Errorf("answer is %+v, expected a complete count of 30", answer)
		}
	})
}

func TestRangeIsAnsweredAfterRetentionIsRaised(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 3*traffic.EpochDuration, 1, 1)
		// The first shard has no summaries, so only the other has deleted anything.
		edge := c.nodes[0].enroll("fra-1", "ams-1")[1]
		const lastEpoch = firstEpoch + 47
		c.endEpoch(lastEpoch, midEpoch)
		stream := edge.connect(1)
		for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
			stream.backfill(edge.seal(epoch, 1), accepted)
		}
		testkit.WaitUntil(t, func() error {
			if cutoff := c.nodes[1].readMetric("sketchmon_coordinator_cutoff_epoch"); cutoff < float64(lastEpoch-2) {
				return fmt.Errorf("the cutoff is %.0f", cutoff)
			}
			return nil
		})
		for _, node := range c.nodes {
			node.stop()
			node.config.Retention = time.Hour
			node.start()
		}
		c.waitUntilReady()
		for _, node := range c.nodes {
			if answer := node.queryRange(firstEpoch+1, firstEpoch+2, query.Request{Region: "ams"}); answer.Partial || answer.Results[0].Lower != 6 {
				t.Errorf("%s answers %+v, expected the whole first minute", node.config.Name, answer)
			}
		}
	})
}
