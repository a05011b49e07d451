// Package keylist defines the key lists that coordinators publish, and the messages that carry them.
// An edge rounds listed keys finely and all others coarsely. docs/internals/key-lists.md describes the method.
package keylist

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// MaxKeyCount limits the keys of one dimension in a List that edges round with.
const MaxKeyCount = 1 << 14

// maxChangeCount limits the keys of one dimension in any List. The difference of two lists can have the keys of both.
const maxChangeCount = 2 * MaxKeyCount

// Dimensions are those whose keys a List holds, in the order of Values.
var Dimensions = [...]traffic.Dimension{traffic.SrcPrefix, traffic.Customer, traffic.DstPort}

// Values has the traffic.Key.Value of some keys in each of Dimensions, in ascending order.
type Values [len(Dimensions)][]uint64

// Digest identifies the content of a List. That of the empty list is 0.
type Digest uint64

// List is an immutable set of keys. The zero value and nil are the empty list.
type List struct {
	values  Values
	encoded []byte
	digest  Digest
}

var emptyList = new(List)

// New returns the list of values, and retains them.
func New(values Values) *List {
	var encoded []byte
	for _, sorted := range values {
		encoded = binary.AppendUvarint(encoded, uint64(len(sorted)))
		var next uint64
		for _, value := range sorted {
			encoded = binary.AppendUvarint(encoded, value-next)
			next = value + 1
		}
	}
	if len(encoded) == len(values) {
		return new(List)
	}
	hash := sha256.Sum256(encoded)
	return &List{values, encoded, Digest(binary.LittleEndian.Uint64(hash[:]))}
}

// Decode is the inverse of List.Encode, for bytes from an untrusted source.
func Decode(encoded []byte) (*List, error) {
	if len(encoded) == 0 {
		return new(List), nil
	}
	var values Values
	for index, dimension := range Dimensions {
		keyCount, length := binary.Uvarint(encoded)
		if length <= 0 || keyCount > maxChangeCount {
			return nil, fmt.Errorf("key list: the number of %s keys is truncated or above %d", dimension, maxChangeCount)
		}
		encoded = encoded[length:]
		var next uint64
		for field := dimension.Fields()[0]; keyCount > 0; keyCount-- {
			gap, length := binary.Uvarint(encoded)
			if length <= 0 || gap > field.Limit() || !field.IsValid(traffic.Value{Low: next + gap}) {
				return nil, fmt.Errorf("key list: key %d of %s is truncated or out of range", len(values[index]), dimension)
			}
			encoded = encoded[length:]
			values[index] = append(values[index], next+gap)
			next += gap + 1
		}
	}
	if len(encoded) > 0 {
		return nil, fmt.Errorf("key list: %d bytes follow the last key", len(encoded))
	}
	return New(values), nil
}

// Encode returns, for each of Dimensions, the number of keys and the gaps between them, as uvarints.
// The empty list has no bytes. The caller must not modify the result.
func (l *List) Encode() []byte { return cmp.Or(l, emptyList).encoded }

// Digest returns the first 8 bytes of the SHA-256 of the encoding.
func (l *List) Digest() Digest { return cmp.Or(l, emptyList).digest }

// SelectValues returns the listed values of dimension, in ascending order. The caller must not modify them.
func (l *List) SelectValues(dimension traffic.Dimension) []uint64 {
	if index := slices.Index(Dimensions[:], dimension); index >= 0 {
		return cmp.Or(l, emptyList).values[index]
	}
	return nil
}

// ContainsValue reports whether value is in sorted, a result of List.SelectValues.
func ContainsValue(sorted []uint64, value uint64) bool {
	_, isFound := slices.BinarySearch(sorted, value)
	return isFound
}

// ComputeDifference returns the keys that are in exactly one of the two lists. The
// difference between either list and the result is the other list.
func (l *List) ComputeDifference(other *List) *List {
	if l.Digest() == 0 {
		return cmp.Or(other, emptyList)
	} else if other.Digest() == 0 {
		return l
	}
	var values Values
	for index := range values {
		all := slices.Concat(l.values[index], other.values[index])
		slices.Sort(all)
		for i := 0; i < len(all); i++ {
			if i+1 < len(all) && all[i] == all[i+1] {
				i++
			} else {
				values[index] = append(values[index], all[i])
			}
		}
	}
	return New(values)
}
