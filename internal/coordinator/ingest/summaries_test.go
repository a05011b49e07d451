package ingest

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

type idlePlanner struct{ Planner }

func (idlePlanner) ObserveSummary(*summary.Summary) {}

type knownShards struct{ Shards }

func (knownShards) CheckMovesKnown() error { return nil }

// testresend-3
func TestSummaryIsConvertedWhileAnEarlierReleaseMayReadIt(t *testing.T) {
	totals := sketch.Totals{ExporterRate: 1, CutOffSamples: [4]uint64{5}, Missing: traffic.ReasonDeadInput}
	original := summary.Seal(summary.Options{Edge: 1}, sketch.Measurement{Epoch: 2, Totals: totals}, rand.New(rand.NewPCG(1, 2)))
	candidate := store.Summary{Epoch: 2, Edge: 1, Data: original}
	for version, expected := range map[int][]byte{catalog.SecondFeatureVersion: summary.ConvertAmbiguityToLoss(original), catalog.ThirdFeatureVersion: original} {
		db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
		testkit.RequireNoError(t, err)
		defer db.Close()
		machine := store.New(catalog.FirstShard)
		testkit.RequireNoError(t, machine.Restore(db))
		applyCommand := func(command []byte) {
			batch := db.NewBatch()
			result, err := machine.Apply(command, batch)
			testkit.RequireNoError(t, errors.Join(err, result.(store.Result).Err, batch.Commit(pebble.NoSync), batch.Close()))
			machine.Publish(result)
		}
		enrollment, err := store.EncodeChange(catalog.Change{Version: 1, FeatureVersion: version, AddedEdges: []catalog.Edge{{Edge: traffic.Edge{ID: 1, Name: "fra-1"}}}}, 0)
		testkit.RequireNoError(t, err)
		applyCommand(store.EncodeFeatureVersion(catalog.FeatureVersion))
		applyCommand(enrollment)
		server := NewServer(Config{Store: machine, Planner: idlePlanner{}, Shards: knownShards{}})
		var outcome ingestpb.Acknowledgement_Outcome
		acknowledge := func(actual ingestpb.Acknowledgement_Outcome, _ string) { outcome = actual }

		if server.submitSummary(candidate, true, acknowledge); len(server.live.waiting) != 1 {
			t.Fatalf("at feature version %d the outcome is %s, expected a proposal", version, outcome)
		}
		if actual := (<-server.live.waiting).Data; !bytes.Equal(actual, expected) {
			t.Errorf("at feature version %d the proposal is %x, expected %x", version, actual, expected)
		}
		// A shard can have the original from before a restore of the first shard lowered the catalog's version.
		applyCommand(store.EncodeSummaries([]store.Summary{candidate}))
		if server.submitSummary(candidate, true, acknowledge); outcome != ingestpb.Acknowledgement_OUTCOME_DUPLICATE {
			t.Errorf("at feature version %d a stored original has the outcome %s, expected a duplicate", version, outcome)
		}
	}
}
