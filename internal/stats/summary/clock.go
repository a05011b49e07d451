package summary

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// An edge learns only after the seal that it cannot verify a summary's clock. The mark for that is therefore one bit
// of the encoding, which can be set and cleared without decoding: the bit above the directions in their byte.
const (
	directionsOffset   = 1
	unverifiedClockBit = 1 << traffic.DirectionCount
)

// MarkClockUnverified returns a copy of encoded whose Header.IsClockUnverified is set. encoded has the current format version.
func MarkClockUnverified(encoded []byte) []byte {
	marked := slices.Clone(encoded)
	marked[directionsOffset] |= unverifiedClockBit
	return marked
}

// RemoveClockMark returns the bytes that were sealed. An edge can send one summary with and without the mark, if it
// restarts before its spool has recorded the first decision, so summaries are compared in this form. It may alias encoded.
func RemoveClockMark(encoded []byte) []byte {
	if len(encoded) <= directionsOffset || encoded[0] != formatVersion || encoded[directionsOffset]&unverifiedClockBit == 0 {
		return encoded
	}
	sealed := slices.Clone(encoded)
	sealed[directionsOffset] &^= unverifiedClockBit
	return sealed
}
