package customer

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// An edge needs no name of a customer without a row. A map with many of those is stored in two parts:
//
//	splitVersion  1 byte
//	edge part     length (uvarint), and an encoded Map whose names without a row are placeholders
//	names         those names, by ascending ID: length (1 byte), UTF-8 bytes
//
// The digest is that of the edge part, which an edge of any release reads. Its first placeholder is the digest of the names.
const (
	splitVersion = 0x80
	// minDroppedBytes is the size of the names without a row from which a map is split.
	minDroppedBytes = 64 << 10
)

// SplitDroppedNames returns m, or an equal Map whose edge part lacks the names without a row. That needs feature version 5.
// m must be from a Builder.
func (m *Map) SplitDroppedNames() *Map {
	droppedIDs := m.ListUnmappedIDs()
	var dropped []byte
	for _, id := range droppedIDs {
		dropped = append(append(dropped, byte(len(m.names[id-1]))), m.names[id-1]...)
	}
	if len(dropped) < minDroppedBytes {
		return m
	}
	names := slices.Clone(m.names)
	for _, id := range droppedIDs {
		names[id-1] = "-"
	}
	names[droppedIDs[0]-1] = fmt.Sprintf("%016x", ComputeDigest(dropped))
	edgePart := encode(names, m.listRows())
	split := *m
	split.digest = ComputeDigest(edgePart)
	split.encoded = slices.Concat(binary.AppendUvarint([]byte{splitVersion}, uint64(len(edgePart))), edgePart, dropped)
	return &split
}

// SelectEdgePart returns the part of a result of Map.Encode that DecodeForEdge reads, and that has the map's digest.
func SelectEdgePart(encoded []byte) []byte {
	edgePart, _ := splitParts(encoded)
	return edgePart
}

// splitParts returns all of encoded as edgePart unless it is a well-formed split map.
func splitParts(encoded []byte) (edgePart, droppedNames []byte) {
	if len(encoded) == 0 || encoded[0] != splitVersion {
		return encoded, nil
	}
	length, size := binary.Uvarint(encoded[1:])
	if size <= 0 || length == 0 || length >= uint64(len(encoded)-1-size) {
		return encoded, nil
	}
	return encoded[1+size:][:length], encoded[1+size:][length:]
}

// joinParts returns the encoding that edgePart would have with droppedNames in place of its placeholders.
func joinParts(edgePart, droppedNames []byte) ([]byte, error) {
	var names []string
	rows, err := decode(edgePart, func(name []byte) bool {
		names = append(names, string(name))
		return true
	})
	if err != nil {
		return nil, err
	}
	for index, isMapped := range findMappedIDs(rows, len(names))[1:] {
		if isMapped {
			continue
		}
		if len(droppedNames) == 0 || droppedNames[0] == 0 || len(droppedNames) <= int(droppedNames[0]) {
			return nil, fmt.Errorf("%w: the name of customer %d, which has no row, is truncated", ErrCorrupt, index+1)
		}
		end := 1 + int(droppedNames[0])
		names[index], droppedNames = string(droppedNames[1:end]), droppedNames[end:]
	}
	return encode(names, rows), nil
}
