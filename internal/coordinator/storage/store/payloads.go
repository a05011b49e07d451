package store

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/segment"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file writes and reads the bytes of summaries. Those of a live epoch stay in the segment that the
// log has written, and their key refers to it. That is local to a member, and changes no outcome.
// prefixSummary is segment.KeyPrefix, and a summary starts with its version, so none reads as a reference.

// minSegmentCommandBytes spares a small command the sync of a segment.
const minSegmentCommandBytes = 16 << 10

// UseSegments implements replica.SegmentMachine.
func (s *Store) UseSegments(segments *segment.Set) { s.segments = segments }

// ClassifyCommand implements replica.SegmentMachine.
func (s *Store) ClassifyCommand(command []byte) segment.Class {
	state := s.State()
	switch {
	case len(command) < minSegmentCommandBytes || state.FeatureVersion < catalog.FourthFeatureVersion:
		return segment.Inline
	// The rank of a command without summaries converts to the epoch 0 or -1.
	case state.isNewest(traffic.Epoch(RankCommand(command))):
		return segment.Retained
	default:
		return segment.Transient
	}
}

// isNewest reports whether a summary of epoch will be deleted at about the same time as those that arrive with it.
// Backfill would leave space that is unused until those are deleted, and a late summary would retain them for a day.
func (s *State) isNewest(epoch traffic.Epoch) bool {
	return epoch > 0 && epoch >= max(s.HighestEpoch-1, s.Cutoff)
}

// writeSummary needs summary.Data to be a slice of the command.
func (u *update) writeSummary(summary Summary) error {
	key := encodeSummaryKey(summary.Epoch, summary.Edge)
	if u.state.isNewest(summary.Epoch) {
		return u.command.SetValue(u.batch, key, summary.Data)
	}
	return u.batch.Set(key, summary.Data, nil)
}

// readSummary returns a copy of the summary, or ErrNotFound.
func readSummary(segments *segment.Set, db *pebble.DB, epoch traffic.Epoch, edge traffic.EdgeID) (summary []byte, err error) {
	err = readSummaries(segments, db, epoch, roaring.BitmapOf(uint32(edge)), func(_ traffic.EdgeID, data []byte) error {
		summary = bytes.Clone(data)
		return nil
	})
	return summary, err
}

// ReadSummaries visits the summaries of edges in epoch, by ascending ID. data is valid only
// during the call, and must not be modified. It fails with ErrNotFound if one of them is not stored.
func (s *Store) ReadSummaries(epoch traffic.Epoch, edges *roaring.Bitmap, visit func(edge traffic.EdgeID, data []byte) error) error {
	return s.checkRead(readSummaries(s.segments, s.db.Load(), epoch, edges, visit))
}

func readSummaries(segments *segment.Set, db *pebble.DB, epoch traffic.Epoch, edges *roaring.Bitmap, visit func(traffic.EdgeID, []byte) error) (err error) {
	reader, err := segments.NewReader(db, &pebble.IterOptions{LowerBound: encodeSummaryKey(epoch, 0), UpperBound: encodeSummaryKey(epoch+1, 0)})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(reader.Close(), err) }()
	for edge := range roaring.Values(edges) {
		key := encodeSummaryKey(epoch, traffic.EdgeID(edge))
		if !reader.SeekGE(key) || !bytes.Equal(reader.Key(), key) {
			return fmt.Errorf("the summary of edge %d for epoch %d: %w", edge, epoch, ErrNotFound)
		}
		data, err := reader.ValueAndErr()
		if err == nil {
			err = visit(traffic.EdgeID(edge), data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
