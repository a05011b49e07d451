package store

import (
	"encoding/binary"
	"errors"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// MaxDeletedEpochCount limits the epochs with summaries that one command from EncodeCutoff deletes.
const MaxDeletedEpochCount = 2

// EncodeCutoff returns the command that moves State.Cutoff toward target, and State.LateCutoff after it. Neither ever falls.
func EncodeCutoff(target traffic.Epoch) []byte { return encodeKey(commandCutoff, uint64(target)) }

// LimitCutoff returns the cutoff after the command for target, if history is up to date.
func (s *State) LimitCutoff(target traffic.Epoch) traffic.Epoch {
	if stored := s.Feed.From(s.Cutoff); stored.Len() > MaxDeletedEpochCount {
		target = min(target, stored.At(MaxDeletedEpochCount).Epoch)
	}
	if s.FeatureVersion == catalog.FirstFeatureVersion {
		target = min(target, s.HighestEpoch)
	}
	return max(s.Cutoff, target)
}

func (u *update) advanceCutoff(payload []byte) error {
	if len(payload) != 8 {
		return u.refuse(errMalformedCommand)
	}
	cutoff, err := u.limitCutoffToHistory(u.state.LimitCutoff(traffic.Epoch(binary.BigEndian.Uint64(payload))))
	if err != nil {
		return err
	}
	if cutoff > u.state.Cutoff {
		err = errors.Join(u.deleteSummaries(u.state.Cutoff, cutoff), u.writeEpoch(prefixCutoff, cutoff))
		u.state.Cutoff = cutoff
	}
	return errors.Join(err, u.advanceLateCutoff())
}

// limitCutoffToHistory lowers cutoff to the first epoch with a summary that history lacks,
// so that retention never deletes an acknowledged summary before it is rolled up.
func (u *update) limitCutoffToHistory(cutoff traffic.Epoch) (traffic.Epoch, error) {
	for unit := range history.ScanUnits(u.state.Feed.From(u.state.Cutoff).Before(cutoff), u.state.Cutoff) {
		if isRecorded, err := unit.IsRecorded(u.db); !isRecorded {
			return unit.First, err
		}
	}
	return cutoff, nil
}

// deleteSummaries deletes the summaries of the epochs in [first, end), and their entries in the feed.
func (u *update) deleteSummaries(first, end traffic.Epoch) error {
	err := u.deleteRefusedSummaries(u.state.Feed.From(first).Before(end))
	u.state.Feed = u.state.Feed.Delete(first, end)
	return errors.Join(err, u.deleteEpochs(prefixSummary, first, end))
}

// deleteEpochs deletes the keys with prefix of the epochs in [first, end), which may be empty.
func (u *update) deleteEpochs(prefix byte, first, end traffic.Epoch) error {
	if first >= end {
		return nil
	}
	return u.batch.DeleteRange(encodeKey(prefix, uint64(first)), encodeKey(prefix, uint64(end)), nil)
}

func (u *update) writeEpoch(key byte, epoch traffic.Epoch) error {
	return u.batch.Set([]byte{key}, binary.BigEndian.AppendUint64(nil, uint64(epoch)), nil)
}
