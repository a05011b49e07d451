package store

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// newArchivedStore returns a store whose edge 1 was removed 100 days ago, so that only the archive needs its record.
func newArchivedStore(t *testing.T, shard, featureVersion int) *testStore {
	const endEpoch = 1000 * traffic.EpochsPerDay
	s := newTestStore(t, shard)
	s.execute(EncodeFeatureVersion(featureVersion))
	s.enroll(endEpoch-1, 0, 0)
	s.change(catalog.Change{FirstEpoch: endEpoch, RemovedEdges: []traffic.EdgeID{1}})
	s.applied.Cutoff = endEpoch + 100*traffic.EpochsPerDay
	index, err := proto.Marshal(&historypb.Index{FirstEpoch: 1, Usage: &historypb.Usage{}})
	const reportLevel = 3
	firstReport := binary.BigEndian.AppendUint64([]byte{history.KeyPrefix, reportLevel}, uint64(s.applied.Cutoff-62*traffic.EpochsPerDay))
	s.check(errors.Join(err, s.db.Load().Set([]byte{history.KeyPrefix}, index, pebble.NoSync), s.db.Load().Set(firstReport, nil, pebble.NoSync)))
	return s
}

// applyBranch applies the change of a recovery, which skips to a version in microseconds.
func (s *testStore) applyBranch() {
	branch := catalog.Change{Version: 1_800_000_000_000_000, BaseVersion: s.State().Catalog.Version(), FirstEpoch: s.applied.Cutoff}
	command, err := EncodeCopiedChanges([]catalog.Change{branch}, s.applied.Cutoff)
	s.check(errors.Join(err, s.execute(command).Err))
}

func TestRecoveryRetainsTheRosterOfTheArchive(t *testing.T) {
	for shard := range 2 {
		// A log of version 4 must replay as it was applied.
		for version, isPruned := range map[int]bool{catalog.FourthFeatureVersion: true, catalog.FifthFeatureVersion: false} {
			s := newArchivedStore(t, shard, catalog.FourthFeatureVersion)
			s.execute(EncodeFeatureVersion(version))
			s.applyBranch()
			if actual := s.State().Catalog.Edge(1) == nil; actual != isPruned {
				t.Errorf("on shard %d with feature version %d, the record is pruned: %t, expected %t", shard, version, actual, isPruned)
			}
		}
	}
}

func TestOnlyDatedRecordsCountAgainstTheArchive(t *testing.T) {
	for name, test := range map[string]struct {
		change   catalog.Change
		isPruned bool
	}{
		"backups":    {catalog.Change{Audit: &catalog.AuditEntry{Description: "back up shard 0"}}, false},
		"amendments": {catalog.Change{Amendments: catalog.Amendments{2: {{First: 5, End: 6}}}}, false},
		"removals":   {catalog.Change{RemovedEdges: []traffic.EdgeID{2}}, true},
	} {
		s := newArchivedStore(t, 0, catalog.FifthFeatureVersion)
		s.check(s.db.Load().Set([]byte{prefixRosterChangeCount}, binary.BigEndian.AppendUint64(nil, maxArchivedChangeCount-1), pebble.NoSync))
		s.applyBranch()
		for range compactionInterval {
			test.change.FirstEpoch = s.applied.Cutoff
			s.change(test.change)
		}
		if actual := s.State().Catalog.Edge(1) == nil; actual != test.isPruned {
			t.Errorf("after %s at the limit, the record is pruned: %t, expected %t", name, actual, test.isPruned)
		}
	}
}
