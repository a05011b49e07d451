package store

import (
	"cmp"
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
	db, first := s.db.Load(), s.firstChange.Load()
	isCached := false
	err := scanRange(db, encodeKey(prefixChange, 0), featureVersionKey, func(key, _ []byte) error {
		isCached = first != nil && first.Version == decodeFirstField(key)
		return errStopScan
	})
	// A snapshot has the whole roster, and so is decoded once.
	if err == nil && !isCached {
		first = &firstChange{}
		if err = scanEncodedChanges(db, 0, func(_ uint64, value []byte) error { return cmp.Or(json.Unmarshal(value, first), errStopScan) }); err == nil {
			s.firstChange.Store(first)
		}
	}
	if err == nil && first.IsSnapshot {
		epoch = first.FirstEpoch
	}
	// A shard that was far behind has copied a snapshot, and retains the changes before it.
	return max(epoch, s.State().Catalog.PrunedEpoch()), s.checkRead(err)
}
