package aggregate

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// View is the immutable content of one scope in one dimension.
type View struct {
	*Table
	Coverage coverage.Counted
	// Revision is Aggregate.Revision at the time of the view.
	Revision uint64

	// Table is the sum of the first tableCount tables of sources.
	sources    *sourceSet
	tableCount int
}

type viewID struct {
	scope     Scope
	dimension traffic.Dimension
}

// viewCache holds the state of one scope, dimension and direction. A reader whose revision
// a cached view has reached takes no lock.
type viewCache struct {
	// mutex protects sources and running. No view refers to the memory of running.
	mutex   sync.RWMutex
	sources *sourceSet
	// running is nil, or the sum of sources.tables.
	running *accumulator

	// A reader holds updateMutex to update the cache, and topMutex to scan it for tops. The others then wait for that
	// result, and not for mutex. Hundreds of them would otherwise each lock it in turn, ahead of UpdateRunningSums.
	// topMutex is taken before updateMutex, and that before mutex. See journal/new-leader-work.md.
	updateMutex, topMutex sync.Mutex

	// buildMutex is held while the next whole view is built.
	buildMutex sync.Mutex
	whole      atomic.Pointer[View]
	// none is the last result of ViewNone.
	none atomic.Pointer[View]
	// tops is indexed by getMeasureIndex.
	tops                     [2]atomic.Pointer[topView]
	runningBytes, wholeBytes atomic.Int64
	// missingEdgeCount is the number of edges for which sources and its coverage hold memory.
	missingEdgeCount atomic.Int64
}

// View returns scope in dimension, with every change that preceded the call. It fails
// if the schema does not count dimension, or the roster has no such region or edge.
func (a *Aggregate) View(scope Scope, dimension traffic.Dimension) (*View, error) {
	return a.ViewFrom(a.Revision(), scope, dimension)
}

// ViewFrom is View, except that it returns the last merged view if that has reached
// revision. It then does not wait for a merge of later changes.
func (a *Aggregate) ViewFrom(revision uint64, scope Scope, dimension traffic.Dimension) (*View, error) {
	if a.isTotals(dimension) {
		return a.viewTotals(scope), nil
	}
	id := viewID{scope, dimension}
	cache, err := a.findCache(id)
	if err != nil {
		return nil, err
	}
	if current := cache.whole.Load(); current != nil && current.Revision >= revision {
		return current, nil
	}
	cache.buildMutex.Lock()
	defer cache.buildMutex.Unlock()
	buffer := AcquireBuffer()
	defer buffer.Release()
	view, err := a.buildWholeView(cache, id, revision, buffer)
	if err == nil {
		cache.whole.Store(view)
		cache.wholeBytes.Store(int64(view.Entries.Count()) * entryBytes)
	}
	return view, err
}

// TableVisitor reads a table once. It must ignore the entries of parameters. blocks has each key once, in no
// order. It must not be modified, and is valid only during the call, in which updates of that table wait.
type TableVisitor func(parameters *View, blocks [][]summary.Entry)

// ScanTable is ViewDirection without sorting or allocating the entries. It sums them in buffer, on one processor.
func (a *Aggregate) ScanTable(direction traffic.Direction, scope Scope, dimension traffic.Dimension, buffer *Buffer, visit TableVisitor) error {
	if a = a.SelectDirection(direction); a.isTotals(dimension) {
		view := a.viewTotals(scope)
		visit(view, view.Entries.listBlocks())
		return nil
	}
	id := viewID{scope, dimension}
	cache, err := a.selectCache(id, false)
	if err != nil {
		return err
	}
	if whole := cache.whole.Load(); whole != nil && whole.Revision >= a.Revision() {
		visit(whole, whole.Entries.listBlocks())
		return nil
	}
	return a.readCache(cache, id, a.Revision(), false, func() error {
		if cache.sources.cut != nil {
			return fmt.Errorf("edge %q has only a cut table, which no sum may read", scope.Edge)
		}
		sums := cache.running
		if sums == nil {
			if err := buffer.sumSources(cache.sources.tables); err != nil {
				return err
			}
			sums = &buffer.sums
		}
		buffer.sorted = sums.appendDense(buffer.sorted[:0])
		blocks := [][]summary.Entry{buffer.sorted, sums.entries}
		visit(cache.sources.newView(nil), blocks)
		return nil
	})
}

func (a *Aggregate) findCache(id viewID) (*viewCache, error) { return a.selectCache(id, true) }

// selectCache returns the cache of id. A region's new one is retained only with isRetained, and an edge's never.
func (a *Aggregate) selectCache(id viewID, isRetained bool) (*viewCache, error) {
	if !a.config.Schema.IsCounted(id.dimension) || id.scope.Selector != nil || len(a.config.Roster.ListEdges(id.scope)) == 0 && id.scope != (Scope{}) {
		return nil, fmt.Errorf("epoch %d has no table of %s for scope %+v", a.config.Epoch, id.dimension, id.scope)
	}
	if id.scope == (Scope{}) {
		return &a.views[id][a.direction], nil
	}
	caches, exists := a.regionViews.Load(id)
	if !exists && (id.scope.Edge != "" || !isRetained) {
		return new(viewCache), nil
	} else if !exists {
		caches, _ = a.regionViews.LoadOrStore(id, new([traffic.DirectionCount]viewCache))
	}
	return &caches.(*[traffic.DirectionCount]viewCache)[a.direction], nil
}

// readCache calls read under the read lock of cache, once that has reached revision, and has running sums if needsRunning.
func (a *Aggregate) readCache(cache *viewCache, id viewID, revision uint64, needsRunning bool, read func() error) (err error) {
	cache.mutex.RLock()
	for revision = min(revision, a.Revision()); err == nil && !cache.hasReached(revision, needsRunning); {
		cache.mutex.RUnlock()
		err = a.updateCacheOnce(cache, id, revision, needsRunning)
		cache.mutex.RLock()
	}
	defer cache.mutex.RUnlock()
	if err == nil {
		err = read()
	}
	if err != nil {
		return fmt.Errorf("merge %s of epoch %d: %w", id.dimension, a.config.Epoch, err)
	}
	return nil
}

// updateCacheOnce is updateCache for a reader. Of those that need the same update, only the first takes the write lock.
func (a *Aggregate) updateCacheOnce(cache *viewCache, id viewID, revision uint64, needsRunning bool) error {
	cache.updateMutex.Lock()
	defer cache.updateMutex.Unlock()
	cache.mutex.RLock()
	hasReached := cache.hasReached(revision, needsRunning)
	cache.mutex.RUnlock()
	if hasReached {
		return nil
	}
	return a.updateCache(cache, id, revision, needsRunning)
}

func (c *viewCache) hasReached(revision uint64, needsRunning bool) bool {
	return c.sources != nil && c.sources.revision >= revision && (c.running != nil || !needsRunning)
}

// buildWholeView returns a view with every key, at revision or later.
func (a *Aggregate) buildWholeView(cache *viewCache, id viewID, revision uint64, buffer *Buffer) (view *View, err error) {
	previous := cache.whole.Load()
	if previous != nil && previous.Revision >= revision {
		return previous, nil
	}
	err = a.readCache(cache, id, revision, false, func() error {
		set := cache.sources
		if previous == nil || previous.sources != set {
			previous = &View{Table: new(Table)}
		}
		var sorted []summary.Entry
		switch added := set.tables[previous.tableCount:]; {
		case set.cut != nil:
			view = set.newView(nil)
			return view.replaceWithCutTable(set.cut)
		case len(added) == 0:
			view = set.newView(nil)
			view.Table = previous.Table
			return nil
		case cache.running != nil:
			sorted = buffer.sortEntries(cache.running)
		default:
			if err := buffer.sumSources(added); err != nil {
				return err
			}
			sorted = buffer.mergeWith(buffer.sortEntries(&buffer.sums), previous.Entries, allKeys)
		}
		if view = set.newView(slices.Clone(sorted)); id.scope.Edge != "" {
			view.edgeTable = set.tables[0]
		}
		return nil
	})
	return view, err
}
