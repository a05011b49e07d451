package ingest

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

type idlePlanner struct{ Planner }

func (idlePlanner) ObserveSummary(*summary.Summary) {}

type knownShards struct{ Shards }

func (knownShards) CheckAcceptsSummaries() error { return nil }

// newEnrolledStore returns a store of the first shard that expects edge 1.
func newEnrolledStore(t *testing.T, shardVersion, catalogVersion int) *store.Store {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { testkit.RequireNoError(t, db.Close()) })
	machine := store.New(catalog.FirstShard)
	testkit.RequireNoError(t, machine.Restore(db))
	applyCommand := func(command []byte) {
		batch := db.NewBatch()
		result, err := machine.Apply(command, batch)
		testkit.RequireNoError(t, errors.Join(err, result.(store.Result).Err, batch.Commit(pebble.NoSync), batch.Close()))
		machine.Publish(result)
	}
	enrollment, err := store.EncodeChange(catalog.Change{Version: 1, FeatureVersion: catalogVersion, AddedEdges: []catalog.Edge{{Edge: traffic.Edge{ID: 1, Name: "fra-1"}}}}, 0)
	testkit.RequireNoError(t, err)
	applyCommand(store.EncodeFeatureVersion(shardVersion))
	applyCommand(enrollment)
	return machine
}

func TestSummaryWaitsUntilTheShardAndTheCatalogHaveAServedVersion(t *testing.T) {
	totals := sketch.Totals{ExporterRate: 1, CutOffSamples: [4]uint64{5}, Missing: traffic.ReasonDeadInput}
	original := summary.Seal(summary.Options{Edge: 1}, sketch.Measurement{Epoch: 2, Totals: totals}, rand.New(rand.NewPCG(1, 2)))
	candidate := store.Summary{Epoch: 2, Edge: 1, Data: original}
	for _, test := range []struct {
		shardVersion, catalogVersion int
		isProposed                   bool
	}{{2, 2, false}, {4, 2, false}, {3, 3, true}} {
		machine := newEnrolledStore(t, test.shardVersion, test.catalogVersion)
		server := NewServer(Config{Store: machine, Planner: idlePlanner{}, Shards: knownShards{}})
		var retryDetail string
		server.admission.submitSummary(candidate, true, func(outcome ingestpb.Acknowledgement_Outcome, detail string) {
			if outcome == ingestpb.Acknowledgement_OUTCOME_RETRY {
				retryDetail = detail
			}
		})
		isProposed, isRefused := len(server.admission.live.waiting) == 1, strings.Contains(retryDetail, "has feature version 2")
		if isProposed != test.isProposed || isRefused == test.isProposed {
			t.Errorf("isProposed is %t and retryDetail %q, expected %+v", isProposed, retryDetail, test)
		}
	}
}
