package query

import (
	"math"
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestTargetFollowsTheMeasureAndTheRegionsLabels(t *testing.T) {
	flows := []flow{newFlow("", 1, 1, 200_000), newFlow("", 2, 2, 12_000)}
	engine := newFleet(traffic.SketchKeyed, testEdge{region: "east", weight: 20, flows: flows}, testEdge{region: "west", weight: 20, flows: flows}).buildEngine(t, 1, 1)
	engine.Contract.Fleet.ByteError = 0.04
	engine.Contract.Overrides = []contract.Override{{
		Labels: traffic.Labels{"name": "west"}, Region: contract.TargetOverride{ByteError: new(0.3)}, Edge: contract.TargetOverride{RelativeError: new(0.5)},
	}}
	engine.FindRegionLabels = func(region string) traffic.Labels { return traffic.Labels{"name": region} }
	edges := engine.Shards[0].Roster().ListEdges(aggregate.Scope{})
	for _, test := range []struct {
		request                     Request
		expectedError, floorPackets float64
	}{
		{Request{Measure: traffic.Bytes}, 0.04, 10_000},
		{Request{Measure: traffic.Bytes, Region: "east"}, 0, 0},
		{Request{Measure: traffic.Bytes, Region: "west"}, 0.3, 5000},
		{Request{Region: "west"}, 0.1, 5000},
		{Request{Edge: edges[0].Name}, 0.25, 4240},
		{Request{Edge: edges[1].Name}, 0.5, 4240},
	} {
		test.request.Dimension = traffic.DstPort
		answer := mustQuery(t, engine, test.request)
		test.request.Measure = traffic.Packets
		expected := Target{test.expectedError, test.floorPackets * answer.Total / mustQuery(t, engine, test.request).Total}
		var actual Target
		if answer.Target != nil {
			actual = *answer.Target
		}
		if actual.RelativeError != expected.RelativeError || math.Abs(actual.Floor-expected.Floor) > 1e-6 || answer.Results[0].MeetsTarget != (expected.RelativeError > 0) {
			t.Errorf("%s of %+v: the target is %+v for %+v, expected %+v", answer.Measure, test.request, actual, answer.Results[0], expected)
		}
	}
}

func TestBytesOfLargeKeyAreStrictWithoutAByteTarget(t *testing.T) {
	engine := newFleet(traffic.SketchKeyed, testEdge{weight: 20, flows: []flow{newFlow("", 1, 1, 200_000), newFlow("", 2, 2, 200_000)}}).buildEngine(t, 1, 1)
	answer := mustQuery(t, engine, Request{Dimension: traffic.DstPort, Measure: traffic.Bytes, Keys: []string{"1"}, IncludesRows: true})
	if z := (answer.Results[0].Upper - answer.Results[0].Lower) / 2 / math.Sqrt(answer.Rows[0].Estimate.Variance); z < 2.32 || z > 2.4 {
		t.Errorf("z is %g, expected that of the 98%% level", z)
	}
}
