package segment

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxCacheBytes limits the entryCache.
const maxCacheBytes = 64 << 20

// Command is a committed command that is being applied.
type Command struct {
	Data []byte
	// set is nil unless Data is at location, in a Retained file.
	set      *Set
	location Reference
}

// NewCommand returns the command of the log entry at index, which is stored at location. data is a prefix of that
// entry, and must never be modified. The entry's file must not be deleted meanwhile.
func (s *Set) NewCommand(index uint64, location Reference, data []byte) Command {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.files[location.File].class != Retained {
		return Command{Data: data}
	}
	s.cache.add(cachedEntry{index, location, data})
	return Command{data, s, location}
}

// SetValue is batch.Set, but stores a Reference if it can: if key starts with KeyPrefix, and value is
// a slice of c.Data with the default capacity. Readers of key must use a Reader.
func (c Command) SetValue(batch *pebble.Batch, key, value []byte) error {
	offset := cap(c.Data) - cap(value)
	if c.set == nil || key[0] != KeyPrefix || len(value) == 0 || offset < 0 || offset+len(value) > len(c.Data) || &c.Data[offset] != &value[0] {
		return batch.Set(key, value, nil)
	}
	reference := Reference{c.location.File, c.location.Offset + uint32(offset), uint32(len(value)), crc32.Checksum(value, checksumTable)}
	c.set.mutex.Lock()
	c.set.files[reference.File].addKey(key, reference)
	c.set.mutex.Unlock()
	var buffer [ReferenceBytes]byte
	return batch.Set(key, reference.Append(buffer[:0]), nil)
}

// entryCache holds the newest applied commands of the Retained files, which are read soon after.
// It shares their memory with the log, and drops them when that does.
type entryCache struct {
	// entries ascend by index, and therefore by location.
	entries    []cachedEntry
	totalBytes int
}

type cachedEntry struct {
	index    uint64
	location Reference
	data     []byte
}

func (c *entryCache) add(entry cachedEntry) {
	c.entries, c.totalBytes = append(c.entries, entry), c.totalBytes+len(entry.data)
	for c.totalBytes > maxCacheBytes {
		c.dropUpTo(c.entries[0].index)
	}
}

func (c *entryCache) dropUpTo(index uint64) {
	for len(c.entries) > 0 && c.entries[0].index <= index {
		c.totalBytes -= len(c.entries[0].data)
		c.entries[0], c.entries = cachedEntry{}, c.entries[1:]
	}
}

// find returns the bytes of reference, or nil.
func (c *entryCache) find(reference Reference) []byte {
	// The result is the first entry that ends at or after the end of reference.
	position, _ := slices.BinarySearchFunc(c.entries, reference, func(entry cachedEntry, reference Reference) int {
		return cmp.Or(cmp.Compare(entry.location.File, reference.File), cmp.Compare(entry.location.end(), reference.end()))
	})
	if position == len(c.entries) {
		return nil
	}
	entry := c.entries[position]
	start := int64(reference.Offset) - int64(entry.location.Offset)
	end := start + int64(reference.Length)
	if entry.location.File != reference.File || start < 0 || end > int64(len(entry.data)) {
		return nil
	}
	return entry.data[start:end:end]
}
