package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func (s *testStore) submit(epoch traffic.Epoch, edge traffic.EdgeID) Outcome {
	return s.execute(EncodeSummaries([]Summary{{Epoch: epoch, Edge: edge, Data: []byte{1}}})).Outcomes[0]
}

// describeRoster returns the ID and the epochs of each record.
func describeRoster(current *catalog.Catalog) (text string) {
	for _, edge := range current.Edges() {
		text += fmt.Sprintf("%d:%d-", edge.ID, edge.FirstEpoch)
		if edge.IsRemoved() {
			text += fmt.Sprint(edge.EndEpoch)
		}
		text += " "
	}
	return text
}

func TestLateChangeRetainsItsDateExceptForRemovals(t *testing.T) {
	for shard, expected := range []string{"1:1-11 2:11- 3:11- 11", "1:1-11 2:5- 3:5- 5"} {
		s := newTestStore(t, shard)
		s.enroll(1, shard)
		s.submit(10, 1)
		s.enroll(5, 0, 1)
		s.change(catalog.Change{FirstEpoch: 5, RemovedEdges: []traffic.EdgeID{1}, Schema: &catalog.Schema{Customers: catalog.CustomerMap{Digest: 7}}})
		s.restart()
		current := s.State().Catalog
		if actual := fmt.Sprint(describeRoster(current), current.NewestSchema().FirstEpoch); actual != expected {
			t.Errorf("shard %d has the roster and schema epoch %q, expected %q", shard, actual, expected)
		}
		if lateCount := len(current.ListLateEdges(shard, 10, 20, 0)); lateCount != shard {
			t.Errorf("shard %d has %d late edges, expected %d", shard, lateCount, shard)
		}
		if actual, expected := s.submit(5, 3), []Outcome{NotOwned, Accepted}[shard]; actual != expected {
			t.Errorf("on shard %d, the backfill of edge 3 has outcome %d, expected %d", shard, actual, expected)
		}
	}
}

func TestLateRemovalAmendsClosedEpochs(t *testing.T) {
	s := newTestStore(t, 1)
	s.execute(EncodeFeatureVersion(catalog.FeatureVersion))
	s.change(catalog.Change{FeatureVersion: catalog.FeatureVersion})
	s.enroll(1, 1)
	removal := catalog.Change{Version: s.State().Catalog.Version() + 1, FirstEpoch: 5, RemovedEdges: []traffic.EdgeID{1}}
	command, err := EncodeCopiedChanges([]catalog.Change{removal}, 20)
	if err == nil {
		err = s.execute(command).Err
	}
	if late := s.State().Catalog.ListLateEdges(1, 0, 30, 0); err != nil || len(late) != 1 || late[0].FirstEpoch != 5 || late[0].EndEpoch != 20 {
		t.Errorf("the late edges are %+v after the error %v, expected one for the epochs [5, 20)", late, err)
	}
}

func TestShardListsTheCopiedDatesThatItHasWidened(t *testing.T) {
	for shard, expected := range []string{"[]", "[{1 1 11} {2 10 20} {3 1 11}]"} {
		s := newTestStore(t, shard)
		s.execute(EncodeFeatureVersion(catalog.FeatureVersion))
		s.change(catalog.Change{FeatureVersion: catalog.ThirdFeatureVersion})
		s.enroll(1, shard, shard, shard, shard)
		for edge := range traffic.EdgeID(4) {
			s.submit(10, 1+edge)
		}
		s.change(catalog.Change{
			Departures: []catalog.Departure{{Edge: 1, EndEpoch: 10}, {Edge: 2, EndEpoch: 20}, {Edge: 4, EndEpoch: 11}},
			Arrivals:   []catalog.Arrival{{Edge: 2, FirstEpoch: 11}, {Edge: 4, FirstEpoch: 10}},
		})
		var dates catalog.EdgeDates
		s.check(json.Unmarshal([]byte(`{"edge":3,"assignments":[{"FirstEpoch":1}],"end_epoch":5}`), &dates))
		merged := catalog.MergedDates{Edges: []catalog.EdgeDates{dates}}
		s.change(catalog.Change{ReplayedFields: catalog.ReplayedFields{MergedDates: &merged}})
		s.restart()
		if actual := fmt.Sprint(s.State().Catalog.ListDelayedEnds().Ends); actual != expected {
			t.Errorf("shard %d has the delayed ends %s, expected %s", shard, actual, expected)
		}
	}
}

// Release b89c8a0 refused these summaries, and a replay of its log must reach the same state.
func TestReleasedCommandDelaysEnrollment(t *testing.T) {
	s := newTestStore(t, 1)
	s.enroll(1, 1)
	s.submit(10, 1)
	s.check(s.execute([]byte("\x02" + `[{"version":2,"first_epoch":5,"added_edges":[{"id":2,"name":"a","shard":0},{"id":3,"name":"b","shard":1}]}]`)).Err)
	for range 2 {
		if actual, expected := describeRoster(s.State().Catalog), "1:1- 2:5- 3:11- "; actual != expected || s.submit(10, 3) != NotEnrolled {
			t.Errorf("the roster is %q, expected %q and a refusal of epoch 10", actual, expected)
		}
		s.restart()
	}
}

func TestCompactionBoundsChangesAndRecords(t *testing.T) {
	s := newTestStore(t, 0)
	s.enroll(1, 0)
	const retainedCount, changeCount = 100, 8 * compactionInterval
	// Each change replaces one edge, and retainedCount changes span changeRetention.
	for id := traffic.EdgeID(2); id <= changeCount; id++ {
		epoch := traffic.Epoch(id) * changeRetention / retainedCount
		s.applied.Cutoff = epoch
		change := catalog.Change{FirstEpoch: epoch, AddedEdges: []catalog.Edge{{Edge: traffic.Edge{ID: id, Name: fmt.Sprint(id)}}}}
		if id > 2 {
			change.RemovedEdges = []traffic.EdgeID{id - 1}
		}
		s.change(change)
	}
	expected := describeRoster(s.State().Catalog)
	changes, err := s.ReadChanges(0, math.MaxInt)
	s.check(err)
	if recordCount := len(s.State().Catalog.Edges()); max(len(changes), recordCount) > retainedCount+3 {
		t.Errorf("%d changes and %d records remain, expected about %d", len(changes), recordCount, retainedCount)
	}
	s.restart()
	// The other shard has only the first change, which the snapshot has replaced.
	other := newTestStore(t, 1)
	other.enroll(1, 0)
	command, err := EncodeCopiedChanges(changes, 0)
	s.check(err)
	s.check(other.execute(command).Err)
	other.restart()
	for _, current := range []*catalog.Catalog{s.State().Catalog, other.State().Catalog} {
		added, err := current.PrepareEnrollment([]catalog.Edge{{Edge: traffic.Edge{Name: "new", Region: ""}, Shard: catalog.AnyShard}}, 0)
		if actual := describeRoster(current); actual != expected || err != nil || added[0].ID != changeCount+1 {
			t.Errorf("the roster is %q and the next edge %v, %v; expected %q and ID %d", actual, added, err, expected, changeCount+1)
		}
	}
}

func TestShardWithoutExpiredReportsKeepsRecordsForTheLongestRetention(t *testing.T) {
	const dayEpochCount, endEpoch = 8640, 1000 * 8640
	for ageDays, isPruned := range map[traffic.Epoch]bool{40: false, 396: false, 398: true} {
		s := newTestStore(t, 1)
		s.execute(EncodeFeatureVersion(catalog.ThirdFeatureVersion))
		s.enroll(endEpoch-1, 0)
		s.change(catalog.Change{FirstEpoch: endEpoch, RemovedEdges: []traffic.EdgeID{1}})
		before, err := s.FindPrunedEpoch()
		s.check(err)
		s.applied.Cutoff = endEpoch + ageDays*dayEpochCount
		for range compactionInterval {
			s.change(catalog.Change{FirstEpoch: s.applied.Cutoff})
		}
		after, err := s.FindPrunedEpoch()
		s.check(err)
		if actual := s.State().Catalog.IsPruned(1); actual != isPruned || before != 0 || (after == endEpoch) != isPruned {
			t.Errorf("after %d days IsPruned is %t and the pruned epoch %d, expected %t", ageDays, actual, after, isPruned)
		}
	}
}

func TestSnapshotThatFollowsStoredChangesIsPruning(t *testing.T) {
	s := newTestStore(t, 1)
	s.enroll(10, 0)
	snapshot := s.State().Catalog.Snapshot(500)
	snapshot.Version += checkpointInterval
	command, err := EncodeCopiedChanges([]catalog.Change{snapshot}, 1000)
	s.check(errors.Join(err, s.execute(command).Err))
	for range 2 {
		if actual, err := s.FindPrunedEpoch(); actual != 500 || err != nil {
			t.Errorf("FindPrunedEpoch() = %d, %v, expected the epoch of the copied snapshot", actual, err)
		}
		s.restart()
	}
}

func TestRecoverySurvivesSummariesAndRestarts(t *testing.T) {
	s := newTestStore(t, 0)
	s.enroll(1, 0)
	s.submit(10, 1)
	s.check(s.db.Load().Set([]byte{prefixRecoveryGeneration}, binary.BigEndian.AppendUint64(nil, 7), pebble.NoSync))
	var actual []string
	for _, command := range [][]byte{EncodeSummaries([]Summary{{Epoch: 20, Edge: 1}}), encodeKey(commandRecoveryEnd, 6), encodeKey(commandRecoveryEnd, 7)} {
		s.restart()
		s.execute(command)
		s.restart()
		actual = append(actual, fmt.Sprint(s.State().FindUnconfirmedEpoch()))
	}
	if expected := []string{"11 true", "11 true", "0 false"}; !slices.Equal(actual, expected) {
		t.Errorf("the unconfirmed epochs are %q, expected %q", actual, expected)
	}
}

// encodeRollback returns the command with which release 94e35a2e replaced the changes up to lostVersion by those that follow baseVersion.
func encodeRollback(changes []catalog.Change, baseVersion, lostVersion uint64, currentEpoch traffic.Epoch) ([]byte, error) {
	command, err := EncodeCopiedChanges(changes, currentEpoch)
	return append(encodeKey(commandRollback, baseVersion, lostVersion), command[1:]...), err
}

// A member that was behind proposed the recovery's change, and the store discarded changes that nobody had handed over.
func TestRollbackDiscardsOnlyTheVersionThatWasHandedOver(t *testing.T) {
	s := newTestStore(t, 1)
	s.execute(EncodeFeatureVersion(catalog.ThirdFeatureVersion))
	for epoch := range traffic.Epoch(3) {
		s.enroll(epoch+1, 1)
	}
	branch := []catalog.Change{{Version: 100, BaseVersion: 1}}
	copied, copyErr := EncodeCopiedChanges(branch, 10)
	stale, staleErr := encodeRollback(branch, 1, 2, 10)
	current, err := encodeRollback(branch, 1, 3, 10)
	s.check(errors.Join(copyErr, staleErr, err))
	for _, command := range [][]byte{copied, stale} {
		if err := s.execute(command).Err; !errors.Is(err, catalog.ErrVersionMismatch) {
			t.Fatalf("command kind %d returned %v, expected ErrVersionMismatch", command[0], err)
		}
	}
	s.check(s.execute(current).Err)
	// The changes alone must give the late edges that lead from the discarded catalog to the new one.
	s.check(s.db.Load().DeleteRange([]byte{prefixCheckpoint}, []byte{prefixCheckpoint + 1}, nil))
	s.restart()
	var actual string
	for _, late := range s.State().Catalog.ListLateEdges(1, 0, 20, 3) {
		actual += fmt.Sprintf("%d:%d-%d ", late.ID, late.FirstEpoch, late.EndEpoch)
	}
	if expected := "2:2-10 3:3-10 "; actual != expected || describeRoster(s.State().Catalog) != "1:1- " {
		t.Errorf("the late edges are %q and the roster is %q, expected %q and edge 1", actual, describeRoster(s.State().Catalog), expected)
	}
}
