package history

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

const (
	// commandBytes is the size past which the next table starts another command.
	commandBytes = 1 << 20
	// maxEmptyEpochCount limits the epochs without a summary that one Update records.
	maxEmptyEpochCount = 60
	// horizonSlack keeps tables a little past the cutoff, for shards whose cutoffs differ.
	horizonSlack = 30
)

// Source is the content of one epoch. *aggregate.Aggregate implements it.
type Source interface {
	Schema() sketch.Schema
	Roster() *aggregate.Roster
	Directions() traffic.DirectionSet
	ViewDirection(traffic.Direction, aggregate.Scope, traffic.Dimension) (*aggregate.View, error)
	ScanTable(traffic.Direction, aggregate.Scope, traffic.Dimension, *aggregate.Buffer, aggregate.TableVisitor) error
	FindSummary(traffic.EdgeID) *summary.Summary
	Revision() uint64
}

// Writer brings a shard's history up to date. It runs on the leader, on one goroutine.
type Writer struct {
	// LoadEpoch returns the aggregate of an epoch, with every stored summary. For an
	// epoch before the cutoff, it returns one with the roster and no summaries.
	LoadEpoch func(context.Context, traffic.Epoch) (Source, error)
	// LoadLateEpoch returns the aggregate of an epoch's late summaries, as of Progress.LateRevisions.
	// Its roster has only their edges, and those in conflict with a deleted summary. It returns nil if there are none.
	LoadLateEpoch func(context.Context, traffic.Epoch) (Source, error)
	// EstimateLoad, if set, gives a roll-up and ReadFirstLoad the load of an edge that had none when its epochs were recorded, as a new one has.
	EstimateLoad coverage.LoadEstimator
	// Propose returns once this replica has applied the command, which starts with CommandPrefix. It must not retain command.
	Propose       func(ctx context.Context, command []byte) error
	CommandPrefix []byte
	// WaitForIdleTime, if set, is called before the work on each table. It blocks while that would delay an answer.
	WaitForIdleTime func(context.Context) error
	Random          *rand.Rand
	// ReportRetention is at least MinReportRetention. Zero selects DefaultReportRetention.
	ReportRetention time.Duration

	// previousRevisions is Progress.Revisions of the last call.
	previousRevisions map[traffic.Epoch]uint64
	isSettling        bool
	// recordedLateRevisions is Progress.LateRevisions of the minutes that are known to be recorded.
	recordedLateRevisions map[traffic.Epoch]uint64
	scanState
	*buffers
}

// IsSettling reports whether the last Update left a changed epoch for a later call, because its revision had just risen.
func (w *Writer) IsSettling() bool { return w.isSettling }

// ReleaseMemory drops the buffers that the Writer keeps between calls.
func (w *Writer) ReleaseMemory() { w.buffers = nil }

// scanState keeps the cost of an idle Update independent of the length of history.
type scanState struct {
	// The other fields are valid while the index has this sequence, and so no other writer has changed it.
	sequence uint64
	// recordedRevisions has the revisions that markers are known to have.
	recordedRevisions map[traffic.Epoch]uint64
	// rolledUpEpoch is at or after the end of no period that still needs its roll-up.
	rolledUpEpoch traffic.Epoch
	// No epoch before amendedEpoch must be recorded again for the changes up to amendedVersion.
	amendedEpoch   traffic.Epoch
	amendedVersion uint64
}

// Progress is the state of the store that a Writer follows.
type Progress struct {
	// Range runs from the earliest epoch of any of the shard's edges to the newest epoch that is complete or past its deadline.
	Range
	// Revisions has the revision of each epoch that has a summary.
	Revisions map[traffic.Epoch]uint64
	// LateRevisions has the revision of the late summaries of each minute that has any, by the minute's first epoch.
	LateRevisions map[traffic.Epoch]uint64
	// CompactedRevisions has the revision at which the store last deleted the late summaries of a minute.
	// LoadLateEpoch returns only those that it has accepted since.
	CompactedRevisions map[traffic.Epoch]uint64
	// Cutoff is the first epoch whose new summaries are not late.
	Cutoff traffic.Epoch
	// AmendmentVersion is that of the catalog. LoadEpoch must use that catalog or a later one.
	AmendmentVersion uint64
	// ClosedEpochVersion also rises with each customer map.
	ClosedEpochVersion uint64
	// BillingZone is the time zone whose midnights cut days. While it is nil, no day is recorded.
	BillingZone *time.Location
	// ListLateEdges and HasCustomerMap are as in Reader. Either may be nil.
	ListLateEdges  func(epochs Range, amendmentVersion uint64) []aggregate.Membership
	HasCustomerMap func(epochs Range, digest uint64) bool
}

// findFirstNeededEpoch returns the first epoch that has a summary, or may yet get one from an edge's spool.
// An edge can be dated a month back, and a range names it as missing in earlier epochs without their records.
func (p *Progress) findFirstNeededEpoch() traffic.Epoch {
	first := p.Last - lateEpochCount
	for _, revisions := range []map[traffic.Epoch]uint64{p.Revisions, p.LateRevisions} {
		for epoch := range revisions {
			first = min(first, epoch)
		}
	}
	return max(first, p.First)
}

// Update does the most urgent unit of work, and reports whether there was any: it records
// a new epoch, records again one that late summaries or a late enrollment have changed, rolls up a
// period, or deletes what is past retention. After an error it can be called again.
func (w *Writer) Update(ctx context.Context, db pebble.Reader, progress Progress) (didWork bool, err error) {
	previousRevisions := w.previousRevisions
	w.previousRevisions, w.isSettling = progress.Revisions, false
	u, err := w.startUpdate(db, progress)
	if err != nil {
		return false, err
	}
	if u.index.GetFirstEpoch() == u.index.GetNextEpoch() {
		u.index.FirstEpoch = int64(progress.First)
		u.index.NextEpoch = int64(progress.First)
	}
	first := traffic.Epoch(u.index.GetFirstEpoch())
	next := traffic.Epoch(u.index.GetNextEpoch())
	if next <= progress.Last {
		if epoch, isFound, err := u.findProvisionalEpoch(progress, previousRevisions); err != nil {
			return false, err
		} else if isFound {
			return true, u.recordProvisionally(ctx, epoch)
		}
		return true, u.recordNewEpochs(ctx, next, progress)
	}
	if first == next {
		return false, nil
	}
	horizon := traffic.Epoch(u.index.GetHorizonEpoch())
	if epoch, isFound, err := u.findChangedEpoch(progress, previousRevisions); err != nil {
		return false, err
	} else if isFound {
		return true, u.recordEpoch(ctx, epoch)
	}
	// A later enrollment can have an earlier first epoch. Its summaries block retention until they are recorded.
	if first > max(progress.findFirstNeededEpoch(), horizon) {
		return true, u.recordEpoch(ctx, first-1)
	}
	for l := minuteLevel; l < dayLevel; l++ {
		oldest := horizon
		if l == reportLevel {
			// A store from before this level gains it for all the minutes that it retains.
			oldest = findOldestPeriod(minuteLevel, horizon).first
		}
		for p := findPeriod(l, max(first, oldest, w.rolledUpEpoch)); p.end() <= next; p.first = p.end() {
			if marker, err := readMarker(db, p); err != nil {
				return false, err
			} else if marker == nil {
				return true, u.rollUp(ctx, p)
			}
		}
	}
	w.rolledUpEpoch = next
	// No epoch before limit is recorded again, and the parts of a day must not expire before it is rolled up.
	limit := min(progress.Cutoff, next) - horizonSlack
	if progress.BillingZone != nil {
		if didWork, err := u.updateDays(ctx, progress.BillingZone, limit); didWork || err != nil {
			return didWork, err
		}
	}
	if limit, err = u.limitHorizon(limit, progress); err != nil {
		return false, err
	}
	if newHorizon := findPeriod(minuteLevel, max(0, limit)).first; newHorizon > horizon {
		return true, u.deleteExpired(ctx, newHorizon, progress)
	}
	return false, nil
}

func (w *Writer) startUpdate(db pebble.Reader, progress Progress) (*update, error) {
	index, err := readIndex(db)
	if w.sequence != index.GetSequence() || w.recordedRevisions == nil {
		w.scanState = scanState{sequence: index.GetSequence(), recordedRevisions: map[traffic.Epoch]uint64{}}
	}
	if version := max(progress.AmendmentVersion, progress.ClosedEpochVersion); w.amendedVersion != version {
		w.amendedVersion, w.amendedEpoch = version, 0
	}
	if w.buffers == nil {
		w.buffers = &buffers{}
	}
	w.command.reset(w.CommandPrefix)
	return &update{Writer: w, db: db, index: index, amendmentVersion: progress.AmendmentVersion}, err
}

// findChangedEpoch returns a recorded epoch, from the cutoff on, whose summaries, roster or customer map have changed since.
func (u *update) findChangedEpoch(progress Progress, previousRevisions map[traffic.Epoch]uint64) (epoch traffic.Epoch, isFound bool, err error) {
	first, next := max(traffic.Epoch(u.index.GetFirstEpoch()), progress.Cutoff), traffic.Epoch(u.index.GetNextEpoch())
	for _, epoch := range slices.Sorted(maps.Keys(progress.Revisions)) {
		revision := progress.Revisions[epoch]
		if epoch < first || epoch >= next || revision == 0 || revision == u.recordedRevisions[epoch] {
			continue
		}
		isRecorded, err := IsRecorded(u.db, epoch, revision)
		switch {
		case err != nil:
			return 0, false, err
		case isRecorded:
			u.recordedRevisions[epoch] = revision
		case revision == previousRevisions[epoch]:
			return epoch, true, nil
		default:
			// Waiting for the revision to settle saves recording an epoch again for every summary.
			u.isSettling = true
		}
	}
	maps.DeleteFunc(u.recordedRevisions, func(epoch traffic.Epoch, _ uint64) bool { return epoch < first })
	u.amendedEpoch, err = progress.FindOutdatedEpoch(u.db, max(u.amendedEpoch, first), next)
	return u.amendedEpoch, u.amendedEpoch < next, err
}

// FindOutdatedEpoch returns the first epoch in [first, end) that was recorded under another roster or customer map than that of p, or else end.
func (p *Progress) FindOutdatedEpoch(db pebble.Reader, first, end traffic.Epoch) (traffic.Epoch, error) {
	index, err := readIndex(db)
	if err != nil {
		return first, err
	}
	isMismatched := func(run *historypb.EpochRun) bool {
		return p.HasCustomerMap != nil && !p.HasCustomerMap(convertRun(run), run.GetCustomerMapDigest())
	}
	for epoch := max(first, traffic.Epoch(index.GetFirstEpoch())); epoch < min(end, traffic.Epoch(index.GetNextEpoch())); epoch++ {
		recorded := period{level: epochLevel, first: epoch}
		marker, err := readMarker(db, recorded)
		if err != nil || len(listLateEdges(p.ListLateEdges, recorded, marker)) > 0 || slices.ContainsFunc(marker.GetRuns(), isMismatched) {
			return epoch, err
		}
	}
	return end, nil
}
