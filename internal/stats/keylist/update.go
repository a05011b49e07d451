package keylist

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The indexes of Lists. A key is listed on an edge if either list has it.
const (
	// RegionList has the keys that are large in the edge's region.
	RegionList = iota
	// ShardList has the keys that are large in the fleet. All regions of a shard share it, so few summaries need to include it.
	ShardList
	ListCount
)

// Lists are the lists of one edge. An element is nil if the edge has none.
type Lists [ListCount]*List

// Digests returns the digest of each list, which is 0 for nil.
func (l Lists) Digests() (digests [ListCount]Digest) {
	for index, list := range l {
		digests[index] = list.Digest()
	}
	return digests
}

// Selection has the values of one dimension in each of Lists.
type Selection [ListCount][]uint64

// Select returns the listed values of dimension. The caller must not modify them.
func (l Lists) Select(dimension traffic.Dimension) Selection {
	return Selection{l[RegionList].SelectValues(dimension), l[ShardList].SelectValues(dimension)}
}

// Contains reports whether either list has value.
func (s *Selection) Contains(value uint64) bool {
	return ContainsValue(s[RegionList], value) || ContainsValue(s[ShardList], value)
}

// Inclusion states when an edge's summary includes the content of a list, from which coordinators learn it.
type Inclusion uint8

// The values of Inclusion.
const (
	IncludeNever Inclusion = iota
	// IncludeIfUsed applies if the edge itself rounds unlisted keys coarsely.
	IncludeIfUsed
	// IncludeAlways also serves a flood that reaches only other edges.
	IncludeAlways
)

// Holding is what an edge keeps from one update until the next.
type Holding struct {
	Lists      Lists
	Inclusions [ListCount]Inclusion
}

// inclusionBits of a checksum hold each of Holding.Inclusions. Its other bits are a hash of the digests.
const inclusionBits = 2

// ComputeChecksum returns the value by which a summary names h.
func (h Holding) ComputeChecksum() uint32 {
	var encoded []byte
	for _, digest := range h.Lists.Digests() {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(digest))
	}
	checksum := crc32.ChecksumIEEE(encoded)
	for _, inclusion := range h.Inclusions {
		checksum = checksum<<inclusionBits | uint32(inclusion)
	}
	return checksum
}

// MatchesChecksum reports whether checksum names a Holding with the lists l.
func (l Lists) MatchesChecksum(checksum uint32) bool {
	return (Holding{Lists: l}.ComputeChecksum()^checksum)>>(ListCount*inclusionBits) == 0
}

// Quanta make an edge round unlisted keys coarsely in one epoch although no budget binds. The zero value does not.
type Quanta struct {
	// Load is the edge's packets per epoch for which the quanta were planned.
	Load float64
	// BaseQuantum is the edge's quantum if no edge had a list. Pairs and unlisted customers keep it.
	BaseQuantum float64
	// CoarseQuantum is that of unlisted prefixes and ports.
	CoarseQuantum float64
}

// Assignment is the content of an update.
type Assignment struct {
	// Epoch is the first epoch of Holding, and the only one of Quanta. It follows
	// every epoch from which the lists were chosen, so that rounding stays unbiased.
	Epoch traffic.Epoch
	Holding
	Quanta
}

// An encoded update is an updateHeader, little-endian. Then come, for each list, the length as a uvarint and the
// encoding of the difference between the list that BaseDigests names and the list to use.
type updateHeader struct {
	Format     uint8
	Inclusions [ListCount]Inclusion
	// Epoch has the low 32 bits, which repeat after 1,360 years.
	Epoch                            uint32
	Load, BaseQuantum, CoarseQuantum float32
	BaseDigests                      [ListCount]Digest
}

const updateFormat = 2

// UpdateOverhead is the length in bytes of an update whose lists are unchanged.
var UpdateOverhead = binary.Size(updateHeader{}) + ListCount

// EncodeUpdate returns the message that gives assigned to an edge that holds base. differences are
// between base and assigned.Lists.
func EncodeUpdate(assigned Assignment, base, differences Lists) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, updateHeader{ // The header has a fixed size, so this cannot fail.
		Format: updateFormat, Inclusions: assigned.Inclusions, Epoch: uint32(assigned.Epoch),
		Load: float32(assigned.Load), BaseQuantum: float32(assigned.BaseQuantum), CoarseQuantum: float32(assigned.CoarseQuantum), BaseDigests: base.Digests(),
	})
	for _, difference := range differences {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(difference.Encode()))), difference.Encode()...)
	}
	return encoded
}

// Receiver is an edge's end of the updates. The zero value holds no list. It is not safe for concurrent use.
type Receiver struct {
	// recent has the newest assignment first. An older one may be in force for an epoch that is not sealed yet,
	// and is the base of an update until a summary has confirmed a newer one.
	recent [3]Assignment
}

// ApplyUpdate records a result of EncodeUpdate. It ignores one whose base lists it does not hold, and one of format 1,
// which a coordinator of release 94e35a2e sends. The edge's next summary tells the coordinator what it holds.
func (r *Receiver) ApplyUpdate(encoded []byte) error {
	if len(encoded) > 0 && encoded[0] == 1 {
		return nil
	}
	var header updateHeader
	length, err := binary.Decode(encoded, binary.LittleEndian, &header)
	if err != nil || header.Format != updateFormat || slices.Max(header.Inclusions[:]) > IncludeAlways {
		return fmt.Errorf("key list update of %d bytes is truncated, or is not in format %d", len(encoded), updateFormat)
	}
	for _, number := range []float32{header.Load, header.BaseQuantum, header.CoarseQuantum} {
		if isInRange := number >= 0 && number <= math.MaxFloat32; !isInRange {
			return fmt.Errorf("key list update has a load or quantum of %g", number)
		}
	}
	assigned := Assignment{
		Epoch:   traffic.Epoch(header.Epoch),
		Holding: Holding{Inclusions: header.Inclusions},
		Quanta:  Quanta{float64(header.Load), float64(header.BaseQuantum), float64(header.CoarseQuantum)},
	}
	encoded = encoded[length:]
	for index, baseDigest := range header.BaseDigests {
		byteCount, length := binary.Uvarint(encoded)
		if length <= 0 || byteCount > uint64(len(encoded)-length) {
			return fmt.Errorf("difference %d of a key list update is truncated", index)
		}
		difference, err := Decode(encoded[length:][:byteCount])
		if err != nil {
			return err
		}
		encoded = encoded[length:][byteCount:]
		var base *List
		if baseDigest != 0 {
			position := slices.IndexFunc(r.recent[:], func(held Assignment) bool { return held.Lists[index].Digest() == baseDigest })
			if position < 0 {
				return nil
			}
			base = r.recent[position].Lists[index]
		}
		list := base.ComputeDifference(difference)
		if list.digest == 0 || slices.ContainsFunc(list.values[:], func(values []uint64) bool { return len(values) > MaxKeyCount }) {
			return fmt.Errorf("key list update gives an empty list, or more than %d keys of one dimension", MaxKeyCount)
		}
		assigned.Lists[index] = list
	}
	copy(r.recent[1:], r.recent[:])
	r.recent[0] = assigned
	return nil
}

// FindAssignment returns the newest assignment that is in force in epoch, or the zero value.
func (r *Receiver) FindAssignment(epoch traffic.Epoch) Assignment {
	for _, held := range r.recent {
		if age := int32(uint32(epoch) - uint32(held.Epoch)); age >= 0 && held.Holding != (Holding{}) {
			if age > 0 {
				held.Quanta = Quanta{}
			}
			return held
		}
	}
	return Assignment{}
}
