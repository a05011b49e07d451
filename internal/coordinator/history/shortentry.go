package history

import (
	"encoding/binary"
	"math"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
)

// A rounded key's estimates are far less precise than their ordinary encoding. In the short form, each is a
// small float, and its variance a smaller one relative to its square. docs/internals/formats/history.md specifies it.
const (
	// isShortFlag is set in the byte of an entry's threshold.
	isShortFlag     = 0x80
	shortEntryBytes = 5

	// A value has 6 bits of exponent, from minValueExponent on, and valueMantissaBits.
	valueMantissaBits, valueBitCount, minValueExponent = 6, 12, -4
	// A relative variance has 4 bits of exponent, from minRatioExponent on, and ratioMantissaBits. The least is a deviation
	// of 6%, beside which that of the value's encoding, at most 0.8%, is negligible.
	ratioMantissaBits, ratioBitCount, minRatioExponent = 4, 8, -8
	shortEstimateBitCount                              = valueBitCount + ratioBitCount
)

// encodeShortEstimate rounds the value at random without bias, adds the variance of that, and rounds the variance up.
// It reports whether the estimate is within the range of the form.
func encodeShortEstimate(estimate interval.Estimate, randomBits uint32) (code uint64, fits bool) {
	const valueShift, ratioShift = mantissaBitCount - valueMantissaBits, mantissaBitCount - ratioMantissaBits
	valueCode := (math.Float64bits(estimate.Value) + uint64(randomBits)<<(valueShift-32)) >> valueShift
	value := math.Float64frombits(valueCode << valueShift)
	ratio := estimate.Variance/(value*value) + 1.0/(1<<(2*valueMantissaBits+2))
	ratioCode := (math.Float64bits(ratio) + 1<<ratioShift - 1) >> ratioShift
	// A code below the range wraps around.
	valueCode -= (exponentBias + minValueExponent) << valueMantissaBits
	ratioCode -= (exponentBias + minRatioExponent) << ratioMantissaBits
	return valueCode | ratioCode<<valueBitCount, valueCode>>valueBitCount|ratioCode>>ratioBitCount == 0
}

// decodeShortEstimate reads the lowest bits of code.
func decodeShortEstimate(code uint64) interval.Estimate {
	value := math.Float64frombits((code%(1<<valueBitCount) + (exponentBias+minValueExponent)<<valueMantissaBits) << (mantissaBitCount - valueMantissaBits))
	ratio := math.Float64frombits((code>>valueBitCount%(1<<ratioBitCount) + (exponentBias+minRatioExponent)<<ratioMantissaBits) << (mantissaBitCount - ratioMantissaBits))
	return interval.Estimate{Value: value, Variance: ratio * value * value}
}

// putShortCounts writes shortEntryBytes at offset, and reports whether they hold counts. It also overwrites the next three bytes.
func (b *blockBuffer) putShortCounts(offset int, counts *summary.Counts, randomBits uint64) (fits bool) {
	packets, packetsFit := encodeShortEstimate(counts.Packets, uint32(randomBits))
	bytes, bytesFit := encodeShortEstimate(counts.Bytes, uint32(randomBits>>32))
	binary.LittleEndian.PutUint64(b[offset:], packets|bytes<<shortEstimateBitCount)
	return packetsFit && bytesFit
}

// decodeShortCounts reads the first shortEntryBytes of data.
func decodeShortCounts(data []byte) summary.Counts {
	code := uint64(binary.LittleEndian.Uint32(data)) | uint64(data[4])<<32
	return summary.Counts{Packets: decodeShortEstimate(code), Bytes: decodeShortEstimate(code >> shortEstimateBitCount)}
}
