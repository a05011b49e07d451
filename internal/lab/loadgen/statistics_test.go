package loadgen

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
)

func TestPercentilesUseNearestRankAndCountFailures(t *testing.T) {
	var collected latencies
	for seconds := 200; seconds > 0; seconds-- {
		collected.add(float64(seconds), seconds != 200)
	}
	expected := Percentiles{Count: 200, FailureCount: 1, P50Seconds: 100, P99Seconds: 198, MaxSeconds: 200}
	if actual := collected.summarize(); actual != expected {
		t.Errorf("summarize() = %+v, expected %+v", actual, expected)
	}
}

func TestMetricsSumEachMachineAndOmitCoordinatorsThatRestartedOrDidNotAnswer(t *testing.T) {
	scrape := func(startTime, receivedBytes, cpuSeconds float64) metricValues {
		return metricValues{startTimeMetric: startTime, receivedBytesMetric: receivedBytes, cpuSecondsMetric: cpuSeconds}
	}
	var actual LiveStatistics
	actual.addMetrics(
		map[target]metricValues{{"a", "0"}: scrape(1, 100, 5), {"a", "1"}: scrape(1, 0, 1), {"b", "0"}: scrape(1, 10, 1), {"c", "0"}: scrape(1, 900, 9)},
		map[target]metricValues{{"a", "0"}: scrape(1, 400, 7), {"a", "1"}: scrape(1, 0, 2), {"b", "0"}: scrape(1, 15, 2), {"c", "0"}: scrape(2, 3, 1), {"d", "0"}: scrape(1, 50, 50)})
	if expected := (LiveStatistics{WireBytes: 305, CoordinatorCPUSeconds: 3, UnscrapedCount: 2}); actual != expected {
		t.Errorf("statistics %+v, expected %+v", actual, expected)
	}
}

func TestHistoryBytesNeedEveryShardThatHasEdges(t *testing.T) {
	members := []api.CoordinatorStatus{{Name: "a.1", Machine: "a"}, {Name: "b.1", Machine: "b"}}
	control := api.ShardStatus{Coordinators: members}
	leaderless := api.ShardStatus{Coordinators: members, EdgeCount: 5}
	described := api.ShardStatus{Coordinators: members, EdgeCount: 5, History: &api.HistoryStatus{BytesAfter30Days: 100, CoarseningFactor: 2}}
	var report CheckReport
	report.recordHistory([]api.ShardStatus{control, described, described})
	report.recordHistory([]api.ShardStatus{control, described, leaderless})
	if report.HistoryBytes != 200 || report.HistoryCoarsening != 2 {
		t.Errorf("%d bytes at a coarsening of %d, expected 200 at 2", report.HistoryBytes, report.HistoryCoarsening)
	}
}
