package epochs

import (
	"context"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// An edge can be missing before its shard knows any load of it: it is new, or a restore has erased its
// summaries since it moved there. A read of such an epoch searches for the load that is known by now.

const (
	// loadSearchInterval separates the searches for one edge, and loadSearchTimeout limits the wait for other shards.
	loadSearchInterval = time.Second
	loadSearchTimeout  = 500 * time.Millisecond
	// searchPauseFactor lengthens the interval after a long search. That for 100,000 edges reads the store for a second.
	searchPauseFactor = 20
)

// loadSearch limits the searches for edges of which no shard knows a load.
type loadSearch struct {
	// semaphore has capacity 1, and is held during a search, so that the concurrent steps of a series get its result.
	// A search waits for other shards, and a wait for a mutex would not end with its context.
	semaphore chan struct{}
	// searched has the edges that are not searched for again before repeatTime.
	searched   *roaring.Bitmap
	repeatTime time.Time
}

// EstimateUnknownLoads gives the missing edges of counted that have no load the newest one that any of their shards knows.
func (e *Estimates) EstimateUnknownLoads(ctx context.Context, counted *coverage.Counted, direction traffic.Direction) {
	ids := counted.ListUnknownLoads()
	if len(ids) == 0 {
		return
	}
	unknownCount := len(ids)
	if ids = e.lastLoads.deleteKnown(ids); len(ids) > 0 {
		e.searchLoads(ctx, slices.Clone(ids))
	}
	if len(e.lastLoads.deleteKnown(ids)) < unknownCount {
		counted.EstimateUnknownLoads(e.FindLastLoad, direction)
	}
}

// ApplyRecordedLoads gives the missing edges of counted that have no load the one with which history has recorded their gap in the
// last of epochs. An edge whose traffic has ended since the first gets its last load with traffic, where EstimateUnknownLoads would give 0.
func (e *Estimates) ApplyRecordedLoads(counted *coverage.Counted, epochs history.Range, direction traffic.Direction) {
	if len(counted.ListUnknownLoads()) == 0 {
		return
	}
	recorded := e.readRecordedLoads(epochs.Last)
	counted.EstimateUnknownLoads(func(id traffic.EdgeID, direction traffic.Direction) coverage.Load {
		if busy := e.lastLoads.findBeforeIdle(id); busy.Epoch >= epochs.First {
			return recorded[id].Loads[direction].Complete(busy.Loads[direction])
		}
		return recorded[id].Loads[direction]
	}, direction)
}

func (e *Estimates) hasLastLoad(id traffic.EdgeID) bool { return e.lastLoads.find(id).isUsable() }

// searchLoads adds to lastLoads what this shard has stored of the edges, or else what their other shards know.
func (e *Estimates) searchLoads(ctx context.Context, ids []traffic.EdgeID) {
	search := &e.search
	select {
	case search.semaphore <- struct{}{}:
		defer func() { <-search.semaphore }()
	case <-ctx.Done():
		return
	}
	var readDuration time.Duration
	if !time.Now().Before(search.repeatTime) {
		search.searched = roaring.New()
		defer func() { search.repeatTime = time.Now().Add(max(loadSearchInterval, searchPauseFactor*readDuration)) }()
	}
	ids = slices.DeleteFunc(ids, func(id traffic.EdgeID) bool { return !search.searched.CheckedAdd(uint32(id)) })
	if len(ids) == 0 {
		return
	}
	start := time.Now()
	e.readOwnLoads(ids)
	readDuration = time.Since(start)
	current := e.store.State().Catalog
	idsByShard := map[int][]traffic.EdgeID{}
	for _, id := range ids {
		for _, owner := range current.ListOwners(id, 0) {
			if owner != e.shard && !e.hasLastLoad(id) {
				idsByShard[owner] = append(idsByShard[owner], id)
			}
		}
	}
	var calls parallel.WaitGroup
	for owner, ids := range idsByShard {
		calls.Go(func() {
			// After an error, the loads stay unknown.
			loads, _ := peercall.ReadLastLoads.Call(ctx, e.peers.ReadShardWithin(owner, loadSearchTimeout), ids)
			for id, load := range loads {
				e.lastLoads.record(id, edgeLoad(load))
			}
		})
	}
	calls.Wait()
}

// readOwnLoads returns the newest load that this shard knows of each of the edges, and adds it to lastLoads.
func (e *Estimates) readOwnLoads(ids []traffic.EdgeID) map[traffic.EdgeID]peercall.EdgeLoad {
	findLoad := e.newLoadFinder(e.store.State().HighestEpoch + 1)
	loads := map[traffic.EdgeID]peercall.EdgeLoad{}
	for _, id := range ids {
		load := findLoad(id)
		if !load.isUsable() {
			for direction := range traffic.Direction(traffic.DirectionCount) {
				// A record that cannot be read only leaves the load unknown.
				load.Loads[direction], _ = history.ReadFirstLoad(e.store.HistoryDB(), id, direction)
			}
			e.lastLoads.record(id, load)
		}
		if load.isUsable() {
			loads[id] = peercall.EdgeLoad(load)
		}
	}
	return loads
}

// ReadLastLoads serves peercall.ReadLastLoads.
func (l *Loads) ReadLastLoads(_ context.Context, ids []traffic.EdgeID) (map[traffic.EdgeID]peercall.EdgeLoad, error) {
	return l.cache.estimates.readOwnLoads(ids), nil
}
