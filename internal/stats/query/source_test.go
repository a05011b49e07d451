package query

import (
	"errors"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestSelectSource(t *testing.T) {
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.DstPort}}
	start := traffic.Epoch(testEpoch).Start()
	for _, test := range []struct {
		request  Request
		expected SourceKind
	}{
		{Request{Dimension: traffic.DstPort, Edge: "a"}, SourceSummaries},
		{Request{Dimension: traffic.DstPort, Start: start}, SourceHistory},
		{Request{Dimension: traffic.DstPort, Start: start, Edge: "a"}, SourcePull},
		{Request{Dimension: traffic.DstPort, ShouldPull: true}, SourcePull},
		{Request{Dimension: traffic.DstPort, Filters: map[traffic.Dimension]string{traffic.DstPort: "1-9"}}, SourcePull},
		{Request{Dimension: traffic.Customer}, SourcePull},
		{Request{Dimension: traffic.Customer, IsPushedOnly: true}, SourceSummaries},
	} {
		if actual := test.request.SelectSource(schema); actual != test.expected {
			t.Errorf("%+v has source %s, expected %s", test.request, actual, test.expected)
		}
	}
}

func TestRefusalOfAShardHasItsOwnReason(t *testing.T) {
	flows := []flow{newPrefixFlow(0, 1, 100)}
	engine := newFleet(traffic.SketchKeyed, testEdge{region: "fra", flows: flows}, testEdge{region: "ams", flows: flows}).buildEngine(t, 1, 2)
	for err, expected := range map[error]traffic.Reason{
		ErrPullLimited:          traffic.ReasonPullLimited,
		ErrNotFound:             traffic.ReasonNotRetained,
		ErrBadRequest:           traffic.ReasonShardRefused,
		ErrNoQuorum:             traffic.ReasonShardUnreachable,
		errors.New("timed out"): traffic.ReasonShardUnreachable,
	} {
		engine.Shards[1].(*remoteShard).beforeQuery = func() error { return err }
		if coverage := mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix}).Coverage; coverage.Missing[0].Reason != expected || !coverage.LacksShard() {
			t.Errorf("after %q the coverage is %+v, expected the whole shard as %s", err, coverage, expected)
		}
	}
}

func TestUnreachableShardHidesNoLimitOnPulls(t *testing.T) {
	flows := []flow{newPrefixFlow(0, 1, 100)}
	engine := newFleet(traffic.SketchKeyed, testEdge{region: "fra", flows: flows}, testEdge{region: "ams", flows: flows}).buildEngine(t, 1, 2)
	for index, err := range []error{ErrNoQuorum, ErrPullLimited} {
		engine.Shards[index] = &remoteShard{Shard: engine.Shards[index], beforeQuery: func() error { return err }}
	}
	if _, err := engine.Query(t.Context(), Request{Dimension: traffic.SrcPrefix}); !errors.Is(err, ErrPullLimited) {
		t.Errorf("the error is %v, expected ErrPullLimited", err)
	}
}
