package epochs

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/history"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// historyInterval is the least time between two runs of the writer, and so how long a changed epoch must be stable.
	historyInterval = 250 * time.Millisecond
	// historyTimeout limits one run of the writer, which resumes after its last whole record.
	historyTimeout = 2 * time.Minute
	// lateWorkDivisor limits the rebuilding of late tables to about half of the writer's time, in whatever order summaries arrive.
	lateWorkDivisor = 2
)

// Recorder keeps the shard's history up to date while this coordinator leads.
type Recorder struct {
	member   *member.Member
	cache    *Cache
	progress *Progress
}

// NewRecorder returns the recorder of the epochs in cache.
func NewRecorder(cache *Cache) *Recorder {
	return &Recorder{cache.member, cache, cache.progress}
}

// Run returns when ctx ends.
func (r *Recorder) Run(ctx context.Context) {
	// state is that of the writer's Progress. A newer cutoff would make it record an epoch without its summaries.
	var state *store.State
	writer := &history.Writer{
		LoadEpoch: func(ctx context.Context, epoch traffic.Epoch) (history.Source, error) {
			merged, err := r.cache.loadHistoryEpoch(ctx, state, epoch)
			return recordedEpoch{Aggregate: merged}, err
		},
		LoadLateEpoch: func(_ context.Context, epoch traffic.Epoch) (history.Source, error) {
			return r.loadLateEpoch(state, epoch)
		},
		EstimateLoad:    r.cache.estimates.FindLastLoad,
		Propose:         r.member.ProposeCommand,
		CommandPrefix:   store.EncodeHistory(nil),
		WaitForIdleTime: r.progress.WaitForIdleTime,
		Random:          rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	// lateWorkTime is when the time spent on late summaries will have been paid for by a pause.
	var lateWorkTime time.Time
	r.member.RepeatAsLeader(ctx, "record history", historyInterval, historyTimeout, func(ctx context.Context) (err error) {
		if !r.member.IsLeader() {
			writer.ReleaseMemory()
			return nil
		}
		if now := time.Now(); lateWorkTime.Before(now) {
			lateWorkTime = now
		}
		for didWork := true; didWork && err == nil && r.member.IsLeader(); {
			watch := r.member.NewWatch()
			if err = r.progress.WaitForIdleTime(ctx); err != nil {
				break
			}
			state = r.member.Store.State()
			writer.ReportRetention = r.member.FindRetention().Reports
			progress := describeCatalog(state.Catalog, r.member.Shard)
			progress.Cutoff, progress.Revisions, progress.LateRevisions = state.Cutoff, state.ListRevisions(), state.ListLateRevisions()
			progress.CompactedRevisions = state.ListCompactedRevisions()
			progress.First = state.Catalog.FindFirstEpoch(r.member.Shard)
			progress.Last = r.progress.findRecordableEpoch(state)
			if progress.BillingZone, err = FindBillingZone(state); err != nil {
				break
			}
			didWork, err = writer.Update(ctx, r.member.Store.HistoryDB(), progress)
			if start := time.Now(); !didWork && err == nil && lateWorkTime.Sub(start) < historyInterval {
				didWork, err = writer.UpdateLate(ctx, r.member.Store.HistoryDB(), progress)
				lateWorkTime = lateWorkTime.Add(time.Since(start) * lateWorkDivisor)
				if !didWork && err == nil && !writer.IsSettling() {
					watch.Wait(ctx, idleOffsets...)
				}
			}
		}
		r.member.Node.ReportReadError(err)
		if errors.Is(err, history.ErrStaleCommand) {
			return nil
		}
		return err
	})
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

// loadLateEpoch implements history.Writer.LoadLateEpoch.
func (r *Recorder) loadLateEpoch(state *store.State, epoch traffic.Epoch) (history.Source, error) {
	index := state.LateEpoch(epoch)
	edges := slices.DeleteFunc(slices.Clone(r.cache.rosters.LoadRoster(state.Catalog, r.member.Shard, epoch).ListEdges(aggregate.Scope{})),
		func(edge traffic.Edge) bool {
			return !index.Stored.Contains(uint32(edge.ID)) && !index.Conflicts.Contains(uint32(edge.ID))
		})
	if len(edges) == 0 {
		return nil, nil
	}
	entry := &epochEntry{added: roaring.New(), customers: state.Catalog.Schema(epoch).Customers, Aggregate: aggregate.New(aggregate.Config{
		Epoch: epoch, Schema: state.Catalog.Schema(epoch).SketchSchema(), Roster: aggregate.NewRoster(edges), IgnoresUnlistedEdges: true,
	})}
	hasDeletedConflict := !coverage.SubtractEdges(index.Conflicts, index.Stored).IsEmpty()
	return recordedEpoch{entry.Aggregate, hasDeletedConflict}, r.cache.updateEntry(entry, state, epoch)
}
