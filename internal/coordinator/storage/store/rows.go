package store

import (
	"encoding/binary"
	"errors"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/rowstore"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// EncodeRows returns the command that changes the sample rows.
func EncodeRows(command *rowpb.Command) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend([]byte{commandRows}, command)
}

// applyRows stores only rows of the edge-epochs whose summaries the shard would take.
func (u *update) applyRows(payload []byte) error {
	err := rowstore.Apply(u.db, u.batch, payload, func(epoch traffic.Epoch, edge traffic.EdgeID) bool {
		return u.state.CheckExpected(u.shard, epoch, edge) == 0
	})
	if errors.Is(err, rowstore.ErrRefused) {
		return u.refuse(err)
	}
	return err
}

// recordRowConflicts stores the conflicts of entry beside the sample rows, if it has one that the feed lacks so far.
func (u *update) recordRowConflicts(entry feed.Entry) error {
	if max(u.state.FeatureVersion, u.state.Catalog.FeatureVersion()) < catalog.FourthFeatureVersion || entry.Conflicts.Equals(u.state.Feed.Find(entry.Epoch).Conflicts) {
		return nil
	}
	return rowstore.AddConflicts(u.db, u.batch, entry.Epoch, entry.Conflicts)
}

// CheckExpected returns NotOwned, Expired or NotEnrolled if shard takes no summary of edge for epoch, and otherwise 0.
func (s *State) CheckExpected(shard int, epoch traffic.Epoch, edge traffic.EdgeID) Outcome {
	return s.checkExpected(shard, Summary{Epoch: epoch, Edge: edge})
}

// ReadChecksums returns the summary.ComputeChecksum of each of edges that has a summary of epoch.
// It knows the epochs from State.LateCutoff on.
func (s *Store) ReadChecksums(epoch traffic.Epoch, edges *roaring.Bitmap) (checksums map[traffic.EdgeID]uint32, err error) {
	checksums = make(map[traffic.EdgeID]uint32, edges.GetCardinality())
	err = scanRange(s.db.Load(), encodeKey(prefixChecksums, uint64(epoch)), encodeKey(prefixChecksums, uint64(epoch+1)), func(_, entries []byte) error {
		for ; len(entries) >= checksumEntryBytes; entries = entries[checksumEntryBytes:] {
			if edge := binary.BigEndian.Uint32(entries); edges.Contains(edge) {
				checksums[traffic.EdgeID(edge)] = binary.BigEndian.Uint32(entries[4:])
			}
		}
		return nil
	})
	return checksums, s.checkRead(err)
}
