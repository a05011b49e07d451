package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// listFleet returns the edges of testRoster, and others up to edgeCount in regions of about 25.
func listFleet(edgeCount int) []traffic.Edge {
	edges := slices.Clone(testRoster.ListEdges(aggregate.Scope{}))
	for id := 3; id <= edgeCount; id++ {
		edges = append(edges, traffic.Edge{ID: traffic.EdgeID(id), Name: fmt.Sprint("edge-", id), Region: fmt.Sprint("region-", id%(edgeCount/25))})
	}
	return edges
}

// Each gap took several allocations to decode, and a count of one region decoded the gaps of all regions 64 times.
func TestStepOfAnOutageAllocatesNothingForEachEdge(t *testing.T) {
	const edgeCount = 10_000
	f := newStoppedFixture(t, listFleet(edgeCount), 100, true)
	f.recordUntil(f.outage.Last+2, firstEpoch)
	for _, epoch := range []traffic.Epoch{f.outage.Last, f.outage.Last + 1} {
		for _, request := range []query.Request{
			{Dimension: traffic.Customer, Keys: []string{"none"}}, {Dimension: traffic.Customer, Region: "region-7"},
			{Grouping: "region+customer", Dimension: traffic.Customer, Keys: []string{"east+none"}, Selector: aggregate.NewSelector(aggregate.Subset{Grouping: "region+customer"})},
		} {
			request.OmitMissing = true
			if count := testing.AllocsPerRun(1, func() { f.requireAnswer(Range{epoch, epoch}, request) }); count > edgeCount/2 {
				t.Errorf("%s %q of epoch %d takes %g allocations for %d edges", request.Grouping, request.Region, epoch, count, edgeCount)
			}
		}
	}
}

// A record that precedes a recovery is proved edge by edge, in the maps of a tally.
func TestSumsOfSilentEdgesChangeNoAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("formats the gaps of 2,000 edges 80 times")
	}
	edges := listFleet(2000)
	// The IDs have a hole, and some edges have no egress.
	edges = slices.Delete(edges, 100, 110)
	edges[50].Directions = traffic.IngressOnly
	f := newStoppedFixture(t, edges, 40, true)
	f.senders = []uint32{1, 2, 3, 9}
	loadEmptyEpoch := f.loadOwnEpoch
	f.loadOwnEpoch = func(ctx context.Context, epoch traffic.Epoch) (Source, error) {
		if !f.hasSummaries(epoch) {
			return loadEmptyEpoch(ctx, epoch)
		}
		// The other edges of two further regions are then missing in the header, and in egress these two have another reason.
		return f.mergeSummaries(epoch, f.roster, []traffic.EdgeID{1, 2, 3 + traffic.EdgeID(epoch%3), 9}), nil
	}
	f.egressEpochs = []traffic.Epoch{f.outage.Last + 2, f.outage.Last + 5}
	const last = firstEpoch + 60
	f.recordUntil(last, firstEpoch)
	random := rand.New(rand.NewPCG(1, 2))
	for range 40 {
		first := firstEpoch + traffic.Epoch(random.IntN(60))
		epochs := Range{first, min(first+traffic.Epoch(random.IntN(20)), last)}
		request := query.Request{Dimension: traffic.Customer, Direction: traffic.Direction(random.IntN(2)), Keys: []string{"none"}[:random.IntN(2)]}
		describe := func(recoveryVersion uint64) string {
			f.recoveryVersion = recoveryVersion
			answer := f.requireAnswer(epochs, request)
			return fmt.Sprintf("%+v %+v", answer.Results, answer.Coverage)
		}
		if actual, expected := describe(0), describe(1); actual != expected {
			t.Fatalf("%s over %v is\n%.2000s, expected\n%.2000s", request.Direction, epochs, actual, expected)
		}
	}
}
