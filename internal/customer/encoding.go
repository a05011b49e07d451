package customer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// An encoded Map is empty for the nil Map, and otherwise:
//
//	version     1 byte
//	names       by ascending ID: length (1 byte), UTF-8 bytes
//	terminator  1 zero byte
//	rows        to the end, ordered by compareRows: family (1 byte), prefix length (1 byte),
//	            the address bytes that the prefix length covers, ID (uvarint)
//
// In extendedVersion, a row may have family 0 and length 0, which lists its customer, or portsFlag
// in its family and then its first and last port (2 bytes each, big-endian) after the ID.
// In protocolVersion, a row may also have protocolFlag in its family, and then ends with an IP protocol number (1 byte).
// A map has the lowest version that can express its rows, so an earlier edge refuses exactly the maps that it would misread.
const (
	baseVersion     = 1
	extendedVersion = 2
	protocolVersion = 3

	portsFlag      = 0x80
	protocolFlag   = 0x40
	portRangeBytes = 4
)

func selectVersion(rows []row) byte {
	switch {
	case slices.ContainsFunc(rows, row.hasProtocol):
		return protocolVersion
	case slices.ContainsFunc(rows, func(r row) bool { return r.ports.isSet || !r.hasPrefix() }):
		return extendedVersion
	default:
		return baseVersion
	}
}

// ErrCorrupt indicates that Decode's input is not an encoded Map.
var ErrCorrupt = errors.New("corrupt customer map")

// encode requires rows ordered by compareRows.
func encode(names []string, rows []row) []byte {
	encoded := []byte{selectVersion(rows)}
	for _, name := range names {
		encoded = append(append(encoded, byte(len(name))), name...)
	}
	encoded = append(encoded, 0)
	for _, row := range rows {
		start := len(encoded)
		octets := row.toOctets()
		encoded = append(encoded, byte(row.Family), row.length)
		encoded = append(encoded, octets[:(row.length+7)/8]...)
		encoded = binary.AppendUvarint(encoded, uint64(row.id))
		if row.ports.isSet {
			encoded[start] |= portsFlag
			encoded = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(encoded, row.ports.first), row.ports.last)
		}
		if row.hasProtocol() {
			encoded[start] |= protocolFlag
			encoded = append(encoded, byte(row.protocol-1))
		}
	}
	return encoded
}

// newMap returns a Map without names. It overwrites rows.
func newMap(rows []row, encoded []byte) *Map {
	rows = selectPrefixRows(rows)
	m := &Map{ports: newPortIndex(rows), prefixCount: len(rows), digest: ComputeDigest(encoded)}
	m.trie = newTrie(slices.DeleteFunc(rows, row.isRestricted))
	return m
}

// Decode is the inverse of Map.Encode. It does not retain encoded.
func Decode(encoded []byte) (*Map, error) {
	edgePart, droppedNames := splitParts(encoded)
	whole, dictionary := encoded, NewBuilder(nil)
	if droppedNames != nil {
		var err error
		if whole, err = joinParts(edgePart, droppedNames); err != nil {
			return nil, err
		}
	}
	rows, err := decode(whole, func(name []byte) bool {
		if dictionary.ids[string(name)] != 0 || string(name) == NoneName {
			return false
		}
		_, err := dictionary.appendName(string(name))
		return err == nil
	})
	if err != nil || len(encoded) == 0 {
		return nil, err
	}
	dictionary.normalizeStoredNames()
	m := newMap(rows, edgePart)
	m.names = dictionary.names
	m.ids = dictionary.ids
	m.encoded = slices.Clone(encoded)
	return m, nil
}

// DecodeForEdge is Decode for a result of SelectEdgePart on an edge, which needs only lookups and the digest. The Map has no
// dictionary and no encoding, which take most of its memory. LookupName needs indexesNames.
func DecodeForEdge(encoded []byte, indexesNames bool) (*Map, error) {
	var names []string
	rows, err := decode(encoded, func(name []byte) bool {
		if indexesNames {
			names = append(names, string(name))
		}
		return true
	})
	if err != nil || len(encoded) == 0 {
		return nil, err
	}
	mappedIDs := map[string]uint32{NoneName: traffic.None}
	if indexesNames {
		for index, isMapped := range findMappedIDs(rows, len(names))[1:] {
			if isMapped {
				mappedIDs[names[index]] = uint32(index + 1)
			}
		}
	}
	m := newMap(rows, encoded)
	m.mappedIDs = mappedIDs
	return m, nil
}

// decode returns the rows. It passes each name to addName, which reports whether it is valid.
func decode(encoded []byte, addName func(name []byte) bool) ([]row, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	if encoded[0] < baseVersion || encoded[0] > protocolVersion {
		return nil, fmt.Errorf("%w: version is %d, expected %d to %d", ErrCorrupt, encoded[0], baseVersion, protocolVersion)
	}
	rest := encoded[1:]
	nameCount := 0
	for {
		if len(rest) == 0 || len(rest) <= int(rest[0]) {
			return nil, fmt.Errorf("%w: name %d is truncated", ErrCorrupt, nameCount+1)
		}
		name := rest[1:][:rest[0]]
		if rest = rest[1+len(name):]; len(name) == 0 {
			break
		}
		if nameCount++; nameCount > traffic.MaxCustomerID || !addName(name) {
			return nil, fmt.Errorf("%w: name %d, %q, is invalid or repeated", ErrCorrupt, nameCount, name)
		}
	}
	rows, err := decodeRows(rest, nameCount)
	if err == nil && encoded[0] != selectVersion(rows) {
		return nil, fmt.Errorf("%w: version is %d, expected %d for its rows", ErrCorrupt, encoded[0], selectVersion(rows))
	}
	return rows, err
}

// decodeRows counts the rows first, because growing the slice would allocate five times its size.
func decodeRows(encoded []byte, nameCount int) ([]row, error) {
	rowCount := 0
	for rest := encoded; len(rest) > 0; rowCount++ {
		_, size := decodeRow(rest, nameCount)
		if size == 0 || rowCount == MaxPrefixCount {
			return nil, fmt.Errorf("%w: row %d is invalid", ErrCorrupt, rowCount+1)
		}
		rest = rest[size:]
	}
	rows := make([]row, rowCount)
	for i := range rows {
		var size int
		rows[i], size = decodeRow(encoded, nameCount)
		if i > 0 && compareRows(rows[i-1], rows[i]) >= 0 {
			return nil, fmt.Errorf("%w: row %d is out of order", ErrCorrupt, i+1)
		}
		encoded = encoded[size:]
	}
	return rows, nil
}

// decodeRow returns the row at the start of encoded and its size, which is 0 if the row is invalid.
func decodeRow(encoded []byte, nameCount int) (row, int) {
	if len(encoded) < 2 {
		return row{}, 0
	}
	family := traffic.Family(encoded[0] &^ (portsFlag | protocolFlag))
	length := encoded[1]
	idOffset := 2 + (int(length)+7)/8
	isListing := encoded[0] == 0 && length == 0
	isValidLength := isListing || family == traffic.IPv4 && length <= 32 || family == traffic.IPv6 && length <= 128
	if !isValidLength || len(encoded) < idOffset {
		return row{}, 0
	}
	id, idSize := binary.Uvarint(encoded[idOffset:])
	hostBits := encoded[idOffset-1] & (1<<(-length%8) - 1)
	if idSize <= 0 || id > uint64(nameCount) || hostBits != 0 || isListing && id == traffic.None {
		return row{}, 0
	}
	var octets [16]byte
	copy(octets[:], encoded[2:idOffset])
	words := [2]uint64{binary.BigEndian.Uint64(octets[:]), binary.BigEndian.Uint64(octets[8:])}
	decoded := row{Address: traffic.Address{Words: words, Family: family}, length: length, id: uint32(id)}
	size := idOffset + idSize
	if encoded[0]&portsFlag != 0 {
		if len(encoded) < size+portRangeBytes {
			return row{}, 0
		}
		decoded.ports = portRange{binary.BigEndian.Uint16(encoded[size:]), binary.BigEndian.Uint16(encoded[size+2:]), true}
		size += portRangeBytes
	}
	if encoded[0]&protocolFlag != 0 {
		if len(encoded) == size || encoded[size] == 0 {
			return row{}, 0
		}
		decoded.protocol = traffic.EncodeOctet(encoded[size])
		size++
	}
	if decoded.ports.first > decoded.ports.last {
		return row{}, 0
	}
	return decoded, size
}
