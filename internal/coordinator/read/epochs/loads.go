package epochs

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Loads reads the totals of this shard's edges from their summaries. It is safe for concurrent use.
type Loads struct {
	shard    int
	store    *store.Store
	replica  Replica
	log      Log
	tasks    Tasks
	rosters  *Rosters
	progress *Progress
	cache    *Cache

	// mutex protects byEpoch, which caches the per-region totals of retained epochs.
	mutex   sync.Mutex
	byEpoch map[epochDirection]epochLoads
}

// NewLoads returns the loads of cache's shard.
func NewLoads(dependencies Dependencies, cache *Cache) *Loads {
	return &Loads{
		shard: dependencies.Shard, store: dependencies.Store, replica: dependencies.Replica, log: dependencies.Log, tasks: dependencies.Tasks,
		rosters: cache.rosters, progress: cache.progress, cache: cache, byEpoch: map[epochDirection]epochLoads{},
	}
}

type epochDirection struct {
	epoch     traffic.Epoch
	direction traffic.Direction
}

type epochLoads struct {
	revision uint64
	// catalogVersion is the ClosedEpochVersion of the catalog from which the roster was taken.
	catalogVersion uint64
	regions        []api.RegionLoad
}

// ReadRegionLoads serves peercall.ReadRegionLoads.
func (l *Loads) ReadRegionLoads(ctx context.Context, request *peerpb.EpochRange) ([]api.RegionLoad, error) {
	state, err := l.log.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	var loads []api.RegionLoad
	for epoch := max(traffic.Epoch(request.First), state.Cutoff); epoch <= traffic.Epoch(request.Last); epoch++ {
		regions, err := l.sumRegionLoads(state, epoch, traffic.Direction(request.Direction))
		if err = errors.Join(ctx.Err(), err); err != nil {
			return nil, err
		}
		loads = append(loads, regions...)
		l.amendRegionLoads(state, epoch, loads[len(loads)-len(regions):])
	}
	return loads, nil
}

// sumRegionLoads returns nothing for an epoch that retention has deleted since state.
func (l *Loads) sumRegionLoads(state *store.State, epoch traffic.Epoch, direction traffic.Direction) ([]api.RegionLoad, error) {
	revision := state.Epoch(epoch).Revision()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if cached, exists := l.byEpoch[epochDirection{epoch, direction}]; exists && cached.revision >= revision && cached.catalogVersion >= state.Catalog.ClosedEpochVersion() {
		return cached.regions, nil
	}
	roster := l.rosters.LoadRoster(state.Catalog, l.shard, epoch)
	loads, err := l.buildEdgeLoads(state, epoch, direction, roster.ListEdges(aggregate.Scope{}))
	if errors.Is(err, store.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	regions := api.SumRegionLoads(epoch, roster, loads)
	if revision > 0 {
		maps.DeleteFunc(l.byEpoch, func(id epochDirection, _ epochLoads) bool { return id.epoch < state.Cutoff })
		l.byEpoch[epochDirection{epoch, direction}] = epochLoads{revision, state.Catalog.ClosedEpochVersion(), regions}
	}
	return regions, nil
}

// PrecomputeLoads spares the first fleet view of ingress a scan of every retained summary. Only the leader does so.
func (l *Loads) PrecomputeLoads(ctx context.Context) {
	l.tasks.RepeatOnChange(ctx, "sum region loads", time.Second, traffic.EpochDuration, func(ctx context.Context) error {
		if !l.replica.IsLeader() {
			return nil
		}
		state := l.store.State()
		newest := l.progress.FindNewestEpoch(state)
		for _, epoch := range state.StoredEpochs() {
			if epoch < newest && epoch > newest-api.MaxLoadEpochCount && ctx.Err() == nil && !l.progress.ShouldDeferScan() {
				if _, err := l.sumRegionLoads(state, epoch, traffic.Ingress); err != nil {
					return err
				}
			}
		}
		return nil
	}, ReportingDeadline)
}

// ReadEdgeLoads serves peercall.ReadEdgeLoads.
func (l *Loads) ReadEdgeLoads(ctx context.Context, request *peerpb.RegionEpoch) ([]api.EdgeLoad, error) {
	state, err := l.log.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	epoch := traffic.Epoch(request.Epoch)
	edges := l.rosters.LoadRoster(state.Catalog, l.shard, epoch).ListEdges(aggregate.Scope{Region: request.Region})
	loads, err := l.buildEdgeLoads(state, epoch, traffic.Direction(request.Direction), edges)
	if epoch < state.Cutoff || errors.Is(err, store.ErrNotFound) {
		return nil, NewExpiredError(epoch, l.store.State().Cutoff)
	}
	l.amendEdgeLoads(state, epoch, loads)
	return loads, err
}

// buildEdgeLoads returns an element for each of edges, which ascend by ID. It reads only the summaries that the cache lacks.
func (l *Loads) buildEdgeLoads(state *store.State, epoch traffic.Epoch, direction traffic.Direction, edges []traffic.Edge) ([]api.EdgeLoad, error) {
	loads := make([]api.EdgeLoad, len(edges))
	schema, index := state.Catalog.Schema(epoch).SketchSchema(), state.Epoch(epoch)
	setLoad := func(position int, parsed *summary.Summary) {
		// An api.EdgeLoad with the reason of a conflict is counted.
		source := coverage.Describe(parsed, direction)
		report := aggregate.Report{Summary: parsed, IsConflicted: source.IsUsable() && index.Conflicts.Contains(uint32(edges[position].ID))}
		loads[position] = api.NewEdgeLoad(&edges[position], report, direction, schema)
	}
	entry, isCached := l.cache.entries.Find(epoch)
	unread := roaring.New()
	for position, edge := range edges {
		var parsed *summary.Summary
		if index.Stored.Contains(uint32(edge.ID)) {
			if isCached {
				parsed = entry.FindSummary(edge.ID)
			}
			// A load names the mismatch of an edge's own map, which the cache has resolved.
			if parsed == nil || !parsed.HasCustomerMap(schema.CustomerMapDigest) {
				unread.Add(uint32(edge.ID))
			}
		}
		setLoad(position, parsed)
	}
	position := 0
	return loads, l.store.ReadSummaries(epoch, unread, func(edge traffic.EdgeID, data []byte) error {
		parsed, err := summary.Parse(data)
		if err != nil {
			return err
		}
		for edges[position].ID != edge {
			position++
		}
		setLoad(position, parsed)
		return nil
	})
}
