package aggregate

import (
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Running sums are the fleet's unsorted table of a single-field dimension, updated in place. A
// reader copies the few keys that it needs, so neither an update nor a read costs the size of
// the table. See journal/running-sums.md.

// HasRunningSums reports whether ViewTop and ViewKeys support scope in dimension.
func (a *Aggregate) HasRunningSums(scope Scope, dimension traffic.Dimension) bool {
	return scope == Scope{} && !dimension.IsPair() && sketch.FindKind(a.config.Schema.Kind).ListsKeys()
}

// UpdateRunningSums adds the new summaries to all running sums of the counted directions, so that the next query need not.
func (a *Aggregate) UpdateRunningSums() error {
	directions, dimensions := a.Directions().List(), a.config.Schema.Dimensions
	dimensions = slices.DeleteFunc(slices.Clone(dimensions), traffic.Dimension.IsPair)
	errs := make([]error, len(directions)*len(dimensions))
	parallel.Run(len(errs), func(i int) {
		id, direction := viewID{dimension: dimensions[i/len(directions)]}, directions[i%len(directions)]
		errs[i] = a.SelectDirection(direction).updateCache(&a.views[id][direction], id, a.Revision(), true)
	})
	return errors.Join(errs...)
}

// columnsPool keeps the parallel updates of running sums from rotating the retained Buffers, each of which would then grow.
var columnsPool = sync.Pool{New: func() any { return new(summary.Columns) }}

// updateCache makes cache.hasReached true.
func (a *Aggregate) updateCache(cache *viewCache, id viewID, revision uint64, needsRunning bool) error {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.hasReached(revision, needsRunning) {
		return nil
	}
	// A panic must not leave sources that the sums lack.
	hasReturned := false
	defer func() {
		if !hasReturned {
			cache.sources = nil
			cache.takeRunning()
		}
	}()
	err := a.addNewSources(cache, id, needsRunning)
	hasReturned = true
	return err
}

// addNewSources brings cache to the current revision. The caller holds cache.mutex.
func (a *Aggregate) addNewSources(cache *viewCache, id viewID, needsRunning bool) error {
	previous, summedCount := cache.sources, 0
	if previous != nil {
		summedCount = len(previous.tables)
	}
	cache.sources = a.updateSources(previous, id)
	cache.missingEdgeCount.Store(int64(cap(cache.sources.awaited) + len(cache.sources.tally.Missing)))
	if cache.running == nil && !needsRunning {
		return nil
	}
	// Floating-point subtraction is inexact, so a conflict sums everything again.
	if cache.running == nil || cache.sources != previous {
		if cache.running == nil {
			cache.running = new(accumulator)
		}
		cache.running.reset(max(len(cache.running.entries), guessKeyCount(cache.sources.tables)))
		summedCount = 0
	}
	cache.prepareGrowth(summedCount)
	columns := columnsPool.Get().(*summary.Columns)
	defer columnsPool.Put(columns)
	err := cache.running.addSources(cache.sources.tables[summedCount:], columns)
	if cache.runningBytes.Store(int64(cache.running.countBytes())); err != nil {
		cache.takeRunning()
	}
	return err
}

// prepareGrowth makes running sums that are about to be full grow once, to the size that the awaited
// edges will need too. summedCount tables are in the sums already. The caller holds c.mutex.
func (c *viewCache) prepareGrowth(summedCount int) {
	// Fewer tables say little about the others.
	const minSharePercent = 5
	tables, edgeCount, running := c.sources.tables, len(c.sources.tables)+len(c.sources.awaited), c.running
	added := tables[summedCount:]
	if 100*len(tables) < minSharePercent*edgeCount || len(running.entries)+countEntries(added) <= cap(running.entries) {
		return
	}
	if slices.ContainsFunc(added, func(table *summary.Table) bool { return table.Header.Budget.IsFlood }) {
		running.expectedCount = max(running.expectedCount, guessKeyCount(tables)*edgeCount/len(tables))
	} else if 100*summedCount >= minSharePercent*edgeCount && summedCount > 0 {
		// The distinct keys grow at least with about the square root of the edges, and growTable adds a third. See journal/leader-memory.md.
		running.grownCount = int(0.75 * float64(len(running.entries)) * math.Sqrt(float64(edgeCount)/float64(summedCount)))
	}
}

// takeRunning removes and returns the running sums, which may be nil. The caller holds c.mutex.
func (c *viewCache) takeRunning() *accumulator {
	running := c.running
	c.running = nil
	c.runningBytes.Store(0)
	return running
}

// ReuseMemory moves the memory of the running sums of an earlier epoch to a. Readers
// of earlier stay correct, and sum its summaries again if they need to.
func (a *Aggregate) ReuseMemory(earlier *Aggregate) {
	for _, dimension := range a.config.Schema.Dimensions {
		id := viewID{dimension: dimension}
		for direction := 0; earlier.views[id] != nil && direction < traffic.DirectionCount; direction++ {
			source, destination := &earlier.views[id][direction], &a.views[id][direction]
			source.mutex.Lock()
			running, isUsed := source.takeRunning(), source.sources != nil
			source.mutex.Unlock()
			// The memory of a flood, or of a direction that is no longer counted, is not retained for ever.
			if running == nil || !isUsed || cap(running.entries) > 4*len(running.entries)+denseValueLimit {
				continue
			}
			destination.mutex.Lock()
			// A query can have started the sums already, in memory that would have to grow.
			if destination.running == nil || destination.running.countBytes() < running.countBytes() {
				destination.running, destination.sources = running, nil
			}
			destination.mutex.Unlock()
		}
	}
}

// topView has every key whose estimate in one measure reaches cutoff. There are at least rowCount, unless cutoff is 0.
type topView struct {
	*View
	cutoff   float64
	rowCount int
}

// ViewTop is ViewFrom for a caller that only calls Rank, with the zero Selection and the given
// arguments. The view may lack any other key. It needs HasRunningSums.
func (a *Aggregate) ViewTop(revision uint64, dimension traffic.Dimension, measure traffic.Measure, limit int, minValue float64) (view *View, err error) {
	id := viewID{dimension: dimension}
	cache, err := a.findCache(id)
	if err != nil {
		return nil, err
	}
	cached := &cache.tops[getMeasureIndex(measure)]
	isUsable := func(top *topView) bool {
		return top != nil && top.Revision >= revision && (limit <= top.rowCount || minValue >= top.cutoff)
	}
	if top := cached.Load(); isUsable(top) {
		return top.View, nil
	}
	cache.topMutex.Lock()
	defer cache.topMutex.Unlock()
	if top := cached.Load(); isUsable(top) {
		return top.View, nil
	}
	return a.viewPart(cache, id, revision, func() *View {
		top := &topView{cutoff: cache.running.findCutoff(measure, max(limit, shortCachedRowCount), max(minValue, 0))}
		var entries []summary.Entry
		// The margin of 1 is for the ties of CompareRows.
		cache.running.scanAtLeast(measure, new(top.cutoff-1), func(key traffic.Key, counts *summary.Counts) {
			if entries = append(entries, summary.Entry{Key: key, Counts: *counts}); counts.Select(measure).Value >= top.cutoff {
				top.rowCount++
			}
		})
		top.View = cache.sources.newView(sortDistinct(entries))
		cached.Store(top)
		return top.View
	})
}

// ViewKeys is ViewFrom for a caller that only looks up each of keys by itself. The view may
// lack any other key. It needs HasRunningSums.
func (a *Aggregate) ViewKeys(revision uint64, dimension traffic.Dimension, keys []traffic.Key) (*View, error) {
	id := viewID{dimension: dimension}
	cache, err := a.findCache(id)
	if err != nil {
		return nil, err
	}
	return a.viewPart(cache, id, revision, func() *View {
		entries := make([]summary.Entry, 0, len(keys))
		for _, key := range keys {
			if counts := cache.running.findCounts(key); counts != nil {
				entries = append(entries, summary.Entry{Key: key, Counts: *counts})
			}
		}
		return cache.sources.newView(sortDistinct(entries))
	})
}

// viewPart returns the whole view if that has reached revision, and otherwise what copyPart takes from the running sums.
func (a *Aggregate) viewPart(cache *viewCache, id viewID, revision uint64, copyPart func() *View) (view *View, err error) {
	if view = cache.whole.Load(); view != nil && view.Revision >= revision {
		return view, nil
	}
	err = a.readCache(cache, id, revision, true, func() error {
		view = copyPart()
		return nil
	})
	return view, err
}

func sortDistinct(entries []summary.Entry) []summary.Entry {
	slices.SortFunc(entries, func(a, b summary.Entry) int { return a.Key.Compare(b.Key) })
	return slices.Compact(entries)
}
