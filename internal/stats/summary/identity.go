package summary

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// ReplaceIdentity returns a copy of encoded, a result of Seal or Join, that is of edge and epoch.
// The tables of a count sketch decode only in their own epoch.
func ReplaceIdentity(encoded []byte, edge traffic.EdgeID, epoch traffic.Epoch) ([]byte, error) {
	r := reader{data: encoded}
	identity := readIdentity(&r)
	if r.err != nil || r.version != formatVersion {
		return nil, fmt.Errorf("%w: only a summary of format version %d can get another identity", ErrInvalid, formatVersion)
	}
	identity.Edge, identity.Epoch = edge, epoch
	return append(identity.appendIdentity(make([]byte, 0, len(encoded)+16)), r.data...), nil
}

// ReplaceChecksum changes the instance ID of encoded, a result of Seal or Join, so that its ComputeChecksum is checksum, and returns it.
// A checksum names the samples of an epoch, so a second summary of the same samples takes that of the first.
func ReplaceChecksum(encoded []byte, checksum uint32) []byte {
	r := reader{data: encoded}
	readIdentity(&r)
	tail := encoded[len(encoded)-len(r.data)-4:]
	// A CRC is linear, so the difference is shifted back through its register, to the start of tail.
	difference := ComputeChecksum(encoded) ^ checksum
	for range 8 * len(tail) {
		carry := difference >> 31
		difference = (difference^carry*crc32.Castagnoli)<<1 | carry
	}
	binary.LittleEndian.PutUint32(tail, binary.LittleEndian.Uint32(tail)^difference)
	return encoded
}

// ReplaceRecordIdentity returns a copy of record that stands for encoded, a result of ReplaceIdentity for the record's summary.
func ReplaceRecordIdentity(record, encoded []byte) ([]byte, error) {
	r := reader{data: record}
	new(Member).readRecordPrefix(&r)
	header, err := ParseHeader(encoded)
	if err = cmp.Or(r.err, err); err != nil {
		return nil, err
	}
	replaced, err := ReplaceIdentity(r.data, header.Edge, header.Epoch)
	prefix := ComputeFingerprint(encoded).appendTo(nil)
	return slices.Concat(prefix, record[len(prefix):len(record)-len(r.data)], replaced), err
}
