package history

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// FindNextEpoch returns the epoch that follows the last one recorded in db.
func FindNextEpoch(db pebble.Reader) (traffic.Epoch, error) {
	index, err := readIndex(db)
	return traffic.Epoch(index.GetNextEpoch()), err
}
