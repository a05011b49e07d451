package epochs

import (
	"maps"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The search for one edge's earlier load reads at most maxLoadReadCount summaries, of the last maxLoadAge epochs.
const maxLoadReadCount, maxLoadAge = 4, 180

// edgeLoad is an edge's load in one epoch. The zero value has no direction.
type edgeLoad peercall.EdgeLoad

func (l edgeLoad) isUsable() bool { return l.Loads != [traffic.DirectionCount]coverage.Load{} }

func (l edgeLoad) hasTraffic() bool {
	return l.Loads[traffic.Ingress][coverage.PacketsIndex].Sum+l.Loads[traffic.Egress][coverage.PacketsIndex].Sum > 0
}

func describeLoad(epoch traffic.Epoch, whole *summary.Summary) edgeLoad {
	load := edgeLoad{Epoch: epoch}
	for direction := range traffic.Direction(traffic.DirectionCount) {
		source := coverage.Describe(whole, direction)
		load.Loads[direction] = source.GetLoad()
	}
	return load
}

// Estimates gives the loads of missing edges, from their other summaries.
type Estimates struct {
	shard     int
	store     *store.Store
	peers     Peers
	lastLoads lastLoads
	search    loadSearch
}

// NewLoadEstimator returns the estimator of the edges that are missing in epoch. It gives an edge's last usable summary
// before epoch, or else a later one, or else the load with which history has recorded its gap, or else any in memory,
// or else the one that its host has stated.
func (e *Estimates) NewLoadEstimator(epoch traffic.Epoch) coverage.LoadEstimator {
	findLoad := e.newLoadFinder(epoch)
	return func(id traffic.EdgeID, direction traffic.Direction) coverage.Load {
		return findLoad(id).Loads[direction]
	}
}

// newLoadFinder is NewLoadEstimator for both directions.
func (e *Estimates) newLoadFinder(epoch traffic.Epoch) func(traffic.EdgeID) edgeLoad {
	var earlierLoads sync.Map
	// unknown has the edges that the steps below have found no load of. Only a later summary can change that.
	var unknownMutex sync.RWMutex
	unknown := roaring.New()
	isUnknown := func(id traffic.EdgeID) bool {
		unknownMutex.RLock()
		defer unknownMutex.RUnlock()
		return unknown.Contains(uint32(id))
	}
	readRecordedLoads := sync.OnceValue(func() map[traffic.EdgeID]edgeLoad { return e.readRecordedLoads(epoch) })
	return func(id traffic.EdgeID) edgeLoad {
		// A follower merges only the epochs that it is asked for, so this load can be of any age.
		load := e.lastLoads.find(id)
		if load.Epoch == epoch-1 || !load.isUsable() && isUnknown(id) {
			return load
		}
		read, isRead := earlierLoads.Load(id)
		earlier, _ := read.(edgeLoad)
		if !isRead {
			// An edge without any load goes into unknown instead, which takes no memory of its own.
			if earlier = e.readEarlierLoad(id, epoch, load); earlier.isUsable() || load.isUsable() {
				earlierLoads.Store(id, earlier)
			}
		}
		switch {
		case earlier.isUsable() && (load.Epoch <= earlier.Epoch || load.Epoch >= epoch):
			// The other shard may have a later summary, whose load the leader has adopted and recorded.
			if !e.hasMovedAway(id, earlier.Epoch, epoch) {
				return earlier
			}
			load = earlier
		case earlier.isUsable() || load.Epoch >= epoch:
			return load
		}
		for direction, recorded := range readRecordedLoads()[id].Loads {
			if recorded.IsKnown() || !load.Loads[direction].IsKnown() && recorded != (coverage.Load{}) {
				load.Loads[direction] = recorded
			}
		}
		if !load.isUsable() {
			load = e.findStatedLoad(id)
		}
		if !load.isUsable() {
			unknownMutex.Lock()
			defer unknownMutex.Unlock()
			unknown.Add(uint32(id))
		} else if load.Epoch == 0 {
			e.lastLoads.record(id, load)
		}
		return load
	}
}

// hasMovedAway reports whether the edge has moved from this shard to another after the epoch first and before end.
func (e *Estimates) hasMovedAway(id traffic.EdgeID, first, end traffic.Epoch) bool {
	current := e.store.State().Catalog
	if len(current.ListOwners(id, first)) < 2 {
		return false
	}
	for epoch, wasOwned := first, false; epoch < end; epoch++ {
		if owner, _ := current.FindOwner(id, epoch); owner == e.shard {
			wasOwned = true
		} else if wasOwned {
			return true
		}
	}
	return false
}

// findStatedLoad returns the catalog's StatedLoads of an edge, which no summary can replace.
func (e *Estimates) findStatedLoad(id traffic.EdgeID) (load edgeLoad) {
	if edge := e.store.State().Catalog.Edge(id); edge != nil {
		for _, stated := range edge.StatedLoads {
			load.Loads[stated.Direction] = coverage.NewLoad(float64(stated.PacketCount), float64(stated.ByteCount))
		}
	}
	return load
}

// FindLastLoad is a coverage.LoadEstimator that gives the newest load in memory.
func (e *Estimates) FindLastLoad(id traffic.EdgeID, direction traffic.Direction) coverage.Load {
	return e.lastLoads.find(id).Loads[direction]
}

// readRecordedLoads returns the result of history.ReadMissingLoads in each direction.
func (e *Estimates) readRecordedLoads(epoch traffic.Epoch) map[traffic.EdgeID]edgeLoad {
	loads := map[traffic.EdgeID]edgeLoad{}
	dimensions := e.store.State().Catalog.Schema(epoch).Dimensions
	for direction := traffic.Ingress; direction < traffic.DirectionCount && len(dimensions) > 0; direction++ {
		// A table that cannot be read only leaves the loads unknown. A query of its own epoch reports the error.
		recorded, _ := history.ReadMissingLoads(e.store.HistoryDB(), epoch, direction, dimensions[0])
		for id, recordedLoad := range recorded {
			load := loads[id]
			load.Loads[direction] = recordedLoad
			loads[id] = load
		}
	}
	return loads
}

// RecordLoads remembers the loads of summaries that another shard has stored, before their edges moved to this one.
func (e *Estimates) RecordLoads(summaries []*summary.Summary) {
	for _, stored := range summaries {
		e.lastLoads.record(stored.Edge, describeLoad(stored.Epoch, stored))
	}
}

// readEarlierLoad returns the load of the edge's last usable summary before epoch, if that is stored. It does not read known again.
func (e *Estimates) readEarlierLoad(id traffic.EdgeID, epoch traffic.Epoch, known edgeLoad) (load edgeLoad) {
	state := e.store.State()
	readCount := 0
	entries := state.Feed.From(max(state.Cutoff, epoch-maxLoadAge)).Before(epoch)
	if known.Epoch < epoch {
		entries = entries.From(known.Epoch + 1)
	}
	for index := entries.Len() - 1; index >= 0 && readCount < maxLoadReadCount && !load.isUsable(); index-- {
		earlier := entries.At(index).Epoch
		if !entries.At(index).Stored.Contains(uint32(id)) {
			continue
		}
		readCount++
		// A summary that cannot be read only leaves the load unknown. A query of its own epoch reports the error.
		_ = e.store.ReadSummaries(earlier, roaring.BitmapOf(uint32(id)), func(_ traffic.EdgeID, data []byte) error {
			parsed, err := summary.Parse(data)
			if err == nil {
				load = describeLoad(earlier, parsed)
			}
			return err
		})
	}
	isKnownInReach := max(state.Cutoff, epoch-maxLoadAge) <= min(known.Epoch, state.HighestEpoch) && known.Epoch < epoch
	if isKnownInReach && !load.isUsable() && readCount < maxLoadReadCount {
		return known
	}
	e.lastLoads.record(id, load)
	return load
}

// lastLoads holds each edge's newest usable summary that was merged, which outlasts its retention
// and spares a live epoch any read. It is safe for concurrent use.
type lastLoads struct {
	mutex  sync.RWMutex
	byEdge map[traffic.EdgeID]edgeLoad
	// beforeIdle has the last load with traffic of each edge whose newest has none.
	beforeIdle map[traffic.EdgeID]edgeLoad
	// prunedCount is the size of byEdge after the last pruning.
	prunedCount int
}

func (l *lastLoads) record(id traffic.EdgeID, load edgeLoad) {
	if !load.isUsable() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byEdge == nil {
		l.byEdge, l.beforeIdle = map[traffic.EdgeID]edgeLoad{}, map[traffic.EdgeID]edgeLoad{}
	}
	previous := l.byEdge[id]
	if load.Epoch < previous.Epoch {
		return
	}
	if l.byEdge[id] = load; load.hasTraffic() {
		delete(l.beforeIdle, id)
	} else if previous.hasTraffic() {
		l.beforeIdle[id] = previous
	}
}

func (l *lastLoads) findBeforeIdle(id traffic.EdgeID) edgeLoad {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.beforeIdle[id]
}

func (l *lastLoads) find(id traffic.EdgeID) edgeLoad {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.byEdge[id]
}

// deleteKnown removes the edges that have a load from ids.
func (l *lastLoads) deleteKnown(ids []traffic.EdgeID) []traffic.EdgeID {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.DeleteFunc(ids, func(id traffic.EdgeID) bool { return l.byEdge[id].isUsable() })
}

// prune deletes the edges that ended before the retained epochs, whenever the loads have doubled.
func (l *lastLoads) prune(state *store.State) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.byEdge) > 2*l.prunedCount {
		hasEnded := func(id traffic.EdgeID, _ edgeLoad) bool {
			edge := state.Catalog.Edge(id)
			return edge == nil || edge.EndEpoch <= state.Cutoff
		}
		maps.DeleteFunc(l.byEdge, hasEnded)
		maps.DeleteFunc(l.beforeIdle, hasEnded)
		l.prunedCount = len(l.byEdge)
	}
}
