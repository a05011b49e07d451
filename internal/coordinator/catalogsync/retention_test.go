package catalogsync

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// openTestStore returns an empty store in memory.
func openTestStore(t *testing.T, shard int) (_ *store.Store, _ *pebble.DB, applyCommand func([]byte)) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	shardStore := store.New(shard)
	testkit.RequireNoError(t, shardStore.Restore(db))
	return shardStore, db, func(command []byte) {
		batch := db.NewBatch()
		result, err := shardStore.Apply(command, batch)
		testkit.RequireNoError(t, errors.Join(err, batch.Commit(pebble.NoSync), batch.Close()))
		shardStore.Publish(result)
	}
}

// The shard has not reached the first one, so it delays its cutoff until the summaries before the target exceed maxDelayedBytes.
// This shows an open part of K1 and K28: a late change can no longer apply to the summaries that then expire.
func TestKnownBugRetentionDelayEndsAtTheByteLimit(t *testing.T) {
	const (
		shard        = catalog.FirstShard + 1
		firstEpoch   = traffic.Epoch(1e8)
		epochCount   = 6
		summaryBytes = 100_000
	)
	shardStore, db, applyCommand := openTestStore(t, shard)
	edge := catalog.Edge{Edge: traffic.Edge{ID: 1, Name: "ams-1"}, Shard: shard}
	enrollment, err := store.EncodeCopiedChanges([]catalog.Change{{Version: 1, FirstEpoch: firstEpoch, AddedEdges: []catalog.Edge{edge}}}, 0)
	testkit.RequireNoError(t, err)
	applyCommand(enrollment)
	random := rand.NewChaCha8([32]byte{})
	for offset := range traffic.Epoch(epochCount) {
		data := make([]byte, summaryBytes) // Random bytes do not compress.
		_, _ = random.Read(data)
		applyCommand(store.EncodeSummaries([]store.Summary{{Epoch: firstEpoch + offset, Edge: edge.ID, Data: data}}))
	}
	// The estimate omits memtables.
	testkit.RequireNoError(t, db.Flush())

	syncer := NewSyncer(&member.Member{Monitor: member.NewMonitor((firstEpoch + epochCount).End), Shard: shard, Store: shardStore}, nil)
	state := shardStore.State()
	expectCutoff := func(target, expected traffic.Epoch) {
		t.Helper()
		if actual, err := syncer.LimitCutoff(state, target); actual != expected || err != nil {
			t.Errorf("with maxDelayedBytes %d, LimitCutoff(%d) returned %d and %v, expected %d", syncer.maxDelayedBytes, target, actual, err, expected)
		}
	}
	expectCutoff(firstEpoch+5, state.Cutoff)
	syncer.maxDelayedBytes = 3.5 * summaryBytes
	expectCutoff(firstEpoch+2, state.Cutoff)
	expectCutoff(firstEpoch+5, firstEpoch+5)
}
