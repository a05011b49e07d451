package ingest

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func (idlePlanner) ObserveBackfill(*summary.Summary) {}

type countingObserver struct {
	BackfillObserver
	submittedCount int
}

func (o *countingObserver) ObserveSubmitted(traffic.EdgeID, traffic.Direction, traffic.Epoch) {
	o.submittedCount++
}

func TestRefillIsNoLateArrivalForTheAlertRules(t *testing.T) {
	options := summary.Options{Edge: 1, Schema: sketch.Schema{Kind: traffic.SketchKeyed}}
	data := summary.Seal(options, sketch.Measurement{Epoch: 2, Probability: 1}, rand.New(rand.NewPCG(1, 2)))
	for isRefill, expectedCount := range map[bool]int{false: 1, true: 0} {
		observer, machine := &countingObserver{}, newEnrolledStore(t, catalog.FeatureVersion, catalog.FeatureVersion)
		server := NewServer(Config{Store: machine, Planner: idlePlanner{}, Shards: knownShards{}, BackfillObserver: observer})
		candidate := store.Summary{Epoch: 2, Edge: 1, Data: data}
		server.admission.submitSummary(candidate, delivery{isRefill: isRefill}, func(_ ingestpb.Acknowledgement_Outcome, detail string) {
			t.Errorf("isRefill %t: the summary was answered with %q, expected it queued", isRefill, detail)
		})
		if observer.submittedCount != expectedCount {
			t.Errorf("isRefill %t: the observer got %d summaries, expected %d", isRefill, observer.submittedCount, expectedCount)
		}
	}
}
