package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// docs/internals/formats/history.md specifies a block.
const (
	blockEntryCount = 256
	// maxEntryBytes has a key, a group, a threshold and two estimates. putUvarint needs no more.
	maxEntryBytes = 4*binary.MaxVarintLen64 + 1 + 2*varianceBytes
	varianceBytes = 2
	// valueScale is the denominator of a stored estimate. It is a power of two, so exact counts stay exact.
	valueScale = 16

	isRoundedFlag  = 1
	isNewGroupFlag = 2
	flagBitCount   = 2

	maxHalvingCount = 63

	// The layout of a float64.
	mantissaBitCount, exponentBias = 52, 1023
	// continuationBits has the highest bit of each byte of a uvarint.
	continuationBits = 0x8080808080808080
)

var errCorruptBlock = errors.New("corrupt history block")

// appendBlockKey appends the form of key that sorts as traffic.Key.Compare does.
func appendBlockKey(prefix []byte, key traffic.Key) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(prefix, key.Group), key.Value)
}

type blockBuffer [len(packedBlockPrefix) + blockEntryCount*maxEntryBytes]byte

// encodeBlock encodes the entries from index first up to end, at most blockEntryCount, in buffer.
func (t *table) encodeBlock(buffer *blockBuffer, first, end int, random randomSequence, selected packing) []byte {
	if selected != packNone {
		return t.encodePackedBlock(buffer, first, end, random, selected)
	}
	var previous traffic.Key
	offset := 0
	for index := first; index < end; index++ {
		entry := &t.entries[index]
		applied := t.getKeyThreshold(index)
		isRounded := convertToBit(applied.packets > 0)
		flags := uint64(isRounded * isRoundedFlag)
		if entry.Key.Group == previous.Group {
			offset = buffer.putUvarint(offset, (entry.Key.Value-previous.Value)<<flagBitCount|flags)
		} else {
			offset = buffer.putUvarint(offset, entry.Key.Value<<flagBitCount|flags|isNewGroupFlag)
			offset = buffer.putUvarint(offset, uint64(entry.Key.Group-previous.Group))
		}
		previous, buffer[offset] = entry.Key, t.countHalvings(applied)
		offset = buffer.putLongCounts(offset+isRounded, &entry.Counts, random.drawBits(index))
	}
	return buffer[:offset]
}

// countHalvings returns how often the table's threshold can be halved, and stay an upper bound of applied.
func (t *table) countHalvings(applied threshold) byte {
	ratioBits := min(math.Float64bits(t.threshold.packets/applied.packets), math.Float64bits(t.threshold.bytes/applied.bytes))
	return byte(min(ratioBits>>mantissaBitCount-exponentBias, maxHalvingCount))
}

// halve is the inverse of countHalvings. It returns 0 unless isRounded is 1.
func (t threshold) halve(halvingCount, isRounded uint64) threshold {
	scale := math.Float64frombits((exponentBias - halvingCount) << mantissaBitCount & -isRounded)
	return threshold{t.packets * scale, t.bytes * scale}
}

// putLongCounts returns the offset after counts.
func (b *blockBuffer) putLongCounts(offset int, counts *summary.Counts, randomBits uint64) int {
	offset = b.putUvarint(offset, scaleValue(counts.Packets.Value, uint32(randomBits)))
	offset = b.putVariance(offset, counts.Packets.Variance)
	offset = b.putUvarint(offset, scaleValue(counts.Bytes.Value, uint32(randomBits>>32)))
	return b.putVariance(offset, counts.Bytes.Variance)
}

// readLongCounts is the inverse of putLongCounts. If block ends within them, next exceeds its length.
func readLongCounts(counts *summary.Counts, block []byte, offset int) (next int) {
	packets, packetsEnd := readUvarint(block, offset)
	bytes, bytesEnd := readUvarint(block, packetsEnd+varianceBytes)
	if next = bytesEnd + varianceBytes; next <= len(block) {
		counts.Packets, counts.Bytes = decodeEstimate(packets, block[packetsEnd:]), decodeEstimate(bytes, block[bytesEnd:])
	}
	return next
}

// scaleValue returns value times valueScale, rounded at random without bias.
func scaleValue(value float64, randomBits uint32) uint64 {
	scaled := value * valueScale
	whole := uint64(scaled)
	return whole + uint64(convertToBit(float64(randomBits)/(1<<32) < scaled-float64(whole)))
}

// putVariance rounds variance up, and returns the offset after it.
func (b *blockBuffer) putVariance(offset int, variance float64) int {
	if variance > 1e38 {
		variance = 1e38
	}
	binary.LittleEndian.PutUint16(b[offset:], uint16((math.Float32bits(float32(variance))+0xffff)>>16))
	return offset + varianceBytes
}

// putUvarint is binary.PutUvarint without a branch on the length. It returns the offset after number.
func (b *blockBuffer) putUvarint(offset int, number uint64) int {
	if number >= 1<<56 {
		return offset + binary.PutUvarint(b[offset:], number)
	}
	lastByte := uint(bits.Len64(number|1)) * 9 / 64 // (length - 1) / 7, for lengths up to 56
	// Each step halves the groups of bits, from 28 down to 7 in each byte.
	number = number&0xfffffff | number&0xfffffff0000000<<4
	number = number&0x3fff00003fff | number&0xfffc0000fffc000<<2
	number = number&0x7f007f007f007f | number&0x3f803f803f803f80<<1
	binary.LittleEndian.PutUint64(b[offset:], number|continuationBits&(1<<(lastByte*8%64)-1))
	return offset + int(lastByte) + 1
}

// readUvarint is the inverse of putUvarint. If data has no uvarint at offset, next exceeds its length.
func readUvarint(data []byte, offset int) (number uint64, next int) {
	if offset+8 <= len(data) {
		word := binary.LittleEndian.Uint64(data[offset:])
		if stops := ^word & continuationBits; stops != 0 {
			word &= stops ^ (stops - 1)
			word = word&0x7f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x3fff00003fff | word&0x3fff00003fff0000>>2
			return word&0xfffffff | word&0xfffffff00000000>>4, offset + bits.TrailingZeros64(stops)>>3 + 1
		}
	}
	if number, size := binary.Uvarint(data[min(offset, len(data)):]); size > 0 {
		return number, offset + size
	}
	return 0, len(data) + 1
}

// decodeEstimate takes the stored value, and the data that starts with its variance.
func decodeEstimate(scaled uint64, data []byte) interval.Estimate {
	variance := math.Float32frombits(uint32(binary.LittleEndian.Uint16(data)) << 16)
	return interval.Estimate{Value: float64(scaled) / valueScale, Variance: float64(variance)}
}

// decodeBlock writes the entries of block to items, and returns their number. It stops after the first key that is at least last.
func decodeBlock(items []item, block []byte, tableThreshold threshold, last traffic.Key) (count int, err error) {
	if bytes.HasPrefix(block, packedBlockPrefix[:]) {
		return decodePackedBlock(items, block, tableThreshold, last)
	}
	var key traffic.Key
	for offset := 0; offset < len(block); {
		var field, groupStep uint64
		if field, offset = readUvarint(block, offset); field&isNewGroupFlag != 0 {
			groupStep, offset = readUvarint(block, offset)
			key = traffic.Key{Group: key.Group + uint32(groupStep)}
		}
		key.Value += field >> flagBitCount
		isRounded := field & isRoundedFlag
		if offset >= len(block) || count == len(items) || uint64(block[offset])&-isRounded > maxHalvingCount {
			return 0, errCorruptBlock
		}
		decoded := &items[count]
		decoded.Key, decoded.threshold = key, tableThreshold.halve(uint64(block[offset]), isRounded)
		if count, offset = count+1, readLongCounts(&decoded.Counts, block, offset+int(isRounded)); offset > len(block) {
			return 0, errCorruptBlock
		}
		if key.Value >= last.Value && key.Group >= last.Group {
			break
		}
	}
	return count, nil
}
