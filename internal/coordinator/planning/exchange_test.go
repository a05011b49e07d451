package planning

import (
	"reflect"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// testExchange has the planners of the first and the second shard, with one edge each.
type testExchange struct {
	*testing.T
	now            time.Time
	first, second  *allocator.Duplex
	importedIDs    map[int32]uint64
	sender         statisticsSender
	featureVersion int
}

func newTestExchange(t *testing.T) *testExchange {
	e := &testExchange{T: t, now: traffic.Epoch(1000).Start(), importedIDs: map[int32]uint64{}, featureVersion: catalog.FeatureVersion}
	e.first, e.second = e.newPlanner(1), e.newPlanner(2)
	return e
}

func (e *testExchange) newPlanner(id traffic.EdgeID) *allocator.Duplex {
	edges := []traffic.Edge{{ID: id, Region: string(rune('a' + id))}}
	planner := allocator.NewDuplex(1, allocator.Config{Contract: contract.Default(), Sketch: traffic.SketchKeyed, Edges: edges, NeedsLimits: id > 1})
	planner.ObserveHint(id, traffic.Ingress, e.now, 1e6)
	return planner
}

// runStep plans, and then makes one call.
func (e *testExchange) runStep() (*peerpb.ShardStatistics, *peerpb.FleetSolution) {
	e.now = e.now.Add(allocator.PlanInterval)
	e.first.Plan(e.now)
	e.second.Plan(e.now)
	request := e.sender.buildRequest(1, e.featureVersion, e.second, e.now)
	solution, err := receiveStatistics(e.first, e.now, e.importedIDs, request)
	testkit.RequireNoError(e, err)
	testkit.RequireNoError(e, e.second.ImportLimits(e.now, solution.Encoded))
	e.sender.confirmedID = solution.StatisticsId
	return request, solution
}

// The statistics are unchanged for longer than the allocator's timeout for a silent shard.
func TestOmittedStatisticsAndJSONGiveTheSameLimits(t *testing.T) {
	actual, expected := newTestExchange(t), newTestExchange(t)
	expected.featureVersion = catalog.ThirdFeatureVersion // so that it sends JSON
	sentCount := 0
	for step := range 80 {
		for _, e := range []*testExchange{actual, expected} {
			switch step {
			case 34:
				e.first.ObserveHint(1, traffic.Ingress, e.now, 2e6)
			case 50:
				e.second.ObserveHint(2, traffic.Ingress, e.now, 3e6)
			}
		}
		expected.sender.confirmedID = 0 // as after a reply of the previous release
		request, actualLimits := actual.runStep()
		jsonRequest, expectedLimits := expected.runStep()
		if len(jsonRequest.Encoded) == 0 || jsonRequest.Statistics != nil || len(request.Encoded) > 0 {
			t.Fatalf("in step %d the requests are %v and %v, expected JSON only in the second", step, request, jsonRequest)
		}
		if !reflect.DeepEqual(actualLimits.Encoded, expectedLimits.Encoded) {
			t.Fatalf("in step %d the limits are %s, expected %s", step, actualLimits.Encoded, expectedLimits.Encoded)
		}
		if request.Statistics != nil {
			sentCount++
		}
	}
	if sentCount < 2 || sentCount > 16 {
		t.Errorf("%d of 80 calls had statistics, expected 2 to 16", sentCount)
	}
}

func TestNewFirstLeaderGetsStatisticsBeforeItGivesLimits(t *testing.T) {
	e := newTestExchange(t)
	for range 20 {
		e.runStep()
	}
	e.first, e.importedIDs = e.newPlanner(1), map[int32]uint64{}
	if request, solution := e.runStep(); request.Statistics != nil || len(solution.Encoded) > 0 {
		t.Fatalf("the first call has statistics %q and limits %q, expected neither", request.Statistics, solution.Encoded)
	}
	e.runStep()
	e.runStep()
	if count := e.first.Explain(e.now).EdgeCount; count != 2 {
		t.Errorf("the new leader plans for %d edges, expected 2", count)
	}
}
