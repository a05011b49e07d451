package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Recovery states that `restore` or `recover force` may have lost changes of the shard's
// catalog, and that the shard has not yet compared it with those of the other shards.
type Recovery struct {
	// Generation is that of the Raft group after the recovery.
	Generation uint64
	// FirstEpoch follows the highest epoch that had a summary, or else is that of the first
	// enrollment, or 0. A lost change was not made earlier, but it can state an earlier date.
	FirstEpoch traffic.Epoch
}

// GetVersion returns the catalog's version after the recovery of a first shard, or 0 if r is nil. A generation is a Unix time
// in nanoseconds, and changes are less frequent than microseconds. In that unit, a version is exact in a float64 metric.
func (r *Recovery) GetVersion() uint64 {
	if r == nil {
		return 0
	}
	return r.Generation / uint64(time.Microsecond)
}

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

// FindRecoveryAfter returns the first epoch that is altered by the changes after baseVersion that have made the roster unconfirmed.
func (s *Store) FindRecoveryAfter(baseVersion uint64) (epoch traffic.Epoch, isFound bool, _ error) {
	err := scanChanges(s.db.Load(), baseVersion, func(change catalog.Change, _ int) error {
		if change.UnconfirmedEpoch != nil && (!isFound || *change.UnconfirmedEpoch < epoch) {
			epoch, isFound = *change.UnconfirmedEpoch, true
		}
		// A merge that repeats an earlier merge has schemas from before its UnconfirmedEpoch.
		if change.UnconfirmedEpoch != nil && change.MergedDates != nil && len(change.MergedDates.Schemas) > 0 {
			epoch = min(epoch, change.MergedDates.Schemas[0].FirstEpoch)
		}
		return nil
	})
	return epoch, isFound, s.checkRead(err)
}

// DescribeReplacedValues sets the RevokedTokenHashes and the BasePeakPacketRates of lost from the stored changes up to lastVersion.
func (s *Store) DescribeReplacedValues(lost *catalog.LostChanges, lastVersion uint64) error {
	newestHashes := map[traffic.EdgeID][]byte{}
	for _, edge := range lost.Effect.AddedEdges {
		newestHashes[edge.ID] = edge.TokenHash
	}
	lost.RevokedTokenHashes, lost.BasePeakPacketRates = map[traffic.EdgeID][][]byte{}, map[traffic.EdgeID]float64{}
	// replacedCounts has the number of hashes that precede each newest one, if a change has that.
	replacedCounts := map[traffic.EdgeID]int{}
	err := scanChanges(s.db.Load(), 0, func(change catalog.Change, _ int) error {
		if change.Version > lastVersion {
			return errStopScan
		}
		for _, edge := range slices.Concat(change.AddedEdges, change.UpdatedEdges) {
			newest, isListed := newestHashes[edge.ID]
			if isListed && !bytes.Equal(edge.TokenHash, newest) {
				lost.RevokedTokenHashes[edge.ID] = append(lost.RevokedTokenHashes[edge.ID], edge.TokenHash)
			} else if isListed {
				replacedCounts[edge.ID] = len(lost.RevokedTokenHashes[edge.ID])
			}
			if _, hasRate := lost.BasePeakPacketRates[edge.ID]; isListed && (!hasRate || change.Version <= lost.BaseVersion) {
				lost.BasePeakPacketRates[edge.ID] = edge.PeakPacketRate
			}
		}
		return nil
	})
	for id, count := range replacedCounts {
		lost.RevokedTokenHashes[id] = lost.RevokedTokenHashes[id][:count]
	}
	return s.checkRead(err)
}

// readRecovery returns the unfinished recovery of db, or nil. Package replica writes the generation.
func readRecovery(db *pebble.DB, state *State) (*Recovery, error) {
	generation, err := readValue(db, []byte{prefixRecoveryGeneration})
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	recovery := &Recovery{Generation: binary.BigEndian.Uint64(generation), FirstEpoch: state.HighestEpoch + 1}
	if edges := state.Catalog.Edges(); state.HighestEpoch < 0 && len(edges) > 0 {
		recovery.FirstEpoch = edges[0].FirstEpoch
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

// EncodeRecoveryEnd returns the command that clears State.Recovery if it has the given generation.
func EncodeRecoveryEnd(generation uint64) []byte { return encodeKey(commandRecoveryEnd, generation) }

func (u *update) endRecovery(payload []byte) error {
	if len(payload) != 8 {
		return u.refuse(errMalformedCommand)
	}
	if u.state.Recovery == nil || u.state.Recovery.Generation != binary.BigEndian.Uint64(payload) {
		return nil
	}
	u.state.Recovery = nil
	return errors.Join(u.batch.Delete([]byte{prefixRecoveryGeneration}, nil), u.batch.Delete([]byte{prefixRecoveryEpoch}, nil))
}
