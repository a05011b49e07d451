package ingest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func sealIdleBundle(t *testing.T, edges ...traffic.EdgeID) bundle.Bundle {
	random, measurement := rand.New(rand.NewPCG(1, 2)), &sketch.Measurement{Epoch: 2, Probability: 1}
	var feeds []*bundle.Feed
	for _, edge := range edges {
		sealed := summary.Seal(summary.Options{Edge: edge, Schema: sketch.Schema{Kind: traffic.SketchKeyed}}, *measurement, random)
		feed, err := bundle.ParseFeed(bundle.EncodeFeed(sealed, []bundle.Part{{RecordPart: summary.RecordPart{Measurement: measurement}}}, random))
		testkit.RequireNoError(t, err)
		feeds = append(feeds, feed)
	}
	return bundle.Seal(feeds, random)
}

func TestBundleIsRefusedBeforeTheLogOrSharesAnEntry(t *testing.T) {
	machine := newEnrolledStore(t, catalog.FourthFeatureVersion, catalog.FourthFeatureVersion)
	server := NewServer(Config{Store: machine, Planner: idlePlanner{}, Shards: knownShards{}})
	var actual []bundle.Outcome
	submit := func(b bundle.Bundle) {
		server.admission.submitBundle(b, func(outcomes []bundle.Outcome, _ string) { actual = append(actual, outcomes...) })
	}
	submit(bundle.Bundle{Records: sealIdleBundle(t, 1).Records})
	submit(sealIdleBundle(t, 2, 1))
	queue := server.admission.live
	if expected := []bundle.Outcome{bundle.Excluded, bundle.Excluded, bundle.Rebuild}; !slices.Equal(actual, expected) || len(queue.waiting) > 0 {
		t.Fatalf("outcomes %v with %d proposals, expected %v with none", actual, len(queue.waiting), expected)
	}

	actual = nil
	var summaryOutcome ingestpb.Acknowledgement_Outcome
	submit(sealIdleBundle(t, 1))
	queue.submit(store.Summary{}, func(outcome ingestpb.Acknowledgement_Outcome, _ string) { summaryOutcome = outcome })
	acknowledgeBatch([]queuedSummary{*<-queue.waiting, *<-queue.waiting}, store.Result{Outcomes: []store.Outcome{store.Accepted, store.Duplicate}})
	if !slices.Equal(actual, []bundle.Outcome{bundle.Accepted}) || summaryOutcome != ingestpb.Acknowledgement_OUTCOME_DUPLICATE {
		t.Errorf("the bundle has the outcomes %v, and the summary after it %v", actual, summaryOutcome)
	}
}
