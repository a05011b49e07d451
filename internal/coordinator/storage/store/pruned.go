package store

import (
	"encoding/json"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// firstChange is what FindPrunedEpoch has decoded of the oldest stored change.
type firstChange struct {
	Version    uint64        `json:"version"`
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	IsSnapshot bool          `json:"is_snapshot"`
}

// FindPrunedEpoch returns the epoch before which the catalog may lack records, or 0 if no snapshot has replaced a change.
func (s *Store) FindPrunedEpoch() (epoch traffic.Epoch, _ error) {
	err := scanRange(s.db.Load(), encodeKey(prefixChange, 0), featureVersionKey, func(key, value []byte) error {
		first := s.firstChange.Load()
		// A snapshot has the whole roster, and so is decoded once.
		if first == nil || first.Version != decodeFirstField(key) {
			first = &firstChange{}
			if err := json.Unmarshal(value, first); err != nil {
				return err
			}
			s.firstChange.Store(first)
		}
		if first.IsSnapshot {
			epoch = first.FirstEpoch
		}
		return errStopScan
	})
	// A shard that was far behind has copied a snapshot, and retains the changes before it.
	return max(epoch, s.State().Catalog.PrunedEpoch()), s.checkRead(err)
}
