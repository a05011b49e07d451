// Package planning runs the allocator on a shard's leader, and explains its plans.
package planning

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/control/catalogsync"
	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Service runs the allocator on the leader. It implements ingest.Planner.
type Service struct {
	name        string
	shard       int
	store       *store.Store
	logger      *slog.Logger
	clock       Clock
	replica     Replica
	log         Log
	tasks       Tasks
	peers       Peers
	epochs      *epochs.Service
	customers   *catalogsync.CustomerCache
	planSeconds prometheus.Observer
	listBytes   prometheus.Counter
	snapshot    atomic.Pointer[snapshot]

	// inboxMutex protects what ingest touches, so that it never waits for the solver.
	inboxMutex sync.Mutex
	// summaries holds the newest of each edge, so it stays bounded while the planner stalls or fails.
	summaries map[traffic.EdgeID]*summary.Summary
	hints     map[edgeDirection]loadHint
	plans     map[edgeDirection][]byte
	// backfillPeaks holds the highest loads that ObservePeak has had since the last plan.
	backfillPeaks map[edgeDirection]forecast.Peak
	// openedEdges has the edges that have opened a stream since PlanLists last ran, by direction.
	openedEdges [traffic.DirectionCount]roaring.Bitmap

	// plannerMutex protects the fields below, and is taken before inboxMutex.
	plannerMutex sync.Mutex
	// planner is nil unless this coordinator led term when it last checked.
	planner *allocator.Duplex
	term    uint64
	catalog *catalog.Catalog
	// contractEpoch selects the contract of catalog that planner has.
	contractEpoch traffic.Epoch
	// plannedContract is the one that planner had in its last call of Plan.
	plannedContract contract.Contract
	// statisticsIDs has the peerpb.ShardStatistics.Id that planner last imported from each shard.
	statisticsIDs map[int32]uint64
}

type edgeDirection struct {
	edge      traffic.EdgeID
	direction traffic.Direction
}

type loadHint struct {
	time            time.Time
	packetRate      float64
	isDeclaredStart bool
}

// NewService returns a service that plans once Run is called and this coordinator leads its shard.
func NewService(dependencies Dependencies, shardEpochs *epochs.Service, customers *catalogsync.CustomerCache, registerer prometheus.Registerer) *Service {
	p := &Service{
		name:      dependencies.Name,
		shard:     dependencies.Shard,
		store:     dependencies.Store,
		logger:    dependencies.Logger,
		clock:     dependencies.Clock,
		replica:   dependencies.Replica,
		log:       dependencies.Log,
		tasks:     dependencies.Tasks,
		peers:     dependencies.Peers,
		epochs:    shardEpochs,
		customers: customers,
		summaries: map[traffic.EdgeID]*summary.Summary{},
		hints:     map[edgeDirection]loadHint{},
		plans:     map[edgeDirection][]byte{},

		backfillPeaks: map[edgeDirection]forecast.Peak{},
	}
	factory := promauto.With(registerer)
	p.planSeconds = factory.NewHistogram(prometheus.HistogramOpts{
		Name: "sketchmon_coordinator_plan_seconds", Help: "Time to compute a plan that changed some edge's rates.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
	})
	p.listBytes = factory.NewCounter(prometheus.CounterOpts{
		Name: "sketchmon_coordinator_key_list_bytes_total", Help: "Payload bytes of the key list updates sent to edges.",
	})
	return p
}

// usePlanner calls use with the planner of the current term and catalog. It fails with
// errortype.ErrNotLeader if this coordinator is not the leader.
func (p *Service) usePlanner(use func(planner *allocator.Duplex, now time.Time) error) error {
	p.plannerMutex.Lock()
	defer p.plannerMutex.Unlock()
	leadership, _ := p.replica.Leadership()
	state := p.store.State()
	now := p.clock.ReadClock()
	if !leadership.IsLeader || state.Catalog.Version() == 0 {
		p.planner = nil
		p.inboxMutex.Lock()
		defer p.inboxMutex.Unlock()
		clear(p.summaries)
		clear(p.hints)
		clear(p.plans)
		clear(p.backfillPeaks)
		return fmt.Errorf("%w: coordinator %s does not plan for shard %d", errortype.ErrNotLeader, p.name, p.shard)
	}
	// A contract that is set just before a boundary applies from the one after it, and so must not change the next epoch's rates.
	_, contractEpoch := state.Catalog.NewestContract()
	if next := traffic.EpochAt(now) + 1; contractEpoch == next+1 {
		contractEpoch = next
	}
	if isNewTerm := p.planner == nil || p.term != leadership.Term; isNewTerm || p.catalog != state.Catalog || p.contractEpoch != contractEpoch {
		config, err := p.newPlannerConfig(state.Catalog, contractEpoch)
		if err != nil {
			return err
		}
		p.term = leadership.Term
		if isNewTerm {
			p.planner = allocator.NewDuplex(p.term, config)
			p.statisticsIDs = map[int32]uint64{}
			p.restoreCheckpoint()
			p.restoreShardLoads(state, traffic.EpochAt(now)-1)
			p.restoreRosters(state.Catalog, traffic.EpochAt(now))
			// The previous leader took these. A summary of the last epoch that has ended cannot be backfill.
			p.observeSummaries(p.readStoredEpoch(state, traffic.EpochAt(now)-1))
		} else {
			p.planner.Configure(config)
			p.deleteRemovedPlans(state.Catalog)
		}
		p.catalog, p.contractEpoch = state.Catalog, contractEpoch
		p.planner.SetTerm(computePlanTerm(state.Catalog, p.shard, p.term))
	}
	return use(p.planner, now)
}

// deleteRemovedPlans deletes the plans of the edges that have left the shard between p.catalog and current.
func (p *Service) deleteRemovedPlans(current *catalog.Catalog) {
	p.inboxMutex.Lock()
	defer p.inboxMutex.Unlock()
	ids, isKnown := current.ListEditedEdges(p.catalog.Version())
	if !isKnown {
		for id := range p.plans {
			ids = append(ids, id.edge)
		}
	}
	for _, id := range ids {
		if edge := current.Edge(id); edge == nil || edge.IsRemoved() || edge.Shard != p.shard {
			delete(p.plans, edgeDirection{id, traffic.Ingress})
			delete(p.plans, edgeDirection{id, traffic.Egress})
		}
	}
}

func (p *Service) newPlannerConfig(current *catalog.Catalog, contractEpoch traffic.Epoch) (allocator.Config, error) {
	schema := current.NewestSchema()
	customers, err := p.customers.LoadNames(schema)
	otherEdgeCounts := map[string]int{}
	for shard, edgeCount := range p.countLayerEdges(current) {
		if shard != p.shard && edgeCount > 0 {
			otherEdgeCounts[strconv.Itoa(shard)] = edgeCount
		}
	}
	return allocator.Config{
		Contract: current.Contract(contractEpoch), Sketch: schema.Sketch,
		Edges:             current.ListCurrentEdges(p.shard),
		FindRegionLabels:  current.RegionLabels,
		UnbundledEdges:    alert.ListNamedEdges(current.AlertRules()),
		LacksUplinkBudget: current.FeatureVersion() < catalog.FourthFeatureVersion,
		OtherEdgeCounts:   otherEdgeCounts, NeedsLimits: p.shard != p.findPlanningShard(current),
		ParseKey: func(dimension traffic.Dimension, text string) (traffic.Key, error) {
			return query.ParseKey(dimension, text, customers)
		},
	}, err
}

// readStoredEpoch returns the summaries of epoch, or fewer if the store fails: a plan can do without them.
func (p *Service) readStoredEpoch(state *store.State, epoch traffic.Epoch) (summaries []*summary.Summary) {
	_ = p.store.ReadSummaries(epoch, state.Epoch(epoch).Stored, func(_ traffic.EdgeID, data []byte) error {
		parsed, err := summary.Parse(slices.Clone(data))
		if err == nil {
			summaries = append(summaries, parsed)
		}
		return err
	})
	return summaries
}

func (p *Service) observeSummaries(summaries []*summary.Summary) {
	for _, live := range summaries {
		p.planner.ObserveSummary(live, live.Epoch)
	}
}

// Run plans until ctx ends, and passes each changed plan to sendPlan.
func (p *Service) Run(ctx context.Context, sendPlan func(traffic.EdgeID, traffic.Direction, []byte)) {
	p.tasks.RepeatAsLeader(ctx, "plan", allocator.PlanInterval, allocator.PlanInterval, func(context.Context) error {
		err := p.usePlanner(func(planner *allocator.Duplex, now time.Time) error {
			p.sendPlans(planner, now, sendPlan)
			p.refreshSnapshot(planner, now)
			return nil
		})
		if !errors.Is(err, errortype.ErrNotLeader) {
			return err
		}
		return nil
	})
}

// hasStartingHost reports whether an edge without a final plan has hinted a load of 0. A host with a declared start
// waits for that plan before it takes traffic, and before it seals a summary that the merge may be waiting for.
func (p *Service) hasStartingHost() bool {
	p.inboxMutex.Lock()
	defer p.inboxMutex.Unlock()
	for id, hint := range p.hints {
		if hint.packetRate == 0 {
			if plan, _, err := allocator.DecodePlan(p.plans[id]); err != nil || plan.IsProvisional {
				return true
			}
		}
	}
	return false
}

func (p *Service) sendPlans(planner *allocator.Duplex, now time.Time, sendPlan func(traffic.EdgeID, traffic.Direction, []byte)) {
	// Any plan but that of a starting host applies at the next boundary only, so the pause costs nothing.
	if p.epochs.IsMerging(now) && !p.hasStartingHost() {
		return
	}
	start := time.Now()
	p.inboxMutex.Lock()
	summaries := slices.Collect(maps.Values(p.summaries))
	clear(p.summaries)
	hints := p.hints
	p.hints = map[edgeDirection]loadHint{}
	peaks := p.backfillPeaks
	p.backfillPeaks = map[edgeDirection]forecast.Peak{}
	p.inboxMutex.Unlock()
	for id, peak := range peaks {
		planner.ObservePeak(id.edge, id.direction, now, peak)
	}
	p.observeSummaries(summaries)
	for id, hint := range hints {
		if hint.isDeclaredStart {
			planner.ObserveStart(id.edge, id.direction, hint.time)
		} else {
			planner.ObserveHint(id.edge, id.direction, hint.time, hint.packetRate)
		}
	}
	updates := planner.Plan(now)
	p.plannedContract = p.catalog.Contract(p.contractEpoch)
	if len(updates) > 0 {
		p.planSeconds.Observe(time.Since(start).Seconds())
	}
	p.inboxMutex.Lock()
	for _, update := range updates {
		p.plans[edgeDirection{update.Edge, update.Direction}] = update.Plan
	}
	p.inboxMutex.Unlock()
	for _, update := range updates {
		sendPlan(update.Edge, update.Direction, update.Plan)
	}
}
