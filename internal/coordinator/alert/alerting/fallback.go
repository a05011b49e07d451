package alerting

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/read/router"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

const (
	// fallbackBlobName is the blob of a further shard that holds the state of its own alerts.
	fallbackBlobName = "fallback-alerts"
	// The first shard's leader calls ReadRevisions on each shard at least every contactInterval. After contactTimeout, the shard falls back.
	contactInterval, contactTimeout = 500 * time.Millisecond, 1750 * time.Millisecond
)

// hasReceivers reports whether the catalog has rules and an Alertmanager, and a shard that could fall back.
func (s *Service) hasReceivers() bool {
	current := s.store.State().Catalog
	config, _ := alert.DecodeRules(current.AlertRules()) // The evaluation reports an error.
	return len(config.Rules) > 0 && len(config.Alertmanagers) > 0 && len(current.ShardNumbers()) > 1
}

// contactShards tells the other shards that this leader has a quorum, and can read them. A step may take longer than contactTimeout.
func (s *Service) contactShards(ctx context.Context) error {
	if !s.hasReceivers() || s.replica.IsCopy() {
		return nil
	}
	_, err := s.log.ReadState(ctx)
	if err == nil {
		s.feed.ListRevisions(ctx, traffic.EpochAt(s.clock.ReadClock()), 0)
	}
	return err
}

// ownShardQuerier reads only this shard, and so waits for no other.
type ownShardQuerier struct {
	router *router.Router
	store  *store.Store
}

func (q ownShardQuerier) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	shared, err := q.router.Query(member.ExcludeOtherShards(ctx), request)
	if err != nil || q.store.State().IsRosterUnconfirmed() {
		return shared, err
	}
	// The catalog may be outdated, which must not keep the alerts of this shard's regions from clearing. They are all marked as partial.
	answer := *shared
	answer.Coverage.IsRosterUnconfirmed, answer.Partial = false, len(answer.Coverage.Missing)+len(answer.Coverage.Degraded) > 0
	return &answer, nil
}

// fallbackRunner takes the steps of a further shard's alert.Fallback.
type fallbackRunner struct {
	*Service
	fallback alert.Fallback
	// isInOutage is set while the last step has found no contact.
	isInOutage atomic.Bool

	term uint64
	// dutyTime is since when this coordinator has led under rules, and resumeTime the last time without contact.
	dutyTime, resumeTime time.Time
	hasAlerts            bool
	stepEpoch            traffic.Epoch
}

// runFallback fires this shard's own alerts while it leads without contact from the first shard, until ctx ends.
func (s *Service) runFallback(ctx context.Context) {
	r := &fallbackRunner{Service: s, fallback: alert.NewFallback(s.shard, alert.Dependencies{
		Querier:   guardedQuerier{ownShardQuerier{router: s.router, store: s.store}, s.Manager.Panics},
		Panics:    s.Manager.Panics,
		Store:     blobStore{peers: s.peers, shard: s.shard, name: fallbackBlobName},
		Cluster:   s.Manager.Cluster,
		Dial:      s.dial,
		ReadClock: s.clock.ReadClock,
	})}
	var group sync.WaitGroup
	defer group.Wait()
	s.startSignaledTasks(ctx, &group, r.fallback.Manager)
	group.Go(func() { r.pollOwnRelay(ctx) })
	s.tasks.RepeatAsLeader(ctx, "evaluate alerts without the first shard", 0, alertStepTimeout, r.takeStep)
}

// takeStep returns when the next is due.
func (r *fallbackRunner) takeStep(ctx context.Context) (err error) {
	start := time.Now()
	leadership, _ := r.replica.Leadership()
	if leadership.Term != r.term {
		r.term, r.dutyTime, r.resumeTime, r.hasAlerts = leadership.Term, start, start, true
	}
	if !r.hasReceivers() {
		r.dutyTime = start
	}
	silence := min(start.Sub(r.dutyTime), start.Sub(*r.contactTime.Load()))
	isActive := leadership.IsLeader && !r.replica.IsCopy()
	if r.isInOutage.Store(isActive && silence >= contactTimeout); !r.isInOutage.Load() {
		r.fallback.ResetQueries()
		// A new leader has had no contact yet, and may be in an outage.
		if now := r.clock.ReadClock(); isActive && r.hasAlerts && (r.contactTime.Load().After(r.dutyTime) || !r.hasReceivers()) {
			r.hasAlerts, err = r.fallback.HandOver(ctx, r.Manager.State, now.Add(-start.Sub(r.resumeTime)), now)
		}
		if leadership.IsLeader {
			wait.Sleep(ctx, time.Until(start.Add(max(contactTimeout-silence, contactInterval/10))))
		}
		return err
	}
	now := r.clock.ReadClock()
	r.resumeTime, r.hasAlerts, r.stepEpoch = start, true, r.epochs.FindFinishedEpoch(r.store.State())
	err = r.fallback.Step(ctx, r.stepEpoch, now.Add(-silence), now)
	waitContext, cancel := context.WithTimeout(ctx, alert.StepInterval)
	defer cancel()
	for waitContext.Err() == nil && r.epochs.FindFinishedEpoch(r.store.State()) == r.stepEpoch {
		wait.Sleep(waitContext, contactInterval/10)
	}
	return err
}

// pollOwnRelay gives the fallback this coordinator's reports. Its term 0 lets any poll of the first shard replace the queries.
func (r *fallbackRunner) pollOwnRelay(ctx context.Context) {
	poll := new(peerpb.StandingPoll)
	for ctx.Err() == nil {
		queries := r.fallback.StandingQueries()
		if queries == nil || !r.isInOutage.Load() {
			select {
			case <-ctx.Done():
			case <-r.fallback.QueriesChanged:
			}
			continue
		}
		// Other queries have other sums, which need every retained report.
		if queries != poll.Queries {
			poll = &peerpb.StandingPoll{Queries: queries}
		}
		batch, _ := r.relay.PollStanding(ctx, poll) // It never fails.
		poll.Cursor = batch.GetCursor()
		r.fallback.AddReports(batch.GetReports(), r.clock.ReadClock())
		wait.Sleep(ctx, minPollInterval)
	}
}
