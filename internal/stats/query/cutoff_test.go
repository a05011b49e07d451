package query

import (
	"context"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// mergedShard reads an aggregate as a coordinator reads an epoch.
type mergedShard struct{ *aggregate.Aggregate }

func (s mergedShard) Query(ctx context.Context, request *ShardRequest) (*ShardReply, error) {
	return LocalShard{MergedEpoch{Aggregate: s.Aggregate, Request: request, MinRevision: s.Revision()}}.Query(ctx, request)
}

// newCutOffEngine returns an edge with 10 packets of initech, and 300 of acme whose copies lack the ports.
func newCutOffEngine(t *testing.T) *Engine {
	withoutPort := newFlow("192.0.2.1", 1, 0, 300)
	withoutPort.sample.DstPort = traffic.None
	return newFleet(traffic.SketchKeyed, testEdge{
		region: "east",
		flows:  []flow{newFlow("192.0.2.1", 3, 443, 10), withoutPort},
		modify: func(m *meter.Measurement, _ *summary.Options) { m.CutOffSamples[1] = 300 },
	}).buildEngine(t, 1, 1)
}

func TestCutOffPortsWidenOnlyThePortsOfTheirCustomer(t *testing.T) {
	for _, test := range []struct {
		request  Request
		expected string
		// expectedCutOff is Answer.CutOff.
		expectedCutOff float64
	}{
		{Request{Dimension: traffic.Customer, Keys: []string{"acme", "initech"}}, "acme=300 initech=10", 0},
		{Request{Dimension: traffic.DstPort, Keys: []string{"443"}}, "443=10[10,310]", 300},
		{Request{Dimension: traffic.DstPort, Filters: filters{traffic.Customer: "initech"}}, "443=10", 0},
		{Request{Dimension: traffic.DstPort, Filters: filters{traffic.Customer: "acme"}}, "none=300", 300},
		{Request{Dimension: traffic.Customer, Filters: filters{traffic.DstPort: "443"}, Keys: []string{"initech", "acme"}}, "initech=10 acme=0[0,300]", 300},
	} {
		engine := newCutOffEngine(t)
		engine.Shards[0] = &remoteShard{Shard: mergedShard{engine.Shards[0].(LocalShard).Source.(*aggregate.Aggregate)}}
		if answer := expectResults(t, engine, test.request, test.expected); answer.Partial || answer.CutOff != test.expectedCutOff {
			t.Errorf("%+v gives partial %t and the cut-off count %g, expected a complete answer and %g", test.request, answer.Partial, answer.CutOff, test.expectedCutOff)
		}
	}
}

// Any other source than a merged epoch, such as history, widens every customer's ports.
func TestLimitRangeGivesCutOffPortsToEveryCustomer(t *testing.T) {
	expectResults(t, newCutOffEngine(t), Request{Dimension: traffic.DstPort, Filters: filters{traffic.Customer: "initech"}}, "443=10[10,310]")
}

// A cut-off sample of a summary's header has the largest packet length.
func TestAllowanceOfPortIsAtMostTheCountOfNone(t *testing.T) {
	engine := newCutOffEngine(t)
	engine.Shards[0] = &remoteShard{Shard: mergedShard{engine.Shards[0].(LocalShard).Source.(*aggregate.Aggregate)}}
	for dimension, keys := range map[traffic.Dimension][]string{traffic.DstPort: {"443", "none"}, traffic.CustomerDstPort: {"acme+443", "acme+none"}} {
		answer, err := engine.Query(t.Context(), Request{Dimension: dimension, Measure: traffic.Bytes, Keys: keys})
		if err != nil {
			t.Fatal(err)
		}
		if expected := answer.Results[1].Estimate; expected == 0 || answer.Results[0].Uncounted != expected || answer.CutOff != expected {
			t.Errorf("%s has the allowance %g and the cut-off count %g, expected %g", dimension, answer.Results[0].Uncounted, answer.CutOff, expected)
		}
	}
}
