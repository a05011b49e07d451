package aggregate

import (
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxRegroupedTableCount limits the results of Regroup that one Table retains.
const maxRegroupedTableCount = 4

// KeyMapper assigns the keys of a table to those of another dimension. Its caller passes ascending keys.
type KeyMapper interface {
	// MapKey returns the index in ListKeys of the new key, or -1 to omit key. The result also
	// applies to the later keys up to last.
	MapKey(key traffic.Key) (index int, last traffic.Key)
	// ListPossibleIndexes returns the distinct results of the last MapKey that are right for some
	// of its key's traffic. It may return nil if that is only the actual result.
	ListPossibleIndexes() []int
	// ListKeys returns the distinct new keys, after the last MapKey, and the tuples of those that are digests.
	ListKeys() ([]traffic.Key, traffic.Dictionary)
}

type regroupedTable struct {
	id    any
	table lazy[*Table]
}

// regroupCache has the most recently used table last.
type regroupCache struct {
	mutex  sync.Mutex
	tables []*regroupedTable
}

func (c *regroupCache) load(id any) *regroupedTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := &regroupedTable{id: id}
	if index := slices.IndexFunc(c.tables, func(cached *regroupedTable) bool { return cached.id == id }); index >= 0 {
		entry = c.tables[index]
		c.tables = slices.Delete(c.tables, index, index+1)
	} else if len(c.tables) == maxRegroupedTableCount {
		c.tables = slices.Delete(c.tables, 0, 1)
	}
	c.tables = append(c.tables, entry)
	return entry
}

// Regroup returns the table whose entries are the sums of the keys that mapper assigns to them.
// t must list keys. id is a comparable value that determines mapper, for a cache of the result.
//
// A sum includes keys that rounding has dropped, so the result has the Scopes of a key
// without an entry, and no KeyScopes.
func (t *Table) Regroup(id any, mapper KeyMapper) *Table {
	return t.regrouped.load(id).table.get(func() *Table {
		sums, excess, loss := t.Entries.sumByIndex(mapper)
		keys, dictionary := mapper.ListKeys()
		return &Table{
			Entries: sums.buildEntries(keys), Scopes: t.Scopes, Dictionary: dictionary,
			possibleExcess: excess.buildEntries(keys), possibleLoss: loss.buildEntries(keys),
		}
	})
}

// AddPossibleLoss returns, for a result of Regroup, the table in which each key has all the entries that may belong to it.
func (t *Table) AddPossibleLoss() *Table {
	if len(t.possibleLoss) == 0 {
		return t
	}
	return t.withPossibleLoss.get(func() *Table {
		entries := new(Buffer).mergeWith(t.possibleLoss.List(), t.Entries, allKeys)
		return &Table{Entries: NewEntries(entries), Scopes: t.Scopes, Dictionary: t.Dictionary}
	})
}

// indexedSums has a sum for each index of a KeyMapper.
type indexedSums []summary.Counts

// addEntries does nothing for an index of -1.
func (s *indexedSums) addEntries(index int, entries []summary.Entry) {
	if index < 0 {
		return
	}
	if index >= len(*s) {
		*s = append(*s, make([]summary.Counts, index+1-len(*s))...)
	}
	sum := &(*s)[index]
	for i := range entries {
		sum.Packets = sum.Packets.Add(entries[i].Packets)
		sum.Bytes = sum.Bytes.Add(entries[i].Bytes)
	}
}

func (s indexedSums) buildEntries(keys []traffic.Key) Entries {
	entries := make([]summary.Entry, 0, len(s))
	for index, counts := range s {
		if counts != (summary.Counts{}) {
			entries = append(entries, summary.Entry{Key: keys[index], Counts: counts})
		}
	}
	slices.SortFunc(entries, func(a, b summary.Entry) int { return a.Key.Compare(b.Key) })
	return NewEntries(entries)
}

// sumByIndex returns the sum of the entries for each index that mapper returns, and the possibleExcess and possibleLoss of a Table.
func (e Entries) sumByIndex(mapper KeyMapper) (sums, excess, loss indexedSums) {
	for i := range e {
		for entries := e[i].entries; len(entries) > 0; {
			index, last := mapper.MapKey(entries[0].Key)
			count := 1
			for count < len(entries) && !isLess(last, entries[count].Key) {
				count++
			}
			sums.addEntries(index, entries[:count])
			if possible := mapper.ListPossibleIndexes(); len(possible) > 1 {
				for _, other := range possible {
					if other == index {
						excess.addEntries(other, entries[:count])
					} else {
						loss.addEntries(other, entries[:count])
					}
				}
			}
			entries = entries[count:]
		}
	}
	return sums, excess, loss
}
