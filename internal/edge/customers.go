package edge

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strconv"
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
	// reads holds the reads of files that have timed out, by file name.
	reads map[string]*wait.Call[[]byte]
	// newestName is the file name of the last map that load has decoded, or empty.
	newestName string

	// fileMutex is held during saveFiles. load never takes it, so a write that hangs delays no map.
	fileMutex wait.Mutex
	writeFile func(path string, data []byte) error
}

// NewCustomerCache returns a cache whose files are in directory, which must exist.
func NewCustomerCache(directory string) *CustomerCache {
	return &CustomerCache{
		directory: directory, maps: map[string]weak.Pointer[customer.Map]{}, unsaved: map[string][]byte{}, reads: map[string]*wait.Call[[]byte]{}, writeFile: configfile.WriteFile,
	}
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
	} else if customers, _ = decode(c.readStored(name)); customers == nil {
		return nil, fetchError
	}
	c.maps[name], c.newestName = weak.Make(customers), name
	return customers, nil
}

// loadNewestStored returns the map whose file was written last, or nil.
func (c *CustomerCache) loadNewestStored() *customer.Map {
	var digest uint64
	var newestTime time.Time
	files, _ := os.ReadDir(c.directory) // Without a file, the edge counts no customer.
	for _, file := range files {
		text, hasPrefix := strings.CutPrefix(file.Name(), customerFilePrefix)
		own, parseErr := strconv.ParseUint(text, 16, 64)
		if info, err := file.Info(); hasPrefix && parseErr == nil && err == nil && info.ModTime().After(newestTime) {
			digest, newestTime = own, info.ModTime()
		}
	}
	if digest == 0 {
		return nil
	}
	customers, _ := c.load(digest, func(uint64, []byte) ([]byte, error) { return nil, os.ErrNotExist })
	return customers
}

// readBase returns the encoding of the newest map, which is too large to keep in memory, or nil. c.mutex must be held.
func (c *CustomerCache) readBase() []byte {
	if encoded := c.unsaved[c.newestName]; encoded != nil || c.newestName == "" {
		return encoded
	}
	encoded, err := readFileWithin(filepath.Join(c.directory, c.newestName), baseReadTimeout) // A damaged base has a digest that no coordinator knows.
	if errors.Is(err, wait.ErrTimeout) {
		c.newestName = "" // No retry adds a further read to one that hangs.
	}
	return encoded
}

// readStored returns the file name within DiskTimeout. A later call waits for the same read. c.mutex must be held.
func (c *CustomerCache) readStored(name string) ([]byte, error) {
	if c.reads[name] == nil {
		c.reads[name] = wait.StartCall(func() ([]byte, error) { return os.ReadFile(filepath.Join(c.directory, name)) })
	}
	encoded, err := c.reads[name].WaitFor(DiskTimeout)
	if !errors.Is(err, wait.ErrTimeout) {
		delete(c.reads, name)
	}
	return encoded, err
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
