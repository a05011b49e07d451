package store

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Each accepted summary is in exactly one index of its epoch. While its bytes are stored, that is the entry of State.Feed.
// Afterwards it is the deleted index, which prevents a second count until State.LateCutoff passes the epoch.
//
// An entry is stored under prefixEpochIndex from the cutoff on, so it becomes the deleted index when the cutoff passes it.
// The entry of an earlier epoch is stored under prefixLateIndex.

// Epoch returns the summaries that a query of the single epoch reads. There are none before the cutoff.
func (s *State) Epoch(epoch traffic.Epoch) feed.Entry { return s.Feed.From(s.Cutoff).Find(epoch) }

// StoredEpochs returns the epochs from the cutoff on that have a summary, in ascending order.
func (s *State) StoredEpochs() (epochs []traffic.Epoch) {
	for entry := range s.Feed.From(s.Cutoff).All() {
		epochs = append(epochs, entry.Epoch)
	}
	return epochs
}

// putEntries stores entries, which ascend, and publishes them in the feed.
func (u *update) putEntries(entries ...feed.Entry) (err error) {
	u.state.Feed = u.state.Feed.Put(entries...)
	for _, entry := range entries {
		if entry.Epoch >= u.state.Cutoff {
			err = errors.Join(err, u.writeIndex(prefixEpochIndex, entry))
		} else if err = errors.Join(err, u.writeIndex(prefixLateIndex, entry)); entry.Epoch > u.state.HighestEpoch {
			// Restore derives HighestEpoch from the last of these keys.
			err = errors.Join(err, u.writeIndex(prefixEpochIndex, feed.NewEntry(entry.Epoch)))
		}
		u.state.HighestEpoch = max(u.state.HighestEpoch, entry.Epoch)
	}
	return err
}

func (u *update) writeIndex(prefix byte, entry feed.Entry) error {
	var buffer bytes.Buffer
	if prefix == prefixLateIndex {
		buffer.Write(binary.BigEndian.AppendUint64(nil, entry.LateBytes))
	}
	_, storedErr := entry.Stored.WriteTo(&buffer)
	_, conflictsErr := entry.Conflicts.WriteTo(&buffer)
	if entry.CompactedRevision > 0 {
		buffer.Write(binary.BigEndian.AppendUint64(nil, entry.CompactedRevision))
	}
	return errors.Join(storedErr, conflictsErr, u.batch.Set(encodeKey(prefix, uint64(entry.Epoch)), buffer.Bytes(), nil))
}

// decodeIndex is the inverse of writeIndex.
func decodeIndex(key, value []byte) (feed.Entry, error) {
	entry := feed.Entry{Epoch: traffic.Epoch(decodeFirstField(key)), Stored: roaring.New(), Conflicts: roaring.New()}
	reader := bytes.NewReader(value)
	var sizeErr error
	if key[0] == prefixLateIndex {
		sizeErr = binary.Read(reader, binary.BigEndian, &entry.LateBytes)
	}
	_, storedErr := entry.Stored.ReadFrom(reader)
	_, conflictsErr := entry.Conflicts.ReadFrom(reader)
	if reader.Len() >= 8 {
		entry.CompactedRevision = binary.BigEndian.Uint64(value[len(value)-8:])
	}
	return entry, errors.Join(sizeErr, storedErr, conflictsErr)
}

// readDeletedIndex returns the edges whose summaries of epoch are deleted. There are none from the cutoff on.
func (s *State) readDeletedIndex(db *pebble.DB, epoch traffic.Epoch) (feed.Entry, error) {
	if epoch >= s.Cutoff {
		return feed.NewEntry(epoch), nil
	}
	key := encodeKey(prefixEpochIndex, uint64(epoch))
	value, err := readValue(db, key)
	if errors.Is(err, ErrNotFound) {
		return feed.NewEntry(epoch), nil
	} else if err != nil {
		return feed.NewEntry(epoch), err
	}
	return decodeIndex(key, value)
}

// restoreIndexes reads both cutoffs, Feed and HighestEpoch.
func (s *State) restoreIndexes(db *pebble.DB) error {
	readEpoch := func(key byte, epoch *traffic.Epoch) error {
		return scanPrefix(db, key, func(_, value []byte) error {
			*epoch = traffic.Epoch(binary.BigEndian.Uint64(value))
			return nil
		})
	}
	var entries []feed.Entry
	refused, refusedErr := readRefusedSummaries(db)
	addEntry := func(key, value []byte) error {
		entry, err := decodeIndex(key, value)
		entry.Refused = refused[entry.Epoch]
		entries = append(entries, entry)
		return err
	}
	err := readEpoch(prefixCutoff, &s.Cutoff)
	s.LateCutoff = s.Cutoff
	err = errors.Join(err, refusedErr, readEpoch(prefixLateCutoff, &s.LateCutoff), scanPrefix(db, prefixLateIndex, addEntry),
		scanPrefix(db, prefixEpochIndex, func(key, value []byte) error {
			if s.HighestEpoch = traffic.Epoch(decodeFirstField(key)); s.HighestEpoch < s.Cutoff {
				return nil
			}
			return addEntry(key, value)
		}),
	)
	s.Feed = s.Feed.Put(entries...)
	return err
}
