package history

import (
	"math"
	"math/bits"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A region of 1,752 edges has 1.3 million source prefixes in an epoch, and its table keeps 4,096. So the entries are first
// added to *cells*, by a hash of their keys. A cell is at least the size of each of its keys, and a key is summed only with
// the probability min(1, cell/threshold), where threshold is below that of the rounding that follows. A key above
// threshold is therefore summed exactly, and the two stages together select any other key as that rounding alone
// would. See journal/history-presampling.md.

const (
	// cellsPerKey is the number of cells for each key of the limit, unless there are fewer entries. The keys that share a cell
	// then add at most 1/cellsPerKey of the final threshold to it, on average.
	cellsPerKey = 32
	// maxPresampledLimit keeps the cells within the processor's cache. It excludes the fleet, most of whose entries belong to keys that survive.
	maxPresampledLimit = 1 << 12
	minDenseEntryCount = 1 << 15
	// cellThresholdShare lowers the threshold that the cells give. They sum the larger measure of each entry, which
	// is up to twice the larger measure of the sum.
	cellThresholdShare = 0.5
	// presampleMargin keeps a key that presampling has scaled below the final threshold, whatever float32 has rounded.
	presampleMargin = 0.95
	// minPresampleRatio is the number of entries for each key of the limit from which presampling saves time.
	minPresampleRatio = 4
	// maxMergedTableCount tables are merged in less time than it takes to hash and sort their entries. It is even.
	maxMergedTableCount = 4
	// maxSparseEntryCount entries are hashed in less time than it takes to clear and scan an array of all ports.
	maxSparseEntryCount = 8 << 10
	// maxRetainedEntryCount limits the entries that stay decoded for the fleet's sum, at about 20 bytes each. The first
	// epochs of 12,000 edges have several times as many in one dimension. See journal/history-presampling.md.
	maxRetainedEntryCount = 1 << 22
)

// decodedTable is the entries of some summary tables, as the ranges of presampler.columns that hold them.
type decodedTable struct{ firstKey, endKey, firstCounts, endCounts int }

// presampler sums the tables of summaries, in memory that it reuses. Its zero value is ready.
type presampler struct {
	columns summary.Columns
	// retained has the tables that columns holds for the fleet's sum.
	retained map[*summary.Table]decodedTable
	// retainedKeyCount and retainedCountsLength are the lengths of the prefixes of columns that hold the retained tables.
	retainedKeyCount, retainedCountsLength int
	// parts has the entries of the current sum, and entryCount their number.
	parts      []decodedTable
	entryCount int
	// estimatedKeyCount is the estimated number of keys of a sum that was presampled, and otherwise 0.
	estimatedKeyCount int
	// countSizes is indexed like columns.Counts.
	countSizes, cells []float32
	// mergeParts uses candidates and merged in turn.
	candidates, merged []summary.IndexedKey
	sums               aggregate.Sums
	entries            []summary.Entry
}

// releaseTables forgets the tables that decodeTables has retained.
func (p *presampler) releaseTables() {
	clear(p.retained)
	p.retainedKeyCount, p.retainedCountsLength = 0, 0
}

// truncateColumns leaves only the retained tables in p.columns.
func (p *presampler) truncateColumns() {
	p.columns.Keys, p.columns.Counts = p.columns.Keys[:p.retainedKeyCount], p.columns.Counts[:p.retainedCountsLength]
}

// decodeTables makes tables, with about entryCount entries, those of the next sum. With isRetained, later sums do not decode them again until releaseTables.
func (p *presampler) decodeTables(tables []*summary.Table, entryCount int, isRetained bool) error {
	if p.truncateColumns(); isRetained || len(p.retained) == 0 {
		// Growing by a quarter at a time, as append does, would allocate five times the final size.
		if freeCount := cap(p.columns.Keys) - len(p.columns.Keys); entryCount > freeCount {
			p.columns.Keys = slices.Grow(p.columns.Keys, max(entryCount+entryCount/8, min(len(p.columns.Keys), maxRetainedEntryCount-len(p.columns.Keys))))
		}
	}
	if p.parts, p.entryCount = p.parts[:0], 0; p.retained == nil {
		p.retained = map[*summary.Table]decodedTable{}
	}
	for index, source := range tables {
		part, isDecoded := p.retained[source]
		if !isDecoded {
			summary.PrefetchTables(tables[index+1:])
			part = decodedTable{firstKey: len(p.columns.Keys), firstCounts: len(p.columns.Counts)}
			if err := source.AppendColumns(&p.columns); err != nil {
				return err
			}
			if part.endKey, part.endCounts = len(p.columns.Keys), len(p.columns.Counts); isRetained {
				p.retained[source], p.retainedKeyCount, p.retainedCountsLength = part, part.endKey, part.endCounts
			}
		}
		p.entryCount += part.endKey - part.firstKey
		if last := len(p.parts) - 1; len(tables) > maxMergedTableCount && last >= 0 && p.parts[last].endKey == part.firstKey && p.parts[last].endCounts == part.firstCounts {
			p.parts[last].endKey, p.parts[last].endCounts = part.endKey, part.endCounts
		} else {
			p.parts = append(p.parts, part)
		}
	}
	return nil
}

// sumTables returns each key of tables once, in any order, or an unbiased sample of the keys. The sizes of the scaled ones are below
// minThreshold, which is 0 if there are none. r.reset must precede it. isRetained is as in decodeTables, up to maxRetainedEntryCount.
func (p *presampler) sumTables(tables []*summary.Table, isRetained bool, r *rounder, random randomSequence) (entries []summary.Entry, minThreshold float64, err error) {
	entryCount := 0
	for _, source := range tables {
		entryCount += source.EntryCount
	}
	p.estimatedKeyCount, isRetained = 0, isRetained && p.retainedKeyCount+entryCount <= maxRetainedEntryCount
	if !isRetained && len(tables) > maxMergedTableCount && entryCount > maxSparseEntryCount && !shouldPresample(tables[0].Dimension, entryCount, r.limit) {
		entries, err = p.sumIncrementally(tables)
	} else if err = p.decodeTables(tables, entryCount, isRetained); err == nil {
		entries, minThreshold = p.sumParts(tables, r, random)
	}
	return entries, minThreshold, err
}

// sumIncrementally is sumTables without presampling. It holds the entries of one table at a time, besides the retained ones.
func (p *presampler) sumIncrementally(tables []*summary.Table) ([]summary.Entry, error) {
	p.sums.Reset(tables)
	for index, source := range tables {
		part, isDecoded := p.retained[source]
		if !isDecoded {
			p.truncateColumns()
			summary.PrefetchTables(tables[index+1:])
			if err := source.AppendColumns(&p.columns); err != nil {
				return nil, err
			}
			part = decodedTable{firstKey: p.retainedKeyCount, endKey: len(p.columns.Keys)}
		}
		p.sums.Add(&summary.Columns{Keys: p.columns.Keys[part.firstKey:part.endKey], Counts: p.columns.Counts})
	}
	return p.sums.TakeEntries(), nil
}

// sumParts is sumTables after decodeTables.
func (p *presampler) sumParts(tables []*summary.Table, r *rounder, random randomSequence) (entries []summary.Entry, minThreshold float64) {
	switch {
	case len(tables) <= maxMergedTableCount:
		return p.mergeParts(), 0
	case shouldPresample(tables[0].Dimension, p.entryCount, r.limit):
		return p.sumCandidates(r, random)
	case p.entryCount <= maxSparseEntryCount:
		p.sums.ResetKeys(p.entryCount)
		for _, part := range p.parts {
			p.sums.AddSparse(p.columns.Keys[part.firstKey:part.endKey], p.columns.Counts)
		}
	default:
		p.sums.Reset(tables)
		for _, part := range p.parts {
			p.sums.Add(&summary.Columns{Keys: p.columns.Keys[part.firstKey:part.endKey], Counts: p.columns.Counts})
		}
	}
	return p.sums.TakeEntries(), 0
}

// shouldPresample reports whether presampling entryCount entries takes less time than summing them all.
func shouldPresample(dimension traffic.Dimension, entryCount int, limit tableLimit) bool {
	// So many customers or ports mostly repeat, and are summed in an array.
	isDense := (dimension == traffic.Customer || dimension == traffic.DstPort) && entryCount > minDenseEntryCount
	return !isDense && limit.maxCount <= maxPresampledLimit && entryCount/minPresampleRatio > limit.freeCount
}

// mergeParts is sumTables for a few tables, each of which is one of p.parts. Its result is sorted.
func (p *presampler) mergeParts() []summary.Entry {
	var runs [maxMergedTableCount][]summary.IndexedKey
	for index, part := range p.parts {
		runs[index] = p.columns.Keys[part.firstKey:part.endKey]
	}
	for count := len(p.parts); count > 1; count = (count + 1) / 2 {
		p.candidates, p.merged = p.merged, slices.Grow(p.candidates[:0], p.entryCount)
		output := p.merged[:p.entryCount]
		for index := 0; index < count; index += 2 {
			left, right := runs[index], runs[index+1]
			runs[index], runs[index+1] = nil, nil
			runs[index/2], output = mergeKeys(output, left, right), output[len(left)+len(right):]
		}
	}
	entries := slices.Grow(p.entries[:0], p.entryCount)
	for _, key := range runs[0] {
		if last := len(entries) - 1; last >= 0 && entries[last].Key == key.Key() {
			entries[last].Accumulate(&p.columns.Counts[key.Index])
		} else {
			entries = entries[:last+2]
			entries[last+1].Key, entries[last+1].Counts = key.Key(), p.columns.Counts[key.Index]
		}
	}
	p.entries = entries
	return entries
}

// mergeKeys returns, in the memory of output, the keys of left and right, which are sorted.
func mergeKeys(output, left, right []summary.IndexedKey) []summary.IndexedKey {
	i, j := 0, 0
	for i < len(left) && j < len(right) {
		a, b := &left[i], &right[j]
		mask := computeMaskIfAtMost(a.Key(), b.Key())
		output[i+j] = *[2]*summary.IndexedKey{b, a}[mask&1]
		i, j = i-mask, j+1+mask
	}
	copy(output[i+j:], left[i:])
	copy(output[len(left)+j:], right[j:])
	return output[:len(left)+len(right)]
}

// keyHasher gives each key a cell, and a random number that is independent of that cell.
type keyHasher struct{ offset, multiplier uint64 }

// hashKey returns the cell in the lower half, and the random number in the upper half.
func (h keyHasher) hashKey(value uint64, group uint32) uint64 {
	high, low := bits.Mul64(value^bits.RotateLeft64(uint64(group), 49)^h.offset, h.multiplier)
	high, low = bits.Mul64(high^0xa0761d6478bd642f, low^0xe7037ed1a0b428db)
	return high ^ low
}

// sumCandidates is sumTables with presampling.
func (p *presampler) sumCandidates(r *rounder, random randomSequence) (entries []summary.Entry, minThreshold float64) {
	cellCount := 1 << bits.Len(uint(min(p.entryCount, cellsPerKey*r.limit.maxCount)-1))
	p.cells = slices.Grow(p.cells[:0], cellCount)[:cellCount]
	clear(p.cells)
	p.countSizes = slices.Grow(p.countSizes[:0], len(p.columns.Counts))[:len(p.columns.Counts)]
	hasher, mask := keyHasher{random.drawBits(0), random.drawBits(1) | 1}, uint64(cellCount-1)
	for _, part := range p.parts {
		for index := part.firstCounts; index < part.endCounts; index++ {
			p.countSizes[index] = r.computeSize(&p.columns.Counts[index])
		}
		addToCells(p.cells, p.columns.Keys[part.firstKey:part.endKey], p.countSizes, hasher)
	}
	minThreshold, usedCount := r.boundThreshold(p.cells)
	// This is linear counting (Whang et al., 1990).
	p.estimatedKeyCount = min(p.entryCount, int(-float64(cellCount)*math.Log(float64(max(cellCount-usedCount, 1))/float64(cellCount))))
	for _, key := range r.parameters.watchedKeys {
		p.cells[hasher.hashKey(key.Value, key.Group)&mask] = float32(math.Inf(1))
	}
	threshold := presampleMargin * minThreshold
	p.sums.ResetKeys(min(p.entryCount, 2*r.limit.maxCount))
	const chunkLength = 2048
	p.candidates = slices.Grow(p.candidates[:0], chunkLength)
	for _, part := range p.parts {
		for keys := range slices.Chunk(p.columns.Keys[part.firstKey:part.endKey], chunkLength) {
			p.sums.AddSparse(selectCandidates(p.candidates, keys, p.cells, hasher, float32(threshold/(1<<32))), p.columns.Counts)
		}
	}
	entries = p.sums.TakeEntries()
	for index := range entries {
		entry := &entries[index]
		if cell := float64(p.cells[hasher.hashKey(entry.Key.Value, entry.Key.Group)&mask]); cell < threshold {
			entry.Packets, entry.Bytes = scaleSurvivor(entry.Packets, threshold/cell), scaleSurvivor(entry.Bytes, threshold/cell)
		}
	}
	return entries, minThreshold
}

// addToCells needs a power of two of cells. Inlining it would spill its loop variables to the stack.
//
//go:noinline
func addToCells(cells []float32, keys []summary.IndexedKey, sizes []float32, hasher keyHasher) {
	mask := uint64(len(cells) - 1)
	for _, key := range keys {
		cells[hasher.hashKey(key.Value, key.Group)&mask] += sizes[key.Index]
	}
}

// selectCandidates returns, in the memory of output, each of keys whose cell exceeds step times its random number of 32 bits.
//
//go:noinline
func selectCandidates(output, keys []summary.IndexedKey, cells []float32, hasher keyHasher, step float32) []summary.IndexedKey {
	mask, count := uint64(len(cells)-1), 0
	output = output[:len(keys)]
	for _, key := range keys {
		hash := hasher.hashKey(key.Value, key.Group)
		output[count] = key
		count += convertToBit(float32(int64(hash>>32))*step < cells[hash&mask])
	}
	return output[:count]
}
