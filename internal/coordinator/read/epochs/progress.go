package epochs

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/ingest"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// ReportingDeadline is how long after its end an epoch becomes the default one, whichever summaries it lacks.
const ReportingDeadline = 3 * time.Second

// From StragglerDeadline after its end, an epoch no longer waits for the last 1/stragglerDivisor of a
// shard's edges. Among thousands on a lossy network, one is late in nearly every epoch.
const (
	StragglerDeadline = 2 * time.Second
	stragglerDivisor  = 100
)

// minMergingTime after a boundary is left to the other shards, even if this one is ready.
const minMergingTime = time.Second

// idleLeadTime is how long before a boundary no bulk work starts. History's largest table of an hour takes less.
const idleLeadTime = time.Second

// recoveryEpochCount lets backfill and history catch up after a late epoch.
const recoveryEpochCount = 12

// maxScanDelayCount is the number of consecutive late epochs for which ShouldDeferScan holds.
const maxScanDelayCount = 6

// liveEpochCount is the number of highest epochs that the leader merges before any query, and never evicts.
const liveEpochCount = 2

// Progress states which epochs have ended, have the summaries that are worth waiting for, and are merged.
type Progress struct {
	shard   int
	store   *store.Store
	clock   Clock
	replica Replica
	tasks   Tasks
	rosters *Rosters
	// readyEpoch is the last epoch that Merger found reported and merged.
	readyEpoch atomic.Int64
	// ledEdgeCount is the edges of the last ended epoch while this coordinator leads, and otherwise 0. Merger sets it.
	ledEdgeCount atomic.Int64
	// fleetReadyEpoch is the last argument of MarkFleetReady.
	fleetReadyEpoch atomic.Int64
	// lateEpoch is the last epoch that MarkFleetReady has skipped.
	lateEpoch atomic.Int64

	// mutex protects updated.
	mutex sync.Mutex
	// updated is closed when Merger has next updated or checked the live entries.
	updated chan struct{}
}

// FindNewestEpoch returns the highest stored epoch that has begun, or -1. A
// majority of wrong clocks can leave summaries of epochs that are far ahead.
func (p *Progress) FindNewestEpoch(state *store.State) traffic.Epoch {
	current := traffic.EpochAt(p.clock.ReadClock())
	if state.HighestEpoch <= current {
		return state.HighestEpoch
	}
	stored := state.StoredEpochs()
	if index, _ := slices.BinarySearch(stored, current+1); index > 0 {
		return stored[index-1]
	}
	return -1
}

// isLive reports whether Merger merges epoch while newest is the result of FindNewestEpoch.
func isLive(newest, epoch traffic.Epoch) bool {
	return newest-liveEpochCount < epoch && epoch <= newest
}

// MarkFleetReady records that IsReady holds for epoch on every shard.
func (p *Progress) MarkFleetReady(epoch traffic.Epoch) {
	p.recordFleetReady(epoch)
	p.tasks.SignalChange()
}

func (p *Progress) recordFleetReady(epoch traffic.Epoch) {
	if previous := p.fleetReadyEpoch.Swap(int64(epoch)); previous != 0 && previous < int64(epoch)-1 {
		p.lateEpoch.Store(int64(epoch) - 1)
	}
}

// ShouldLimitQueries reports whether summaries have priority: from each boundary until its epoch is ready on every
// shard, and for recoveryEpochCount epochs after one that was not by ReportingDeadline.
func (p *Progress) ShouldLimitQueries() bool { return p.shouldLimitQueriesAt(p.clock.ReadClock()) }

func (p *Progress) shouldLimitQueriesAt(now time.Time) bool {
	ended := int64(traffic.EpochAt(now) - 1)
	lateEpoch := p.lateEpoch.Load()
	return p.fleetReadyEpoch.Load() < ended || lateEpoch <= ended && ended <= lateEpoch+recoveryEpochCount
}

// ChooseDefaultEpoch returns the newest epoch that is ready on every shard, or past its deadline.
func (p *Progress) ChooseDefaultEpoch() traffic.Epoch {
	return p.chooseDefaultEpochAt(p.clock.ReadClock())
}

func (p *Progress) chooseDefaultEpochAt(now time.Time) traffic.Epoch {
	epoch := traffic.EpochAt(now) - 1
	if now.Sub(epoch.End()) >= ReportingDeadline || p.fleetReadyEpoch.Load() == int64(epoch) {
		return epoch
	}
	return epoch - 1
}

// IsMerging reports whether the last epoch's summaries are probably still arriving or being merged.
func (p *Progress) IsMerging(now time.Time) bool {
	epoch := traffic.EpochAt(now) - 1
	age := now.Sub(epoch.End())
	return age < minMergingTime || age < p.findMergeDeadline() && p.readyEpoch.Load() < int64(epoch)
}

// findMergeDeadline returns how long after a boundary other work waits for this coordinator's merge.
func (p *Progress) findMergeDeadline() time.Duration {
	return computeMergeDeadline(int(p.ledEdgeCount.Load()))
}

// ShouldDeferWork reports whether bulk work that can wait would delay the newest answer. That
// includes the part of other shards, since they share this one's machines.
func (p *Progress) ShouldDeferWork() bool { return p.shouldDeferWorkAt(p.clock.ReadClock()) }

func (p *Progress) shouldDeferWorkAt(now time.Time) bool {
	return ingest.IsNearBoundary(now) || p.IsMerging(now) || p.chooseDefaultEpochAt(now) < traffic.EpochAt(now)-1
}

// ShouldDeferScan is ShouldDeferWork for a new leader's scan of the retained summaries, which has no deadline. That also
// waits while the last epoch was late on any shard, unless more than maxScanDelayCount were, as when a shard is down.
func (p *Progress) ShouldDeferScan() bool { return p.shouldDeferScanAt(p.clock.ReadClock()) }

func (p *Progress) shouldDeferScanAt(now time.Time) bool {
	lateCount := int64(traffic.EpochAt(now)-1) - p.fleetReadyEpoch.Load()
	return p.shouldDeferWorkAt(now) || 0 < lateCount && lateCount <= maxScanDelayCount
}

// WaitForScanTime is WaitForIdleTime that also waits while ShouldDeferScan.
func (p *Progress) WaitForScanTime(ctx context.Context) error {
	for p.WaitForIdleTime(ctx) == nil && p.ShouldDeferScan() {
		wait.Sleep(ctx, readyPollInterval)
	}
	return ctx.Err()
}

// idleOffsets are the times after a boundary at which ShouldDeferWork can become false, or an epoch finished.
var idleOffsets = []time.Duration{minMergingTime, StragglerDeadline, ReportingDeadline}

// WaitForIdleTime returns once the newest answer is ready, and the next boundary is idleLeadTime away.
func (p *Progress) WaitForIdleTime(ctx context.Context) error {
	for ctx.Err() == nil {
		watch := p.tasks.NewWatch().IgnoreStore()
		now := p.clock.ReadClock()
		if traffic.EpochAt(now).End().Sub(now) > idleLeadTime && !p.ShouldDeferWork() {
			break
		}
		if now.Sub(traffic.EpochAt(now).Start()) >= ReportingDeadline && p.IsMerging(now) {
			wait.Sleep(ctx, readyPollInterval) // The end of a late merge is no change that watch reports.
		} else {
			watch.Wait(ctx, idleOffsets...)
		}
	}
	return ctx.Err()
}

// FindFinishedEpoch returns the newest epoch that is reported in this shard or past its deadline.
func (p *Progress) FindFinishedEpoch(state *store.State) traffic.Epoch {
	now := p.clock.ReadClock()
	epoch := traffic.EpochAt(now) - 1
	if now.Sub(epoch.End()) < ReportingDeadline && !p.isReported(state, epoch) {
		return epoch - 1
	}
	return epoch
}

// isReported reports whether epoch has every summary of this shard that is worth waiting for.
// An edge without a summary of the previous epoch has been disconnected for 10 s, and is not awaited.
// Once epoch is ready, a late summary of the previous epoch does not change the result.
func (p *Progress) isReported(state *store.State, epoch traffic.Epoch) bool {
	return p.readyEpoch.Load() == int64(epoch) || p.isReportedAtAge(state, epoch, p.clock.ReadClock().Sub(epoch.End()))
}

func (p *Progress) isReportedAtAge(state *store.State, epoch traffic.Epoch, age time.Duration) bool {
	expected := p.rosters.LoadRoster(state.Catalog, p.shard, epoch).Expect(aggregate.Scope{}).IDs
	return hasAwaitedSummaries(expected, state.Epoch(epoch).Stored, state.Epoch(epoch-1).Stored, age, func(edge traffic.EdgeID) bool {
		return !state.Catalog.IsExpected(p.shard, edge, epoch-1)
	})
}

// hasAwaitedSummaries reports whether stored holds each of expected that is in previous or is new, age after
// the epoch's end. It requires a majority of expected, because the edges of a shard-wide outage reconnect together.
// See journal/disconnected-edges.md.
func hasAwaitedSummaries(expected, stored, previous *roaring.Bitmap, age time.Duration, isNew func(traffic.EdgeID) bool) bool {
	expectedCount := expected.GetCardinality()
	if 2*expected.AndCardinality(stored) <= expectedCount {
		return expectedCount == 0
	}
	var stragglerCount uint64
	if age >= StragglerDeadline {
		stragglerCount = expectedCount / stragglerDivisor
	}
	// While summaries arrive, this bound decides without an allocation.
	if expected.AndCardinality(previous) > stored.GetCardinality()+stragglerCount {
		return false
	}
	missing := coverage.SubtractEdges(expected, stored)
	awaitedCount := missing.AndCardinality(previous)
	missing.AndNot(previous)
	for edges := missing.Iterator(); edges.HasNext() && awaitedCount <= stragglerCount; {
		if isNew(traffic.EdgeID(edges.Next())) {
			awaitedCount++
		}
	}
	return awaitedCount <= stragglerCount
}

// WaitUntilReady returns nil once this coordinator leads and IsReady holds for epoch, even if ctx has ended.
func (p *Progress) WaitUntilReady(ctx context.Context, epoch traffic.Epoch) error {
	for {
		leadership, changed := p.replica.Leadership()
		if leadership.IsLeader {
			return p.waitForUpdates(ctx, func() bool { return p.IsReady(epoch) })
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// IsLive reports whether the leader keeps epoch merged, once it has reached state.
func (p *Progress) IsLive(state *store.State, epoch traffic.Epoch) bool {
	return epoch > p.FindNewestEpoch(state)-liveEpochCount
}

// CheckEnded returns an error that wraps query.ErrNotFound unless epoch has ended on the shard's clock.
func (p *Progress) CheckEnded(epoch traffic.Epoch) error {
	if current := traffic.EpochAt(p.clock.ReadClock()); epoch >= current {
		return fmt.Errorf("%w: epoch %d has not ended; the last that has is %d", query.ErrNotFound, epoch, current-1)
	}
	return nil
}

func (p *Progress) signalUpdate() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	close(p.updated)
	p.updated = make(chan struct{})
}

// IsReady reports whether this replica has merged the summaries that epoch waits for. That holds for any epoch in which the shard has no edges.
func (p *Progress) IsReady(epoch traffic.Epoch) bool {
	state := p.store.State()
	return p.isReported(state, epoch) && (epoch > p.FindNewestEpoch(state) || p.readyEpoch.Load() >= int64(epoch))
}

// waitForUpdates returns when isDone, which it checks in each round of Merger.
func (p *Progress) waitForUpdates(ctx context.Context, isDone func() bool) error {
	for {
		p.mutex.Lock()
		updated := p.updated
		p.mutex.Unlock()
		if isDone() {
			return nil
		}
		select {
		case <-updated:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
