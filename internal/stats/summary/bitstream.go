package summary

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// maxFieldBits is the widest field of a bit stream: one 64-bit load covers it at any bit offset.
const maxFieldBits = 56

// A block is up to blockLength numbers under one adaptive Golomb code. It has a shift,
// each number's bucket in unary, and then each number's offset in its bucket.
// The unary codes are adjacent, so that decoding one does not wait for the one before.
const (
	blockLength = 32
	// shiftBits is the width of a block's shift, and of an escaped number's bit length.
	shiftBits = 6
	// allZeroShift marks a block of zeros, which has nothing else.
	allZeroShift = 1<<shiftBits - 1
	// escapeBucket holds the numbers beyond the other buckets, each sent with its bit length.
	escapeBucket = 10
	maxShift     = maxFieldBits - (escapeBucket - 2)
)

// Bucket b holds the numbers that have the bit length b after the shift: {0}, {1}, {2, 3},
// {4, ..., 7} and so on. The bits below the leading one are sent.
type bucketCode struct {
	leadingOne, mask uint64
	width            uint
}

func buildBucketCode(shift, bucket uint) bucketCode {
	width := shift + max(bucket, 1) - 1
	return bucketCode{min(uint64(bucket), 1) << width, 1<<width - 1, width}
}

// bucketCodes replaces a comparison with 0 that the compiler would turn into an unpredictable branch.
var bucketCodes = func() (codes [maxShift + 1][escapeBucket]bucketCode) {
	for shift := range codes {
		for bucket := range codes[shift] {
			codes[shift][bucket] = buildBucketCode(uint(shift), uint(bucket))
		}
	}
	return codes
}()

// lowMasks has the lowest n bits set at index n.
var lowMasks = func() (masks [64]uint64) {
	for width := range masks {
		masks[width] = 1<<width - 1
	}
	return masks
}()

// field is a value of at most width bits.
type field struct {
	value uint64
	width uint
}

// bitWriter packs fields, least significant bit first.
type bitWriter struct {
	// data has the whole bytes, and pending the fewer than 8 bits that follow them.
	data    []byte
	pending field
}

func (w *bitWriter) write(fields ...field) {
	length := uint(len(w.data))
	pending := w.pending
	data := slices.Grow(w.data, 8*len(fields)+8)
	for _, f := range fields {
		pending = field{pending.value | f.value<<(pending.width%8), pending.width + f.width}
		binary.LittleEndian.PutUint64(data[length:length+8], pending.value)
		length += pending.width / 8
		pending = field{pending.value >> (pending.width & 56), pending.width % 8}
	}
	w.data = data[:length]
	w.pending = pending
}

// finish pads the stream with zero bits to a whole byte, and returns it.
func (w *bitWriter) finish() []byte {
	w.write(field{0, 7})
	return w.data
}

// writeBlock appends 1 to blockLength numbers, each below 2^maxFieldBits.
func (w *bitWriter) writeBlock(numbers []uint64) {
	lengthSum := 0
	for _, number := range numbers {
		lengthSum += bits.Len64(number)
	}
	if lengthSum == 0 {
		w.write(field{allZeroShift, shiftBits})
		return
	}
	// The mean bit length, unlike the mean, is hardly moved by the jump from IPv4 to IPv6.
	shift := uint(min(max(4*lengthSum/len(numbers)-1, 0)/4, maxShift))
	var offsetBuffer [2 * blockLength]field
	offsets := offsetBuffer[:0]
	unary := field{uint64(shift), shiftBits}
	for _, number := range numbers {
		bucket := uint(bits.Len64(number >> (shift % 64)))
		width := shift + bucket - 1
		if bucket >= escapeBucket {
			offsets = append(offsets, field{uint64(bucket), shiftBits})
			bucket = escapeBucket
		} else {
			width = bucketCodes[shift][bucket].width
		}
		offsets = append(offsets, field{number & (1<<(width%64) - 1), width})
		if unary.width+escapeBucket >= maxFieldBits {
			w.write(unary)
			unary = field{}
		}
		unary = field{unary.value | 1<<((unary.width+bucket)%64), unary.width + bucket + 1}
	}
	w.write(unary)
	w.write(offsets...)
}

// windowBytes is a power of two that exceeds the bytes of any blockLength entries.
const windowBytes = 2048

// window is the part of a bit stream that holds the next blocks, followed by bytes of any
// content. Masking offsets into its fixed length spares every read a bounds check.
type window [windowBytes + 8]byte

// load returns at least maxFieldBits bits from offset onward.
func (w *window) load(offset uint) uint64 {
	return binary.LittleEndian.Uint64(w[offset/8%windowBytes:]) >> (offset % 8)
}

// malformedOffset is beyond the end of every stream, and stays so as more is read.
const malformedOffset = 1 << 30

// maxVectorOffset keeps readNumbersVector and readNumbersBMI within the window. Each reads less than 320 bytes.
const maxVectorOffset = 8 * (windowBytes - 320)

// readBlock sets the first length numbers, each below 2^maxFieldBits, from the block at
// offset. It returns the offset after the block, or at least malformedOffset.
func (w *window) readBlock(offset uint, numbers *[blockLength]uint64, length int) uint {
	shift := uint(w.load(offset)) % (1 << shiftBits)
	if offset += shiftBits; shift > maxShift {
		if *numbers = [blockLength]uint64{}; shift != allZeroShift {
			return malformedOffset
		}
		return offset
	}
	if hasVectorDecoder && offset < maxVectorOffset {
		if end := readNumbersVector(w, offset, shift, numbers, length); end != 0 {
			return end
		}
	} else if hasBMIDecoder && offset < maxVectorOffset {
		if end := readNumbersBMI(w, offset, &bucketCodes[shift], numbers, length); end != 0 {
			return end
		}
	}
	return w.readNumbers(offset, shift, numbers, length)
}

// readNumbers is readBlock for what follows the shift.
func (w *window) readNumbers(offset, shift uint, numbers *[blockLength]uint64, length int) uint {
	for i := 0; i < length; {
		word := w.load(offset) % (1 << maxFieldBits)
		if word == 0 {
			return malformedOffset
		}
		end := min(i+bits.OnesCount64(word), length)
		offset += readUnary(word, numbers[i:end])
		i = end
	}
	for rest := numbers[:length]; ; rest = rest[1:] {
		if offset, rest = w.readOffsets(offset, &bucketCodes[shift], rest); len(rest) == 0 {
			return offset
		}
		bucket := uint(w.load(offset)) % (1 << shiftBits)
		if offset += shiftBits; rest[0] > escapeBucket || bucket+shift > maxFieldBits {
			return malformedOffset
		}
		code := buildBucketCode(shift, bucket)
		rest[0] = code.leadingOne | w.load(offset)&code.mask
		offset += code.width
	}
}

// readUnary sets buckets from word, which has at least that many ones, and returns the bits that they take.
// Inlining it or readOffsets would spill their loop variables to the stack.
//
//go:noinline
func readUnary(word uint64, buckets []uint64) uint {
	start := 0
	for i := range buckets {
		position := bits.TrailingZeros64(word | 1<<63)
		buckets[i] = uint64(position - start)
		start = position + 1
		word &= (word - 1)
	}
	return uint(start)
}

// readOffsets replaces buckets by their numbers, up to the first escape. It returns the buckets from there on.
//
//go:noinline
func (w *window) readOffsets(offset uint, codes *[escapeBucket]bucketCode, buckets []uint64) (uint, []uint64) {
	for i, bucket := range buckets {
		if bucket >= escapeBucket {
			return offset, buckets[i:]
		}
		code := &codes[bucket]
		buckets[i] = code.leadingOne | w.load(offset)&code.mask
		offset += code.width
	}
	return offset, nil
}
