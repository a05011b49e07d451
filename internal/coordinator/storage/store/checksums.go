package store

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The checksum of a summary outlives its bytes until the late cutoff, so that a resend after the
// retention is still compared. See journal/late-summaries.md.

// checksumEntryBytes holds an edge ID and the CRC-32C of its summary.
const checksumEntryBytes = 4 + 4

// isCopyOf reports whether s and the encoded summary other were sealed as the same bytes.
func (s Summary) isCopyOf(other []byte) bool {
	if s.isMember() || summary.IsMember(other) {
		return summary.ComputeFingerprint(s.Data) == summary.ComputeFingerprint(other)
	}
	return bytes.Equal(summary.RemoveClockMark(s.Data), summary.RemoveClockMark(other))
}

// computeChecksum returns the same value for each copy of s.
func (s Summary) computeChecksum() uint32 {
	return summary.ComputeChecksum(s.Data)
}

// checksumLists holds the entries of the summaries that one command has accepted.
type checksumLists map[traffic.Epoch][]byte

func (l checksumLists) addSummary(summary Summary) {
	entries := binary.BigEndian.AppendUint32(l[summary.Epoch], uint32(summary.Edge))
	l[summary.Epoch] = binary.BigEndian.AppendUint32(entries, summary.computeChecksum())
}

// writeChecksums names each list by its first edge, which no other command can accept for that epoch.
func (u *update) writeChecksums(lists checksumLists) (err error) {
	if u.state.FeatureVersion == catalog.FirstFeatureVersion {
		return nil
	}
	for epoch, entries := range lists {
		err = errors.Join(err, u.batch.Set(encodeKey(prefixChecksums, uint64(epoch), uint64(binary.BigEndian.Uint32(entries))), entries, nil))
	}
	return err
}

// compareWithDeleted compares summary with the first one of its epoch and edge, and returns 0 unless retention has
// deleted that. One that was accepted in the first feature version has no checksum. It is taken to be equal
// only before the third, which can record the conflict. deletedIndexes caches the results of readDeletedIndex.
func (u *update) compareWithDeleted(summary Summary, deletedIndexes map[traffic.Epoch]feed.Entry) (_ Outcome, err error) {
	deleted, isRead := deletedIndexes[summary.Epoch]
	if !isRead {
		deleted, err = u.state.readDeletedIndex(u.db, summary.Epoch)
		deletedIndexes[summary.Epoch] = deleted
	}
	switch edge := uint32(summary.Edge); {
	case err == nil && deleted.Conflicts.Contains(edge) && u.state.FeatureVersion < catalog.FifthFeatureVersion:
		return Conflict, nil
	case err != nil || !deleted.Stored.Contains(edge):
		return 0, err
	}
	checksum, exists, err := readChecksum(u.db, summary.Epoch, summary.Edge)
	if exists && checksum != summary.computeChecksum() || !exists && u.state.FeatureVersion >= catalog.ThirdFeatureVersion {
		return RecordedConflict, err
	}
	return Duplicate, err
}

// matchesDeleted reports whether sent has the checksum of the first summary of its edge and epoch, which retention has deleted.
func (s *Store) matchesDeleted(sent Summary) bool {
	checksum, exists, err := readChecksum(s.db.Load(), sent.Epoch, sent.Edge)
	return err == nil && exists && sent.computeChecksum() == checksum
}

func readChecksum(db *pebble.DB, epoch traffic.Epoch, edge traffic.EdgeID) (checksum uint32, exists bool, err error) {
	err = scanRange(db, encodeKey(prefixChecksums, uint64(epoch)), encodeKey(prefixChecksums, uint64(epoch+1)), func(_, entries []byte) error {
		for ; len(entries) >= checksumEntryBytes; entries = entries[checksumEntryBytes:] {
			if traffic.EdgeID(binary.BigEndian.Uint32(entries)) == edge {
				checksum, exists = binary.BigEndian.Uint32(entries[4:]), true
				return errStopScan
			}
		}
		return nil
	})
	return checksum, exists, err
}
