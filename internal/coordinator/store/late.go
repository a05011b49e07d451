package store

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/history"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A summary is late if its epoch precedes State.Cutoff when it is applied. The epoch's index outlives its
// summaries, so an edge has either a summary that history has recorded with the epoch, or a late one.
// The constants are part of the state machine: a change needs a feature version.
const (
	// retainedLateBytes holds a day of 270 edges. Past it, the oldest minutes that history has recorded are compacted.
	// Before the third feature version, they are closed early instead.
	retainedLateBytes = 8 << 30
	// maxLateBytes is reached only while history lags, and defers every new late summary.
	maxLateBytes = 10 << 30
)

// LateEpoch returns the index of the late summaries of epoch, which may be empty.
func (s *State) LateEpoch(epoch traffic.Epoch) EpochIndex {
	if index, exists := s.lateEpochs[epoch]; exists {
		return index
	}
	return emptyEpochIndex
}

// SumLateBytes returns the size of the stored late summaries.
func (s *State) SumLateBytes() (byteCount uint64) {
	for _, index := range s.lateEpochs {
		byteCount += index.lateBytes
	}
	return byteCount
}

// IsLateSpaceShort reports whether the late summaries from the minute of first on are near the size at which that minute is compacted.
func (s *State) IsLateSpaceShort(first traffic.Epoch) bool {
	var byteCount uint64
	first = history.FindMinute(first).First
	for epoch, index := range s.lateEpochs {
		if epoch >= first {
			byteCount += index.lateBytes
		}
	}
	return byteCount > retainedLateBytes*3/4
}

// ListLateRevisions returns the sum of the revisions of each minute's late indexes, by the minute's first epoch.
func (s *State) ListLateRevisions() map[traffic.Epoch]uint64 {
	revisions := map[traffic.Epoch]uint64{}
	for epoch, index := range s.lateEpochs {
		revisions[history.FindMinute(epoch).First] += index.Revision()
	}
	return revisions
}

// ListCompactedRevisions is ListLateRevisions as of each minute's last compaction.
func (s *State) ListCompactedRevisions() map[traffic.Epoch]uint64 {
	revisions := map[traffic.Epoch]uint64{}
	for epoch, index := range s.lateEpochs {
		if index.compactedRevision > 0 {
			revisions[history.FindMinute(epoch).First] += index.compactedRevision
		}
	}
	return revisions
}

// readEpochIndex returns the index of the edges whose summaries of epoch are deleted. epoch must precede the cutoff.
func readEpochIndex(db *pebble.DB, epoch traffic.Epoch) (EpochIndex, error) {
	encoded, err := readValue(db, encodeKey(prefixEpochIndex, uint64(epoch)))
	if errors.Is(err, ErrNotFound) {
		return emptyEpochIndex, nil
	} else if err != nil {
		return emptyEpochIndex, err
	}
	return decodeEpochIndex(encoded)
}

// checkLate returns the outcome of a late summary that must not be written, or 0.
func (u *update) checkLate(summary Summary, hasSpace func() bool) (Outcome, error) {
	index, err := readEpochIndex(u.db, summary.Epoch)
	switch edge := uint32(summary.Edge); {
	case err != nil:
		return 0, err
	case index.Conflicts.Contains(edge):
		return Conflict, nil
	case index.Stored.Contains(edge):
		return u.compareWithDeleted(summary)
	case !u.state.LateEpoch(summary.Epoch).Stored.Contains(edge) && !hasSpace():
		return Deferred, nil
	}
	return 0, nil
}

// replaceLateIndex must precede the rise of State.HighestEpoch to epoch.
func (u *update) replaceLateIndex(epoch traffic.Epoch, index EpochIndex) error {
	u.state.lateEpochs[epoch] = index
	err := u.writeIndex(prefixLateIndex, epoch, binary.BigEndian.AppendUint64(nil, index.lateBytes), index)
	if epoch > u.state.HighestEpoch {
		// Restore derives HighestEpoch from the last of these keys.
		err = errors.Join(err, u.writeIndex(prefixEpochIndex, epoch, nil, emptyEpochIndex))
	}
	return err
}

func decodeLateIndex(encoded []byte) (EpochIndex, error) {
	if len(encoded) < 8 {
		return EpochIndex{}, errors.New("the index of late summaries is truncated")
	}
	index, err := decodeEpochIndex(encoded[8:])
	index.lateBytes = binary.BigEndian.Uint64(encoded)
	return index, err
}

// advanceLateCutoff deletes the late summaries, the indexes and the checksums of the epochs that no longer accept summaries.
func (u *update) advanceLateCutoff() error {
	previous := u.state.LateCutoff
	if u.state.FeatureVersion == catalog.FirstFeatureVersion {
		u.state.LateCutoff = u.state.Cutoff
		return u.deleteEpochs(prefixEpochIndex, previous, u.state.Cutoff)
	}
	cutoff, err := u.chooseLateCutoff()
	if cutoff > previous {
		// Restore derives HighestEpoch from its index, so that one stays.
		err = errors.Join(err, u.deleteEpochs(prefixEpochIndex, previous, min(cutoff, u.state.HighestEpoch)), u.deleteEpochs(prefixChecksums, previous, cutoff))
		if retained := dropEarlierIndexes(u.state.lateEpochs, cutoff); len(retained) < len(u.state.lateEpochs) {
			u.state.lateEpochs = retained
			err = errors.Join(err, u.deleteEpochs(prefixLateIndex, previous, cutoff), u.deleteEpochs(prefixSummary, previous, cutoff))
		}
		u.state.LateCutoff = cutoff
	}
	if err == nil && u.state.FeatureVersion >= catalog.ThirdFeatureVersion {
		err = u.compactLateMinutes()
	}
	return errors.Join(err, u.writeEpoch(prefixLateCutoff, u.state.LateCutoff))
}

// compactLateMinutes deletes the late summaries of the oldest minutes that history has recorded, down to retainedLateBytes.
// Their edges move to the epochs' own indexes, like those of any deleted summary, so the minutes still accept other edges.
func (u *update) compactLateMinutes() error {
	byteCount := u.state.SumLateBytes()
	if byteCount <= retainedLateBytes {
		return nil
	}
	u.state.lateEpochs = maps.Clone(u.state.lateEpochs)
	revisions, compactedRevisions := u.state.ListLateRevisions(), u.state.ListCompactedRevisions()
	for _, first := range slices.Sorted(maps.Keys(revisions)) {
		end := history.FindMinute(first).Last + 1
		if byteCount <= retainedLateBytes || end > u.state.Cutoff {
			break
		}
		if revisions[first] == compactedRevisions[first] {
			continue
		}
		if isRecorded, err := history.IsLateRecorded(u.db, first, revisions[first]); err != nil {
			return err
		} else if !isRecorded {
			continue
		}
		for epoch := first; epoch < end; epoch++ {
			byteCount -= u.state.LateEpoch(epoch).lateBytes
			if err := u.compactLateEpoch(epoch); err != nil {
				return err
			}
		}
		if err := u.deleteEpochs(prefixSummary, first, end); err != nil {
			return err
		}
	}
	return nil
}

func (u *update) compactLateEpoch(epoch traffic.Epoch) error {
	late, exists := u.state.lateEpochs[epoch]
	if !exists {
		return nil
	}
	own, err := readEpochIndex(u.db, epoch)
	if err != nil {
		return err
	}
	own.Stored, own.Conflicts = roaring.Or(own.Stored, late.Stored), roaring.Or(own.Conflicts, late.Conflicts)
	own.Stored.RunOptimize()
	compacted := emptyEpochIndex
	compacted.compactedRevision = late.Revision()
	return errors.Join(u.replaceLateIndex(epoch, compacted), u.writeIndex(prefixEpochIndex, epoch, nil, own))
}

// chooseLateCutoff passes a minute with late summaries only as a whole, and only after history has recorded them all.
func (u *update) chooseLateCutoff() (traffic.Epoch, error) {
	cutoff, err := history.FindFirstLateEpoch(u.db, u.state.Cutoff)
	if err != nil {
		return 0, err
	}
	revisions := u.state.ListLateRevisions()
	byteCount := u.state.SumLateBytes()
	for _, first := range slices.Sorted(maps.Keys(revisions)) {
		end := history.FindMinute(first).Last + 1
		if end > cutoff && (byteCount <= retainedLateBytes || end > u.state.Cutoff || u.state.FeatureVersion >= catalog.ThirdFeatureVersion) {
			break
		}
		if isRecorded, err := history.IsLateRecorded(u.db, first, revisions[first]); !isRecorded {
			return min(cutoff, first), err
		}
		cutoff = max(cutoff, end)
		for epoch := first; epoch < end; epoch++ {
			byteCount -= u.state.LateEpoch(epoch).lateBytes
		}
	}
	return cutoff, nil
}
