package summary

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/klauspost/compress/huff0"
)

func appendUvarints(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

func appendFloat32(data []byte, value float64) []byte {
	return binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(value)))
}

func appendSection(data, section []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(section))), section...)
}

// reader consumes byte-aligned fields. It retains its first error, after which
// every read returns the smallest allowed value.
type reader struct {
	data []byte
	err  error
}

func (r *reader) fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
	}
	r.data = nil
}

func (r *reader) readBytes(name string, length int) []byte {
	if length > len(r.data) {
		r.fail("%s needs %d bytes, and %d remain", name, length, len(r.data))
		return nil
	}
	field := r.data[:length:length]
	r.data = r.data[length:]
	return field
}

func (r *reader) readSection(name string, maxLength uint64) []byte {
	return r.readBytes(name, int(r.readUvarint(name, 0, maxLength)))
}

func (r *reader) readUvarint(name string, low, high uint64) uint64 {
	value, length := binary.Uvarint(r.data)
	switch {
	case length <= 0:
		r.fail("%s is truncated or overflows 64 bits", name)
	case value < low || value > high:
		r.fail("%s is %d, outside [%d, %d]", name, value, low, high)
	default:
		r.data = r.data[length:]
		return value
	}
	return low
}

func (r *reader) readFixed64() uint64 {
	var field [8]byte
	copy(field[:], r.readBytes("a 64-bit field", len(field)))
	return binary.LittleEndian.Uint64(field[:])
}

func (r *reader) readFloat32(name string, low, high float64) float64 {
	var field [4]byte
	copy(field[:], r.readBytes(name, len(field)))
	value := float64(math.Float32frombits(binary.LittleEndian.Uint32(field[:])))
	if value >= low && value <= high {
		return value
	}
	r.fail("%s is %g, outside [%g, %g]", name, value, low, high)
	return low
}

// maxFieldBits is the widest field of a bit stream: one 64-bit load covers it at any bit offset.
const maxFieldBits = 56

// bitWriter packs fields, least significant bit first.
type bitWriter struct {
	data         []byte
	pending      uint64
	pendingCount uint
}

// write appends the low width bits of value.
func (w *bitWriter) write(value uint64, width uint) {
	w.pending |= value & (1<<(width&63) - 1) << (w.pendingCount & 63)
	w.pendingCount += width
	w.data = binary.LittleEndian.AppendUint64(w.data, w.pending)[:len(w.data)+int(w.pendingCount/8)]
	w.pending >>= w.pendingCount & 56
	w.pendingCount %= 8
}

// finish pads the stream with zero bits to a whole byte, and returns it.
func (w *bitWriter) finish() []byte {
	w.write(0, 7)
	return w.data
}

// readBits returns the field of width bits at the bit offset of a stream. Offsets past
// the end read the stream's padding of 8 zero bytes; the caller checks its final offset.
func readBits(paddedStream []byte, offset, width uint) uint64 {
	index := min(offset/8, uint(len(paddedStream)-8))
	return binary.LittleEndian.Uint64(paddedStream[index:]) >> (offset % 8) & (1<<(width&63) - 1)
}

// A symbol stream is a sequence of blocks of blockSymbolCount symbols, the last one shorter.
const blockSymbolCount = 1 << 16

// Block modes. Any larger mode is the length of a Huffman-coded block.
const (
	blockRaw = iota
	blockRepeated
)

func appendSymbols(data, symbols []byte, scratch *huff0.Scratch) []byte {
	for block := range slices.Chunk(symbols, blockSymbolCount) {
		scratch.Reuse = huff0.ReusePolicyNone
		compressed, _, err := huff0.Compress1X(block, scratch)
		switch {
		case err == nil:
			data = appendSection(data, compressed)
		case err == huff0.ErrUseRLE: //nolint:errorlint // huff0 does not wrap it.
			data = append(data, blockRepeated, block[0])
		default:
			data = append(append(data, blockRaw), block...)
		}
	}
	return data
}

// readSymbols decodes symbolCount symbols into buffer, which it grows as needed.
func (r *reader) readSymbols(buffer []byte, symbolCount int, scratch *huff0.Scratch) []byte {
	symbols := slices.Grow(buffer[:0], symbolCount)[:symbolCount]
	for block := range slices.Chunk(symbols, blockSymbolCount) {
		switch mode := int(r.readUvarint("block mode", 0, blockSymbolCount)); mode {
		case blockRaw:
			copy(block, r.readBytes("raw block", len(block)))
		case blockRepeated:
			symbol := byte(r.readUvarint("repeated symbol", 0, math.MaxInt8))
			for i := range block {
				block[i] = symbol
			}
		default:
			if err := decompressBlock(block, r.readBytes("Huffman block", mode), scratch); err != nil {
				r.fail("Huffman block: %v", err)
			}
		}
	}
	return symbols
}

func decompressBlock(block, compressed []byte, scratch *huff0.Scratch) error {
	_, remainder, err := huff0.ReadTable(compressed, scratch)
	if err != nil {
		return err
	}
	symbols, err := scratch.Decoder().Decompress1X(block[:0:len(block)], remainder)
	if err == nil && len(symbols) != len(block) {
		return fmt.Errorf("decoded %d symbols, expected %d", len(symbols), len(block))
	}
	return err
}
