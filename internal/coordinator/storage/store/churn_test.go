package store

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// BenchmarkRestoreMonthOfChurn starts a store whose 400 edges were replaced at 5% a minute for 31 days.
func BenchmarkRestoreMonthOfChurn(b *testing.B) {
	const edgeCount, joinCount = 400, 31 * 28_800
	s := newTestStore(b, catalog.FirstShard)
	batch := s.db.Load().NewBatch()
	var version uint64
	for id := traffic.EdgeID(1); id <= joinCount; id++ {
		epoch := 180_000_000 + traffic.Epoch(id)*3/10
		edge := catalog.Edge{Edge: traffic.Edge{ID: id, Name: fmt.Sprintf("ip-10-0-0-1-%08d", id), Region: "fra"}, TokenHash: make([]byte, 32), FirstEpoch: epoch}
		changes := []catalog.Change{{AddedEdges: []catalog.Edge{edge}, UsedJoinToken: "fra"}}
		if id > edgeCount {
			changes = append(changes, catalog.Change{Departures: []catalog.Departure{{Edge: id - edgeCount, EndEpoch: epoch}}})
		}
		for _, change := range changes {
			version++
			change.Version, change.OpenEpoch, change.FirstEpoch = version, epoch, epoch+1
			s.check(WriteChange(batch, change))
		}
	}
	s.check(errors.Join(WriteFeatureVersion(batch, catalog.FeatureVersion), batch.Commit(nil)))
	restart := func(b *testing.B) {
		for b.Loop() {
			s.restart()
		}
	}
	b.Run("changes", restart)
	// The next change would write another checkpoint.
	earlier, err := replayChanges(s.db.Load(), version-checkpointInterval+1)
	s.check(err)
	b.Run("write-checkpoint", func(b *testing.B) {
		for b.Loop() {
			u := update{batch: s.db.Load().NewBatch(), state: &State{Catalog: earlier, FeatureVersion: catalog.FeatureVersion}}
			s.check(u.writeCheckpoint())
			b.ReportMetric(float64(u.batch.Len())/1e6, "MB")
			s.check(errors.Join(u.batch.Commit(pebble.NoSync), u.batch.Close()))
		}
	})
	b.Run("checkpoint", restart)
}

func TestStartFromCheckpointEqualsReplay(t *testing.T) {
	s := newTestStore(t, 1)
	s.execute(EncodeFeatureVersion(catalog.FeatureVersion))
	expectRoster := func(expected string, checkpointVersion uint64) {
		t.Helper()
		s.restart()
		stored, err := readCheckpoint(s.db.Load(), math.MaxUint64)
		if actual := describeRoster(s.State().Catalog); actual != expected || err != nil || stored.Version() != checkpointVersion {
			t.Errorf("the roster is %q and the checkpoint has version %d and the error %v, expected %q and %d", actual, stored.Version(), err, expected, checkpointVersion)
		}
	}
	copyChange := func(change catalog.Change) {
		command, err := encodeRollback([]catalog.Change{change}, change.BaseVersion, s.State().Catalog.Version(), 0)
		s.check(errors.Join(err, s.execute(command).Err))
	}
	s.enroll(1, 1)
	expectRoster("1:1- ", 0)
	copyChange(catalog.Change{Version: checkpointInterval - 1, BaseVersion: 1})
	s.enroll(2, 1)
	s.enroll(3, 1)
	expectRoster("1:1- 2:2- 3:3- ", checkpointInterval)
	// A recovery discards the checkpoint's last change.
	copyChange(catalog.Change{Version: checkpointInterval + 10, BaseVersion: checkpointInterval - 1})
	s.enroll(4, 1)
	expectRoster("1:1- 2:4- ", checkpointInterval+10)
	s.check(s.db.Load().Set(encodeKey(prefixCheckpoint, 0), []byte("another format"), nil))
	expectRoster("1:1- 2:4- ", 0)
}

// A snapshot or a backup sends each value in one message, and a checkpoint's part grows with the fleet.
func TestCheckpointHasNoLargeValue(t *testing.T) {
	const edgeCount, maxValueBytes = 10_000, 1 << 20
	s := newTestStore(t, 1)
	s.execute(EncodeFeatureVersion(catalog.FeatureVersion))
	s.enroll(1, 1)
	change := catalog.Change{Version: checkpointInterval, BaseVersion: 1}
	for id := range traffic.EdgeID(edgeCount) {
		change.AddedEdges = append(change.AddedEdges, catalog.Edge{Edge: traffic.Edge{ID: id + 2, Name: fmt.Sprintf("%0*d", catalog.MaxNameBytes, id)}, Shard: 1})
	}
	command, err := EncodeCopiedChanges([]catalog.Change{change}, 0)
	s.check(errors.Join(err, s.execute(command).Err))
	s.check(scanPrefix(s.db.Load(), prefixCheckpoint, func(key, value []byte) error {
		if len(value) > maxValueBytes {
			t.Errorf("the value of key %x has %d bytes, expected at most %d", key, len(value), maxValueBytes)
		}
		return nil
	}))
	stored, err := readCheckpoint(s.db.Load(), math.MaxUint64)
	if err != nil || describeRoster(stored) != describeRoster(s.State().Catalog) {
		t.Errorf("the checkpoint has %d edges and the error %v, expected the catalog's %d", len(stored.Edges()), err, edgeCount+1)
	}
}
