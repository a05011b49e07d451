package history

import (
	"bytes"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// FindTableEnd returns the key before which a Pebble table that starts at startKey should end, or nil if history's keys precede startKey.
// Each level gains keys at its end, and loses them at its start, before middle. A table that spanned two such positions would overlap
// every period between them, and its compaction would rewrite those. See journal/history-compactions.md.
func FindTableEnd(startKey []byte, middle traffic.Epoch) []byte {
	if first := []byte{KeyPrefix, 0}; bytes.Compare(startKey, first) < 0 {
		return first
	} else if startKey[0] != KeyPrefix {
		return nil
	}
	l := level(startKey[1])
	if l >= levelCount {
		return []byte{KeyPrefix + 1}
	}
	if middleKey := (period{level: l, first: max(middle, 0)}).buildMarkerKey(); l <= minuteLevel && bytes.Compare(startKey, middleKey) < 0 {
		return middleKey
	}
	return []byte{KeyPrefix, byte(l) + 1}
}
