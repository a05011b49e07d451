// Package segment stores the large entries of the Raft log in append-only files. The log and the state refer to
// ranges of those files, so a summary is written once. References never leave their member: snapshots
// and backups have the values. See docs/internals/formats/replica.md and journal/segments.md.
package segment

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// ErrCorrupt indicates that the file of a Reference is missing, is too short, or has other bytes.
var ErrCorrupt = errors.New("the segment is corrupt")

// Class selects where the log stores a command. A file holds one class, and is deleted as a whole.
type Class uint8

const (
	// Inline commands are in the log's database.
	Inline Class = iota
	// Transient commands are in files to which only the log refers.
	Transient
	// Retained commands are in files to which the state may refer. One reference retains
	// its whole file, so references of the same age must have about the same lifetime.
	Retained
	classCount
)

// KeyPrefix is the first byte of the keys of the state whose value may be a Reference.
// No other value of such a key may start with referenceMarker.
const KeyPrefix = 's'

const (
	referenceMarker = "\xffref"
	// ReferenceBytes is the length of an encoded Reference.
	ReferenceBytes = len(referenceMarker) + 8 + 3*4
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Reference is a range of a file.
type Reference struct {
	// File is the number of the file, from 1.
	File           uint64
	Offset, Length uint32
	// Checksum is the CRC-32C of the range.
	Checksum uint32
}

func (r Reference) end() int64 { return int64(r.Offset) + int64(r.Length) }

// Append appends the encoding of r to buffer.
func (r Reference) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, referenceMarker...), r.File)
	for _, field := range [...]uint32{r.Offset, r.Length, r.Checksum} {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	return buffer
}

// DecodeReference is the inverse of Reference.Append.
func DecodeReference(value []byte) (_ Reference, isReference bool) {
	if len(value) != ReferenceBytes || string(value[:len(referenceMarker)]) != referenceMarker {
		return Reference{}, false
	}
	fields := value[len(referenceMarker):]
	return Reference{
		File:     binary.BigEndian.Uint64(fields),
		Offset:   binary.BigEndian.Uint32(fields[8:]),
		Length:   binary.BigEndian.Uint32(fields[12:]),
		Checksum: binary.BigEndian.Uint32(fields[16:]),
	}, true
}
