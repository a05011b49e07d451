package store

import (
	"errors"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file deletes late summaries: those whose epoch preceded State.Cutoff when they were applied.
// The constants are part of the state machine: a change needs a feature version.
const (
	// retainedLateBytes holds a day of 270 edges. Past it, the oldest minutes that history has recorded are compacted.
	// Before the third feature version, they are closed early instead.
	retainedLateBytes = 8 << 30
	// MaxLateBytes is reached only while history lags, and defers every new late summary.
	MaxLateBytes = 10 << 30
)

// advanceLateCutoff deletes the summaries, the indexes and the checksums of the epochs that no longer accept summaries.
func (u *update) advanceLateCutoff() error {
	previous := u.state.LateCutoff
	if u.state.FeatureVersion == catalog.FirstFeatureVersion {
		u.state.LateCutoff = u.state.Cutoff
		return u.deleteEpochs(prefixEpochIndex, previous, u.state.Cutoff)
	}
	cutoff, err := u.chooseLateCutoff()
	if cutoff > previous {
		// Restore derives HighestEpoch from its index, so that one stays.
		err = errors.Join(err, u.deleteEpochs(prefixEpochIndex, previous, min(cutoff, u.state.HighestEpoch)),
			u.deleteEpochs(prefixChecksums, previous, cutoff))
		if u.state.Feed.Before(cutoff).Len() > 0 {
			err = errors.Join(err, u.deleteEpochs(prefixLateIndex, previous, cutoff), u.deleteSummaries(previous, cutoff))
		}
		u.state.LateCutoff = cutoff
	}
	if err == nil && u.state.FeatureVersion >= catalog.ThirdFeatureVersion {
		err = u.compactLateMinutes()
	}
	return errors.Join(err, u.writeEpoch(prefixLateCutoff, u.state.LateCutoff))
}

// chooseLateCutoff passes a minute with late summaries only as a whole, and only after history has recorded them all.
func (u *update) chooseLateCutoff() (traffic.Epoch, error) {
	cutoff, err := history.FindFirstLateEpoch(u.db, u.state.Cutoff)
	if err != nil {
		return 0, err
	}
	byteCount := u.state.Feed.SumLateBytes()
	for unit := range history.ScanUnits(u.state.Feed.Before(u.state.Cutoff), u.state.Cutoff) {
		closesEarly := byteCount > retainedLateBytes && unit.Last < u.state.Cutoff && u.state.FeatureVersion < catalog.ThirdFeatureVersion
		if unit.Last >= cutoff && !closesEarly {
			break
		}
		if isRecorded, err := unit.IsRecorded(u.db); !isRecorded {
			return min(cutoff, unit.First), err
		}
		cutoff, byteCount = max(cutoff, unit.Last+1), byteCount-unit.Entries.SumLateBytes()
	}
	return cutoff, nil
}

// compactLateMinutes deletes the late summaries of the oldest minutes that history has recorded, down to retainedLateBytes.
// Their edges move to the deleted indexes, so the minutes still accept other edges.
func (u *update) compactLateMinutes() error {
	byteCount := u.state.Feed.SumLateBytes()
	var compacted []feed.Entry
	for unit := range history.ScanUnits(u.state.Feed.Before(u.state.Cutoff), u.state.Cutoff) {
		if byteCount <= retainedLateBytes || unit.Last >= u.state.Cutoff {
			break
		}
		if revision, compactedRevision := unit.Entries.SumRevisions(); revision == compactedRevision {
			continue
		}
		if isRecorded, err := unit.IsRecorded(u.db); err != nil {
			return err
		} else if !isRecorded {
			continue
		}
		for entry := range unit.Entries.All() {
			if err := u.addToDeletedIndex(entry); err != nil {
				return err
			}
			emptied := feed.NewEntry(entry.Epoch)
			emptied.CompactedRevision = entry.Revision()
			compacted = append(compacted, emptied)
		}
		if err := errors.Join(u.deleteEpochs(prefixSummary, unit.First, unit.Last+1), u.deleteRefusedSummaries(unit.Entries)); err != nil {
			return err
		}
		byteCount -= unit.Entries.SumLateBytes()
	}
	return u.putEntries(compacted...)
}

func (u *update) addToDeletedIndex(entry feed.Entry) error {
	deleted, err := u.state.readDeletedIndex(u.db, entry.Epoch)
	if err != nil {
		return err
	}
	deleted.Stored, deleted.Conflicts = roaring.Or(deleted.Stored, entry.Stored), roaring.Or(deleted.Conflicts, entry.Conflicts)
	deleted.Stored.RunOptimize()
	return u.writeIndex(prefixEpochIndex, deleted)
}
