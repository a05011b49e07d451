package aggregate

import (
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A Sum is bound by memory traffic, so it divides the keys into at most maxRangeCount ranges
// of about rangeEntryCount entries, and sums each within the processor's cache.
const rangeEntryCount, maxRangeCount = 16 << 10, 256

// Sum returns the table of the union of tables, which must cover disjoint edges or epochs
// in one dimension. Count sketches must share their epoch. The result may be one of tables.
func Sum(tables ...*Table) *Table {
	tables = slices.DeleteFunc(slices.Clone(tables), func(t *Table) bool {
		return len(t.Entries) == 0 && t.Scopes == Scopes{} && t.Hasher == nil
	})
	if len(tables) == 1 {
		return tables[0]
	}
	sum := sumParameters(tables)
	runs := make([]Entries, len(tables))
	for i, table := range tables {
		runs[i] = table.Entries
	}
	sum.Entries = mergeEntries(runs)
	return sum
}

// mergeEntries returns the sum of runs.
func mergeEntries(runs []Entries) Entries {
	if len(runs) == 0 {
		return nil
	}
	// The longest run is only copied, and never hashed.
	slices.SortStableFunc(runs, func(a, b Entries) int { return len(b) - len(a) })
	ranges := splitKeys(runs)
	sums := make([]Entries, len(ranges))
	parallel.Run(len(ranges), func(i int) {
		b := AcquireBuffer()
		defer b.Release()
		b.sums.reset(min(len(runs[0])*maxBlockLength, rangeEntryCount-1))
		for _, run := range runs[1:] {
			for entries := range run.selectRange(ranges[i]) {
				b.sums.addEntries(entries, &b.columns)
			}
		}
		sums[i] = NewEntries(slices.Clone(b.mergeWith(b.sortEntries(&b.sums), runs[0], ranges[i])))
	})
	return slices.Concat(sums...)
}

// splitKeys divides all keys into ascending ranges that have about equal numbers of the entries of runs.
func splitKeys(runs []Entries) (ranges []traffic.KeyRange) {
	var samples []summary.IndexedKey
	entryCount := 0
	for _, run := range runs {
		for i := range run {
			samples = append(samples, summary.IndexedKey{Value: run[i].lastKey.Value, Group: run[i].lastKey.Group})
		}
		entryCount += run.Count()
	}
	rangeCount := min(entryCount/rangeEntryCount+1, maxRangeCount, len(samples))
	rest := allKeys
	new(summary.KeySorter).Sort(samples)
	for i := 1; i < rangeCount; i++ {
		if last := samples[i*len(samples)/rangeCount].Key(); !isLess(last, rest.First) {
			ranges = append(ranges, traffic.KeyRange{First: rest.First, Last: last})
			rest.First = traffic.Key{Group: last.Group, Value: last.Value + 1}
		}
	}
	return append(ranges, rest)
}

// sumParameters returns the sum of tables without its entries.
func sumParameters(tables []*Table) *Table {
	sum := &Table{KeyScopes: map[traffic.Key]Scopes{}, Dictionary: traffic.Dictionary{}}
	for _, table := range tables {
		for key := range table.KeyScopes {
			sum.KeyScopes[key] = sum.findScopes(key)
		}
		for key, scopes := range sum.KeyScopes {
			sum.KeyScopes[key] = scopes.Add(table.findScopes(key))
		}
		sum.Scopes = sum.Scopes.Add(table.Scopes)
		maps.Copy(sum.Dictionary, table.Dictionary)
		if table.Hasher != nil {
			sum.Hasher = table.Hasher
			sum.Candidates = append(sum.Candidates, table.Candidates...)
		}
	}
	slices.SortFunc(sum.Candidates, traffic.Key.Compare)
	sum.Candidates = slices.Compact(sum.Candidates)
	return sum
}

// listParameters returns tables without entries, whose sum has the parameters of the sum of sources.
func (a *Aggregate) listParameters(sources []*summary.Table) []*Table {
	hasher := sketch.FindKind(a.config.Schema.Kind).NewHasher(a.config.Schema.HashSecret, a.config.Epoch)
	// Nearly all edges exempt the same keys from rounding, so a run of them shares one map.
	var runs []*Table
	for len(sources) > 0 {
		run := &Table{Hasher: hasher, KeyScopes: map[traffic.Key]Scopes{}, Dictionary: traffic.Dictionary{}}
		keys := sources[0].UnroundedKeys
		var unrounded Scopes
		// sampled has the packet weight of the edges that sampled each key.
		sampled := map[traffic.Key]interval.Scope{}
		for ; len(sources) > 0 && slices.Equal(sources[0].UnroundedKeys, keys); sources = sources[1:] {
			source := sources[0]
			run.Scopes = run.Scopes.Add(computeScopes(source, source.Weight()))
			run.Candidates = append(run.Candidates, source.Candidates...)
			if len(source.Dictionary) > 0 {
				maps.Copy(run.Dictionary, source.Dictionary)
			}
			if len(keys) == 0 {
				continue
			}
			unrounded = unrounded.Add(computeScopes(source, source.WatchedWeight()))
			for _, entry := range source.UnroundedEntries() {
				sampled[entry.Key] = sampled[entry.Key].Add(interval.Scope{Weight: source.WatchedWeight(), IsVarianceOverstated: source.IsVarianceOverstated()})
			}
		}
		unrounded.Packets.UnsampledWeight = unrounded.Packets.Weight
		for _, key := range keys {
			unrounded.Packets.Weight = sampled[key].Weight
			unrounded.Packets.IsVarianceOverstated = sampled[key].IsVarianceOverstated
			run.KeyScopes[key] = unrounded
		}
		runs = append(runs, run)
	}
	return runs
}
