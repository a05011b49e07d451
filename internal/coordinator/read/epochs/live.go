package epochs

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/rivermark/sketchmon/internal/coordinator/phase"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// pacingInterval separates the revisions at which an incomplete epoch's whole tables are built, since each is a copy.
const pacingInterval = 100 * time.Millisecond

// Merger merges summaries as they are committed while this coordinator leads, so that
// an answer is ready soon after the last one. A follower merges only what a query needs.
type Merger struct {
	store            *store.Store
	clock            Clock
	replica          Replica
	tasks            Tasks
	cache            *Cache
	progress         *Progress
	seconds          prometheus.Observer
	merged, answered phase.Counter
	// summed has the entries that were last given running sums, by their epoch modulo liveEpochCount.
	summed  [liveEpochCount]*epochEntry
	pacedAt time.Time
}

// NewMerger returns the merger of the live epochs in cache.
func NewMerger(dependencies Dependencies, cache *Cache, registerer prometheus.Registerer) *Merger {
	return &Merger{
		store: dependencies.Store, clock: dependencies.Clock, replica: dependencies.Replica, tasks: dependencies.Tasks,
		cache: cache, progress: cache.progress,
		seconds: promauto.With(registerer).NewHistogram(prometheus.HistogramOpts{
			Name: "sketchmon_coordinator_merge_seconds", Help: "Time to merge the newly stored summaries of a live epoch.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
		}),
		merged:   phase.Counter{Timer: phase.NewTimer(registerer, phase.Merge)},
		answered: phase.Counter{Timer: phase.NewTimer(registerer, phase.Answer)},
	}
}

// Run returns when ctx ends.
func (m *Merger) Run(ctx context.Context) {
	for ctx.Err() == nil {
		watch := m.tasks.NewWatch()
		if !m.replica.IsLeader() {
			clear(m.summed[:])
			m.progress.ledEdgeCount.Store(0)
			m.progress.signalUpdate()
			m.cache.evictEntries()
			watch.IgnoreStore().Wait(ctx, ReportingDeadline)
			continue
		}
		waitContext, cancel := context.WithTimeout(ctx, m.mergeRound(m.store.State()))
		watch.Wait(waitContext, 0, StragglerDeadline)
		cancel()
	}
}

// mergeRound brings the live entries up to state, and returns the longest time until the next round.
func (m *Merger) mergeRound(state *store.State) (timeout time.Duration) {
	start := time.Now()
	newest := m.progress.FindNewestEpoch(state)
	m.progress.ledEdgeCount.Store(int64(m.progress.countEdges(state, traffic.EpochAt(m.clock.ReadClock())-1)))
	isReported := newest >= state.Cutoff && m.progress.isReported(state, newest)
	isPaced := start.Sub(m.pacedAt) >= pacingInterval || isReported && m.progress.readyEpoch.Load() < int64(newest)
	timeout = traffic.EpochDuration
	// The earlier epoch is first, since it gives the loads of the edges that the newest lacks.
	for epoch := max(newest-liveEpochCount+1, state.Cutoff, 0); epoch <= newest; epoch++ {
		entry := m.cache.findEntry(state, epoch)
		if summed := &m.summed[epoch%liveEpochCount]; epoch == newest && *summed != entry {
			if *summed != nil {
				entry.ReuseMemory((*summed).Aggregate)
			}
			*summed = entry
		}
		if entry.Revision() < state.Epoch(epoch).Revision() {
			entry.hasFailed.Store(m.cache.updateEntry(entry, state, epoch) != nil)
			// A query then waits only for the table that it reads, and reports that table's error.
			m.progress.signalUpdate()
			if epoch == newest {
				_ = entry.UpdateRunningSums()
				m.merged.Advance(epoch, m.clock.ReadClock(), int(state.Epoch(epoch).Stored.GetCardinality()))
			}
			m.seconds.Observe(time.Since(start).Seconds())
		}
		if entry.pacedRevision.Load() == entry.Revision() {
			continue
		}
		if isPaced {
			entry.pacedRevision.Store(entry.Revision())
			m.pacedAt = start
		} else {
			timeout = pacingInterval - time.Since(m.pacedAt)
		}
	}
	if isReported {
		m.progress.readyEpoch.Store(int64(newest))
		m.answered.Advance(newest, m.clock.ReadClock(), 1)
	}
	m.progress.signalUpdate()
	m.cache.evictEntries()
	return timeout
}
