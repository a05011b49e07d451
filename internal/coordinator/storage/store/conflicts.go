package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/rowstore"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The first summary of an edge and epoch stays counted. Of each different one, the store retains the totals,
// by which answers raise their upper bounds. They are deleted with the epoch's summaries. Its checksum stays until
// the late cutoff, so that history does not add the totals again after a resend.

// encodeRefusedChecksumKey returns a key without a value, which is deleted with the checksums of the accepted summaries.
func encodeRefusedChecksumKey(sent Summary) []byte {
	return encodeKey(prefixChecksums, uint64(sent.Epoch), uint64(sent.Edge), uint64(sent.computeChecksum()))
}

// wasRefused reports whether an earlier command has recorded the totals of sent.
func (u *update) wasRefused(sent Summary) (bool, error) {
	_, err := readValue(u.db, encodeRefusedChecksumKey(sent))
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// hasRecordedConflict reports whether entry has all that the store retains of sent, which is not the first summary of its edge.
func (s *State) hasRecordedConflict(entry feed.Entry, sent Summary) bool {
	if !entry.Conflicts.Contains(uint32(sent.Edge)) {
		return false
	}
	checksum := sent.computeChecksum()
	return s.FeatureVersion < catalog.FifthFeatureVersion || slices.ContainsFunc(entry.Refused, func(refused feed.RefusedSummary) bool {
		return refused.Edge == sent.Edge && refused.Checksum == checksum
	})
}

// recordConflict adds sent to entry, whose Conflicts the caller has cloned.
func (u *update) recordConflict(entry *feed.Entry, sent Summary) error {
	if u.state.hasRecordedConflict(*entry, sent) {
		return nil
	}
	if entry.Conflicts.Add(uint32(sent.Edge)); u.state.FeatureVersion < catalog.FifthFeatureVersion {
		return nil
	}
	refused := feed.RefusedSummary{Edge: sent.Edge, Checksum: sent.computeChecksum()}
	if parsed, err := summary.Parse(sent.Data); err == nil { // The leader has validated it.
		refused.Volumes = parsed.BoundVolumes()
	}
	// Earlier states have shorter slices, and only the newest state is ever extended.
	entry.Refused = append(entry.Refused, refused)
	value, err := binary.Append(nil, binary.BigEndian, refused.Volumes)
	return errors.Join(err,
		u.batch.Set(encodeKey(prefixRefusedSummary, uint64(entry.Epoch), uint64(sent.Edge), uint64(refused.Checksum)), value, nil),
		u.batch.Set(encodeRefusedChecksumKey(sent), nil, nil),
		rowstore.AddRefusedVolumes(u.db, u.batch, entry.Epoch, sent.Edge, refused.Checksum, refused.Volumes),
	)
}

// deleteRefusedSummaries deletes the keys of entries, which must be consecutive in the feed.
func (u *update) deleteRefusedSummaries(entries feed.Feed) error {
	for entry := range entries.All() {
		if len(entry.Refused) > 0 {
			return u.deleteEpochs(prefixRefusedSummary, entry.Epoch, entries.At(entries.Len()-1).Epoch+1)
		}
	}
	return nil
}

// readRefusedSummaries returns the feed.Entry.Refused of each epoch that has any.
func readRefusedSummaries(db *pebble.DB) (map[traffic.Epoch][]feed.RefusedSummary, error) {
	lists := map[traffic.Epoch][]feed.RefusedSummary{}
	return lists, scanPrefix(db, prefixRefusedSummary, func(key, value []byte) error {
		epoch := traffic.Epoch(decodeFirstField(key))
		refused := feed.RefusedSummary{Edge: traffic.EdgeID(binary.BigEndian.Uint64(key[9:])), Checksum: uint32(binary.BigEndian.Uint64(key[17:]))}
		_, err := binary.Decode(value, binary.BigEndian, &refused.Volumes)
		lists[epoch] = append(lists[epoch], refused)
		return err
	})
}
