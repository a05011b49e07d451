package planning

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestStalledPlannerRetainsNewestSummaryOfEachEdge(t *testing.T) {
	service := NewService(Dependencies{}, nil, nil, prometheus.NewRegistry())
	for _, epoch := range []traffic.Epoch{5, 7, 6} {
		for _, edge := range []traffic.EdgeID{1, 2} {
			var live summary.Summary
			live.Edge = edge
			live.Epoch = epoch
			service.ObserveSummary(&live)
		}
	}
	if len(service.summaries) != 2 || service.summaries[1].Epoch != 7 {
		t.Errorf("the inbox is %v, expected epoch 7 of each of 2 edges", service.summaries)
	}
}
