package summary

import (
	"encoding/binary"

	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Listing makes Seal round each key of a single-field dimension by whether one of Lists has it. Pairs
// and unlisted customers get the quantum that they would get without a list.
type Listing struct {
	// The lists must not depend on the measurement, or the counts would be biased. Both or neither are nil,
	// except that a summary without a Budget has only a keylist.RegionList.
	// The included contents take at most a quarter of the byte limit.
	keylist.Holding
	// ListedQuantum is for listed keys, and CoarseQuantum for unlisted prefixes and ports. Both are in packets.
	ListedQuantum, CoarseQuantum float64
	// IsStandby is set if the lists serve only Budget.LimitBytes. ListedQuantum then equals Options.Quantum, and CoarseQuantum is 0.
	IsStandby bool
}

// ListReference names the key lists with which a summary was rounded. No entry needs a list to be
// decoded. Only the narrower interval of a listed key does.
type ListReference struct {
	// Digests are 0 if the summary used no list.
	Digests [keylist.ListCount]keylist.Digest
	// PlainBytes is the length that the entries of the single-field tables have without the lists, or 0 if it was not measured.
	PlainBytes int
	// Contents has the lists that the summary includes.
	Contents keylist.Lists
}

// newReference returns the reference of a summary that rounds unlisted keys coarsely if isUsed.
func (l *Listing) newReference(plainBytes int, isUsed bool, byteLimit int) ListReference {
	reference := ListReference{Digests: l.Lists.Digests(), PlainBytes: min(plainBytes, MaxBytes)}
	for index, list := range l.Lists {
		isIncluded := l.Inclusions[index] == keylist.IncludeAlways || l.Inclusions[index] == keylist.IncludeIfUsed && isUsed
		if isIncluded && (byteLimit == 0 || reference.CountContentBytes()+len(list.Encode()) <= byteLimit/4) {
			reference.Contents[index] = list
		}
	}
	if !isUsed && reference.Contents == (keylist.Lists{}) {
		return ListReference{}
	}
	return reference
}

// IsSet reports whether the summary names a list.
func (l *ListReference) IsSet() bool { return l.Digests[keylist.RegionList] != 0 }

// CountContentBytes returns the length of the included lists.
func (l *ListReference) CountContentBytes() int {
	return len(l.Contents[keylist.RegionList].Encode()) + len(l.Contents[keylist.ShardList].Encode())
}

func (l *ListReference) appendTo(data []byte, hasShardList bool) []byte {
	data = binary.LittleEndian.AppendUint64(data, uint64(l.Digests[keylist.RegionList]))
	data = appendSection(appendUvarints(data, uint64(l.PlainBytes)), l.Contents[keylist.RegionList].Encode())
	if hasShardList {
		data = binary.LittleEndian.AppendUint64(data, uint64(l.Digests[keylist.ShardList]))
		data = appendSection(data, l.Contents[keylist.ShardList].Encode())
	}
	return data
}

func readListReference(r *reader, hasShardList bool) (l ListReference) {
	if l.Digests[keylist.RegionList] = keylist.Digest(r.readFixed64()); !l.IsSet() {
		r.fail("the key list has the digest 0")
	}
	l.PlainBytes = int(r.readUvarint("plain bytes", 0, MaxBytes))
	l.Contents[keylist.RegionList] = readListContent(r, l.Digests[keylist.RegionList])
	if hasShardList {
		l.Digests[keylist.ShardList] = keylist.Digest(r.readFixed64())
		l.Contents[keylist.ShardList] = readListContent(r, l.Digests[keylist.ShardList])
	}
	return l
}

// readListContent returns nil if the summary does not include the list.
func readListContent(r *reader, digest keylist.Digest) *keylist.List {
	content := r.readSection("key list", MaxBytes)
	if len(content) == 0 {
		return nil
	}
	list, err := keylist.Decode(content)
	if err != nil {
		r.fail("%v", err)
	} else if list.Digest() != digest {
		r.fail("the key list has the digest %x, expected %x", list.Digest(), digest)
	}
	return list
}

// UsesLists reports whether the summary rounded listed keys differently from the others, so that its size is unrelated to its quantum.
func (s *Summary) UsesLists() bool { return s.KeyList.PlainBytes > 0 || s.IsLimited() }

// CountSavedBytes returns the bytes of entries that the key list saved. It is 0 without a list, and can be negative.
func (s *Summary) CountSavedBytes() int {
	if s.KeyList.PlainBytes == 0 {
		return 0
	}
	savedBytes := s.KeyList.PlainBytes
	for i := range s.Tables {
		if canListKeys(s.Tables[i].Dimension) {
			savedBytes -= len(s.Tables[i].stream)
		}
	}
	return savedBytes
}

// EstimateSavedBytes predicts CountSavedBytes for a summary that used no list, had it used lists and coarseQuantum.
func (s *Summary) EstimateSavedBytes(lists keylist.Lists, coarseQuantum float64) (savedBytes float64) {
	for i := range s.Tables {
		table := &s.Tables[i]
		if !canListKeys(table.Dimension) || table.Dimension == traffic.Customer || table.EntryCount == 0 {
			continue
		}
		listed := lists.Select(table.Dimension)
		var droppedCount float64
		// A table that fails to decode saves nothing.
		_ = table.visitColumns(func(columns *Columns) {
			for _, key := range columns.Keys {
				if packets := columns.Counts[key.Index].Packets.Value; packets < coarseQuantum && !listed.Contains(key.Value) {
					droppedCount += 1 - packets/coarseQuantum
				}
			}
		})
		savedBytes += float64(len(table.stream)) * droppedCount / float64(table.EntryCount)
	}
	return savedBytes
}

// replaceWithListed replaces e.data, which ends with singles, by an encoding that uses options.Listing.
// plainBytes is the length of the entries that it discards.
func (e *encoder) replaceWithListed(header *Header, tableCount int, singles []sketch.Table, options Options, byteLimit, plainBytes int) {
	header.KeyList = options.Listing.newReference(plainBytes, true, options.ByteLimit)
	e.startSummary(header, tableCount)
	e.appendTables(header, singles, options, byteLimit-len(e.data))
}

// findUnlistedQuantum returns the quantum of the unlisted keys of dimension, in packets.
func (o *Options) findUnlistedQuantum(dimension traffic.Dimension) float64 {
	if dimension == traffic.Customer {
		return o.Quantum
	}
	return o.Listing.CoarseQuantum
}

// isCoarse reports whether t.unlisted rounds entry, in a table that is being sealed.
func (t *Table) isCoarse(entry *sketch.Entry) bool {
	return entry.Count < t.unlisted.base && (!t.listed.mayContain(entry.Key.Value) || !t.listed.Contains(entry.Key.Value))
}

// listFilter is the listed values of one table, with a bit for the hash of each. It spares most keys of a flood the search.
type listFilter struct {
	keylist.Selection
	bits [1024]uint64
}

func newListFilter(listed keylist.Selection) *listFilter {
	f := &listFilter{Selection: listed}
	for _, values := range listed {
		for _, value := range values {
			f.bits[hashValue(value)/64] |= 1 << (hashValue(value) % 64)
		}
	}
	return f
}

func hashValue(value uint64) uint16 { return uint16(value * 0x9e3779b97f4a7c15 >> 48) }

func (f *listFilter) mayContain(value uint64) bool {
	return f.bits[hashValue(value)/64]>>(hashValue(value)%64)&1 != 0
}

// isExempt reports whether the compaction of source has changed no count of t's named and listed keys.
func (t *Table) isExempt(source *sketch.Table) bool {
	named := make([]uint64, len(t.UnroundedKeys))
	for i, key := range t.UnroundedKeys {
		named[i] = key.Value
	}
	if t.listed == nil {
		return source.IsExempt(named)
	}
	return source.IsExempt(named) && source.IsExempt(t.listed.Selection[keylist.RegionList]) && source.IsExempt(t.listed.Selection[keylist.ShardList])
}
