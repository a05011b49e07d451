package history

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/aggregate"
	"github.com/rivermark/sketchmon/internal/interval"
	"github.com/rivermark/sketchmon/internal/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// table is one scope and dimension over some epochs, or a subset of its keys.
type table struct {
	entries []summary.Entry
	// scopes are the interval parameters before any rounding by this package.
	scopes    aggregate.Scopes
	threshold threshold
	// unroundedKeys lists, if threshold is not zero, the sorted keys that were at or above
	// it in every rounding. Their intervals need not allow for it.
	unroundedKeys []traffic.Key
	// watchedKeys is sorted.
	watchedKeys []traffic.Key
	coverage    coverage
}

// threshold is the most that one rounding decision adds to an estimate.
type threshold struct{ packets, bytes float64 }

func (t threshold) raise(other threshold) threshold {
	return threshold{max(t.packets, other.packets), max(t.bytes, other.bytes)}
}

func convertView(view *aggregate.View, edges []traffic.Edge) *table {
	return &table{
		entries: view.Entries, scopes: view.Scopes, coverage: convertCoverage(view.Coverage, edges),
		watchedKeys: slices.SortedFunc(maps.Keys(view.KeyScopes), traffic.Key.Compare),
	}
}

// buildView returns the table in the form that queries read.
func (t *table) buildView(revision uint64, epochCount int) *aggregate.View {
	result := &aggregate.Table{Entries: t.entries, Scopes: t.scopes, KeyScopes: make(map[traffic.Key]aggregate.Scopes, len(t.unroundedKeys))}
	result.Scopes.Packets.Weight = max(t.scopes.Packets.Weight, t.threshold.packets)
	result.Scopes.Bytes.Weight = max(t.scopes.Bytes.Weight, t.threshold.bytes)
	for _, key := range t.unroundedKeys {
		result.KeyScopes[key] = t.scopes
	}
	return &aggregate.View{Table: result, Coverage: t.coverage.export(epochCount), Revision: revision}
}

// sumTables adds tables of disjoint epochs.
func sumTables(tables []*table) *table {
	sum, runs := &table{coverage: newCoverage()}, make([]*aggregate.Table, len(tables))
	for index, t := range tables {
		runs[index] = &aggregate.Table{Entries: t.entries}
		sum.scopes = sum.scopes.Add(t.scopes)
		sum.coverage.add(t.coverage)
		sum.watchedKeys = append(sum.watchedKeys, t.watchedKeys...)
		if t.threshold.packets > 0 {
			sum.unroundedKeys = sum.retainUnrounded(t.unroundedKeys)
			sum.threshold = sum.threshold.raise(t.threshold)
		}
	}
	sum.entries = aggregate.Sum(runs...).Entries
	slices.SortFunc(sum.watchedKeys, traffic.Key.Compare)
	sum.watchedKeys = slices.Compact(sum.watchedKeys)
	return sum
}

// retainUnrounded returns those of the sorted keys that t has not rounded.
func (t *table) retainUnrounded(keys []traffic.Key) (retained []traffic.Key) {
	if t.threshold.packets == 0 {
		return keys
	}
	unrounded := keyCursor(t.unroundedKeys)
	for _, key := range keys {
		if unrounded.contains(key) {
			retained = append(retained, key)
		}
	}
	return retained
}

// keyCursor tests ascending keys against a sorted list in linear time.
type keyCursor []traffic.Key

func (c *keyCursor) contains(key traffic.Key) bool {
	for len(*c) > 0 && (*c)[0].Compare(key) < 0 {
		*c = (*c)[1:]
	}
	return len(*c) > 0 && (*c)[0] == key
}

// round returns t, or an unbiased copy with about limit entries. An entry's size is the
// larger of its shares of the packets and of the bytes, so that both rankings survive.
func (t *table) round(limit int, random *rand.Rand) *table {
	if len(t.entries) <= limit {
		return t
	}
	meanPacketBytes := max(1, t.scopes.Bytes.Total/max(1, t.scopes.Packets.Total))
	sizes := make([]float64, len(t.entries))
	for index := range t.entries {
		sizes[index] = max(t.entries[index].Packets.Value, t.entries[index].Bytes.Value/meanPacketBytes)
	}
	minSize := findThreshold(sizes, limit)

	rounded := *t
	rounded.entries = make([]summary.Entry, 0, limit+limit/8)
	var certainKeys []traffic.Key
	watched := keyCursor(t.watchedKeys)
	for index, size := range sizes {
		entry := &t.entries[index]
		if size >= minSize || watched.contains(entry.Key) {
			rounded.entries, certainKeys = append(rounded.entries, *entry), append(certainKeys, entry.Key)
		} else if probability := size / minSize; random.Float64() < probability {
			counts := summary.Counts{Packets: scaleSurvivor(entry.Packets, probability), Bytes: scaleSurvivor(entry.Bytes, probability)}
			rounded.entries = append(rounded.entries, summary.Entry{Key: entry.Key, Counts: counts})
		}
	}
	rounded.unroundedKeys = t.retainUnrounded(certainKeys)
	rounded.threshold = t.threshold.raise(threshold{minSize, minSize * meanPacketBytes})
	return &rounded
}

// scaleSurvivor keeps an estimate and its variance unbiased after it survived with probability.
func scaleSurvivor(estimate interval.Estimate, probability float64) interval.Estimate {
	value := estimate.Value / probability
	return interval.Estimate{Value: value, Variance: estimate.Variance/probability + value*value*(1-probability)}
}

// findThreshold returns a t at which the sum of min(1, size/t) is just under limit.
func findThreshold(sizes []float64, limit int) float64 {
	for threshold := 1e300; ; {
		smallSum, freeCount := 0.0, limit
		for _, size := range sizes {
			if size < threshold {
				smallSum += size
			} else {
				freeCount--
			}
		}
		next := smallSum / float64(freeCount)
		if freeCount <= 0 || next == 0 || next > 0.98*threshold {
			return threshold
		}
		threshold = next
	}
}
