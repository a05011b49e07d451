package summary

import (
	"slices"
	"testing"
)

// compareBlockReaders reads the same bits with each reader of this processor, and reports whether those in assembly have accepted them.
func compareBlockReaders(t *testing.T, w *window, offset, shift uint, length int) bool {
	var actual, expected [blockLength]uint64
	expectedEnd, isAccepted := w.readNumbers(offset, shift, &expected, length), true
	compareResult := func(end uint) {
		if end != 0 && (end != expectedEnd || !slices.Equal(actual[:length], expected[:length])) {
			t.Fatalf("shift %d at offset %d gives %v up to %d, expected %v up to %d", shift, offset, actual[:length], end, expected[:length], expectedEnd)
		}
		actual, isAccepted = [blockLength]uint64{}, isAccepted && end != 0
	}
	if hasVectorDecoder {
		compareResult(readNumbersVector(w, offset, shift, &actual, length))
	}
	compareResult(readNumbersBMI(w, offset, &bucketCodes[shift], &actual, length))
	return isAccepted
}

func TestVectorReaderMatchesThePortableOne(t *testing.T) {
	if !hasBMIDecoder {
		t.Skip("this processor or build has no decoder in assembly")
	}
	random := newRandom(1)
	var w window
	const roundCount, readCount = 200, 500
	acceptedCount := 0
	for round := range roundCount {
		// The share of ones is a quarter, a half, three quarters, or all.
		for i := range w {
			a, b := byte(random.Uint32()), byte(random.Uint32())
			w[i] = [...]byte{a & b, a, a | b, 0xff}[round%4]
		}
		for range readCount {
			if compareBlockReaders(t, &w, random.UintN(maxVectorOffset), random.UintN(maxShift+1), 1+random.IntN(blockLength)) {
				acceptedCount++
			}
		}
	}
	if acceptedCount < roundCount*readCount*3/4 {
		t.Errorf("the vector reader has accepted %d of %d blocks, expected at least three quarters", acceptedCount, roundCount*readCount)
	}
}

func FuzzVectorReader(f *testing.F) {
	if !hasBMIDecoder {
		f.Skip("this processor or build has no decoder in assembly")
	}
	f.Add(slices.Repeat([]byte{0x55, 0x01, 0xf3}, 100), uint(5), uint(maxShift), uint(blockLength-1))
	f.Fuzz(func(t *testing.T, data []byte, offset, shift, length uint) {
		var w window
		copy(w[:], data)
		compareBlockReaders(t, &w, offset%maxVectorOffset, shift%(maxShift+1), 1+int(length%blockLength))
	})
}
