package catalogsync

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
)

// The blind span of a recovery starts at the last epoch for which some shard had the first shard's changes. A restart
// erases Syncer.refreshedEpoch, so each further shard also stores it, in a blob that follows those changes in its log.

const (
	refreshedBlobName = "refreshed-epoch"
	// refreshedStoreEpochCount is five minutes, by which a restart can so widen a span.
	refreshedStoreEpochCount = 30
)

// readStoredRefresh returns the stored epoch, or 0, and the version of its blob.
func (s *Syncer) readStoredRefresh() (epoch int64, blobVersion uint64, _ error) {
	blob, err := s.store.ReadBlob(refreshedBlobName)
	if len(blob.Data) == 8 {
		epoch = int64(binary.BigEndian.Uint64(blob.Data))
	}
	return epoch, blob.Version, err
}

// storeRefresh stores refreshedEpoch unless the stored one is recent. One from a clock that was ahead is replaced too.
func (s *Syncer) storeRefresh(ctx context.Context) error {
	epoch := s.refreshedEpoch.Load()
	storedEpoch, version, err := s.readStoredRefresh()
	isRecent := epoch-refreshedStoreEpochCount < storedEpoch && storedEpoch <= int64(s.readCurrentEpoch())
	if err != nil || epoch == 0 || isRecent {
		return err
	}
	command, err := store.EncodeBlob(store.Blob{Name: refreshedBlobName, Version: version + 1, Data: binary.BigEndian.AppendUint64(nil, uint64(epoch))})
	if err == nil {
		err = s.log.ProposeCommand(ctx, command)
	}
	if errors.Is(err, store.ErrBlobVersion) {
		return nil // An earlier leader has just stored one.
	}
	return err
}

// findRefreshedEpoch returns an epoch up to which this replica has the first shard's changes, or 0. A future one is from a clock that was ahead.
func (s *Syncer) findRefreshedEpoch() (epoch int64, _ error) {
	storedEpoch, _, err := s.readStoredRefresh()
	for _, candidate := range []int64{storedEpoch, s.refreshedEpoch.Load()} {
		if candidate <= int64(s.readDatedEpoch()) {
			epoch = max(epoch, candidate)
		}
	}
	return epoch, err
}
