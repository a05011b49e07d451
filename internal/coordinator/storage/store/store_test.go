package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

type fataler interface {
	Fatal(...any)
	Cleanup(func())
}

type testStore struct {
	*Store
	t fataler
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func newTestStore(t fataler, shard int) *testStore {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	s := &testStore{New(shard), t}
	s.check(s.Restore(db))
	return s
}

func (s *testStore) check(err error) {
	if err != nil {
		s.t.Fatal(err)
	}
}

// restart drops all memory.
func (s *testStore) restart() {
	db := s.db.Load()
	s.Store = New(s.shard)
	s.check(s.Restore(db))
}

func (s *testStore) execute(command []byte) Result {
	batch := s.db.Load().NewBatch()
	result, err := s.Apply(command, batch)
	s.check(errors.Join(err, batch.Commit(pebble.NoSync), batch.Close()))
	s.Publish(result)
	return result.(Result)
}

func (s *testStore) change(change catalog.Change) {
	change.Version = s.State().Catalog.Version() + 1
	command, err := EncodeChange(change, 0)
	if s.shard != catalog.FirstShard {
		command, err = EncodeCopiedChanges([]catalog.Change{change}, 0)
	}
	s.check(errors.Join(err, s.execute(command).Err))
}

// enroll adds an edge for each of shards.
func (s *testStore) enroll(firstEpoch traffic.Epoch, shards ...int) {
	change := catalog.Change{FirstEpoch: firstEpoch}
	for _, shard := range shards {
		id := traffic.EdgeID(len(s.State().Catalog.Edges()) + len(change.AddedEdges) + 1)
		change.AddedEdges = append(change.AddedEdges, catalog.Edge{Edge: traffic.Edge{ID: id, Name: fmt.Sprint(id)}, Shard: shard})
	}
	s.change(change)
}

type slot struct {
	epoch traffic.Epoch
	edge  traffic.EdgeID
}

// model is the store's rule for summaries, written with maps. Edges 1 to 3 are enrolled from epoch 1, and edge 4 is another shard's.
type model struct {
	summaries map[slot]string
	conflicts map[slot]bool
	cutoff    traffic.Epoch
}

func (m *model) add(summary Summary) Outcome {
	key := slot{summary.Epoch, summary.Edge}
	switch first, exists := m.summaries[key]; {
	case summary.Edge == 4:
		return NotOwned
	case summary.Epoch < m.cutoff:
		return Expired
	case summary.Epoch < 1 || summary.Edge < 1 || summary.Edge > 3:
		return NotEnrolled
	case !exists:
		m.summaries[key] = string(summary.Data)
		return Accepted
	case first == string(summary.Data):
		return Duplicate
	default:
		m.conflicts[key] = true
		return Conflict
	}
}

func (m *model) advanceCutoff(target traffic.Epoch) {
	for deletedCount := 0; m.cutoff < target; m.cutoff++ {
		keys := slices.Collect(maps.Keys(m.summaries))
		if slices.ContainsFunc(keys, func(key slot) bool { return key.epoch == m.cutoff }) {
			deletedCount++
		}
		if deletedCount > MaxDeletedEpochCount || !slices.ContainsFunc(keys, func(key slot) bool { return key.epoch > m.cutoff }) {
			return
		}
		maps.DeleteFunc(m.summaries, func(key slot, _ string) bool { return key.epoch == m.cutoff })
		maps.DeleteFunc(m.conflicts, func(key slot, _ bool) bool { return key.epoch == m.cutoff })
	}
}

func (s *testStore) readModel() *model {
	state := s.State()
	actual := &model{summaries: map[slot]string{}, conflicts: map[slot]bool{}, cutoff: state.Cutoff}
	for _, epoch := range state.StoredEpochs() {
		s.check(s.ReadSummaries(epoch, state.Epoch(epoch).Stored, func(edge traffic.EdgeID, data []byte) error {
			actual.summaries[slot{epoch, edge}] = string(data)
			return nil
		}))
		for _, edge := range state.Epoch(epoch).Conflicts.ToArray() {
			actual.conflicts[slot{epoch, traffic.EdgeID(edge)}] = true
		}
	}
	return actual
}

func TestSummariesMatchModelAcrossRestarts(t *testing.T) {
	summaries := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Summary {
		return Summary{
			Epoch: traffic.Epoch(rapid.IntRange(-1, 12).Draw(t, "epoch")), Edge: traffic.EdgeID(rapid.IntRange(0, 5).Draw(t, "edge")),
			Data: []byte{rapid.ByteRange(0, 1).Draw(t, "data")},
		}
	}), 1, 12)
	rapid.Check(t, func(t *rapid.T) {
		s := newTestStore(t, 0)
		expected := &model{summaries: map[slot]string{}, conflicts: map[slot]bool{}}
		s.enroll(1, 0, 0, 0, 1)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				batch := summaries.Draw(t, "batch")
				known := s.FindOutcome(batch[0])
				outcomes := s.execute(EncodeSummaries(batch)).Outcomes
				for index, summary := range batch {
					if expectedOutcome := expected.add(summary); outcomes[index] != expectedOutcome {
						t.Fatalf("outcome %d is %d, expected %d", index, outcomes[index], expectedOutcome)
					}
				}
				if known != 0 && known != outcomes[0] || known == Accepted {
					t.Fatalf("FindOutcome = %d, and the command's outcome is %d", known, outcomes[0])
				}
			},
			"advance cutoff": func(t *rapid.T) {
				target := traffic.Epoch(rapid.IntRange(-1, 20).Draw(t, "target"))
				s.recordHistory()
				s.execute(EncodeCutoff(target))
				expected.advanceCutoff(target)
			},
			"restart": func(*rapid.T) { s.restart() },
			"": func(t *rapid.T) {
				if actual := s.readModel(); fmt.Sprint(actual) != fmt.Sprint(expected) {
					t.Fatalf("the store holds %v, expected %v", actual, expected)
				}
				keyCount := 0
				s.check(scanPrefix(s.db.Load(), prefixSummary, func(_, _ []byte) error { keyCount++; return nil }))
				if keyCount != len(expected.summaries) {
					t.Fatalf("the database has %d summaries, expected %d", keyCount, len(expected.summaries))
				}
			},
		})
	})
}

func TestChangesApplyAllOrNone(t *testing.T) {
	s := newTestStore(t, 0)
	command, _ := EncodeCopiedChanges([]catalog.Change{{Version: 1}, {Version: 3}}, 0)
	if err := s.execute(command).Err; !errors.Is(err, catalog.ErrVersionMismatch) {
		t.Errorf("changes 1 and 3 returned %v, expected ErrVersionMismatch", err)
	}
	if changes, err := s.ReadChanges(0, 1); len(changes) > 0 || err != nil || s.State().Catalog.Version() != 0 {
		t.Errorf("ReadChanges = %v, %v at version %d, expected nothing", changes, err, s.State().Catalog.Version())
	}
}

func TestSupersededCustomerMapIsDeleted(t *testing.T) {
	s := newTestStore(t, 0)
	s.enroll(1, 0)
	encodeMap := func(digest uint64) []byte {
		return bytes.Repeat([]byte{byte(digest), 2, 3}, customerMapChunkBytes)
	}
	for digest := uint64(1); digest <= 3; digest++ {
		for _, command := range EncodeCustomerMap(digest, encodeMap(digest)) {
			s.execute(command)
		}
		s.change(catalog.Change{FirstEpoch: traffic.Epoch(digest), Schema: &catalog.Schema{Customers: catalog.CustomerMap{Digest: digest}}})
		s.execute(EncodeSummaries([]Summary{{Epoch: traffic.Epoch(digest), Edge: 1, Data: []byte{1}}}))
	}
	if _, err := s.ReadCustomerMap(1); !errors.Is(err, ErrNotFound) {
		t.Errorf("ReadCustomerMap(1) returned %v, expected ErrNotFound", err)
	}
	for digest := uint64(2); digest <= 3; digest++ {
		if actual, err := s.ReadCustomerMap(digest); err != nil || !bytes.Equal(actual, encodeMap(digest)) {
			t.Errorf("ReadCustomerMap(%d) returned %d bytes and %v, expected the stored map", digest, len(actual), err)
		}
	}
}

func TestBlobIsReplacedOnlyAtItsVersion(t *testing.T) {
	s := newTestStore(t, 0)
	for index, version := range []uint64{1, 1, 3, 2} {
		command, _ := EncodeBlob(Blob{Name: "alerts", Version: version, Data: []byte{byte(index)}})
		if err := s.execute(command).Err; errors.Is(err, ErrBlobVersion) != (index == 1 || index == 2) {
			t.Errorf("write %d, of version %d, returned %v", index, version, err)
		}
	}
	if actual, err := s.ReadBlob("alerts"); err != nil || actual.Version != 2 || !bytes.Equal(actual.Data, []byte{3}) {
		t.Errorf("ReadBlob = %+v, %v, expected the last write", actual, err)
	}
}

func TestBlobKeepsThePartsThatAWriteDoesNotName(t *testing.T) {
	s := newTestStore(t, 0)
	for _, blob := range []Blob{
		{Name: "alerts", Version: 1, Parts: map[string][]byte{"kept": {1}, "replaced": {2}, "deleted": {3}}},
		{Name: "alerts-2", Version: 1, Parts: map[string][]byte{"other": {4}}},
		{Name: "alerts", Version: 2, Data: []byte{5}, Parts: map[string][]byte{"replaced": {6}, "deleted": nil}},
		{Name: "alerts", Version: 2, Parts: map[string][]byte{"refused": {7}}},
	} {
		command, _ := EncodeBlob(blob)
		s.execute(command)
	}
	expected := Blob{Name: "alerts", Version: 2, Data: []byte{5}, Parts: map[string][]byte{"kept": {1}, "replaced": {6}}}
	if actual, err := s.ReadBlobWithParts("alerts"); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("ReadBlobWithParts = %+v, %v, expected %+v", actual, err, expected)
	}
}

// FuzzApply checks that no command of a known kind stops a replica or prevents its restart.
func FuzzApply(f *testing.F) {
	changes, _ := EncodeChange(catalog.Change{Version: 2, RemovedEdges: []traffic.EdgeID{1}, Schema: &catalog.Schema{}}, 0)
	blob, _ := EncodeBlob(Blob{Version: 1})
	for _, command := range [][]byte{EncodeSummaries([]Summary{{1, 1, []byte{1}}}), changes, EncodeCustomerMap(1, []byte{1})[0], EncodeCutoff(1), blob} {
		f.Add(command)
		f.Add(command[:len(command)/2])
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		if len(command) > 0 && (command[0] == 0 || command[0] > commandBlob) {
			t.Skip()
		}
		s := newTestStore(t, 0)
		s.enroll(1, 0)
		s.execute(command)
		expected := fmt.Sprint(s.readModel(), s.State().Catalog.Version())
		s.restart()
		if actual := fmt.Sprint(s.readModel(), s.State().Catalog.Version()); actual != expected {
			t.Errorf("after a restart the store holds %s, expected %s", actual, expected)
		}
	})
}

func TestRankIsTheLowestAffectedEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		command  []byte
		expected uint64
	}{
		"summaries":      {EncodeSummaries([]Summary{{Epoch: 9, Data: []byte("a")}, {Epoch: 7}, {Epoch: 8}}), 7},
		"negative epoch": {EncodeSummaries([]Summary{{Epoch: -1}}), 0},
		"changes":        {[]byte{commandChanges}, 0},
		"cutoff":         {EncodeCutoff(5), 0},
		"history":        {EncodeHistory(nil), math.MaxUint64},
	} {
		if actual := RankCommand(test.command); actual != test.expected {
			t.Errorf("%s: the rank is %d, expected %d", name, actual, test.expected)
		}
	}
}
