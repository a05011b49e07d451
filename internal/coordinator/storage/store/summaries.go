package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Summary is an encoded summary, or the stored member of a bundle, that has been validated.
type Summary struct {
	Epoch traffic.Epoch
	Edge  traffic.EdgeID
	Data  []byte
}

// Outcome is what the store did with a Summary.
type Outcome uint8

// The outcomes.
const (
	// Accepted means that the summary is the first for its epoch and edge.
	Accepted Outcome = iota + 1
	// Duplicate means that the same bytes were stored before.
	Duplicate
	// Conflict means that other bytes were stored before, and stay counted. The edge is added to the Conflicts of its feed.Entry.
	Conflict
	// Expired means that the epoch precedes State.LateCutoff.
	Expired
	// NotEnrolled means that the shard expects no summary from the edge for the epoch.
	NotEnrolled
	// Deferred means that the summary is late, and must be sent again once others have been deleted.
	Deferred
	// NotOwned means that the epoch is another shard's to decide, or behind a fence.
	NotOwned
	// RecordedConflict means that other bytes were stored before, and that retention has deleted them. History still counts those.
	// From the third feature version, the edge is added to the Conflicts of the feed.Entry.
	RecordedConflict
	// Unbundled means that the member cannot be in a bundle, so that its edge must send its summary.
	Unbundled
	// BundleRefused means that another member of the bundle is Unbundled or a Duplicate.
	BundleRefused
)

const summaryHeaderBytes = 8 + 4 + 4

// EncodeSummaries returns the command that stores summaries.
func EncodeSummaries(summaries []Summary) []byte { return AppendSummaries(nil, summaries) }

// AppendSummaries appends the result of EncodeSummaries to buffer.
func AppendSummaries(buffer []byte, summaries []Summary) []byte {
	size := 1
	for _, summary := range summaries {
		size += summaryHeaderBytes + len(summary.Data)
	}
	command := append(slices.Grow(buffer, size), commandSummaries)
	for _, summary := range summaries {
		command = binary.BigEndian.AppendUint64(command, uint64(summary.Epoch))
		command = binary.BigEndian.AppendUint32(command, uint32(summary.Edge))
		command = binary.BigEndian.AppendUint32(command, uint32(len(summary.Data)))
		command = append(command, summary.Data...)
	}
	return command
}

func decodeSummaries(payload []byte) (summaries []Summary, isValid bool) {
	for len(payload) >= summaryHeaderBytes {
		end := summaryHeaderBytes + int(binary.BigEndian.Uint32(payload[12:]))
		if end > len(payload) {
			break
		}
		summaries = append(summaries, Summary{
			Epoch: traffic.Epoch(binary.BigEndian.Uint64(payload)),
			Edge:  traffic.EdgeID(binary.BigEndian.Uint32(payload[8:])),
			Data:  payload[summaryHeaderBytes:end],
		})
		payload = payload[end:]
	}
	return summaries, len(payload) == 0
}

// addSummaries stores the first summary for each epoch and edge, and compares any later one with it.
func (u *update) addSummaries(payload []byte) error {
	summaries, isValid := decodeSummaries(payload)
	if !isValid {
		return u.refuse(errMalformedCommand)
	}
	modified := map[traffic.Epoch]feed.Entry{}
	checksums := checksumLists{}
	hasLateSpace := sync.OnceValue(func() bool { return u.state.Feed.SumLateBytes() < MaxLateBytes })
	// A command mostly has a few epochs.
	deletedIndexes := map[traffic.Epoch]feed.Entry{}
	u.result.Outcomes = make([]Outcome, len(summaries))
	bundleEnd := 0
	for position, summary := range summaries {
		outcome := &u.result.Outcomes[position]
		var err error
		if position >= bundleEnd && summary.isMember() {
			if bundleEnd, err = u.refuseBundle(summaries, position, modified); err != nil {
				return err
			}
		}
		if *outcome != 0 {
			continue
		}
		if *outcome = u.state.checkExpected(u.shard, summary); *outcome != 0 {
			continue
		}
		if *outcome, err = u.compareWithDeleted(summary, deletedIndexes); err != nil {
			return err
		}
		isLate := summary.Epoch < u.state.Cutoff
		if *outcome == 0 && isLate && !u.state.Feed.Find(summary.Epoch).Stored.Contains(uint32(summary.Edge)) && !hasLateSpace() {
			*outcome = Deferred
		}
		if *outcome != 0 && (*outcome != RecordedConflict || u.state.FeatureVersion < catalog.ThirdFeatureVersion) {
			continue
		}
		if *outcome == RecordedConflict {
			if wasRefused, err := u.wasRefused(summary); err != nil {
				return err
			} else if wasRefused {
				continue
			}
		}
		index, isCloned := modified[summary.Epoch]
		if !isCloned {
			index = u.state.Feed.Find(summary.Epoch)
			index.Stored, index.Conflicts = index.Stored.Clone(), index.Conflicts.Clone()
		}
		if *outcome == RecordedConflict {
			err = u.recordConflict(&index, summary)
		} else if index.Stored.CheckedAdd(uint32(summary.Edge)) {
			if *outcome = Accepted; isLate {
				index.LateBytes += uint64(len(summary.Data))
			}
			if !isLate || u.state.FeatureVersion >= catalog.ThirdFeatureVersion {
				checksums.addSummary(summary)
			}
			err = u.writeSummary(summary)
		} else if *outcome, err = u.compareWithFirst(summary, summaries); *outcome == Conflict {
			err = u.recordConflict(&index, summary)
		}
		if err != nil {
			return err
		}
		modified[summary.Epoch] = index
	}
	var entries []feed.Entry
	for _, epoch := range slices.Sorted(maps.Keys(modified)) {
		modified[epoch].Stored.RunOptimize()
		entries = append(entries, modified[epoch])
		if err := u.recordRowConflicts(modified[epoch]); err != nil {
			return err
		}
	}
	return errors.Join(u.writeChecksums(checksums), u.putEntries(entries...), u.saveRecoveryEpoch())
}

// checkExpected returns the reason for which shard refuses summary whatever its bytes, or 0. Expired and
// NotEnrolled make the edge delete the summary, and no other function may give them.
func (s *State) checkExpected(shard int, summary Summary) Outcome {
	if owner, isFenced := s.Catalog.FindOwner(summary.Edge, summary.Epoch); isFenced || owner != shard && owner != catalog.AnyShard {
		return NotOwned
	}
	if summary.Epoch < s.LateCutoff {
		return Expired
	}
	if !s.Catalog.IsExpected(shard, summary.Edge, summary.Epoch) {
		return NotEnrolled
	}
	return 0
}

// compareWithFirst compares summary with the first one of its epoch and edge, which is
// in the database or, if this command added it, in summaries.
func (u *update) compareWithFirst(summary Summary, summaries []Summary) (Outcome, error) {
	first, err := readSummary(u.segments, u.db, summary.Epoch, summary.Edge)
	if errors.Is(err, ErrNotFound) && !u.state.Feed.Find(summary.Epoch).Stored.Contains(uint32(summary.Edge)) {
		position := 0
		for u.result.Outcomes[position] != Accepted || summaries[position].Epoch != summary.Epoch || summaries[position].Edge != summary.Edge {
			position++
		}
		first = summaries[position].Data
	} else if err != nil {
		return 0, fmt.Errorf("read the summary of edge %d for epoch %d: %w", summary.Edge, summary.Epoch, err)
	}
	if summary.isCopyOf(first) {
		return Duplicate, nil
	}
	return Conflict, nil
}

// FindOutcome returns the outcome of summary if earlier commands have decided it, and
// 0 if summary must be proposed.
func (s *Store) FindOutcome(summary Summary) Outcome {
	state := s.State()
	// A later catalog can undo NotEnrolled.
	if outcome := state.checkExpected(s.shard, summary); outcome == Expired || outcome == NotOwned {
		return outcome
	}
	index := state.Feed.Find(summary.Epoch)
	if !index.Stored.Contains(uint32(summary.Edge)) {
		// The index spares a new late summary the scan of every edge's checksum.
		deleted, err := state.readDeletedIndex(s.db.Load(), summary.Epoch)
		if err == nil && deleted.Stored.Contains(uint32(summary.Edge)) && s.matchesDeleted(summary) {
			return Duplicate
		}
		return 0
	}
	switch stored, err := readSummary(s.segments, s.db.Load(), summary.Epoch, summary.Edge); {
	case err == nil && summary.isCopyOf(stored), errors.Is(err, ErrNotFound) && s.matchesDeleted(summary):
		return Duplicate
	case err == nil && state.hasRecordedConflict(index, summary):
		return Conflict
	default:
		return 0
	}
}
