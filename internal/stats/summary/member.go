package summary

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// In a bundle, an edge has a record in place of its summary, and its counts are in the site's tables.
// docs/internals/formats/bundle.md specifies the record, and the stored member that wraps it.

// memberMarker is the first byte of a stored member. It is no format version of a summary, so Decode refuses it.
const memberMarker = 64

// MaxRecordBytes limits a record, with the key lists that it includes.
const MaxRecordBytes = 256 << 10

// Fingerprint identifies the bytes that an edge has sealed. Two copies of a summary, and its record, have the same.
type Fingerprint struct {
	// Digest is the XXH64 of those bytes, and Checksum their CRC-32C.
	Digest   uint64
	Checksum uint32
}

func (f Fingerprint) appendTo(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(data, f.Digest), f.Checksum)
}

// ReplacedSize is the size of one direction of a summary, without its key lists.
type ReplacedSize struct {
	// ByteCount is 0 if the summary used a key list, or lacks the direction.
	ByteCount int
	// Quantum is that of the single fields, in packets.
	Quantum float64
}

// measureReplaced returns the size of direction in s, which is the first direction of a summary.
func (s *Summary) measureReplaced(direction traffic.Direction) (size ReplacedSize) {
	own := s.SelectDirection(direction)
	if own == nil || own.UsesLists() {
		return size
	}
	sharedBytes := s.EncodedSize
	for part := s; part != nil; part = part.next {
		sharedBytes -= part.KeyList.CountContentBytes()
		for i := range part.Tables {
			table := &part.Tables[i]
			if sharedBytes -= len(table.stream); part == own {
				size.ByteCount += len(table.stream)
			}
			if part == own && !table.Dimension.IsPair() {
				size.Quantum = table.Quantum()
			}
		}
	}
	size.ByteCount += sharedBytes / len(s.Directions.List())
	return size
}

// Member is what a Summary has in addition if a bundle has delivered it.
type Member struct {
	Fingerprint
	// Replaced describes each direction of the edge's own summary, from which a planner learns what rounding saves.
	Replaced [traffic.DirectionCount]ReplacedSize
	// First is the edge whose stored member has the site's tables. It identifies the bundle within its epoch.
	First traffic.EdgeID
	// Count is the number of the bundle's members.
	Count int
	// Site has the sum of all members' counts, without their watched keys. It is nil except in the member First.
	Site *Summary
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// IsMember reports whether stored is a result of EncodeMember, and not a summary.
func IsMember(stored []byte) bool { return len(stored) > 0 && stored[0] == memberMarker }

// ComputeDigest returns the XXH64 of a summary, or that of the summary for which a stored member stands.
func ComputeDigest(stored []byte) uint64 {
	if IsMember(stored) {
		return readStoredFingerprint(stored).Digest
	}
	return xxhash.Sum64(stored)
}

// ComputeChecksum returns the Fingerprint.Checksum of a summary or of a stored member.
func ComputeChecksum(stored []byte) uint32 {
	if IsMember(stored) {
		return readStoredFingerprint(stored).Checksum
	}
	return crc32.Checksum(RemoveClockMark(stored), castagnoliTable)
}

// ComputeFingerprint returns the Fingerprint of a summary or of a stored member.
func ComputeFingerprint(stored []byte) Fingerprint {
	return Fingerprint{ComputeDigest(RemoveClockMark(stored)), ComputeChecksum(stored)}
}

func readStoredFingerprint(stored []byte) Fingerprint {
	r := reader{data: stored}
	member, _ := readMemberPrefix(&r)
	return member.Fingerprint
}

// RecordPart is one direction of a record.
type RecordPart struct {
	// Measurement is the one from which that direction of the summary was sealed.
	Measurement *sketch.Measurement
	// MaxError is the largest upper bound, in packets, of a key that the cut tables omit.
	MaxError float64
	// Quantum rounds the keys of the cut tables to its steps.
	Quantum float64
}

// EncodeRecord returns the record of the summary sealed, whose encoding is encoded. parts has its directions in
// order. None may be missing, and the sketch must list keys.
func EncodeRecord(encoded []byte, sealed *Summary, parts []RecordPart, random *rand.Rand) []byte {
	e := encoderPool.Get().(*encoder)
	defer encoderPool.Put(e)
	e.random.Seed(random.Uint64(), random.Uint64())
	e.data = ComputeFingerprint(encoded).appendTo(e.data[:0])
	for direction := range traffic.Direction(traffic.DirectionCount) {
		size := sealed.measureReplaced(direction)
		if e.data = appendUvarints(e.data, uint64(min(size.ByteCount, MaxBytes))); size.ByteCount > 0 {
			e.data = appendUvarints(e.data, uint64(min(math.Round(size.Quantum), maxCount)))
		}
	}
	e.data = sealed.appendIdentity(e.data)
	for s := sealed; s != nil; s, parts = s.next, parts[1:] {
		header := s.Header
		// The record rounds no key by a list, and only passes on the lists that the summary includes.
		if header.KeyList.PlainBytes = 0; header.KeyList.CountContentBytes() == 0 {
			header.KeyList = ListReference{}
		}
		e.data = appendUvarints(header.appendDirection(e.data), uint64(len(parts[0].Measurement.Tables)))
		for _, source := range parts[0].Measurement.Tables {
			e.appendCutTable(&header, source, s.findTable(source.Dimension).UnroundedKeys, parts[0])
		}
	}
	return slices.Clone(e.data)
}

// ParseRecordHeader returns the fingerprint of a record and the header of its first direction, and ignores the rest.
func ParseRecordHeader(record []byte) (Fingerprint, Header, error) {
	r := reader{data: record}
	var member Member
	member.readRecordPrefix(&r)
	header := readDirection(&r, readIdentity(&r))
	return member.Fingerprint, header, r.err
}

// DecodeRecord is Decode for a record. Member has only Fingerprint and Replaced.
func DecodeRecord(record []byte) (*Summary, error) {
	if len(record) > MaxRecordBytes {
		return nil, fmt.Errorf("%w: the %d bytes of a record exceed the limit of %d", ErrInvalid, len(record), MaxRecordBytes)
	}
	r := reader{data: record, isRecord: true}
	member := new(Member)
	member.readRecordPrefix(&r)
	first, err := readSummary(&r, len(record), member)
	if err != nil {
		return nil, err
	}
	for s := first; s != nil; s = s.next {
		if r.version != formatVersion || s.Missing != "" || s.IsClockUnverified || s.IsLimited() || !s.findKind().ListsKeys() {
			return nil, fmt.Errorf("%w: the record of edge %d has an old format, a count sketch or an unverified clock, or is missing or limited", ErrInvalid, s.Edge)
		}
		if err := s.validateInterfaces(); err != nil {
			return nil, err
		}
		for i := range s.Tables {
			if !s.Tables[i].Dimension.IsPushable() {
				return nil, fmt.Errorf("%w: the record of edge %d has dimension %s, which is not pushed", ErrInvalid, s.Edge, s.Tables[i].Dimension)
			}
			if err := s.Tables[i].openCutTable().table.validate(); err != nil {
				return nil, err
			}
		}
	}
	return first, nil
}

// EncodeMember returns the value that a store keeps for record, which is one of memberCount in the bundle of first.
// siteTables is a result of SealSite in the member first, and otherwise empty.
func EncodeMember(record []byte, first traffic.EdgeID, memberCount int, siteTables []byte) []byte {
	data := make([]byte, 0, 4*binary.MaxVarintLen32+len(siteTables)+len(record))
	return append(appendSection(appendUvarints(data, memberMarker, uint64(first), uint64(memberCount)), siteTables), record...)
}

// ReadMemberCount returns the Member.Count of a stored member, and whether it is the one with the site's tables.
func ReadMemberCount(stored []byte) (memberCount int, isFirst bool) {
	r := reader{data: stored}
	member, siteTables := readMemberPrefix(&r)
	return member.Count, r.err == nil && len(siteTables) > 0
}

// readRecordPrefix reads all that precedes the identity in a record.
func (m *Member) readRecordPrefix(r *reader) {
	m.Fingerprint = Fingerprint{Digest: r.readFixed64(), Checksum: r.readFixed32()}
	for direction := range m.Replaced {
		size := &m.Replaced[direction]
		if size.ByteCount = int(r.readUvarint("replaced bytes", 0, MaxBytes)); size.ByteCount > 0 {
			size.Quantum = float64(r.readUvarint("replaced quantum", 0, maxCount))
		}
	}
}

// readMemberPrefix reads all that precedes the identity in a stored member.
func readMemberPrefix(r *reader) (member Member, siteTables []byte) {
	r.readUvarint("member marker", memberMarker, memberMarker)
	member.First = traffic.EdgeID(r.readUvarint("first member", 0, math.MaxUint32))
	member.Count = int(r.readUvarint("member count", 1, math.MaxInt32))
	siteTables = r.readSection("site tables", MaxBytes)
	member.readRecordPrefix(r)
	return member, siteTables
}

func parseMember(stored []byte) (_ *Summary, err error) {
	r := reader{data: stored, isRecord: true}
	member, siteTables := readMemberPrefix(&r)
	if len(siteTables) > 0 {
		if member.Site, err = readSummary(&reader{data: siteTables, isSite: true}, len(siteTables), nil); err != nil {
			return nil, err
		}
	}
	return readSummary(&r, len(stored), &member)
}

// FindMemberTable is FindTable for a Summary that has a Member. The result has only the watched keys. It is
// the edge's part of a sum only if that sum also has Member.Site of the bundle, and all other members.
func (s *Summary) FindMemberTable(schema sketch.Schema, dimension traffic.Dimension) *Table {
	if s.Member == nil || !s.matchesSchema(schema, dimension) {
		return nil
	}
	return s.findTable(dimension)
}

// AdoptSite returns a copy of the member s that has site, the tables of its bundle, for a sum that leaves out the members
// in omitted. Those tables still have their counts, so the copy states their totals as an excess, which lowers the lower bounds.
func (s *Summary) AdoptSite(site *Summary, omitted []*Summary) *Summary {
	member := *s.Member
	member.Site = site
	return s.editCopy(func(copied *Summary) {
		copied.Member = &member
		for _, other := range omitted {
			own := other.SelectDirection(copied.Direction) // The members have the same directions.
			copied.ExcessPackets, copied.ExcessBytes = min(copied.ExcessPackets+own.PacketCount, maxTotal), min(copied.ExcessBytes+own.ByteCount, maxTotal)
		}
	})
}
