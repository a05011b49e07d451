package aggregate

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestConcurrentReadersShareOneScanForTops(t *testing.T) {
	edges, roster := buildExactEdges(rand.New(rand.NewPCG(1, 0)), 4, 3000)
	a := New(Config{Schema: testSchema, Roster: roster})
	cache, _ := a.findCache(viewID{dimension: traffic.SrcPrefix})
	for _, edge := range edges {
		_ = a.Add(edge.ID, edge.summary)
		views := make([]*View, 50)
		var started, finished sync.WaitGroup
		started.Add(len(views))
		cache.mutex.Lock() // The readers arrive during an update.
		for index := range views {
			finished.Go(func() {
				started.Done()
				views[index], _ = a.ViewTop(a.Revision(), traffic.SrcPrefix, traffic.Packets, 10, 0)
			})
		}
		started.Wait()
		runtime.Gosched()
		cache.mutex.Unlock()
		finished.Wait()
		if scanCount := len(slices.Compact(views)); scanCount != 1 || views[0].Revision != a.Revision() {
			t.Fatalf("the readers have %d views, the first of revision %d; expected 1 of revision %d", scanCount, views[0].Revision, a.Revision())
		}
	}
}

func TestReaderTakesNoWriteLockAfterAnotherHasUpdated(t *testing.T) {
	edges, roster := buildExactEdges(rand.New(rand.NewPCG(1, 0)), 1, 100)
	a, id := New(Config{Schema: testSchema, Roster: roster}), viewID{dimension: traffic.SrcPrefix}
	_ = a.Add(edges[0].ID, edges[0].summary)
	cache, _ := a.findCache(id)
	_ = a.UpdateRunningSums()
	// A write lock would wait for this reader for ever.
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	if err := a.updateCacheOnce(cache, id, a.Revision(), true); err != nil {
		t.Error(err)
	}
}
