package catalogsync

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/customer"
)

// CustomerCache holds the newest customer map, decoded. It is safe for concurrent use.
type CustomerCache struct {
	store   *store.Store
	current atomic.Pointer[customer.Map]
	// described is the catalog's description of current, derived from the map itself.
	described atomic.Pointer[catalog.CustomerMap]
	// loadMutex lets one goroutine decode while the others wait for its result.
	loadMutex sync.Mutex
}

// NewCustomerCache returns a cache of the maps in source.
func NewCustomerCache(source *store.Store) *CustomerCache { return &CustomerCache{store: source} }

// LoadNames returns a map that has every name of schema's. Since only a merge changes
// an ID, a query for an earlier epoch does not wait while a new map is decoded.
func (c *CustomerCache) LoadNames(schema catalog.Schema) (*customer.Map, error) {
	// A merge leaves no schema with a map whose IDs it has changed.
	if current := c.current.Load(); current.NameCount() >= schema.Customers.CustomerCount && c.store.State().Catalog.HasCustomerMap(current.Digest()) {
		return current, nil
	}
	return c.LoadNewest()
}

// LoadNewest returns the map of the newest schema.
func (c *CustomerCache) LoadNewest() (*customer.Map, error) {
	c.loadMutex.Lock()
	defer c.loadMutex.Unlock()
	digest := c.store.State().Catalog.NewestSchema().Customers.Digest
	if current := c.current.Load(); current.Digest() == digest {
		return current, nil
	}
	decoded, err := c.readMap(digest)
	if err != nil {
		return nil, err
	}
	c.described.Store(new(describeMap(decoded).Compact()))
	c.current.Store(decoded)
	return decoded, nil
}

// readMap decodes the stored map with digest, and does not cache it.
func (c *CustomerCache) readMap(digest uint64) (*customer.Map, error) {
	encoded, err := c.store.ReadCustomerMap(digest)
	if err != nil {
		return nil, err
	}
	decoded, err := customer.Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("decode customer map %016x: %w", digest, err)
	}
	return decoded, nil
}

// DescribeMap returns the description of the map of schema. A schema from release
// b89c8a0 lacks UnmappedIDs, which are then known only while its map is the newest.
func (c *CustomerCache) DescribeMap(schema catalog.Schema) catalog.CustomerMap {
	if described := c.described.Load(); described != nil && described.Digest == schema.Customers.Digest {
		return *described
	}
	return schema.Customers
}

func describeMap(m *customer.Map) catalog.CustomerMap {
	return catalog.CustomerMap{
		Digest:        m.Digest(),
		PrefixCount:   m.PrefixCount(),
		CustomerCount: m.NameCount(),
		UnmappedIDs:   m.ListUnmappedIDs(),
	}
}
