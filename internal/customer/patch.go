package customer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// A patch turns one encoded Map into another. It is a sequence of steps, each with three uvarints and then bytes:
// the length and the offset of a part to copy from the base, and the number of bytes that follow and are appended after it.
// IDs are stable and rows are ordered, so a change of a few rows leaves long equal parts. See journal/customer-map-patches.md.

// patchBlockBytes is the shortest part that is copied.
const patchBlockBytes = 32

// ComputeDigest returns Map.Digest of an encoded Map that is not empty.
func ComputeDigest(encoded []byte) uint64 {
	hash := sha256.Sum256(encoded)
	return max(1, binary.BigEndian.Uint64(hash[:]))
}

// CreatePatch returns the patch from base to target, in time that is linear in both.
func CreatePatch(base, target []byte) (patch []byte) {
	offsets := make(map[uint64]int, len(base)/patchBlockBytes)
	for offset := 0; offset+patchBlockBytes <= len(base); offset += patchBlockBytes {
		offsets[xxhash.Sum64(base[offset:][:patchBlockBytes])] = offset
	}
	// The pending step copies copyLength bytes from copyOffset, and appends target from literalStart on.
	var copyOffset, copyLength, literalStart int
	appendStep := func(literalEnd int) {
		for _, number := range []int{copyLength, copyOffset, literalEnd - literalStart} {
			patch = binary.AppendUvarint(patch, uint64(number))
		}
		patch = append(patch, target[literalStart:literalEnd]...)
	}
	for position := 0; position+patchBlockBytes <= len(target); {
		block := target[position:][:patchBlockBytes]
		offset, isFound := offsets[xxhash.Sum64(block)]
		if !isFound || string(base[offset:][:patchBlockBytes]) != string(block) {
			position++
			continue
		}
		for offset > 0 && position > literalStart && base[offset-1] == target[position-1] {
			offset, position = offset-1, position-1
		}
		appendStep(position)
		for copyOffset = offset; offset < len(base) && position < len(target) && base[offset] == target[position]; {
			offset, position = offset+1, position+1
		}
		copyLength, literalStart = offset-copyOffset, position
	}
	appendStep(len(target))
	return patch
}

// ApplyPatch returns the target of patch, unless that exceeds maxBytes. The caller must check its digest.
func ApplyPatch(base, patch []byte, maxBytes int) (target []byte, _ error) {
	for len(patch) > 0 {
		var numbers [3]uint64
		for index := range numbers {
			number, size := binary.Uvarint(patch)
			if size <= 0 || number > uint64(maxBytes) {
				return nil, fmt.Errorf("%w: a patch has an invalid number after %d bytes of its target", ErrCorrupt, len(target))
			}
			numbers[index], patch = number, patch[size:]
		}
		length, offset, literalLength := numbers[0], numbers[1], numbers[2]
		if offset+length > uint64(len(base)) || literalLength > uint64(len(patch)) || uint64(len(target))+length+literalLength > uint64(maxBytes) {
			return nil, fmt.Errorf("%w: a patch exceeds its base, its own length or %d bytes, after %d bytes of its target", ErrCorrupt, maxBytes, len(target))
		}
		target = append(append(target, base[offset:][:length]...), patch[:literalLength]...)
		patch = patch[literalLength:]
	}
	return target, nil
}
