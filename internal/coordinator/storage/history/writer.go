package history

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

const (
	// commandBytes is the size past which a job hands its tables to the committer.
	commandBytes = 1 << 20
	// jobTimeout limits one job. The next attempt starts it again.
	jobTimeout = 2 * time.Minute
	// rollUpTimeout replaces it for a roll-up. The day of 4,000 regions reads 11 million tables.
	rollUpTimeout = 30 * time.Minute
)

// Source is the content of one epoch. *aggregate.Aggregate implements it.
type Source interface {
	Schema() sketch.Schema
	Roster() *aggregate.Roster
	Directions() traffic.DirectionSet
	ViewDirection(traffic.Direction, aggregate.Scope, traffic.Dimension) (*aggregate.View, error)
	NewScanner() *aggregate.Scanner
	ListRegionRevisions(regions []string) []uint32
	FindSummary(traffic.EdgeID) *summary.Summary
	ListSilentRegions() []string
	ScanInterfaceNames(visit func(edge traffic.EdgeID, name string))
	ClassifyAbsent(*traffic.Edge, traffic.Direction) coverage.Status
	Revision() uint64
}

// Progress is one state of the store that a Writer follows.
type Progress struct {
	// Range runs from the earliest epoch of any of the shard's edges to the newest epoch that is complete or past its deadline.
	Range
	Feed feed.Feed
	// EdgeCount is the number of the shard's edges in Last.
	EdgeCount int
	// Cutoff is the first epoch whose new summaries are not late.
	Cutoff traffic.Epoch
	// LoadEpoch returns the aggregate of an epoch's own summaries or of its late ones, with at least those of Feed.
	// Before the cutoff, the former has the roster and no summaries. The latter is only requested there. Its roster has only
	// the edges of the epoch's entry, and it is nil if there are none. LoadEpoch must be safe for concurrent use.
	LoadEpoch func(ctx context.Context, epoch traffic.Epoch, isLate bool) (Source, error)
	// Backfills has the epochs that each group of edges is delivering from its spools now.
	// The later epochs of that group follow.
	Backfills []Range
	// IsReconnecting is set while edges may have a backlog that they have yet to announce.
	IsReconnecting bool
	// Now is on the monotonic clock.
	Now time.Time
	// AmendmentVersion is that of the catalog. LoadEpoch must use that catalog or a later one.
	AmendmentVersion uint64
	// ClosedEpochVersion also rises with each customer map.
	ClosedEpochVersion uint64
	// BillingZone is the time zone whose midnights cut days. While it is nil, no day is recorded.
	BillingZone *time.Location
	// ReportRetention is at least MinReportRetention. Zero selects DefaultReportRetention.
	ReportRetention time.Duration
	// Policy is nil while a member of the shard could not read what it adds: the archive, idle regions, short entries and evicted periods.
	Policy *Policy
	// ListRecordTags returns the edges that have a FindRecordTag other than 0 in an epoch. It is nil while a member could not read those.
	ListRecordTags func(traffic.Epoch) map[traffic.EdgeID]aggregate.RecordTag
	// SummaryEpochCount is the retention of the store in epochs, or 0 if that is not known. Cutoff lags it after an outage.
	SummaryEpochCount traffic.Epoch
	// ListLateEdges and HasCustomerMap are as in Reader. Either may be nil.
	ListLateEdges  func(epochs Range, amendmentVersion uint64) []aggregate.Membership
	HasCustomerMap func(epochs Range, digest uint64) bool
}

// Writer brings a shard's history up to date. It runs on the leader. Its functions must be safe for concurrent use.
type Writer struct {
	// EstimateLoad, if set, gives a roll-up and ReadFirstLoad the load of an edge that had none when its epochs were
	// recorded, as a new one has.
	EstimateLoad coverage.LoadEstimator
	// Propose returns once this replica has applied the command, which starts with CommandPrefix. It must not retain command.
	Propose       func(ctx context.Context, command []byte) error
	CommandPrefix []byte
	// WaitForIdleTime, if set, is called before the work on each table. It blocks while that would delay an answer.
	WaitForIdleTime func(context.Context) error
	Random          *rand.Rand
	// WorkerCount limits the jobs that run beside that for the newest epochs. It must be positive.
	WorkerCount int

	// committer and planner are valid while no other writer has changed the index.
	committer *committer
	planner   planner
	// hasManyCustomers is set if the regions of the last recorded epoch had over maxWholeEntryCount customers together.
	hasManyCustomers atomic.Bool
	storedNames      storedNames
	// idleBuffers are those that no job uses.
	idleBuffers []*buffers
}

// jobResult is the end of a job, which returns its buffers.
type jobResult struct {
	job     *job
	buffers *buffers
	err     error
}

// Run starts jobs until ctx ends or one of them fails, and returns after the last. It calls readProgress and
// plans again after each job and each value from changed. After an error it can be called again.
func (w *Writer) Run(ctx context.Context, db pebble.Reader, readProgress func() (Progress, error), changed <-chan struct{}) (err error) {
	results := make(chan jobResult, w.WorkerCount+1)
	defer func() {
		// A failure cancels no other job, or one that always fails would keep new epochs from being recorded.
		for len(w.planner.active) > 0 {
			w.finishJob(<-results)
		}
		if w.committer != nil {
			w.committer.proposing.Wait()
		}
		w.committer, w.idleBuffers = nil, nil
	}()
	for err == nil {
		var plan *plan
		if plan, err = w.planJobs(ctx, db, readProgress); err != nil {
			return err
		}
		for _, started := range plan.selectJobs(w.WorkerCount) {
			u := w.startJob(db, plan, started)
			go func() { results <- jobResult{started, u.buffers, u.runJob(ctx, started)} }()
		}
		if len(w.planner.active) == 0 && len(plan.Backfills) == 0 && len(w.idleBuffers) > 1 {
			w.idleBuffers = []*buffers{w.idleBuffers[0]}
		}
		var settled <-chan time.Time
		if len(plan.unsettled) > 0 {
			settled = time.After(settlingTime)
		}
		select {
		case result := <-results:
			w.finishJob(result)
			err = result.err
		case <-changed:
		case <-settled:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// planJobs returns the work that the store's present state needs.
func (w *Writer) planJobs(ctx context.Context, db pebble.Reader, readProgress func() (Progress, error)) (*plan, error) {
	// The committer's index must be read before the store's state. Otherwise a job could overwrite the record of another
	// leader with one from an earlier state.
	if len(w.planner.active) == 0 {
		index, err := readIndex(db)
		if err != nil {
			return nil, err
		}
		if w.committer == nil || !w.committer.canContinue(index) {
			// A job that has timed out must not end the coarsening of an overloaded leader.
			w.committer, w.planner = newCommitter(ctx, w, index), planner{overload: w.planner.overload}
		}
	}
	progress, err := readProgress()
	if err != nil {
		return nil, err
	}
	return w.planner.makePlan(db, progress)
}

func (w *Writer) startJob(db pebble.Reader, plan *plan, started *job) *update {
	started.amendedVersion = max(plan.AmendmentVersion, plan.ClosedEpochVersion)
	if started.isBudget {
		w.planner.budgetTime = plan.Now
	}
	w.planner.active = append(w.planner.active, started)
	return w.newUpdate(db, plan.Progress, plan.index)
}

func (w *Writer) finishJob(result jobResult) {
	w.planner.finishJob(result.job)
	w.idleBuffers = append(w.idleBuffers, result.buffers)
}

// findFirstNeededEpoch returns the first epoch that has a summary, or may yet get one from an edge's spool.
// An edge can be dated a month back, and a range names it as missing in earlier epochs without their records.
func (p *Progress) findFirstNeededEpoch() traffic.Epoch {
	first := p.Last - lateEpochCount
	for unit := range ScanUnits(p.Feed, p.Cutoff) {
		first = min(first, unit.First)
		break
	}
	return max(first, p.First)
}

// FindOutdatedEpoch returns the first epoch in [first, end) that was recorded under another roster or customer map than
// that of p, or that has summaries and follows the index. Otherwise it returns end.
func (p *Progress) FindOutdatedEpoch(db pebble.Reader, first, end traffic.Epoch) (traffic.Epoch, error) {
	index, err := readIndex(db)
	if err != nil {
		return first, err
	}
	isMismatched := func(run *historypb.EpochRun) bool {
		return p.HasCustomerMap != nil && !p.HasCustomerMap(convertRun(run), run.GetCustomerMapDigest())
	}
	next := traffic.Epoch(index.GetNextEpoch())
	for epoch := max(first, traffic.Epoch(index.GetFirstEpoch())); epoch < min(end, next); epoch++ {
		recorded := period{level: epochLevel, first: epoch}
		marker, err := readMarker(db, recorded)
		if err != nil || len(listLateEdges(p.ListLateEdges, recorded, marker)) > 0 || slices.ContainsFunc(marker.GetRuns(), isMismatched) {
			return epoch, err
		}
	}
	// Its provisional record may be outdated, and enter the index at any time.
	if following := p.Feed.From(max(first, next)).Before(end); following.Len() > 0 {
		return following.At(0).Epoch, nil
	}
	return end, nil
}
