// Package pulling runs the pulls of one shard: it coalesces, caches and limits them. Every
// member has a stream to every edge, so each runs its own, and none needs to be the leader.
package pulling

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// The time that edges have to reply for one epoch, and for several. It is the lower one unless other replies are slow.
	minEpochTimeout, maxEpochTimeout = 1500 * time.Millisecond, 3 * time.Second
	minRangeTimeout, maxRangeTimeout = 4 * time.Second, 8 * time.Second

	// A round is reused for lifetime. One that a retry may improve is kept only for the further messages of its queries.
	lifetime, transientLifetime = time.Minute, 2 * time.Second
	maxCachedBytes              = 128 << 20
)

// Transport sets the Reply of each call within about maxTimeout, and keeps their order.
type Transport func(ctx context.Context, calls []pull.Call, minTimeout, maxTimeout time.Duration)

// Edges is this coordinator's streams to edges. *ingest.Server implements it.
type Edges interface {
	// Pull is a Transport.
	Pull(ctx context.Context, calls []pull.Call, minTimeout, maxTimeout time.Duration)
	// IsResponsive reports whether the edge has a stream on which no pull has timed out since its last reply.
	IsResponsive(traffic.EdgeID) bool
}

// FindTimeouts returns the limits of the time that the edges have to answer q.
func FindTimeouts(q *pull.Query) (minTimeout, maxTimeout time.Duration) {
	if q.EpochCount == 1 {
		return minEpochTimeout, maxEpochTimeout
	}
	return minRangeTimeout, maxRangeTimeout
}

// Service is safe for concurrent use.
type Service struct {
	name        string
	shard       int
	store       *store.Store
	peers       Peers
	epochs      *epochs.Service
	edges       Edges
	batches     batcher
	commitments commitmentCache
	admission   *admission

	outcomes                 *prometheus.CounterVec
	requestBytes, replyBytes prometheus.Counter

	// mutex protects rounds, and the expiry of each.
	mutex sync.Mutex
	// rounds ascends by start.
	rounds []*cachedRound
}

// roundSubject is equal for the rounds that ask the same edges the same question.
type roundSubject struct {
	query       string
	scope       aggregate.Scope
	keepsPushed bool
}

func newRoundSubject(q *pull.Query, scope aggregate.Scope) roundSubject {
	return roundSubject{string(q.Encode()), scope, q.KeepsPushed}
}

// roundKey is equal for the rounds that have one subject and the same summaries.
type roundKey struct {
	roundSubject
	revision, catalogVersion uint64
}

type cachedRound struct {
	key roundKey
	// done is closed once round or err is set.
	done  chan struct{}
	round *pull.Round
	err   error
	// expiry and size are zero while the round runs.
	expiry time.Time
	size   int
}

// NewService returns a service, and registers its metrics.
func NewService(dependencies Dependencies, shardEpochs *epochs.Service, edges Edges, registerer prometheus.Registerer) *Service {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("sketchmon_pull_", registerer))
	s := &Service{
		name:        dependencies.Name,
		shard:       dependencies.Shard,
		store:       dependencies.Store,
		peers:       dependencies.Peers,
		epochs:      shardEpochs,
		edges:       edges,
		commitments: commitmentCache{store: dependencies.Store, epochs: map[directedEpoch]map[traffic.EdgeID]pull.Commitment{}},
		admission:   newAdmission(dependencies.Clock.ReadClock),
		outcomes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "rounds_total", Help: "Rounds of requests to the edges, by outcome: complete, incomplete, refused, or evidence for a draw.",
		}, []string{"outcome"}),
		requestBytes: factory.NewCounter(prometheus.CounterOpts{Name: "request_bytes_total", Help: "Payload bytes of the requests to edges."}),
		replyBytes:   factory.NewCounter(prometheus.CounterOpts{Name: "reply_bytes_total", Help: "Payload bytes of the edges' replies."}),
	}
	s.batches.transport = s.callEdges
	return s
}

// Query answers a request that has a Pull, for the summaries of state. roster is that of the request's epochs.
func (s *Service) Query(ctx context.Context, state *store.State, roster *aggregate.Roster, request *query.ShardRequest) (*query.ShardReply, error) {
	// Only an admitted round is shared, so no caller inherits the refusal of another.
	cached, isNew := s.findRound(state, request.Pull, request.Scope, false)
	if cached == nil {
		edgeCount := len(s.epochs.LoadRoster(state.Catalog, s.shard, request.Pull.Last()).ListEdges(request.Scope))
		// Pulls that only narrow a pushed count pay in full, since dashboards would otherwise keep the edges busy.
		if request.Pull.EpochCount == 1 && !request.Pull.KeepsPushed && pull.FindCaller(ctx) != pull.OptionalCaller {
			edgeCount /= batchDiscount
		}
		release := s.admission.admitRound(ctx, newRoundSubject(request.Pull, request.Scope), edgeCount, func(canStart bool) bool {
			cached, isNew = s.findRound(state, request.Pull, request.Scope, canStart)
			return cached != nil && !isNew
		})
		if release != nil {
			defer release()
		}
	}
	if cached == nil {
		return nil, fmt.Errorf("%w: coordinator %s has reached its limit on distinct pulls; retry, or ask a region or an edge", query.ErrPullLimited, s.name)
	}
	if isNew {
		// Other queries may wait for the round, so it ends only by its own timeouts. It runs
		// within this call, so that it never reads the store after the servers have stopped.
		func() {
			defer close(cached.done)
			defer s.recordOutcome(cached)
			cached.err = errortype.ErrPanicked // The waiting queries get this unless runRound returns.
			cached.round, cached.err = s.runRound(context.WithoutCancel(ctx), state, request.Pull, request.Scope)
		}()
	}
	select {
	case <-cached.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if cached.err != nil {
		return nil, cached.err
	}
	return query.AnswerFromRound(ctx, cached.round, roster, request)
}

// findRound returns the running or cached round of q, or else, if canAdd is set, adds one that the caller must run.
func (s *Service) findRound(state *store.State, q *pull.Query, scope aggregate.Scope, canAdd bool) (cached *cachedRound, isNew bool) {
	key := roundKey{roundSubject: newRoundSubject(q, scope), catalogVersion: state.Catalog.Version()}
	for epoch := q.First; epoch <= q.Last(); epoch++ {
		key.revision += state.Epoch(epoch).Revision()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.evictRounds(time.Now())
	if index := slices.IndexFunc(s.rounds, func(cached *cachedRound) bool { return cached.key == key }); index >= 0 {
		return s.rounds[index], false
	}
	if !canAdd {
		return nil, false
	}
	cached = &cachedRound{key: key, done: make(chan struct{})}
	s.rounds = append(s.rounds, cached)
	return cached, true
}

func (s *Service) recordOutcome(cached *cachedRound) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	outcome := "refused"
	retention := time.Duration(0)
	if cached.err == nil {
		if outcome, retention = "complete", lifetime; cached.round.HasTransientGap() {
			outcome = "incomplete"
			retention = transientLifetime
		}
		cached.size = cached.round.EstimateMemoryBytes()
	}
	cached.expiry = time.Now().Add(retention)
	s.outcomes.WithLabelValues(outcome).Inc()
}

// evictRounds removes the expired rounds, and the oldest of those that exceed maxCachedBytes. s.mutex must be held.
func (s *Service) evictRounds(now time.Time) {
	size := 0
	for _, cached := range s.rounds {
		size += cached.size
	}
	s.rounds = slices.DeleteFunc(s.rounds, func(cached *cachedRound) bool {
		isEvicted := !cached.expiry.IsZero() && (!now.Before(cached.expiry) || size > maxCachedBytes && size > cached.size)
		if isEvicted {
			size -= cached.size
		}
		return isEvicted
	})
}

func (s *Service) runRound(ctx context.Context, state *store.State, q *pull.Query, scope aggregate.Scope) (*pull.Round, error) {
	committed, err := s.loadEpochs(state, q, scope)
	if err != nil {
		return nil, err
	}
	round := pull.NewRound(q, scope, committed)
	// An edge replies to a batch at once, so a range would delay the others.
	if q.EpochCount == 1 {
		s.batches.pull(ctx, round.Calls)
	} else {
		s.callEdges(ctx, round.Calls, minRangeTimeout, maxRangeTimeout)
	}
	s.recordBytes(round.Calls)
	return round, round.Merge()
}

func (s *Service) recordBytes(calls []pull.Call) {
	requestBytes, replyBytes := pull.CountBytes(calls)
	s.requestBytes.Add(float64(requestBytes))
	s.replyBytes.Add(float64(replyBytes))
}

func (s *Service) loadEpochs(state *store.State, q *pull.Query, scope aggregate.Scope) ([]pull.Epoch, error) {
	committed := make([]pull.Epoch, q.EpochCount)
	var group parallel.Group
	group.SetLimit(max(runtime.GOMAXPROCS(0)/2, 1))
	for index := range committed {
		group.Go(func() (err error) {
			epoch := q.First + traffic.Epoch(index)
			loaded := &committed[index]
			loaded.Roster = s.epochs.LoadRoster(state.Catalog, s.shard, epoch)
			loaded.Schema = state.Catalog.Schema(epoch).SketchSchema()
			loaded.CustomerMapDigest = loaded.Schema.CustomerMapDigest
			loaded.IsDeleted = epoch < state.Cutoff
			loaded.EstimateLoad = s.epochs.NewLoadEstimator(epoch)
			loaded.LoadSummaries = func(edges []traffic.EdgeID) ([]*summary.Summary, error) { return s.loadSummaries(epoch, edges) }
			loaded.Commitments, err = s.commitments.load(state, directedEpoch{epoch, q.Direction}, loaded.Roster.ListEdges(scope))
			// Retention can delete an epoch of state while the round waits for admission.
			if errors.Is(err, store.ErrNotFound) {
				loaded.IsDeleted = true
				return nil
			}
			return err
		})
	}
	return committed, group.Wait()
}

// loadSummaries is a pull.SummaryLoader for epoch.
func (s *Service) loadSummaries(epoch traffic.Epoch, edges []traffic.EdgeID) (summaries []*summary.Summary, err error) {
	ids := roaring.New()
	for _, edge := range edges {
		ids.Add(uint32(edge))
	}
	err = s.store.ReadSummaries(epoch, ids, func(_ traffic.EdgeID, data []byte) error {
		sealed, err := summary.Parse(slices.Clone(data))
		summaries = append(summaries, sealed)
		return err
	})
	// Retention can delete epoch during the round.
	if errors.Is(err, store.ErrNotFound) {
		return nil, epochs.NewExpiredError(epoch, max(s.store.State().Cutoff, epoch+1))
	}
	return summaries, err
}
