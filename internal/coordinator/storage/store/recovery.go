package store

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Recovery states that `restore`, `recover force` or `recover empty` has made the shard a copy that no change has activated yet.
type Recovery struct {
	// Generation is that of the Raft group after the recovery.
	Generation uint64
	// FirstEpoch is that of the backup's time. Without one, it follows the highest epoch that had a summary, or else is
	// that of the first enrollment, or 0. A lost command was not acknowledged earlier, but it can state an earlier date.
	FirstEpoch traffic.Epoch
}

// IsInactive reports whether the shard is a copy that waits for its activation, or is retired.
func (s *State) IsInactive() bool { return s.Recovery != nil || s.Retirement != "" }

// FindUnconfirmedEpoch returns the first epoch in which a change may have been made that a recovery lost.
func (s *State) FindUnconfirmedEpoch() (epoch traffic.Epoch, exists bool) {
	epoch, exists = s.Catalog.UnconfirmedEpoch()
	if s.Recovery != nil && (!exists || s.Recovery.FirstEpoch < epoch) {
		return s.Recovery.FirstEpoch, true
	}
	return epoch, exists
}

// IsRosterUnconfirmed reports whether a recovery may have lost changes. A join or a correction among them can apply to any epoch.
func (s *State) IsRosterUnconfirmed() bool {
	_, exists := s.FindUnconfirmedEpoch()
	return exists
}

// readRecovery returns the unfinished recovery of db, or nil. Package replica writes the generation and the backup's time.
func readRecovery(db *pebble.DB, state *State) (*Recovery, error) {
	value, err := readValue(db, []byte{prefixRecoveryGeneration})
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	recovery := &Recovery{Generation: binary.BigEndian.Uint64(value), FirstEpoch: state.HighestEpoch + 1}
	if edges := state.Catalog.Edges(); state.HighestEpoch < 0 && len(edges) > 0 {
		recovery.FirstEpoch = edges[0].FirstEpoch
	}
	if len(value) >= 16 && binary.BigEndian.Uint64(value[8:]) != 0 {
		recovery.FirstEpoch = traffic.EpochAt(time.Unix(0, int64(binary.BigEndian.Uint64(value[8:]))))
	}
	return recovery, scanPrefix(db, prefixRecoveryEpoch, func(_, value []byte) error {
		recovery.FirstEpoch = traffic.Epoch(binary.BigEndian.Uint64(value))
		return nil
	})
}

// saveRecoveryEpoch must accompany every rise of State.HighestEpoch, from which readRecovery would derive the epoch.
func (u *update) saveRecoveryEpoch() error {
	if u.state.Recovery == nil {
		return nil
	}
	return u.batch.Set([]byte{prefixRecoveryEpoch}, binary.BigEndian.AppendUint64(nil, uint64(u.state.Recovery.FirstEpoch)), nil)
}

// completeActivation ends the recovery if the catalog has activated its generation.
func (u *update) completeActivation() error {
	if u.state.Recovery == nil || u.state.Recovery.Generation != u.state.Catalog.Recoveries().FindActivation(u.shard).Generation {
		return nil
	}
	return u.clearRecovery()
}

func (u *update) clearRecovery() error {
	u.state.Recovery, u.state.Retirement = nil, ""
	return errors.Join(
		u.batch.Delete([]byte{prefixRecoveryGeneration}, nil),
		u.batch.Delete([]byte{prefixRecoveryEpoch}, nil),
		u.batch.Delete([]byte{prefixRetirement}, nil),
	)
}

// endRecovery replays commandRecoveryEnd, with which a recovery ended before feature version 4.
func (u *update) endRecovery(payload []byte) error {
	if len(payload) != 8 {
		return u.refuse(errMalformedCommand)
	}
	if u.state.Recovery == nil || u.state.Recovery.Generation != binary.BigEndian.Uint64(payload) {
		return nil
	}
	return u.clearRecovery()
}
