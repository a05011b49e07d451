package epochs

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest/backfill"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// historyInterval is the least time between two plans that only a change of the store causes.
	historyInterval = 250 * time.Millisecond
	// writerRunTime is how long the writer runs before it is started again. Each of its jobs has a timeout of its own.
	writerRunTime = 24 * time.Hour
	// maxWorkerCount limits the memory of a backlog, since each worker holds an epoch and its largest table.
	maxWorkerCount = 6
	// reconnectionTime is how long after its election a leader expects backfill that no edge has requested yet.
	reconnectionTime = 20 * time.Second
	// maxWaitingEpochCount limits the stored epochs, beyond the retention, that wait behind a backfill.
	maxWaitingEpochCount = 180
)

// Recorder keeps the shard's history up to date while this coordinator leads, and deletes the summaries that it has recorded.
type Recorder struct {
	shard     int
	store     *store.Store
	clock     Clock
	replica   Replica
	log       Log
	tasks     Tasks
	limits    Limits
	cache     *Cache
	progress  *Progress
	listSpans func() []backfill.Span
}

// NewRecorder returns the recorder of the epochs in cache. listSpans is backfill.Scheduler.ListSpans.
func NewRecorder(dependencies Dependencies, cache *Cache, listSpans func() []backfill.Span) *Recorder {
	return &Recorder{
		shard: dependencies.Shard, store: dependencies.Store, clock: dependencies.Clock, replica: dependencies.Replica,
		log: dependencies.Log, tasks: dependencies.Tasks, limits: dependencies.Limits,
		cache: cache, progress: cache.progress, listSpans: listSpans,
	}
}

// Run returns when ctx ends.
func (r *Recorder) Run(ctx context.Context) {
	writer := &history.Writer{
		EstimateLoad:    r.cache.estimates.FindLastLoad,
		Propose:         r.log.ProposeCommand,
		CommandPrefix:   store.EncodeHistory(nil),
		WaitForIdleTime: r.progress.WaitForIdleTime,
		Random:          rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		// A backlog's ingest needs the other processors.
		WorkerCount: min(max(runtime.GOMAXPROCS(0)*3/4, 1), maxWorkerCount),
	}
	var term uint64
	var electionTime time.Time
	r.tasks.RepeatAsLeader(ctx, "record history", historyInterval, writerRunTime, func(ctx context.Context) error {
		leadership, _ := r.replica.Leadership()
		if !leadership.IsLeader {
			return nil
		} else if leadership.Term != term {
			term, electionTime = leadership.Term, time.Now()
		}
		var watcher sync.WaitGroup
		defer watcher.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		changed := make(chan struct{}, 1)
		watcher.Go(func() {
			defer cancel()
			r.signalChanges(ctx, term, changed)
		})
		err := writer.Run(ctx, r.store.HistoryDB(), func() (history.Progress, error) {
			return r.readProgress(ctx, time.Since(electionTime) < reconnectionTime)
		}, changed)
		r.replica.ReportReadError(err)
		if ctx.Err() != nil || errors.Is(err, history.ErrStaleCommand) {
			return nil
		}
		return err
	})
}

// signalChanges signals each change that can give history work. It returns once this coordinator no longer leads in term.
func (r *Recorder) signalChanges(ctx context.Context, term uint64, changed chan struct{}) {
	for ctx.Err() == nil {
		watch := r.tasks.NewWatch()
		if leadership, _ := r.replica.Leadership(); !leadership.IsLeader || leadership.Term != term {
			return
		}
		wait.SendSignal(changed)
		wait.Sleep(ctx, historyInterval)
		watch.Wait(ctx, append(slices.Clip(idleOffsets), r.progress.findMergeDeadline())...)
	}
}

// readProgress returns the store's state at the next idle time.
func (r *Recorder) readProgress(ctx context.Context, isReconnecting bool) (progress history.Progress, err error) {
	if err := r.progress.WaitForIdleTime(ctx); err != nil {
		return progress, err
	}
	// In this order, the state has every summary that precedes a span.
	spans := r.listSpans()
	state := r.store.State()
	progress = describeState(state, r.shard)
	progress.First, progress.Last = state.Catalog.FindFirstEpoch(r.shard), r.progress.findRecordableEpoch(state)
	progress.EdgeCount = r.progress.countEdges(state, progress.Last)
	progress.Backfills, progress.Now = r.selectBackfills(state, spans), time.Now()
	progress.IsReconnecting = isReconnecting
	retention := r.limits.FindRetention()
	progress.ReportRetention, progress.SummaryEpochCount = retention.Reports, traffic.Epoch(retention.Summaries/traffic.EpochDuration)
	if state.FeatureVersion >= catalog.FifthFeatureVersion {
		progress.ListRecordTags = func(epoch traffic.Epoch) map[traffic.EdgeID]aggregate.RecordTag {
			return listRecordTags(state.Catalog, r.shard, epoch)
		}
	}
	// A newer cutoff than that of state would record an epoch without its summaries.
	progress.LoadEpoch = func(ctx context.Context, epoch traffic.Epoch, isLate bool) (history.Source, error) {
		return r.loadEpoch(ctx, state, epoch, isLate)
	}
	progress.Policy = r.describePolicy(state)
	progress.BillingZone, err = FindBillingZone(state)
	return progress, err
}

// selectBackfills returns the spans that history and retention wait for. Every later epoch then stays on disk,
// so they stop waiting once there are too many. They also do so once a group of at least as many edges is a retention
// ahead, whose delivery would otherwise pause for space until this span advances. The rest of that backlog is late.
func (r *Recorder) selectBackfills(state *store.State, spans []backfill.Span) (backfills []history.Range) {
	retainedCount := int(r.limits.FindRetention().Summaries / traffic.EpochDuration)
	for index, span := range spans {
		isOvertaken := slices.ContainsFunc(spans[index+1:], func(later backfill.Span) bool {
			return later.EdgeCount >= span.EdgeCount && state.Feed.From(span.First).Before(later.First).Len() > retainedCount
		})
		if span.First < state.Cutoff || !isOvertaken && state.Feed.From(span.End).Len() <= retainedCount+maxWaitingEpochCount {
			backfills = append(backfills, history.Range{First: span.First, Last: span.End - 1})
		}
	}
	return backfills
}

// loadEpoch implements history.Progress.LoadEpoch.
func (r *Recorder) loadEpoch(ctx context.Context, state *store.State, epoch traffic.Epoch, isLate bool) (history.Source, error) {
	_, isCached := r.cache.entries.Find(epoch)
	if !isLate && (isCached || epoch < state.Cutoff || r.progress.IsLive(state, epoch)) {
		merged, err := r.cache.loadHistoryEpoch(ctx, state, epoch)
		return recordedEpoch{Aggregate: merged}, err
	}
	// A backlog bypasses the cache, whose entries and rebuild slots it would take from queries.
	index, roster := state.Feed.Find(epoch), r.cache.rosters.LoadRoster(state.Catalog, r.shard, epoch)
	estimateLoad := r.cache.estimates.NewLoadEstimator(epoch)
	if isLate {
		edges := slices.DeleteFunc(slices.Clone(roster.ListEdges(aggregate.Scope{})), func(edge traffic.Edge) bool {
			return !index.Stored.Contains(uint32(edge.ID)) && !index.Conflicts.Contains(uint32(edge.ID))
		})
		if len(edges) == 0 {
			return nil, nil
		}
		// The epoch's own tables have the loads of its missing edges.
		roster, estimateLoad = aggregate.NewRoster(edges), nil
	}
	entry := newEntry(state, epoch, roster, estimateLoad)
	hasDeletedConflict := !coverage.SubtractEdges(index.Conflicts, index.Stored).IsEmpty()
	return recordedEpoch{entry.Aggregate, hasDeletedConflict}, r.cache.updateEntry(entry, state, epoch)
}

// recordedEpoch is the history.Source of the writer.
type recordedEpoch struct {
	*aggregate.Aggregate
	// hasDeletedConflict is set in a late epoch if an edge is in conflict with a summary that retention has deleted.
	hasDeletedConflict bool
}

// Directions includes egress if a missing edge has counted it before, so that history keeps that edge's load, or may have.
func (e recordedEpoch) Directions() traffic.DirectionSet {
	directions := e.Aggregate.Directions()
	if directions == traffic.IngressOnly && (e.hasDeletedConflict || e.HasMissingLoad(traffic.Egress)) {
		return traffic.BothDirections
	}
	return directions
}
