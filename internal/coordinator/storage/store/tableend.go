package store

import (
	"bytes"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
)

// minSplitEdgeCount spares a small shard the further files, each of which costs more than its compactions do.
const minSplitEdgeCount = 256

// FindTableEnd implements replica.TableSplitter.
func (s *Store) FindTableEnd(startKey []byte) []byte {
	state := s.State()
	// The highest epoch may still be arriving.
	if state == nil || state.Epoch(state.HighestEpoch-1).Stored.GetCardinality() < minSplitEdgeCount {
		return nil
	}
	if end := history.FindTableEnd(startKey, (state.Cutoff+state.HighestEpoch)/2); end != nil {
		return end
	}
	// The keys that follow the summaries are overwritten, so a table that held both would be rewritten in each epoch.
	if end := []byte{prefixSummary + 1}; bytes.Compare(startKey, end) < 0 {
		return end
	}
	return nil
}
