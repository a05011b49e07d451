package pulling

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestEpochDeletedDuringAdmissionDoesNotFailTheRange(t *testing.T) {
	const firstEpoch traffic.Epoch = 10
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	testkit.RequireNoError(t, err)
	defer db.Close()
	shardStore, clock := store.New(0), member.NewMonitor(firstEpoch.Start)
	testkit.RequireNoError(t, shardStore.Restore(db))
	applyCommand := func(command []byte) {
		batch := db.NewBatch()
		result, err := shardStore.Apply(command, batch)
		testkit.RequireNoError(t, errors.Join(err, batch.Commit(pebble.NoSync), batch.Close()))
		shardStore.Publish(result)
	}
	enrollment, err := store.EncodeChange(catalog.Change{Version: 1, FirstEpoch: firstEpoch, AddedEdges: []catalog.Edge{{Edge: traffic.Edge{ID: 1, Name: "edge"}}}}, 0)
	testkit.RequireNoError(t, err)
	applyCommand(enrollment)
	applyCommand(store.EncodeSummaries([]store.Summary{{Epoch: firstEpoch, Edge: 1, Data: []byte{1}}}))
	// The state still lists the summary, as one from before a cutoff does.
	testkit.RequireNoError(t, db.DeleteRange([]byte{0}, []byte{0xff}, pebble.NoSync))

	registry := prometheus.NewRegistry()
	shardEpochs := epochs.NewService(epochs.Dependencies{Store: shardStore, Clock: clock}, 0, registry)
	service := NewService(Dependencies{Store: shardStore, Clock: clock}, shardEpochs, nil, registry)
	loaded, err := service.loadEpochs(shardStore.State(), &pull.Query{First: firstEpoch, EpochCount: 2}, aggregate.Scope{})
	testkit.RequireNoError(t, err)
	if !loaded[0].IsDeleted || loaded[1].IsDeleted {
		t.Errorf("IsDeleted is %t and %t, expected true and false", loaded[0].IsDeleted, loaded[1].IsDeleted)
	}
	if _, err := loaded[0].LoadSummaries([]traffic.EdgeID{1}); !errors.Is(err, query.ErrNotFound) {
		t.Errorf("the error for a deleted summary is %v, expected that of an expired epoch", err)
	}
}
