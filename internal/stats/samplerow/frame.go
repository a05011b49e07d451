package samplerow

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/flate"
	"google.golang.org/protobuf/encoding/protowire"
)

// Frame is a table of integers, as columns of equal length.
type Frame [][]uint64

// Len returns the number of elements in each column.
func (f Frame) Len() int { return len(f[0]) }

// AppendElement appends the element of source at index. source has the same columns.
func (f Frame) AppendElement(source Frame, index int) {
	for column := range f {
		f[column] = append(f[column], source[column][index])
	}
}

// AppendFrame appends every element of source, which has the same columns.
func (f Frame) AppendFrame(source Frame) {
	for column := range f {
		f[column] = append(f[column], source[column]...)
	}
}

// SelectElements returns a new frame with the elements at indexes.
func (f Frame) SelectElements(indexes []int32) Frame {
	selected := make(Frame, len(f))
	for column, values := range f {
		selected[column] = make([]uint64, len(indexes))
		for position, index := range indexes {
			selected[column][position] = values[index]
		}
	}
	return selected
}

// PermuteElements moves the element at indexes[i] to index i. indexes has each index of f once.
func (f Frame) PermuteElements(indexes []int32) {
	permuted := make([]uint64, len(indexes))
	for column, values := range f {
		for position, index := range indexes {
			permuted[position] = values[index]
		}
		f[column], permuted = permuted, values
	}
}

// SliceElements returns the elements from first up to end, which share their memory with f.
func (f Frame) SliceElements(first, end int) Frame {
	sliced := make(Frame, len(f))
	for column, values := range f {
		sliced[column] = values[first:end:end]
	}
	return sliced
}

// Layout has the stored ID of each column of a kind of Frame. A decoder skips an ID that its
// Layout lacks, and reads zeros for one that the data lacks, so a release can add columns.
type Layout []uint64

// NewFrame returns an empty frame.
func (l Layout) NewFrame() Frame { return make(Frame, len(l)) }

// ReserveFrame returns an empty frame with room for length elements, in one allocation.
func (l Layout) ReserveFrame(length int) Frame {
	frame, values := l.NewFrame(), make([]uint64, length*len(l))
	for column := range frame {
		frame[column], values = values[:0:length], values[length:]
	}
	return frame
}

// The low bits of a column's tag. The rest is its ID.
const (
	flagConstant = 1 << iota
	flagDelta
	flagDeflated
	flagBits = iota
)

// minDeflatedBytes is the size from which a column can repay a Huffman table.
const minDeflatedBytes = 96

var (
	errMalformedFrame = errors.New("the frame is malformed")

	compressors = sync.Pool{New: func() any {
		writer, _ := flate.NewWriter(nil, flate.DefaultCompression) // The level is valid.
		return writer
	}}
	// spareCompressor outlasts garbage collections. An edge compresses once a minute, and a new writer takes 1 MB.
	spareCompressor atomic.Pointer[flate.Writer]
	decompressors   = sync.Pool{New: func() any { return &decompressor{reader: flate.NewReader(nil)} }}
)

// decompressor retains its memory from one column to the next.
type decompressor struct {
	source   bytes.Reader
	reader   io.Reader
	inflated bytes.Buffer
}

// inflatePayload returns the first maxBytes of what payload holds. They are valid until the next call.
func (d *decompressor) inflatePayload(payload []byte, maxBytes int64) ([]byte, error) {
	d.source.Reset(payload)
	defer d.source.Reset(nil)
	d.inflated.Reset()
	if err := d.reader.(flate.Resetter).Reset(&d.source, nil); err != nil {
		return nil, err
	}
	_, err := d.inflated.ReadFrom(io.LimitReader(d.reader, maxBytes))
	return d.inflated.Bytes(), err
}

// Encode returns frame in the format of docs/internals/formats/sample-rows.md.
func (l Layout) Encode(frame Frame) []byte { return l.encodeWith(frame, deflateIfShorter) }

// EncodeQuickly is Encode without compression.
func (l Layout) EncodeQuickly(frame Frame) []byte {
	return l.encodeWith(frame, func(payload []byte) ([]byte, uint64) { return payload, 0 })
}

func (l Layout) encodeWith(frame Frame, compress func([]byte) (_ []byte, flags uint64)) []byte {
	data := binary.AppendUvarint(nil, uint64(frame.Len()))
	offsets, deltas := make([]byte, 0, 4*frame.Len()), make([]byte, 0, 4*frame.Len())
	for column, values := range frame {
		if len(values) == 0 {
			break
		}
		tag, base := l[column]<<flagBits, slices.Min(values)
		if slices.Max(values) == base {
			if base != 0 {
				data = binary.AppendUvarint(binary.AppendUvarint(data, tag|flagConstant), base)
			}
			continue
		}
		offsets, deltas = offsets[:0], deltas[:0]
		previous := base
		for _, value := range values {
			offsets, deltas = binary.AppendUvarint(offsets, value-base), binary.AppendVarint(deltas, int64(value-previous))
			previous = value
		}
		// The deltas of a column that is not sorted are longer, and hardly ever compress better.
		payload, flags := compress(offsets)
		if len(deltas) <= len(offsets) {
			if other, otherFlags := compress(deltas); len(other) < len(payload) {
				payload, flags = other, otherFlags|flagDelta
			}
		}
		data = protowire.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(data, tag|flags), base), payload)
	}
	return data
}

func deflateIfShorter(payload []byte) (_ []byte, flags uint64) {
	if len(payload) < minDeflatedBytes {
		return payload, 0
	}
	var deflated bytes.Buffer
	writer := spareCompressor.Swap(nil)
	if writer == nil {
		writer = compressors.Get().(*flate.Writer)
	}
	defer func() {
		if !spareCompressor.CompareAndSwap(nil, writer) {
			compressors.Put(writer)
		}
	}()
	writer.Reset(&deflated)
	_, _ = writer.Write(payload) // A bytes.Buffer never fails.
	_ = writer.Close()
	if deflated.Len() >= len(payload) {
		return payload, 0
	}
	return deflated.Bytes(), flagDeflated
}

// CountElements returns the length of an encoded frame, or an error if that exceeds maxLength.
func CountElements(data []byte, maxLength int) (int, error) {
	length, size := binary.Uvarint(data)
	if size <= 0 {
		return 0, errMalformedFrame
	}
	if length > uint64(maxLength) {
		return 0, fmt.Errorf("the frame has %d elements, more than %d", length, maxLength)
	}
	return int(length), nil
}

// Decode is the inverse of Encode. It refuses a frame of more than maxLength elements.
func (l Layout) Decode(data []byte, maxLength int) (Frame, error) {
	return l.decodeInto(new([]uint64), data, maxLength)
}

// decodeInto is Decode with the memory of buffer, which it grows as needed.
func (l Layout) decodeInto(buffer *[]uint64, data []byte, maxLength int) (Frame, error) {
	length, err := CountElements(data, maxLength)
	if err != nil {
		return nil, err
	}
	*buffer = append((*buffer)[:0], make([]uint64, length*len(l))...)
	frame, values := l.NewFrame(), *buffer
	for column := range frame {
		frame[column], values = values[:length:length], values[length:]
	}
	isTruncated := false
	readUvarint := func() uint64 {
		value, size := binary.Uvarint(data)
		isTruncated = isTruncated || size <= 0
		data = data[max(size, 0):]
		return value
	}
	for readUvarint(); len(data) > 0; {
		tag, base := readUvarint(), readUvarint()
		var payloadSize uint64
		if tag&flagConstant == 0 {
			payloadSize = readUvarint()
		}
		if isTruncated || payloadSize > uint64(len(data)) {
			return nil, errMalformedFrame
		}
		if column := slices.Index(l, tag>>flagBits); column >= 0 {
			if err := decodeColumn(frame[column], tag, base, data[:payloadSize]); err != nil {
				return nil, fmt.Errorf("column %d: %w", tag>>flagBits, err)
			}
		}
		data = data[payloadSize:]
	}
	return frame, nil
}

func decodeColumn(values []uint64, tag, base uint64, payload []byte) (err error) {
	if tag&flagConstant != 0 {
		for index := range values {
			values[index] = base
		}
		return nil
	}
	if tag&flagDeflated != 0 {
		inflater := decompressors.Get().(*decompressor)
		defer decompressors.Put(inflater)
		if payload, err = inflater.inflatePayload(payload, int64(len(values))*binary.MaxVarintLen64+1); err != nil {
			return err
		}
	}
	for index := range values {
		offset, size := binary.Uvarint(payload)
		if size <= 0 {
			return errMalformedFrame
		}
		if payload = payload[size:]; tag&flagDelta == 0 {
			values[index] = base + offset
		} else {
			base += uint64(protowire.DecodeZigZag(offset))
			values[index] = base
		}
	}
	if len(payload) > 0 {
		return errMalformedFrame
	}
	return nil
}
