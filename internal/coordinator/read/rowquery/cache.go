package rowquery

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/rowstore"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
)

// A table is kept for the later rounds of a ranking of several shards, for its other measure, and for a page that refreshes.
const maxCachedCount, cacheLifetime = 4, 15 * time.Second

// countKey is all that determines a table. A selection only grows under one catalog, unless it loses an edge to a conflict,
// and the totals then differ.
type countKey struct {
	request        string
	catalogVersion uint64
	countedCount   int
	totals         samplerow.Totals
}

func newCountKey(state *store.State, selection *rowstore.Selection, request *query.ShardRequest) countKey {
	table := &query.ShardRequest{
		Epoch: request.Epoch, EpochCount: request.EpochCount, Scope: request.Scope, Direction: request.Direction, Dimension: request.Dimension, Rows: request.Rows,
		Subset: request.Subset,
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(query.EncodeShardRequest(table)) // The names were valid when they were decoded.
	return countKey{string(encoded), state.Catalog.Version(), selection.CountedCount, selection.Totals}
}

type cachedCount struct {
	key   countKey
	count *rowstore.Count
}

// countCache is safe for concurrent use. Its zero value is empty.
type countCache struct {
	mutex   sync.Mutex
	entries []*cachedCount
}

func (c *countCache) find(key countKey) *rowstore.Count {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.entries, func(entry *cachedCount) bool { return entry.key == key }); index >= 0 {
		return c.entries[index].count
	}
	return nil
}

func (c *countCache) store(key countKey, count *rowstore.Count) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = append(slices.Delete(c.entries, 0, max(len(c.entries)+1-maxCachedCount, 0)), &cachedCount{key, count})
	time.AfterFunc(cacheLifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.entries = slices.DeleteFunc(c.entries, func(entry *cachedCount) bool { return entry.key == key })
	})
}
