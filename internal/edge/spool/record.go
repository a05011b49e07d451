package spool

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// docs/internals/formats/spool.md specifies these bytes.
const (
	fileMagic      = "SKMSPOOL"
	formatVersion  = 1
	fileHeaderSize = len(fileMagic) + 1 + 4
	headerSize     = 1 + 8 + 4 + 4 + 4
	receiptSize    = 4 + 4 + 8 + 8 + 4 + 4
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func encodeFileHeader(version byte) []byte {
	header := append([]byte(fileMagic), version)
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, checksumTable))
}

// recordKind is stored on disk, so its values never change.
type recordKind byte

const (
	// kindSummary stores a sealed summary that awaits an acknowledgement.
	kindSummary recordKind = iota + 1
	// kindResolved states that an epoch was sealed and needs no further send.
	kindResolved
	// kindUnsealed states that an epoch may be sealed again.
	kindUnsealed
	// kindHeld stores a payload from which the summary to send has yet to be chosen.
	kindHeld
	// kindReceipt stores the Receipt of a retained summary. A record of kindResolved follows it,
	// which hides it from release 94e35a2e.
	kindReceipt
	// kindIndex lists the summaries of a segment.
	kindIndex
)

// recordHeader precedes each payload. size, in bytes, and checksum are those of the payload. The
// header has its own checksum, so that a damaged size is never used.
type recordHeader struct {
	kind     recordKind
	epoch    traffic.Epoch
	size     int64
	checksum uint32
}

func encodeRecord(kind recordKind, epoch traffic.Epoch, payload []byte) []byte {
	record := append(make([]byte, 0, headerSize+len(payload)), byte(kind))
	record = binary.LittleEndian.AppendUint64(record, uint64(epoch))
	record = binary.LittleEndian.AppendUint32(record, uint32(len(payload)))
	record = binary.LittleEndian.AppendUint32(record, crc32.Checksum(payload, checksumTable))
	record = binary.LittleEndian.AppendUint32(record, crc32.Checksum(record, checksumTable))
	return append(record, payload...)
}

func appendReceipt(data []byte, receipt Receipt) []byte {
	data = binary.LittleEndian.AppendUint32(data, uint32(receipt.Sender.Edge))
	data = binary.LittleEndian.AppendUint32(data, receipt.Shard)
	data = binary.LittleEndian.AppendUint64(data, receipt.Generation)
	data = binary.LittleEndian.AppendUint64(data, uint64(receipt.Epoch))
	data = binary.LittleEndian.AppendUint32(data, receipt.Sender.TokenChecksum)
	return binary.LittleEndian.AppendUint32(data, receipt.Sender.AuthorityChecksum)
}

// decodeReceipt parses the first receiptSize bytes of data.
func decodeReceipt(data []byte) Receipt {
	return Receipt{
		Sender: Sender{
			Edge:              traffic.EdgeID(binary.LittleEndian.Uint32(data)),
			TokenChecksum:     binary.LittleEndian.Uint32(data[24:]),
			AuthorityChecksum: binary.LittleEndian.Uint32(data[28:]),
		},
		Shard:      binary.LittleEndian.Uint32(data[4:]),
		Generation: binary.LittleEndian.Uint64(data[8:]),
		Epoch:      traffic.Epoch(binary.LittleEndian.Uint64(data[16:])),
	}
}

// decodeHeader parses the first headerSize bytes of data, and reports whether they are intact.
func decodeHeader(data []byte) (recordHeader, bool) {
	header := recordHeader{
		kind:     recordKind(data[0]),
		epoch:    traffic.Epoch(binary.LittleEndian.Uint64(data[1:])),
		size:     int64(binary.LittleEndian.Uint32(data[9:])),
		checksum: binary.LittleEndian.Uint32(data[13:]),
	}
	return header, binary.LittleEndian.Uint32(data[17:]) == crc32.Checksum(data[:17], checksumTable)
}
