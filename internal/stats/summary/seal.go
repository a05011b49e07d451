package summary

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Options are the parameters of Seal.
type Options struct {
	Edge       traffic.EdgeID
	InstanceID uint64
	// Schema is the one under which the epoch was measured.
	Schema sketch.Schema
	// Quantum is what a single sample is sent as, in packets, if it is not dropped. Estimates
	// up to about half of it are dropped at random, and the others promoted without bias.
	// A Quantum of at most one sample's weight rounds no count.
	Quantum float64
	// ByteLimit raises the quantum until the summary fits, and until the pairs are at most
	// a quarter of it. 0 sets no limit of either kind; Decode may then refuse the summary. The totals
	// of interfaces cannot be rounded, so they take their part first, if that leaves minTableBytes.
	ByteLimit int
	// SkipsTrials raises the quantum by a bound on the size alone, as for the pairs of any summary. That
	// saves the time of the trial encodings, but may leave over half of ByteLimit unused.
	SkipsTrials bool
	// UnroundedKeys lists keys of single-field dimensions that no quantum applies to, at
	// most contract.MaxWatchCount for each. The count sketch ignores them.
	UnroundedKeys map[traffic.Dimension][]traffic.Key
	// Listing, unless nil, gives single-field keys quanta of their own. The count sketch ignores it.
	Listing *Listing
	// Budget is stated in the header. The size that its limit allows varies by a few percent, unlike ByteLimit.
	Budget Budget
	// HasFineLengths is as in Header.
	HasFineLengths bool
	// ShortFactor, from 1 to MaxShortFactor, multiplies the quantum for the keys of the shortest packets. It needs
	// HasFineLengths, and has no effect on a table with a Listing or with compaction.
	ShortFactor float64

	// slopeCodes is nil except in SealSite. It parallels the entries of each table.
	slopeCodes map[traffic.Dimension][]uint8
}

// Seal rounds a measurement and encodes it, as a summary of one direction. It does not modify the
// measurement. Call it once per epoch and direction: a choice between two results would bias the counts.
func Seal(options Options, measurement sketch.Measurement, random *rand.Rand) []byte {
	encoded, _ := SealAndMeasure(options, measurement, random)
	return encoded
}

// SealAndMeasure is Seal. unlimitedBytes is the size that the summary has without Budget.LimitBytes and without
// the content of key lists. It is 0 for a missing epoch.
func SealAndMeasure(options Options, measurement sketch.Measurement, random *rand.Rand) (encoded []byte, unlimitedBytes int) {
	encoded, unlimitedBytes, _ = sealMeasurement(options, measurement, random)
	return encoded, unlimitedBytes
}

// sealMeasurement is SealAndMeasure. isCoarsened is set if Options.ByteLimit has raised the quantum of the single fields.
func sealMeasurement(options Options, measurement sketch.Measurement, random *rand.Rand) (encoded []byte, unlimitedBytes int, isCoarsened bool) {
	header := Header{
		Edge: options.Edge, Epoch: measurement.Epoch, InstanceID: options.InstanceID,
		Directions: traffic.DirectionSet(0).With(measurement.Direction), Direction: measurement.Direction,
		Probability: measurement.Probability, SampledCount: measurement.SampledCount, Totals: measurement.Totals,
		Sketch: options.Schema.Kind, CustomerMapDigest: options.Schema.CustomerMapDigest,
		MinSampledBytes: measurement.MinSampledBytes, MaxSampledBytes: measurement.MaxSampledBytes, HasFineLengths: options.HasFineLengths,
	}
	header.SketchDigest = header.findKind().ComputeDigest(options.Schema.HashSecret)
	header.ExporterRate = max(header.ExporterRate, 1)
	header.MaxPacketBytes = max(header.MaxPacketBytes, header.MaxSampledBytes)
	if header.HasFlowRecords && header.ExporterRate > 1 {
		// The variance of sampled bytes depends on single packets' lengths, and a flow states only their mean.
		header.MinSampledBytes, header.MaxSampledBytes = 0, header.MaxPacketBytes
	}
	if header.Missing != "" {
		return header.appendDirection(header.appendIdentity(nil)), 0, false
	}
	if list := encodeInterfaces(&measurement); options.ByteLimit == 0 || len(list) <= max(options.ByteLimit-minTableBytes, options.ByteLimit/2) {
		header.Interfaces = list
	}

	e := encoderPool.Get().(*encoder)
	defer encoderPool.Put(e)
	e.isCoarsened = false
	e.random.Seed(random.Uint64(), random.Uint64())
	var singles, pairs []sketch.Table
	for _, table := range measurement.Tables {
		if table.Dimension.IsPair() {
			pairs = append(pairs, table)
		} else {
			singles = append(singles, table)
		}
	}
	if len(singles) == 0 {
		// The pairs of a one-off summary need not leave room for other tables.
		singles, pairs = pairs, nil
	}
	header.Budget, header.Budget.LimitBytes = options.Budget, 0
	unlimitedBytes = e.encodeUnlimited(&header, singles, pairs, options)
	switch limit := options.Budget.LimitBytes; {
	case limit == 0:
	case unlimitedBytes <= limit:
		// To keep an encoding because it fits would bias the counts.
		e.encodeUnlimited(&header, singles, pairs, options)
	default:
		header.Budget.LimitBytes = limit
		e.encodeLimited(&header, singles, pairs, options)
	}
	return slices.Clone(e.data), unlimitedBytes, e.isCoarsened
}

// encodeUnlimited sets e.data to the summary without Budget.LimitBytes, and returns its size without the content of key lists.
func (e *encoder) encodeUnlimited(header *Header, singles, pairs []sketch.Table, options Options) (byteCount int) {
	listing, tableCount, byteLimit := options.Listing, len(singles)+len(pairs), computeSingleByteLimit(header, options, pairs)
	hasLists := listing != nil && header.findKind().ListsKeys()
	if header.KeyList = (ListReference{}); hasLists && listing.IsStandby {
		header.KeyList = listing.newReference(0, false, options.ByteLimit)
	}
	e.startSummary(header, tableCount)
	plain := options
	plain.Listing = nil
	entryBytes := e.appendTables(header, singles, plain, byteLimit-len(e.data))
	// The pairs' room follows from the encoding without a list, so that a list costs them no precision.
	pairBytes := (len(e.data) - header.KeyList.CountContentBytes()) / 3
	if options.ByteLimit > 0 {
		pairBytes = min(pairBytes, min(options.ByteLimit, MaxBytes)-byteLimit)
	}
	pairBytes = max(pairBytes, minPairBytes)
	if hasLists && !listing.IsStandby {
		e.replaceWithListed(header, tableCount, singles, options, byteLimit, entryBytes)
	}
	plain.SkipsTrials = true
	e.appendTables(header, pairs, plain, pairBytes)
	return len(e.data) - header.KeyList.CountContentBytes()
}

// computeSingleByteLimit returns the part of options.ByteLimit that is for the header and the single fields.
func computeSingleByteLimit(header *Header, options Options, pairs []sketch.Table) int {
	byteLimit := min(options.ByteLimit, MaxBytes)
	if len(pairs) > 0 {
		byteLimit -= (byteLimit - len(header.Interfaces)) / 4
	}
	return byteLimit
}

// Join returns one summary with the directions of first and then those of second, which
// must be results of Seal or Join for one edge, epoch and instance. It draws nothing, so the
// caller splits its byte limit between the calls of Seal.
func Join(first, second []byte) ([]byte, error) {
	firstReader, secondReader := reader{data: first}, reader{data: second}
	identity, other := readIdentity(&firstReader), readIdentity(&secondReader)
	switch {
	case firstReader.version != formatVersion || secondReader.version != formatVersion || firstReader.err != nil || secondReader.err != nil:
		return nil, fmt.Errorf("%w: only summaries of format version %d can be joined", ErrInvalid, formatVersion)
	case identity.Edge != other.Edge || identity.Epoch != other.Epoch || identity.InstanceID != other.InstanceID:
		return nil, fmt.Errorf("join epoch %d of edge %d with epoch %d of edge %d: the edge, epoch or instance differs",
			identity.Epoch, identity.Edge, other.Epoch, other.Edge)
	case identity.Directions>>other.Direction != 0:
		return nil, fmt.Errorf("join summaries: direction %s is repeated or out of order", other.Direction)
	}
	identity.Directions |= other.Directions
	return slices.Concat(identity.appendIdentity(nil), firstReader.data, secondReader.data), nil
}

// minPairBytes is the room of the pairs in a summary too small for a quarter of it to be useful.
const minPairBytes = 256

// minTableBytes is the part of Options.ByteLimit that the totals of interfaces must leave to the header and the tables.
const minTableBytes = 2048

// encoder holds the buffers of one Seal.
type encoder struct {
	random    rand.PCG
	data      []byte
	stream    bitWriter
	survivors []IndexedKey
	sorter    KeySorter
	// promotedSizeCodes parallels the entries of a table with a shortFactor.
	promotedSizeCodes []uint8
	// shortFactor is that of the Options of appendTables.
	shortFactor float64
	// isCoarsened is set once trials have raised a quantum for Options.ByteLimit.
	isCoarsened bool
}

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// startSummary sets e.data to all that precedes the tables.
func (e *encoder) startSummary(header *Header, tableCount int) {
	e.data = appendUvarints(header.appendDirection(header.appendIdentity(e.data[:0])), uint64(tableCount))
}

// convertQuantum returns a quantum in packets as one in counts.
func (h *Header) convertQuantum(packets float64) float64 {
	if quantum := packets / h.computeCountWeight(); quantum > minQuantum {
		return min(quantum, maxCount)
	}
	return 1
}

// appendTables encodes sources with one quantum, raised until they fit in byteBudget. It returns the length of their entries.
func (e *encoder) appendTables(header *Header, sources []sketch.Table, options Options, byteBudget int) (entryBytes int) {
	quantum := header.convertQuantum(options.Quantum)
	if options.Listing != nil {
		quantum = header.convertQuantum(options.Listing.ListedQuantum)
	}
	e.shortFactor = options.ShortFactor
	tables := make([]Table, len(sources))
	for i, source := range sources {
		tables[i] = Table{
			Dimension: source.Dimension, Header: header, quantizer: newQuantizer(1), unlisted: newQuantizer(1),
			threshold: max(source.Threshold, 1), compactionVariance: source.CompactionVariance,
			isSite: options.slopeCodes != nil, slopeCodes: options.slopeCodes[source.Dimension],
		}
		if !header.findKind().ListsKeys() {
			tables[i].Candidates = sortDistinctKeys(source.Candidates)
		} else if canListKeys(source.Dimension) {
			tables[i].UnroundedKeys = sortDistinctKeys(options.UnroundedKeys[source.Dimension])
			if options.Listing != nil {
				tables[i].unlisted = newQuantizer(float64(float32(header.convertQuantum(options.findUnlistedQuantum(source.Dimension)))))
				tables[i].listed = newListFilter(options.Listing.Lists.Select(source.Dimension))
			}
			tables[i].hasExemptKeys = header.Budget.IsSet && source.Threshold > 1 && tables[i].isExempt(&source)
		}
	}
	if options.ByteLimit > 0 {
		safeQuantum := findSafeQuantum(tables, sources, quantum, byteBudget)
		if options.SkipsTrials {
			quantum = safeQuantum
		}
		fitted := e.findQuantumByTrials(tables, sources, quantum, safeQuantum, byteBudget)
		e.isCoarsened, quantum = e.isCoarsened || fitted > quantum, fitted
	}
	return e.encodeTables(tables, sources, quantum)
}

// encodeTables rounds sources into tables, and appends those to e.data. It returns the length of their entries.
func (e *encoder) encodeTables(tables []Table, sources []sketch.Table, quantum float64) (entryBytes int) {
	for i := range tables {
		table := &tables[i]
		// Only an exempt key has a count below the threshold, so a quantum up to that drops no other entry.
		if threshold := float64(table.threshold); table.hasExemptKeys && table.listed != nil {
			table.quantizer = newQuantizer(float64(float32(quantum)))
			table.unlisted = newQuantizer(float64(float32(max(table.unlisted.quantum, threshold))))
		} else {
			table.quantizer = newQuantizer(float64(float32(max(quantum, threshold))))
		}
		if table.unlisted.quantum <= table.quantum*minQuantum {
			table.unlisted = newQuantizer(1)
		}
		table.shortFactor = table.selectShortFactor(e.shortFactor)
		e.drawSurvivors(table, sources[i].Entries)
		e.encodeSurvivors(table, sources[i].Entries)
		table.Dictionary = selectTuples(sources[i].Dictionary, e.survivors)
		e.data = table.appendTo(e.data)
		entryBytes += len(table.stream)
	}
	return entryBytes
}

// minQuantum keeps a quantum that equals the weight, but for floating-point error, from rounding.
const minQuantum = 1.001

func sortDistinctKeys(keys []traffic.Key) []traffic.Key {
	return slices.Compact(slices.SortedFunc(slices.Values(keys), traffic.Key.Compare))
}

// deriveRandom returns the output at index of SplitMix64. Unlike a generator's state, it
// does not make one entry wait for the one before.
func deriveRandom(seed uint64, index int) uint64 {
	random := seed + uint64(index)*0x9e3779b97f4a7c15
	random = (random ^ random>>30) * 0xbf58476d1ce4e5b9
	random = (random ^ random>>27) * 0x94d049bb133111eb
	return random ^ random>>31
}

// drawSurvivors sets e.survivors to the sorted keys of the entries that rounding keeps.
func (e *encoder) drawSurvivors(table *Table, entries []sketch.Entry) {
	survivors, survivorCount := slices.Grow(e.survivors[:0], len(entries))[:len(entries)], 0
	seed, hasUnroundedKeys := e.random.Uint64(), len(table.UnroundedKeys) > 0
	hasCoarseKeys := table.unlisted.quantum > 1 // This saves a call for each entry.
	for i := range entries {
		entry := &entries[i]
		if hasUnroundedKeys {
			if _, isFound := slices.BinarySearchFunc(table.UnroundedKeys, entry.Key, traffic.Key.Compare); isFound {
				table.unrounded = append(table.unrounded, *entry)
				continue
			}
		}
		q := &table.quantizer
		if hasCoarseKeys && table.isCoarse(entry) {
			q = &table.unlisted
		}
		// The entry survives if draw < Count. That is unpredictable, so the store is unconditional and the sign bit counts it.
		survivors[survivorCount] = IndexedKey{Value: entry.Key.Value, Group: entry.Key.Group, Index: uint32(i)}
		draw := int64(float64(int64(deriveRandom(seed, i)>>11)) / (1 << 53) * q.computePromotedCount(entry.Count))
		survivorCount += int(uint64(draw-int64(entry.Count)) >> 63)
	}
	e.survivors = survivors[:survivorCount]
	if table.shortFactor > 0 {
		e.dropShortSurvivors(table, entries)
	}
	e.sorter.Sort(e.survivors)
}

// encodeSurvivors sets the stream of table, which is valid until the next call.
func (e *encoder) encodeSurvivors(table *Table, entries []sketch.Entry) {
	e.stream = bitWriter{data: e.stream.data[:0]}
	hasGroups := table.getKeyLimit().Group > 0
	var next traffic.Key
	var groupGaps, valueGaps [blockLength]uint64
	for block := range slices.Chunk(e.survivors, blockLength) {
		for i, key := range block {
			if key.Group != next.Group {
				next.Value = 0
			}
			groupGaps[i], valueGaps[i] = uint64(key.Group-next.Group), key.Value-next.Value
			next = traffic.Key{Group: key.Group, Value: key.Value + 1}
		}
		if hasGroups {
			e.stream.writeBlock(groupGaps[:len(block)])
		}
		e.stream.writeBlock(valueGaps[:len(block)])
		e.encodeCounts(table, block, entries)
	}
	table.EntryCount, table.stream = len(e.survivors), e.stream.finish()
}

func (e *encoder) encodeCounts(table *Table, block []IndexedKey, entries []sketch.Entry) {
	minSize, hasExactBytes := uint64(table.Header.MinSampledBytes), table.hasExactBytes()
	sizeRange := float64(table.Header.MaxSampledBytes - table.Header.MinSampledBytes)
	var counts, excessBytes, levels [blockLength]uint64
	var sizes [blockLength]field
	// The loads have a loop of their own, so that their cache misses overlap.
	for i, key := range block {
		counts[i], excessBytes[i] = entries[key.Index].Count, entries[key.Index].Bytes-entries[key.Index].Count*minSize
	}
	seed, hasCoarseKeys, hasSlopeCodes := e.random.Uint64(), table.unlisted.quantum > 1, table.hasSlopeCodes()
	for i, key := range block {
		q, levelOffset := &table.quantizer, table.unlisted.promotedLevelCount
		if hasCoarseKeys && table.isCoarse(&entries[key.Index]) {
			q, levelOffset = &table.unlisted, 0
		}
		random := deriveRandom(seed, i)
		level := q.drawLevel(counts[i], float64(uint32(random))/(1<<32))
		levels[i] = levelOffset + level
		if count := float64(int64(counts[i])); hasExactBytes {
			width := countExactByteBits(count, sizeRange)
			sizes[i] = field{min(excessBytes[i], 1<<width-1), width}
		} else if table.shortFactor > 0 && level < q.promotedLevelCount {
			sizes[i] = field{uint64(e.promotedSizeCodes[key.Index]), q.countSizeBits(level, true)}
		} else if sizeRange > 0 {
			width, fraction := q.countSizeBits(level, table.Header.HasFineLengths), float64(int64(excessBytes[i]))/(count*sizeRange)
			sizes[i] = field{drawSizeCode(fraction, width, float64(uint32(random>>32))/(1<<32)), width}
		}
		if hasSlopeCodes && q.needsSlopeCode(level) {
			sizes[i] = field{sizes[i].value | uint64(table.slopeCodes[key.Index])<<sizes[i].width, sizes[i].width + slopeBits}
		}
	}
	e.stream.writeBlock(levels[:len(block)])
	e.stream.write(sizes[:len(block)]...)
}
