package summary

import (
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxCount limits a counter and a quantum.
const maxCount = 1 << 52

// maxTableCount limits the tables of one direction.
const maxTableCount = 32

// Table is one dimension of a Summary.
type Table struct {
	Dimension traffic.Dimension
	// EntryCount is the number of entries, without those of UnroundedKeys.
	EntryCount int
	// Candidates lists the heavy keys of a count sketch, sorted.
	Candidates []traffic.Key
	// UnroundedKeys lists the keys that were exempt from rounding, sampled or not, sorted.
	UnroundedKeys []traffic.Key
	// Dictionary has the tuples of the entries' digest keys.
	Dictionary traffic.Dictionary

	// Header is that of the summary.
	Header *Header

	// quantizer rounds every count that unlisted does not.
	quantizer
	// unlisted rounds the counts below its base of the keys that the summary's key list lacks. Its promoted
	// levels precede all those of quantizer. It has none, and a quantum of 1, if no key is rounded coarsely.
	unlisted quantizer
	// shortFactor is the most by which a promoted entry of short packets is scaled, or 0 if none is. See short.go.
	shortFactor float64
	// listed is the lists' part for this table, while it is being sealed with a Listing.
	listed *listFilter
	// threshold and compactionVariance are those of the sketch.Table.
	threshold          uint64
	compactionVariance float64
	// hasExemptKeys is set if compaction has changed no count of UnroundedKeys, nor, if
	// unlisted rounds any count, of the keys of the summary's key lists.
	hasExemptKeys bool
	// unrounded has the counters of the UnroundedKeys that were sampled.
	unrounded []sketch.Entry
	// stream is the bit stream of the entries.
	stream []byte
	// convertKey is nil unless RenumberCustomers has changed the keys of stream.
	convertKey func(traffic.Key) traffic.Key
	// reassignment is nil unless ReassignCustomers has changed the table.
	reassignment *reassignment
	// isSite is set in the tables of a site. slopeCodes parallels the entries of such a table while it is being sealed.
	isSite     bool
	slopeCodes []uint8
	// cut is set in the tables of a record, which then have no entries besides the unrounded ones.
	cut *cutEntries
}

// Quantum returns the smallest estimate that the table sends, in packets.
func (t *Table) Quantum() float64 { return t.quantum * t.Header.computeCountWeight() }

// Weight returns the most packets that one random decision adds to a key: 0 in an exact table.
func (t *Table) Weight() float64 {
	if t.unlisted.quantum > 1 {
		return max(t.UnroundedWeight(), t.unlisted.quantum*t.Header.computeCountWeight())
	}
	return t.ListedWeight()
}

// ListedWeight is Weight for the keys of the summary's key list.
func (t *Table) ListedWeight() float64 {
	weight := t.UnroundedWeight()
	if t.unlisted.quantum > 1 {
		weight = t.WatchedWeight()
	}
	if t.quantum == 1 {
		return weight
	}
	return max(weight, t.Quantum()*max(t.shortFactor, 1))
}

// WatchedWeight is Weight for the UnroundedKeys.
func (t *Table) WatchedWeight() float64 {
	if t.isSite {
		return 0 // The members' own tables have those keys.
	}
	if !t.hasExemptKeys {
		return t.UnroundedWeight()
	}
	if weight := t.Header.SampleWeight(); weight > 1 {
		return weight
	}
	return 0
}

// SentWeight is Weight for a key that this table has, in a scope without another edge. Rounding hid
// none of the key's packets, but confines its estimate to steps, as a sample weight of one step would.
func (t *Table) SentWeight() float64 {
	if t.step == 1 {
		return t.UnroundedWeight()
	}
	return max(t.UnroundedWeight(), float64(t.step)*t.Header.computeCountWeight())
}

// ComputeSizeStepBytes returns the bytes between the two lowest size codes of an entry of packetCount packets
// that was not promoted. The lowest code states no variance, so only a weight can bound the bytes that it hides.
func (t *Table) ComputeSizeStepBytes(packetCount float64) float64 {
	if t.hasExactBytes() {
		return 0
	}
	stepCount := math.Round(max(packetCount/t.Header.computeCountWeight()-float64(t.base), 0) / float64(t.step))
	width := t.countSizeBits(t.promotedLevelCount+uint64(stepCount), t.Header.HasFineLengths)
	return packetCount * float64(t.Header.MaxSampledBytes-t.Header.MinSampledBytes) * sizeSpacings[width]
}

// ComputeSentByteWeight is SentWeight for the bytes of a key that was not promoted. Rounding
// scales the packets that were sampled. Only those that sampling hid can be longer.
func (t *Table) ComputeSentByteWeight(packetCount, byteCount float64) float64 {
	stepBytes := t.SentWeight()*byteCount/packetCount + t.ComputeSizeStepBytes(packetCount)
	return max(t.UnroundedWeight()*float64(t.Header.MaxPacketBytes), stepBytes)
}

// UnroundedWeight is Weight without the quanta: that of sampling and compaction.
func (t *Table) UnroundedWeight() float64 {
	// Compaction promotes a whole upstream sample or less, so the factors do not multiply.
	if weight := max(t.Header.SampleWeight(), float64(t.threshold)*t.Header.computeCountWeight()); weight > 1 {
		return weight
	}
	return 0
}

// ForcedWeight returns the weight, in packets, that a lack of space forced on the table, or 0. It is the compaction
// threshold of a keyed sketch, and the quantum of a count sketch, which only the byte limit rounds.
func (t *Table) ForcedWeight() float64 {
	count := t.quantum
	if t.Header.findKind().ListsKeys() {
		count = float64(t.threshold)
	}
	if count == 1 {
		return 0
	}
	return count * t.Header.computeCountWeight()
}

// IsVarianceOverstated reports whether the variance of a watched key can be far above the true one: it assumes
// the largest rate of several exporters, and that compaction affected every key.
func (t *Table) IsVarianceOverstated() bool {
	return t.Header.ExporterRate > 1 || t.threshold > 1 && !t.hasExemptKeys
}

// hasExactBytes reports whether this edge neither sampled nor rounded. It then sends bytes in full.
func (t *Table) hasExactBytes() bool {
	return t.quantum == 1 && t.unlisted.quantum <= 1 && t.threshold == 1 && t.Header.Probability == 1
}

// getKeyLimit returns bounds on the Group and on the Value of the table's entries.
func (t *Table) getKeyLimit() traffic.Key { return t.Header.findKind().KeyLimit(t.Dimension) }

// hasPrefixValues reports whether the Key.Value of each entry is a src_prefix.
func (t *Table) hasPrefixValues() bool {
	_, valueField := t.Dimension.KeyFields()
	return valueField == traffic.SrcPrefix && t.Header.findKind().ListsKeys()
}

// isUnassignedPrefix reports whether a number within the limit of src_prefix is between none
// and IPv4, or between IPv4 and IPv6. Unlike traffic.Field.IsValid, it is inlined in the decoder.
func isUnassignedPrefix(value uint64) bool {
	return value-1 < traffic.IPv4Base-1 || value-2*traffic.IPv4Base < traffic.IPv6Base-2*traffic.IPv4Base
}

// Bits of a table's flag byte.
const (
	tableFlagRounded = 1 << iota
	tableFlagCompacted
	tableFlagNamedKeys
	tableFlagDictionary
	tableFlagUnlistedQuantum
	tableFlagExemptKeys
	tableFlagShortFactor
	tableFlagLimit
)

// Version 2 has the dimension and the first three flags in one byte.
const (
	version2DimensionBits = 3
	version2TableLimit    = tableFlagDictionary << version2DimensionBits
)

func (t *Table) appendTo(data []byte) []byte {
	data = appendUvarints(data, uint64(t.Dimension))
	flagIndex := len(data)
	data = append(data, 0)
	if t.quantum > 1 {
		data[flagIndex] |= tableFlagRounded
		data = appendFloat32(data, t.quantum)
	}
	if t.unlisted.quantum > 1 {
		data[flagIndex] |= tableFlagUnlistedQuantum
		data = appendFloat32(data, t.unlisted.quantum)
	}
	if t.threshold > 1 {
		data[flagIndex] |= tableFlagCompacted
		data = appendFloat32(appendUvarints(data, t.threshold), t.compactionVariance)
	}
	if t.hasExemptKeys {
		data[flagIndex] |= tableFlagExemptKeys
	}
	if t.shortFactor > 0 {
		data[flagIndex] |= tableFlagShortFactor
		data = append(data, byte((t.shortFactor-1)*shortFactorSteps))
	}
	if keys := slices.Concat(t.Candidates, t.UnroundedKeys); len(keys) > 0 {
		data[flagIndex] |= tableFlagNamedKeys
		data = appendUvarints(data, uint64(len(keys)))
		var next uint64
		for _, key := range keys {
			data = appendUvarints(data, key.Value-next)
			next = key.Value + 1
			if len(t.UnroundedKeys) > 0 {
				index := slices.IndexFunc(t.unrounded, func(entry sketch.Entry) bool { return entry.Key == key })
				if index < 0 {
					data = append(data, 0)
				} else {
					data = appendUvarints(data, t.unrounded[index].Count, t.unrounded[index].Bytes)
				}
			}
		}
	}
	if len(t.Dictionary) > 0 {
		data[flagIndex] |= tableFlagDictionary
		data = t.appendDictionary(data)
	}
	return appendSection(appendUvarints(data, uint64(t.EntryCount)), t.stream)
}

func readTableFlags(r *reader) (dimension traffic.Dimension, flags uint64) {
	if r.version == version2 {
		packed := r.readUvarint("table flags", 0, version2TableLimit-1)
		if dimension = traffic.Dimension(packed % (1 << version2DimensionBits)); !dimension.IsPushable() {
			r.fail("format version 2 has no dimension %d", dimension)
		}
		return dimension, packed >> version2DimensionBits
	}
	dimension = traffic.Dimension(r.readUvarint("dimension", 0, math.MaxUint32))
	return dimension, r.readUvarint("table flags", 0, tableFlagLimit-1)
}

// canListKeys reports whether a table of dimension can name keys, or use a key list. The count sketch has no other tables.
func canListKeys(dimension traffic.Dimension) bool {
	return dimension.IsPushableField()
}

func readTable(r *reader, header *Header) Table {
	dimension, flags := readTableFlags(r)
	t := Table{Dimension: dimension, Header: header, quantizer: newQuantizer(1), unlisted: newQuantizer(1), threshold: 1, isSite: r.isSite}
	needsSingleField := flags&(tableFlagNamedKeys|tableFlagUnlistedQuantum|tableFlagExemptKeys) != 0 || !header.findKind().ListsKeys()
	if !dimension.IsValid() || needsSingleField && !canListKeys(dimension) {
		r.fail("a %s sketch has no table of %s with flags %#x", header.Sketch, t.Dimension, flags)
		return t
	}
	if flags&tableFlagRounded != 0 {
		t.quantizer = newQuantizer(r.readFloat32("quantum", 1, maxCount))
	}
	if flags&tableFlagUnlistedQuantum != 0 {
		if !header.KeyList.IsSet() && !header.IsLimited() || !header.findKind().ListsKeys() {
			r.fail("%s has an unlisted quantum, but the summary has neither a key list nor a limit, or is a count sketch", t.Dimension)
		}
		t.unlisted = newQuantizer(r.readFloat32("unlisted quantum", t.quantum, maxCount))
	}
	if flags&tableFlagCompacted != 0 {
		t.threshold = r.readUvarint("compaction threshold", 2, maxCount)
		t.compactionVariance = r.readFloat32("compaction variance", 1, math.MaxFloat32)
	}
	if t.hasExemptKeys = flags&tableFlagExemptKeys != 0; t.hasExemptKeys && (!header.Budget.IsSet || t.threshold == 1) {
		r.fail("%s has keys that are exempt from compaction, but no compaction or no budget", t.Dimension)
	}
	if flags&tableFlagShortFactor != 0 {
		factor := 1 + float64(r.readUvarint("short factor", 1, (MaxShortFactor-1)*shortFactorSteps))/shortFactorSteps
		if t.shortFactor = t.selectShortFactor(factor); t.shortFactor == 0 || t.unlisted.quantum > 1 || r.isRecord {
			r.fail("%s has a short factor, but is not a plainly rounded table with fine lengths", t.Dimension)
		}
	}
	if flags&tableFlagNamedKeys != 0 {
		t.readNamedKeys(r)
	}
	if flags&tableFlagDictionary != 0 {
		t.readDictionary(r)
	}
	t.EntryCount = int(r.readUvarint("entry count", 0, math.MaxInt32))
	t.stream = r.readSection("table", math.MaxInt32)
	if r.isRecord {
		t.separateCutEntries(r)
	}
	return t
}

func (t *Table) readNamedKeys(r *reader) {
	keys := make([]traffic.Key, r.readUvarint("named key count", 1, max(contract.MaxWatchCount, sketch.MaxCandidates)))
	field := t.Dimension.Fields()[0]
	listsKeys := t.Header.findKind().ListsKeys()
	var next uint64
	for i := range keys {
		keys[i].Value = next + r.readUvarint("key gap", 0, field.Limit())
		if next = keys[i].Value + 1; !field.IsValid(traffic.Value{Low: keys[i].Value}) {
			r.fail("%d is not a key of %s", keys[i].Value, t.Dimension)
		}
		if !listsKeys {
			continue
		}
		if count := r.readUvarint("unrounded count", 0, maxCount); count > 0 {
			t.unrounded = append(t.unrounded, sketch.Entry{Key: keys[i], Count: count, Bytes: r.readUvarint("unrounded bytes", 0, maxTotal)})
		}
	}
	if listsKeys {
		t.UnroundedKeys = keys
	} else {
		t.Candidates = keys
	}
}
