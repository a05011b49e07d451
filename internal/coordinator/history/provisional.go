package history

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// The index has no holes, so it takes minutes to pass a day without summaries. The later epochs are meanwhile recorded
// provisionally: outside the index, and with a Marker.revision of 0. Only ranges read such a record. It is not
// rolled up and lets no summary expire, and the epoch is recorded again when the index reaches it.

// maxProvisionalEpochCount is the number of newest epochs that can get a provisional record, so that a spool's do not.
const maxProvisionalEpochCount = 60

// findProvisionalEpoch returns the newest epoch that lacks a current provisional record, unless the index reaches it with its next command.
// It returns none while the index's next epoch has summaries: recording each epoch twice could keep a busy shard from catching up.
func (u *update) findProvisionalEpoch(progress Progress, previousRevisions map[traffic.Epoch]uint64) (_ traffic.Epoch, isFound bool, _ error) {
	next := traffic.Epoch(u.index.GetNextEpoch())
	if progress.Revisions[next] != 0 || u.index.GetFirstEpoch() == u.index.GetNextEpoch() {
		return 0, false, nil
	}
	for epoch := progress.Last; epoch > max(next+maxEmptyEpochCount, progress.Last-maxProvisionalEpochCount); epoch-- {
		revision := progress.Revisions[epoch]
		if revision == 0 {
			continue
		}
		marker, err := readMarker(u.db, period{level: epochLevel, first: epoch})
		// As in findChangedEpoch, a changed revision must settle first.
		if err != nil || marker == nil || marker.GetProvisionalRevision() < revision && revision == previousRevisions[epoch] {
			return epoch, err == nil, err
		}
	}
	return 0, false, nil
}

// recordProvisionally writes or replaces the tables of epoch, which follows the index.
func (u *update) recordProvisionally(ctx context.Context, epoch traffic.Epoch) error {
	source, err := u.LoadEpoch(ctx, epoch)
	if err != nil {
		return err
	}
	marker := u.describeEpoch(epoch, source)
	marker.Revision, marker.ProvisionalRevision = 0, marker.GetRevision()
	if err := u.writeEpochTables(ctx, epoch, marker, source); err != nil {
		return err
	}
	return u.commit(ctx)
}

// readProvisionalMarker returns the marker of epoch, which follows the index, with its Revision set. It returns nil if there is none.
func (s StoredSummaries) readProvisionalMarker(db pebble.Reader, epoch traffic.Epoch) (*historypb.Marker, error) {
	if s.FindEpoch == nil || s.FindEpoch(epoch).Revision == 0 {
		return nil, nil
	}
	marker, err := readMarker(db, period{level: epochLevel, first: epoch})
	if marker != nil {
		marker.Revision = marker.GetProvisionalRevision()
	}
	return marker, err
}
