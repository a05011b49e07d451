package edge

import (
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"
	"weak"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	customerFilePrefix = "customers-"
	// baseReadTimeout is how long a disk that hangs can delay a download.
	baseReadTimeout = 500 * time.Millisecond
)

// mapFetcher returns the encoded map with digest. base is an earlier one, or nil.
type mapFetcher func(digest uint64, base []byte) ([]byte, error)

// CustomerCache keeps one copy of each customer map that an edge uses, in memory and on disk.
type CustomerCache struct {
	// IndexesNames, set before the first use, enables customer.Map.LookupName.
	IndexesNames bool

	directory string

	// mutex is held during a download, so that edges that share the cache download once.
	mutex wait.Mutex
	maps  map[string]weak.Pointer[customer.Map] // by file name
	// unsaved holds the downloads that saveFiles has yet to write, by file name.
	unsaved map[string][]byte
	// newestName is the file name of the last map that load has decoded, or empty.
	newestName string

	// fileMutex is held during saveFiles. load never takes it, so a write that hangs delays no map.
	fileMutex wait.Mutex
	writeFile func(path string, data []byte) error
}

// NewCustomerCache returns a cache whose files are in directory, which must exist.
func NewCustomerCache(directory string) *CustomerCache {
	return &CustomerCache{directory: directory, maps: map[string]weak.Pointer[customer.Map]{}, unsaved: map[string][]byte{}, writeFile: configfile.WriteFile}
}

// load returns the map with digest from memory, from fetch, or else from disk.
func (c *CustomerCache) load(digest uint64, fetch mapFetcher) (*customer.Map, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	name := fmt.Sprintf("%s%016x", customerFilePrefix, digest)
	if customers := c.maps[name].Value(); customers != nil {
		return customers, nil
	}
	decode := func(encoded []byte, err error) (*customer.Map, error) {
		if err != nil {
			return nil, err
		}
		customers, err := customer.DecodeForEdge(encoded, c.IndexesNames)
		if err == nil && customers.Digest() != digest {
			return nil, fmt.Errorf("customer map has digest %016x, expected %016x", customers.Digest(), digest)
		}
		return customers, err
	}
	encoded, fetchError := fetch(digest, c.readBase())
	customers, fetchError := decode(encoded, fetchError)
	if fetchError == nil {
		maps.DeleteFunc(c.unsaved, func(name string, _ []byte) bool { return c.maps[name].Value() == nil })
		c.unsaved[name] = encoded
	} else if customers, _ = decode(os.ReadFile(filepath.Join(c.directory, name))); customers == nil {
		return nil, fetchError
	}
	c.maps[name], c.newestName = weak.Make(customers), name
	return customers, nil
}

// readBase returns the encoding of the newest map, which is too large to keep in memory, or nil. c.mutex must be held.
func (c *CustomerCache) readBase() []byte {
	if encoded := c.unsaved[c.newestName]; encoded != nil || c.newestName == "" {
		return encoded
	}
	path, result := filepath.Join(c.directory, c.newestName), make(chan []byte, 1)
	go func() {
		encoded, _ := os.ReadFile(path) // A damaged base has a digest that no coordinator knows.
		result <- encoded
	}()
	select {
	case encoded := <-result:
		return encoded
	case <-time.After(baseReadTimeout):
		c.newestName = "" // No retry adds a further read to one that hangs.
		return nil
	}
}

// saveFiles writes the maps that load has fetched, in place of the files of those that no edge uses.
func (c *CustomerCache) saveFiles() {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	c.mutex.Lock()
	maps.DeleteFunc(c.maps, func(_ string, customers weak.Pointer[customer.Map]) bool { return customers.Value() == nil })
	used, unsaved := maps.Clone(c.maps), maps.Clone(c.unsaved)
	clear(c.unsaved)
	c.mutex.Unlock()
	if len(unsaved) == 0 {
		return
	}
	// A leftover file only takes space until the next download, so errors are ignored.
	files, _ := os.ReadDir(c.directory)
	for _, file := range files {
		if _, isUsed := used[file.Name()]; strings.HasPrefix(file.Name(), customerFilePrefix) && !isUsed {
			_ = os.Remove(filepath.Join(c.directory, file.Name()))
		}
	}
	for name, encoded := range unsaved {
		if err := c.writeFile(filepath.Join(c.directory, name), encoded); err != nil {
			slog.Warn("store the customer map", "error", err)
		}
	}
}
