package history

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A sampled estimate is far less precise than its long form. Packed counts have only the bits that the deviation
// justifies: 4 bytes from a deviation of 25%, and one more for each sixteenth of that.
// docs/internals/formats/history.md specifies them, and journal/history-packed-counts.md has the figures.

// packing selects the entries of a table that have packed counts, as far as those can hold them.
type packing uint8

const (
	// packNone writes the blocks of releases up to 94e35a2e, which can read no other.
	packNone packing = iota
	// packRounded leaves a key that was never rounded as a live answer has it.
	packRounded
	// packAll spares only the watched keys.
	packAll
)

// A packed block starts with a change of the group by 0, which no other block has.
var packedBlockPrefix = [2]byte{isNewGroupFlag, 0}

// The lowest two bits of a key in a packed block are its kind. Kind 0 has long counts, and kind 1 packed ones, of a key that was
// never rounded. Kind 2 has packed counts and the table's threshold. thresholdKind has a byte that states its own, and isPackedFlag.
const (
	thresholdKind      = 3
	isPackedGroupFlag  = 4
	packedFlagBitCount = 3
	isPackedFlag       = 0x80
)

const (
	// A *ratio* is a variance over its squared estimate. Its code has ratioMantissaBits, and an exponent from minRatioExponent on.
	ratioMantissaBits, ratioBitCount, minRatioExponent = 4, 9, -28
	ratioShift                                         = mantissaBitCount - ratioMantissaBits
	ratioCodeBias                                      = (exponentBias + minRatioExponent) << ratioMantissaBits
	// The highest two bits of the packets' ratio are the class, which sets the bits of both mantissas.
	classShift, maxClass = 7, 3
	// The bytes' ratio is stored as the packets' plus a number from minRatioStep on.
	ratioStepBitCount, minRatioStep = 7, -32
	// The packets' exponent is stored from minValueExponent on, and the bytes' from the packets' on.
	exponentBitCount, exponentStepBitCount, minValueExponent = 6, 4, -4
	fixedBitCount                                            = ratioBitCount + ratioStepBitCount + exponentBitCount + exponentStepBitCount
	// maxRatioGrowth bounds the factor by which packing raises a ratio in any class but maxClass.
	maxRatioGrowth = 1.2
)

// countMantissaBits returns the bits that make a step of the value at most half of its deviation.
func countMantissaBits(class uint64) uint64 { return 15 - 4*class }

func countPackedBytes(class uint64) int { return int(7 - class) }

// encodeRatio rounds up.
func encodeRatio(ratio float64) uint64 {
	return (math.Float64bits(ratio)+1<<ratioShift-1)>>ratioShift - ratioCodeBias
}

// roundEstimate rounds the value at random, without bias, to a float64 whose lowest shift bits are 0. It returns the others, and the
// code of a ratio that includes the variance of that rounding.
func roundEstimate(estimate interval.Estimate, shift uint64, randomBits uint32) (valueCode, ratioCode uint64) {
	shift %= 64
	valueBits := math.Float64bits(estimate.Value)
	low := valueBits >> shift
	variance := estimate.Variance + (estimate.Value-math.Float64frombits(low<<shift))*(math.Float64frombits((low+1)<<shift)-estimate.Value)
	valueCode = (valueBits + uint64(randomBits)<<((shift-32)%64)) >> shift
	value := math.Float64frombits(valueCode << shift)
	return valueCode, encodeRatio(variance / (value * value))
}

// packCounts returns the packed form of counts and its length, which is 0 if it cannot hold them. The length does not
// depend on randomBits, since that would bias the estimates.
func packCounts(counts *summary.Counts, randomBits uint64) (code uint64, byteCount int) {
	packets, bytes := counts.Packets.Value, counts.Bytes.Value
	ratio, byteRatio := counts.Packets.Variance/(packets*packets), counts.Bytes.Variance/(bytes*bytes)
	// Each limit leaves room for what rounding adds. A NaN fails its comparison.
	if !(packets >= 0x1p-4 && packets < 0x1p58 && bytes >= 2*packets && bytes <= 0x1p14*packets &&
		ratio >= 0x1p-27 && ratio <= 8 && byteRatio >= ratio/2 && byteRatio <= 24*ratio) {
		return 0, 0
	}
	class := min(encodeRatio(ratio*maxRatioGrowth)>>classShift, maxClass)
	bitCount := countMantissaBits(class) % 64
	packetCode, ratioCode := roundEstimate(counts.Packets, mantissaBitCount-bitCount, uint32(randomBits))
	byteCode, byteRatioCode := roundEstimate(counts.Bytes, mantissaBitCount-bitCount, uint32(randomBits>>32))
	ratioCode = max(ratioCode, class<<classShift)
	ratioStep := uint64(max(int64(byteRatioCode-ratioCode)-minRatioStep, 0))
	exponent, mantissaMask := packetCode>>bitCount, uint64(1)<<bitCount-1
	code = packetCode&mantissaMask | byteCode&mantissaMask<<bitCount
	code = code<<exponentStepBitCount | (byteCode>>bitCount - exponent)
	code = code<<exponentBitCount | (exponent - (exponentBias + minValueExponent))
	return (code<<ratioStepBitCount|ratioStep)<<ratioBitCount | ratioCode, countPackedBytes(class)
}

// unpackCounts sets counts from the lowest bytes of code, and returns their number.
func unpackCounts(counts *summary.Counts, code uint64) (byteCount int) {
	ratioCode := code % (1 << ratioBitCount)
	class := ratioCode >> classShift
	bitCount := countMantissaBits(class) % 64
	ratioCode += ratioCodeBias
	byteRatioCode := uint64(int64(ratioCode+code>>ratioBitCount%(1<<ratioStepBitCount)) + minRatioStep)
	exponent := code>>(ratioBitCount+ratioStepBitCount)%(1<<exponentBitCount) + (exponentBias + minValueExponent)
	byteExponent := exponent + code>>(fixedBitCount-exponentStepBitCount)%(1<<exponentStepBitCount)
	mantissas, mantissaMask, shift := code>>fixedBitCount, uint64(1)<<bitCount-1, (mantissaBitCount-bitCount)%64
	packets := math.Float64frombits(exponent<<mantissaBitCount | mantissas&mantissaMask<<shift)
	bytes := math.Float64frombits(byteExponent<<mantissaBitCount | mantissas>>bitCount&mantissaMask<<shift)
	counts.Packets = interval.Estimate{Value: packets, Variance: math.Float64frombits(ratioCode<<ratioShift) * packets * packets}
	counts.Bytes = interval.Estimate{Value: bytes, Variance: math.Float64frombits(byteRatioCode<<ratioShift) * bytes * bytes}
	return countPackedBytes(class)
}

// encodePackedBlock is encodeBlock for any other packing than packNone.
func (t *table) encodePackedBlock(buffer *blockBuffer, first, end int, random randomSequence, selected packing) []byte {
	var previous traffic.Key
	offset := copy(buffer[:], packedBlockPrefix[:])
	for index := first; index < end; index++ {
		entry, applied, randomBits := &t.entries[index], t.getKeyThreshold(index), random.drawBits(index)
		isRounded := convertToBit(applied.packets > 0)
		var code uint64
		var byteCount int
		if selected == packAll && !t.isWatched(entry.Key) || isRounded == 1 {
			code, byteCount = packCounts(&entry.Counts, randomBits)
		}
		isPacked, halvingCount := convertToBit(byteCount > 0), t.countHalvings(applied)
		hasThreshold := isRounded &^ (isPacked & convertToBit(halvingCount == 0))
		kind := uint64((isPacked + isRounded) | thresholdKind*hasThreshold)
		if entry.Key.Group == previous.Group {
			offset = buffer.putUvarint(offset, (entry.Key.Value-previous.Value)<<packedFlagBitCount|kind)
		} else {
			offset = buffer.putUvarint(offset, entry.Key.Value<<packedFlagBitCount|kind|isPackedGroupFlag)
			offset = buffer.putUvarint(offset, uint64(entry.Key.Group-previous.Group))
		}
		previous, buffer[offset] = entry.Key, halvingCount|byte(isPacked*isPackedFlag)
		if offset += hasThreshold; isPacked == 1 {
			binary.LittleEndian.PutUint64(buffer[offset:], code)
			offset += byteCount
		} else {
			offset = buffer.putLongCounts(offset, &entry.Counts, randomBits)
		}
	}
	return buffer[:offset]
}

func (t *table) isWatched(key traffic.Key) bool {
	if len(t.watchedKeys) == 0 {
		return false
	}
	_, isFound := slices.BinarySearchFunc(t.watchedKeys, key, traffic.Key.Compare)
	return isFound
}

// decodePackedBlock is decodeBlock for a block that starts with packedBlockPrefix.
func decodePackedBlock(items []item, block []byte, tableThreshold threshold, last traffic.Key) (count int, err error) {
	var key traffic.Key
	for offset := len(packedBlockPrefix); offset < len(block); {
		// A rounded table has no long runs of one kind. Before the group of last, a value does not show where to stop.
		if tableThreshold.packets == 0 && key.Group >= last.Group {
			if count, offset = decodeUnroundedRun(items, count, block, offset, last.Value); count > 0 {
				key = items[count-1].Key
			}
			if offset == len(block) {
				break
			}
		}
		var field, groupStep uint64
		if field, offset = readUvarint(block, offset); field&isPackedGroupFlag != 0 {
			groupStep, offset = readUvarint(block, offset)
			key = traffic.Key{Group: key.Group + uint32(groupStep)}
		}
		key.Value += field >> packedFlagBitCount
		if offset >= len(block) || count == len(items) {
			return 0, errCorruptBlock
		}
		word := readWord(block, offset)
		isRounded, hasThreshold := field>>1&1, field>>1&field&1
		thresholdByte := word & 0xff & -hasThreshold
		decoded := &items[count]
		decoded.Key, decoded.threshold = key, tableThreshold.halve(thresholdByte&maxHalvingCount, isRounded)
		if offset += int(hasThreshold); (field^field>>1)&1|thresholdByte&isPackedFlag != 0 {
			offset += unpackCounts(&decoded.Counts, word>>(8*hasThreshold))
		} else {
			offset = readLongCounts(&decoded.Counts, block, offset)
		}
		if count++; offset > len(block) {
			return 0, errCorruptBlock
		}
		if key.Value >= last.Value && key.Group >= last.Group {
			break
		}
	}
	return count, nil
}

// decodeUnroundedRun decodes entries of kind 1 whose key takes one byte, as nearly all of a large table of customers do. It
// starts at offset, after the first count of items, and stops before a key of at least endValue. It returns the next count and offset.
func decodeUnroundedRun(items []item, count int, block []byte, offset int, endValue uint64) (nextCount, nextOffset int) {
	const formMask, unroundedForm = 0x80 | (1<<packedFlagBitCount - 1), 1
	if count == 0 {
		return count, offset
	}
	for key := items[count-1].Key; count < len(items) && offset+8 <= len(block); count++ {
		word := binary.LittleEndian.Uint64(block[offset:])
		if key.Value += word & 0xff >> packedFlagBitCount; word&formMask != unroundedForm || key.Value >= endValue {
			break
		}
		decoded := &items[count]
		decoded.Key, decoded.threshold = key, threshold{}
		unpackCounts(&decoded.Counts, word>>8)
		// The next entry need not wait for the result of that call.
		offset += 1 + countPackedBytes(word>>(8+classShift)&maxClass)
	}
	return count, offset
}

// readWord returns the 8 bytes of data from offset on, with zeros for those past its end.
func readWord(data []byte, offset int) uint64 {
	if offset+8 <= len(data) {
		return binary.LittleEndian.Uint64(data[offset:])
	}
	var padded [8]byte
	copy(padded[:], data[offset:])
	return binary.LittleEndian.Uint64(padded[:])
}
