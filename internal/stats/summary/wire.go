package summary

import (
	"encoding/binary"
	"fmt"
	"math"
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
	// version is that of the summary. Version 2 states the direction's flags before the identity.
	version, version2Flags uint64
	// isRecord is set for the record of a bundle's member, and isSite for that bundle's tables.
	isRecord, isSite bool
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

func (r *reader) readFixed32() uint32 {
	var field [4]byte
	copy(field[:], r.readBytes("a 32-bit field", len(field)))
	return binary.LittleEndian.Uint32(field[:])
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
