package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// EncodeChange returns the command by which the first shard applies a new change. The store
// raises its FirstEpoch above State.HighestEpoch, and so a removal never precedes an accepted
// summary. The command for a change that names a customer map must follow the commands from
// EncodeCustomerMap. currentEpoch is from the shard's clock.
func EncodeChange(change catalog.Change, currentEpoch traffic.Epoch) ([]byte, error) {
	return encodeChanges(commandChanges, []catalog.Change{change}, currentEpoch)
}

// EncodeCopiedChanges is EncodeChange for consecutive changes from another shard, which
// retain their dates. The store applies all or none.
func EncodeCopiedChanges(changes []catalog.Change, currentEpoch traffic.Epoch) ([]byte, error) {
	return encodeChanges(commandCopiedChanges, slices.Clone(changes), currentEpoch)
}

func encodeChanges(kind byte, changes []catalog.Change, currentEpoch traffic.Epoch) ([]byte, error) {
	for index := range changes {
		changes[index].OpenEpoch = max(currentEpoch, 1)
	}
	payload, err := json.Marshal(changes)
	return append([]byte{kind}, payload...), err
}

// WriteChange stores change in batch. Provisioning calls it to seed the first shard.
func WriteChange(batch *pebble.Batch, change catalog.Change) error {
	encoded, err := json.Marshal(change)
	if err != nil {
		return err
	}
	return batch.Set(encodeKey(prefixChange, change.Version), encoded, nil)
}

// applyChanges applies all the changes or refuses them all. None takes effect in an epoch that
// already has a summary: a new change is dated later, and a copy from another shard has had a fence, or gets a Delay.
// A rollbackVersion other than 0 is the last version that the shard retains before it applies them.
func (u *update) applyChanges(payload []byte, isCopy bool, rollbackVersion uint64) error {
	var changes []catalog.Change
	if err := json.Unmarshal(payload, &changes); err != nil {
		return u.refuse(fmt.Errorf("%w: %w", errMalformedCommand, err))
	}
	return u.applyDecodedChanges(changes, isCopy, rollbackVersion)
}

func (u *update) applyDecodedChanges(changes []catalog.Change, isCopy bool, rollbackVersion uint64) error {
	if err := u.checkSeal(); err != nil {
		return u.refuse(err)
	}
	previous, previousVersion := u.state.Catalog, u.state.Catalog.Version()
	firstEmptyEpoch := u.state.HighestEpoch + 1
	u.state.Catalog = u.state.Catalog.Clone()
	// Before feature version 3, a copy of a recovery's change replaces those that the recovery lost.
	if rollbackVersion == 0 && isCopy && len(changes) > 0 && changes[0].IsBranchBefore(previousVersion) {
		if u.state.FeatureVersion >= catalog.ThirdFeatureVersion {
			return u.refuse(fmt.Errorf("apply change %d to version %d: %w", changes[0].Version, previousVersion, catalog.ErrVersionMismatch))
		}
		rollbackVersion = changes[0].BaseVersion
	}
	isRollback := rollbackVersion != 0
	if isRollback {
		var err error
		if len(changes) == 0 || changes[len(changes)-1].Version <= previousVersion {
			return u.refuse(errMalformedCommand)
		} else if u.state.Catalog, err = replayChanges(u.db, rollbackVersion); err != nil {
			return err
		}
	}
	for index := range changes {
		change := &changes[index]
		change.Delay, change.Rollback, change.WidenedEdges, change.RosterChangeCount = nil, nil, nil, 0
		if change.OpenEpoch != 0 {
			change.OpenEpoch = max(change.OpenEpoch, firstEmptyEpoch)
		}
		if !isCopy {
			// Every shard copies the dates of a new change.
			change.FirstEpoch = max(change.FirstEpoch, firstEmptyEpoch)
			u.state.retainSummaries(change)
		} else if max(u.state.Catalog.FeatureVersion(), change.FeatureVersion) < catalog.FourthFeatureVersion {
			u.delayCopy(change)
		}
		if err := u.state.Catalog.Apply(*change); err != nil {
			return u.refuse(err)
		}
	}
	if isRollback {
		if err := u.discardChanges(previous, rollbackVersion, &changes[len(changes)-1]); err != nil {
			return err
		}
	}
	rosterChangeCount, err := u.countRosterChanges(changes)
	if err != nil {
		return err
	}
	needsCheckpoint, err := u.writeChanges(changes, previousVersion)
	if err != nil {
		return err
	}
	if err := errors.Join(u.completeActivation(), u.deleteResolvedJoins(), u.deleteResolvedAmendments()); err != nil {
		return err
	}
	if slices.ContainsFunc(changes, func(change catalog.Change) bool { return change.Schema != nil }) {
		if err := u.deleteUnusedCustomerMaps(); err != nil {
			return err
		}
	}
	if isRollback || needsCheckpoint {
		if err := u.writeCheckpoint(); err != nil {
			return err
		}
	}
	// Compaction would read the discarded changes, since it does not see the batch.
	if !isRollback && u.state.Catalog.Version()/compactionInterval > previousVersion/compactionInterval {
		return u.compactChanges(rosterChangeCount)
	}
	return nil
}

// replayBatchBytes limits the changes that a replay decodes at once.
const replayBatchBytes = 4 << 20

// replayChanges returns the result of the stored changes up to lastVersion. It starts from
// the checkpoint, and decodes the others in parallel, since a month of autoscaling leaves millions.
func replayChanges(db *pebble.DB, lastVersion uint64) (*catalog.Catalog, error) {
	const batchLength = 4096
	replayed, err := readCheckpoint(db, lastVersion)
	if err != nil {
		return nil, err
	}
	var encoded [][]byte
	byteCount := 0
	changes, errs := make([]catalog.Change, batchLength), make([]error, batchLength)
	applyBatch := func() error {
		clear(changes)
		parallel.Run(len(encoded), func(index int) { errs[index] = json.Unmarshal(encoded[index], &changes[index]) })
		err := errors.Join(errs...)
		for index := 0; index < len(encoded) && err == nil; index++ {
			err = replayed.Apply(changes[index])
		}
		clear(encoded)
		encoded, byteCount = encoded[:0], 0
		return err
	}
	err = scanEncodedChanges(db, replayed.Version(), func(version uint64, value []byte) error {
		if version > lastVersion {
			return errStopScan
		}
		if encoded, byteCount = append(encoded, value), byteCount+len(value); len(encoded) < batchLength && byteCount < replayBatchBytes {
			return nil
		}
		return applyBatch()
	})
	if err != nil {
		return nil, err
	}
	return replayed, applyBatch()
}

// delayCopy adapts a change that no catalog.EdgeFence has preceded to this shard's summaries.
func (u *update) delayCopy(change *catalog.Change) {
	if change.FirstEpoch <= u.state.HighestEpoch {
		change.Delay = &catalog.Delay{Shard: u.shard, FirstEpoch: u.state.HighestEpoch + 1}
	}
	if widened := u.state.retainSummaries(change); u.state.Catalog.FeatureVersion() >= catalog.ThirdFeatureVersion {
		change.WidenedEdges = widened
	}
}

// retainSummaries moves the dates of change's departures and arrivals beyond the edges' stored summaries,
// which so stay counted. Such a summary has arrived after the date was checked, or is from a second process.
// It returns the edges whose dates it has moved.
func (s *State) retainSummaries(change *catalog.Change) (widened []traffic.EdgeID) {
	for index, departure := range change.Departures {
		if _, last, exists := s.FindSummaryEpochs(departure.Edge); exists && departure.EndEpoch <= last {
			change.Departures[index].EndEpoch = last + 1
			widened = append(widened, departure.Edge)
		}
	}
	for index, arrival := range change.Arrivals {
		if first, _, exists := s.FindSummaryEpochs(arrival.Edge); exists && first < arrival.FirstEpoch {
			change.Arrivals[index].FirstEpoch = first
			widened = append(widened, arrival.Edge)
		}
	}
	for index := 0; change.MergedDates != nil && index < len(change.MergedDates.Edges); index++ {
		dates := &change.MergedDates.Edges[index]
		if first, last, exists := s.FindSummaryEpochs(dates.Edge); exists && (first < dates.Assignments[0].FirstEpoch || dates.EndEpoch <= last) {
			dates.Include(first, last)
			widened = append(widened, dates.Edge)
		}
	}
	return widened
}

// FindSummaryEpochs returns the first and the last retained epoch that has a summary of edge.
func (s *State) FindSummaryEpochs(edge traffic.EdgeID) (first, last traffic.Epoch, exists bool) {
	first = s.HighestEpoch
	for entry := range s.Feed.All() {
		if entry.Stored.Contains(uint32(edge)) {
			first, last, exists = min(first, entry.Epoch), entry.Epoch, true
		}
	}
	return first, last, exists
}

// ScanStoredEdges visits, in ascending order, each epoch from State.LateCutoff onward with the edges whose
// summaries were stored within its retention. It lacks the late ones, which FindSummaryEpochs includes.
func (s *Store) ScanStoredEdges(visit func(traffic.Epoch, *roaring.Bitmap)) error {
	return s.checkRead(scanPrefix(s.db.Load(), prefixEpochIndex, func(key, value []byte) error {
		index, err := decodeIndex(key, value)
		visit(index.Epoch, index.Stored)
		return err
	}))
}

const (
	// compactionInterval is the number of changes between two compactions.
	compactionInterval = 256
	// maxCompactedCount limits the time of one compaction, and lets compaction gain on a backlog.
	maxCompactedCount = 4 * compactionInterval
	// changeRetention is 31 days, in epochs before State.Cutoff. It exceeds the retention of hours in history.
	changeRetention = 31 * traffic.EpochsPerDay
	// maxArchivedChangeCount limits the changes with dated records that are retained only for history's archive,
	// and so the memory of an autoscaled fleet.
	maxArchivedChangeCount = 1 << 18
)

// countRosterChanges sets the RosterChangeCount of changes, and stores and returns that of the last.
func (u *update) countRosterChanges(changes []catalog.Change) (count uint64, err error) {
	if u.state.FeatureVersion < catalog.FifthFeatureVersion {
		return 0, nil
	}
	err = scanPrefix(u.db, prefixRosterChangeCount, func(_, value []byte) error {
		count = binary.BigEndian.Uint64(value)
		return nil
	})
	for index := range changes {
		if changes[index].HasDatedRecords() {
			count++
		}
		changes[index].RosterChangeCount = count
	}
	return count, errors.Join(err, u.batch.Set([]byte{prefixRosterChangeCount}, binary.BigEndian.AppendUint64(nil, count), nil))
}

// compactChanges replaces the oldest changes, as far as they are past changeRetention and
// before the first five-minute period that this shard may answer for, by their snapshot. The newest changes stay as long as the archive.
func (u *update) compactChanges(rosterChangeCount uint64) error {
	firstReport, err := history.FindFirstReport(u.db)
	if u.state.FeatureVersion >= catalog.ThirdFeatureVersion {
		firstReport, err = history.BoundFirstReport(u.db, u.state.Cutoff)
	}
	firstArchive, archiveErr := history.BoundFirstArchive(u.db, u.state.Cutoff)
	if err := errors.Join(err, archiveErr); err != nil {
		return err
	}
	compacted := catalog.New()
	var lastEpoch traffic.Epoch
	changeCount := 0
	err = scanChanges(u.db, 0, func(change catalog.Change, _ int) error {
		epoch := max(lastEpoch, change.FirstEpoch, change.OpenEpoch)
		laterCount := rosterChangeCount - change.RosterChangeCount
		if u.state.FeatureVersion < catalog.FifthFeatureVersion {
			laterCount = u.state.Catalog.Version() - min(change.Version, u.state.Catalog.Version())
		}
		isArchived := epoch >= firstArchive && laterCount < maxArchivedChangeCount
		if epoch >= min(u.state.Cutoff-changeRetention, firstReport) || isArchived || changeCount == maxCompactedCount {
			return errStopScan
		}
		lastEpoch = epoch
		changeCount++
		return compacted.Apply(change)
	})
	if err != nil || changeCount < 2 {
		return err
	}
	u.state.Catalog.Prune(lastEpoch)
	// The current catalog decides, since a later change can have enrolled a removed edge's name again.
	snapshot := compacted.Snapshot(lastEpoch)
	snapshot.Labels = slices.DeleteFunc(snapshot.Labels, u.state.Catalog.IsLabelOrphan)
	return u.replaceChanges(0, snapshot)
}

// scanChanges visits the stored changes that follow version, with their encoded size.
func scanChanges(db *pebble.DB, version uint64, visit func(change catalog.Change, byteCount int) error) error {
	return scanEncodedChanges(db, version, func(_ uint64, value []byte) error {
		var change catalog.Change
		if err := json.Unmarshal(value, &change); err != nil {
			return err
		}
		return visit(change, len(value))
	})
}

// ReadChanges returns the changes that follow version and fit byteLimit, or only the first if that
// exceeds it. The first is a snapshot if compaction has replaced the next change.
func (s *Store) ReadChanges(version uint64, byteLimit int) ([]catalog.Change, error) {
	var changes []catalog.Change
	err := scanChanges(s.db.Load(), version, func(change catalog.Change, byteCount int) error {
		if byteLimit -= byteCount; byteLimit >= 0 || changes == nil {
			changes = append(changes, change)
		}
		if byteLimit <= 0 {
			return errStopScan
		}
		return nil
	})
	return changes, s.checkRead(err)
}
