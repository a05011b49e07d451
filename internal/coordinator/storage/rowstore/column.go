package rowstore

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// The first byte of an encoded column. docs/internals/formats/sample-rows.md specifies each form.
const (
	formBins = iota
	formDeltas
	formRuns
)

// minMeanRunLength is the mean number of equal neighbors from which a column is stored as runs.
const minMeanRunLength = 3

var errMalformedBlock = errors.New("a block is malformed")

// appendColumn appends the encoding of values, which has from 1 to maxBlockRowCount elements.
func appendColumn(data []byte, values []uint64) []byte {
	runCount := 1
	for index := 1; index < len(values); index++ {
		if values[index] != values[index-1] {
			runCount++
		}
	}
	if runCount == 1 || runCount*minMeanRunLength > len(values) {
		return appendSequence(data, values)
	}
	runValues, runLengths := make([]uint64, 0, runCount), make([]uint64, 0, runCount)
	for index, value := range values {
		if index == 0 || value != values[index-1] {
			runValues, runLengths = append(runValues, value), append(runLengths, 0)
		}
		runLengths[len(runLengths)-1]++
	}
	data = binary.AppendUvarint(append(data, formRuns), uint64(runCount))
	return appendSequence(appendSequence(data, runValues), runLengths)
}

// appendSequence appends the shorter of formBins and formDeltas. It tries the latter only if most values ascend.
func appendSequence(data []byte, values []uint64) []byte {
	start, riseCount, fallCount := len(data), 0, 0
	data = appendBins(append(data, formBins), values)
	for index := 1; index < len(values); index++ {
		if values[index] > values[index-1] {
			riseCount++
		} else if values[index] < values[index-1] {
			fallCount++
		}
	}
	if 2*riseCount <= 3*fallCount {
		return data
	}
	deltas := make([]uint64, len(values)-1)
	for index := range deltas {
		deltas[index] = protowire.EncodeZigZag(int64(values[index+1] - values[index]))
	}
	if other := appendBins(binary.AppendUvarint([]byte{formDeltas}, values[0]), deltas); len(other) < len(data)-start {
		return append(data[:start], other...)
	}
	return data
}

// appendBins appends the bins of values, then the prefix code of each value's bin, and then each value's offset in its bin.
func appendBins(data []byte, values []uint64) []byte {
	sorted := slices.Clone(values)
	slices.Sort(sorted)
	bins := chooseBins(sorted)
	data = append(data, byte(len(bins)))
	var previous uint64
	for _, b := range bins {
		data = binary.AppendUvarint(binary.AppendUvarint(data, b.lowest-previous), uint64(b.width)<<codeLengthBits|uint64(max(b.codeLength, 1)-1))
		previous = b.lowest
	}
	if len(bins) == 1 && bins[0].width == 0 {
		return data
	}
	assignCodes(bins)
	codes, offsets := bitWriter{data: make([]byte, 0, len(values))}, bitWriter{data: make([]byte, 0, 2*len(values))}
	for _, value := range values {
		index := 0
		for step := 1 << bits.Len(uint(len(bins)-1)) >> 1; step > 0; step >>= 1 {
			if next := min(index+step, len(bins)-1); bins[next].lowest <= value {
				index = next
			}
		}
		b := &bins[index]
		codes.writeBits(uint64(b.code), b.codeLength)
		offsets.writeBits(value-b.lowest, b.width)
	}
	return protowire.AppendBytes(protowire.AppendBytes(data, codes.finish()), offsets.finish())
}

// bitWriter writes numbers from their lowest bit, and fills each byte from its lowest bit.
type bitWriter struct {
	data []byte
	// pending has the last pendingCount bits, which are fewer than 64.
	pending      uint64
	pendingCount uint8
}

// writeBits appends value, which is below 2 to the power of width.
func (w *bitWriter) writeBits(value uint64, width uint8) {
	w.pending |= value << w.pendingCount
	if w.pendingCount += width; w.pendingCount >= 64 {
		w.pendingCount -= 64
		w.data, w.pending = binary.LittleEndian.AppendUint64(w.data, w.pending), value>>(width-w.pendingCount)
	}
}

func (w *bitWriter) finish() []byte {
	return binary.LittleEndian.AppendUint64(w.data, w.pending)[:len(w.data)+int(w.pendingCount+7)/8]
}

// minLoadedBitCount is the number of bits that loadBits returns at any position.
const minLoadedBitCount = 57

// loadBits returns the bits of data from position on, with zeros beyond its end.
func loadBits(data []byte, position uint) uint64 {
	if offset := position / 8; offset+8 <= uint(len(data)) {
		return binary.LittleEndian.Uint64(data[offset:]) >> (position % 8)
	}
	var word uint64
	for offset := uint(len(data)); offset > position/8; offset-- {
		word = word<<8 | uint64(data[offset-1])
	}
	return word >> (position % 8)
}

// columnDecoder is the memory in which columns are decoded. Its zero value is ready.
type columnDecoder struct {
	// data is the unread input. It is nil once isMalformed is set.
	data        []byte
	isMalformed bool
	bins        [1 << 8]bin
	// entries is indexed by the next maxCodeLength bits of the codes. It has the bin's index in the high byte, and its codeLength in the low one.
	entries [1 << maxCodeLength]uint16
	runs    [2][maxBlockRowCount]uint64
}

// decodeColumn is the inverse of appendColumn. values has the length of the column.
func (d *columnDecoder) decodeColumn(values []uint64, data []byte) error {
	d.data, d.isMalformed = data, false
	if form := d.readNumber(formRuns); form == formRuns {
		d.readRuns(values)
	} else {
		d.readSequence(values, form)
	}
	if d.isMalformed || len(d.data) > 0 {
		return errMalformedBlock
	}
	return nil
}

func (d *columnDecoder) rejectInput() { d.data, d.isMalformed = nil, true }

// readNumber returns the next uvarint, or 0 if there is none up to highest.
func (d *columnDecoder) readNumber(highest uint64) uint64 {
	number, size := binary.Uvarint(d.data)
	if size <= 0 || number > highest {
		d.rejectInput()
		return 0
	}
	d.data = d.data[size:]
	return number
}

func (d *columnDecoder) readBytes() []byte {
	content, size := protowire.ConsumeBytes(d.data)
	if size < 0 {
		d.rejectInput()
		return nil
	}
	d.data = d.data[size:]
	return content
}

func (d *columnDecoder) readRuns(values []uint64) {
	runCount := d.readNumber(uint64(len(values)))
	runValues, runLengths := d.runs[0][:runCount], d.runs[1][:runCount]
	d.readSequence(runValues, d.readNumber(formDeltas))
	d.readSequence(runLengths, d.readNumber(formDeltas))
	for run, length := range runLengths {
		if length > uint64(len(values)) {
			break
		}
		fillValues(values[:length], runValues[run])
		values = values[length:]
	}
	if len(values) > 0 {
		d.rejectInput()
	}
}

func fillValues(values []uint64, value uint64) {
	const minCopiedCount = 16 // From this length on, copy is faster than the loop.
	for index := range min(len(values), minCopiedCount) {
		values[index] = value
	}
	for filledCount := minCopiedCount; filledCount < len(values); filledCount *= 2 {
		copy(values[filledCount:], values[:filledCount])
	}
}

func (d *columnDecoder) readSequence(values []uint64, form uint64) {
	if form == formBins || len(values) == 0 {
		d.readBins(values)
		return
	}
	value := d.readNumber(1<<64 - 1)
	values[0], values = value, values[1:]
	d.readBins(values)
	for index, delta := range values {
		value += uint64(protowire.DecodeZigZag(delta))
		values[index] = value
	}
}

func (d *columnDecoder) readBins(values []uint64) {
	bins := d.bins[:d.readNumber(maxBinCount)]
	var lowest uint64
	var maxWidth uint8
	for index := range bins {
		lowest += d.readNumber(1<<64 - 1)
		lengths := d.readNumber(65<<codeLengthBits - 1)
		bins[index] = bin{lowest: lowest, width: uint8(lengths >> codeLengthBits), codeLength: uint8(lengths%maxCodeLength) + 1}
		maxWidth = max(maxWidth, bins[index].width)
	}
	if len(bins) == 1 && maxWidth == 0 {
		fillValues(values, lowest)
		return
	}
	codes, offsets := d.readBytes(), d.readBytes()
	var codeBitCount, offsetBitCount uint
	switch {
	case len(bins) == 1 && maxWidth <= minLoadedBitCount:
		offsetBitCount = readOffsets(values, offsets, &bins[0])
	case len(bins) == 1:
		clear(values)
		offsetBitCount = d.addWideOffsets(values, offsets)
	case !d.buildEntries(bins):
		d.rejectInput()
	case maxWidth <= minLoadedBitCount:
		codeBitCount, offsetBitCount = d.readValues(values, codes, offsets)
	default:
		for index := range values {
			entry := d.entries[uint8(loadBits(codes, codeBitCount))]
			values[index], codeBitCount = uint64(entry>>8), codeBitCount+uint(uint8(entry))
		}
		offsetBitCount = d.addWideOffsets(values, offsets)
	}
	if (codeBitCount+7)/8 != uint(len(codes)) || (offsetBitCount+7)/8 != uint(len(offsets)) {
		d.rejectInput()
	}
}

// buildEntries fills d.entries, and reports whether the code lengths of bins are those of a complete prefix code.
func (d *columnDecoder) buildEntries(bins []bin) (isValid bool) {
	if !assignCodes(bins) {
		return false
	}
	for index, b := range bins {
		entry, step := uint16(index)<<8|uint16(b.codeLength), uint(1)<<b.codeLength
		for code := uint(b.code); code < uint(len(d.entries)); code += step {
			d.entries[code] = entry
		}
	}
	return true
}

// readOffsets decodes values that are all in sole, and returns the number of bits that it has read.
func readOffsets(values []uint64, offsets []byte, sole *bin) (position uint) {
	lowest, width, mask := sole.lowest, uint(sole.width), uint64(1)<<sole.width-1
	for index := range values {
		values[index] = lowest + loadBits(offsets, position)&mask
		position += width
	}
	return position
}

// readValues decodes values whose offsets have at most minLoadedBitCount bits, and returns the number of bits that it has read of each input.
func (d *columnDecoder) readValues(values []uint64, codes, offsets []byte) (codePosition, offsetPosition uint) {
	for len(values) > 0 {
		group, word := values[:min(len(values), minLoadedBitCount/maxCodeLength)], loadBits(codes, codePosition)
		for index := range group {
			entry := d.entries[uint8(word)]
			word, codePosition = word>>(entry%64), codePosition+uint(uint8(entry))
			b := &d.bins[entry>>8]
			group[index] = b.lowest + loadBits(offsets, offsetPosition)&(1<<(b.width%64)-1)
			offsetPosition += uint(b.width)
		}
		values = values[len(group):]
	}
	return codePosition, offsetPosition
}

// addWideOffsets replaces each element of values, which is the index of a bin, with the value in that bin. It returns the number of bits that it has read.
func (d *columnDecoder) addWideOffsets(values []uint64, offsets []byte) (position uint) {
	for index, binIndex := range values {
		b := &d.bins[uint8(binIndex)]
		values[index] = b.lowest + (uint64(uint32(loadBits(offsets, position)))|loadBits(offsets, position+32)<<32)&(1<<b.width-1)
		position += uint(b.width)
	}
	return position
}
