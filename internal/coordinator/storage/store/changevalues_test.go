package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newVersionedStore(t *testing.T, shard, featureVersion int) *testStore {
	s := newTestStore(t, shard)
	s.check(s.execute(EncodeFeatureVersion(featureVersion)).Err)
	return s
}

// measureValues returns the size of the largest value with prefix, and that of all.
func (s *testStore) measureValues(prefix byte) (maxBytes, totalBytes int) {
	s.check(scanPrefix(s.db.Load(), prefix, func(_, value []byte) error {
		maxBytes, totalBytes = max(maxBytes, len(value)), totalBytes+len(value)
		return nil
	}))
	return maxBytes, totalBytes
}

func buildRules(version uint64, byteCount int) *catalog.AlertRules {
	return &catalog.AlertRules{Version: version, Config: json.RawMessage(`"` + strings.Repeat("x", byteCount) + `"`)}
}

// copyFrom applies the changes of source, and returns the size of the largest command.
func (s *testStore) copyFrom(source *testStore) (maxCommandBytes int) {
	changes, err := source.ReadChanges(s.State().Catalog.Version(), math.MaxInt)
	s.check(err)
	commands, err := s.EncodeCopy(changes, 7, 0)
	s.check(err)
	for _, command := range commands {
		s.check(s.execute(command).Err)
		maxCommandBytes = max(maxCommandBytes, len(command))
	}
	return maxCommandBytes
}

func TestSupersededAlertRulesAreDeleted(t *testing.T) {
	const ruleBytes, updateCount = 2 * changeValueBytes, 6
	s, other := newVersionedStore(t, 0, catalog.FifthFeatureVersion), newVersionedStore(t, 1, catalog.FifthFeatureVersion)
	for version := uint64(1); version <= updateCount; version++ {
		s.change(catalog.Change{AlertRules: buildRules(version, ruleBytes)})
		s.change(catalog.Change{})
		if version%3 == 0 {
			other.copyFrom(s)
		}
	}
	for _, stored := range []*testStore{s, other} {
		stored.restart()
		_, totalBytes := stored.measureValues(prefixChange)
		if rules := stored.State().Catalog.AlertRules(); totalBytes > ruleBytes+10_000 || !reflect.DeepEqual(&rules, buildRules(updateCount, ruleBytes)) {
			t.Errorf("shard %d has %d bytes of changes and the rules of version %d, expected only the last rules", stored.shard, totalBytes, rules.Version)
		}
	}
}

// An earlier feature version has stored every set of rules. Each change is decoded and applied before most others are read.
func TestReplayHoldsFewLargeChangesAtOnce(t *testing.T) {
	const ruleBytes = replayBatchBytes / 2
	s := newVersionedStore(t, 0, catalog.FourthFeatureVersion)
	batch := s.db.Load().NewBatch()
	for version := uint64(1); version <= 24; version++ {
		// Change 3 does not follow change 1, so a replay ends with the batch that has it.
		if version != 2 {
			s.check(WriteChange(batch, catalog.Change{Version: version, AlertRules: buildRules(version, ruleBytes)}))
		}
	}
	s.check(errors.Join(batch.Commit(nil), s.db.Load().Flush()))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := replayChanges(s.db.Load(), math.MaxUint64)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, catalog.ErrVersionMismatch) || allocatedBytes > 24*ruleBytes {
		t.Errorf("the replay has returned %v after it allocated %d bytes, expected fewer than all changes take", err, allocatedBytes)
	}
}

// newCompactedStore returns a store whose first change is a snapshot of about 6 MB.
func newCompactedStore(t *testing.T, featureVersion int) *testStore {
	s := newVersionedStore(t, 0, featureVersion)
	for id := traffic.EdgeID(0); s.State().Catalog.Version() < compactionInterval; {
		change := catalog.Change{FirstEpoch: 1}
		for range 100 {
			id++
			change.AddedEdges = append(change.AddedEdges, catalog.Edge{Edge: traffic.Edge{ID: id, Name: fmt.Sprintf("%0*d", catalog.MaxNameBytes, id)}})
		}
		s.applied.Cutoff = 20 * changeRetention
		s.change(change)
	}
	return s
}

func TestSnapshotOfALargeCatalogHasNoLargeValueOrCommand(t *testing.T) {
	if testing.Short() {
		t.Skip("encodes and decodes 6 MB of JSON many times")
	}
	for _, featureVersion := range []int{catalog.FourthFeatureVersion, catalog.FifthFeatureVersion} {
		s := newCompactedStore(t, featureVersion)
		if maxBytes, _ := s.measureValues(prefixChange); (maxBytes > maxInlineChangeBytes) != (featureVersion == catalog.FourthFeatureVersion) {
			t.Errorf("the largest value in feature version %d has %d bytes, expected a whole snapshot only in version 4", featureVersion, maxBytes)
		}
		s.check(s.execute(EncodeFeatureVersion(catalog.FifthFeatureVersion)).Err)
		other := newVersionedStore(t, 1, catalog.FifthFeatureVersion)
		if maxBytes := other.copyFrom(s); maxBytes > maxInlineChangeBytes {
			t.Errorf("the copy has a command of %d bytes", maxBytes)
		}
		for _, stored := range []*testStore{s, other} {
			stored.restart()
			maxBytes, _ := stored.measureValues(prefixChange)
			_, stagedBytes := stored.measureValues(prefixCustomerMap)
			prunedEpoch, err := stored.FindPrunedEpoch()
			if edgeCount := len(stored.State().Catalog.Edges()); maxBytes > changeValueBytes || stagedBytes > 0 || edgeCount != 100*compactionInterval || prunedEpoch != 1 {
				t.Errorf("shard %d has a value of %d bytes, %d staged bytes, %d edges and the pruned epoch %d, %v", stored.shard, maxBytes, stagedBytes, edgeCount, prunedEpoch, err)
			}
		}
	}
}

func TestInterruptedCopyContinuesAndNeverAppliesInPart(t *testing.T) {
	s := newVersionedStore(t, 1, catalog.FifthFeatureVersion)
	changes := []catalog.Change{{Version: 1, AlertRules: buildRules(1, maxInlineChangeBytes)}}
	commands, err := s.EncodeCopy(changes, 7, 0)
	s.check(errors.Join(err, s.execute(commands[0]).Err))
	if err := s.execute(commands[len(commands)-1]).Err; !errors.Is(err, catalog.ErrVersionMismatch) {
		t.Errorf("a copy with one of its chunks has returned %v, expected ErrVersionMismatch", err)
	}
	if repeated, err := s.EncodeCopy(changes, 8, 0); err != nil || len(repeated) != len(commands)-1 {
		t.Errorf("the next attempt has %d commands, %v, expected %d", len(repeated), err, len(commands)-1)
	}
}

func TestLargeSnapshotIsReadInChunks(t *testing.T) {
	s := newVersionedStore(t, 1, catalog.FifthFeatureVersion)
	expected := buildRules(1, maxInlineChangeBytes)
	s.change(catalog.Change{IsSnapshot: true, AlertRules: expected})
	s.change(catalog.Change{})
	var encoded []byte
	for chunk := []byte{}; chunk != nil; encoded = append(encoded, chunk...) {
		var err error
		if chunk, err = s.ReadChangeChunk(0, uint64(len(encoded))); err != nil || len(chunk) > changeValueBytes {
			t.Fatalf("a chunk has %d bytes, %v", len(chunk), err)
		}
	}
	var actual catalog.Change
	digest, err := s.HashChange(0)
	if s.check(errors.Join(err, json.Unmarshal(encoded, &actual))); digest != xxhash.Sum64(encoded) || !reflect.DeepEqual(actual.AlertRules, expected) {
		t.Errorf("the chunks have %d bytes and the digest %x, expected the snapshot and %x", len(encoded), xxhash.Sum64(encoded), digest)
	}
	for version, expected := range []bool{true, false, false} {
		if isLarge, err := s.IsLargeChange(uint64(version)); isLarge != expected || err != nil {
			t.Errorf("IsLargeChange(%d) = %t, %v", version, isLarge, err)
		}
	}
}

// Only the first change of a page can be fetched in chunks.
func TestPageEndsBeforeALargeChange(t *testing.T) {
	const pageBytes = 1 << 10
	s := newVersionedStore(t, 0, catalog.FifthFeatureVersion)
	version := s.State().Catalog.Version()
	for _, change := range []catalog.Change{{}, {}, {AlertRules: buildRules(1, pageBytes)}, {}} {
		s.change(change)
	}
	for _, expectedCount := range []int{2, 1, 1, 0} {
		changes, err := s.ReadChanges(version, pageBytes)
		if len(changes) != expectedCount || err != nil {
			t.Fatalf("the page after version %d has %d changes and the error %v, expected %d changes", version, len(changes), err, expectedCount)
		}
		version += uint64(expectedCount)
	}
}
