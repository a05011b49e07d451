package traffic

import (
	"encoding/binary"
	"math"
)

// TableID identifies the counts of one dimension and direction over a scope. With a time, it identifies stored data.
type TableID struct {
	Layer Layer
	// Region is empty for the sum of the layer's regions, which is the fleet in DefaultLayer.
	Region    string
	Direction Direction
	Dimension Dimension
}

// The first byte of a table's key has the direction in its highest bit. The other bits have the dimension, or
// longFormMarker, which is no dimension.
const (
	directionShift    = 7
	maxShortDimension = 1<<directionShift - 1
	longFormMarker    = 0
)

// AppendKey appends the stored form of id. No form is a prefix of another, and the regions of one layer, direction and
// dimension are contiguous. docs/internals/formats/history.md specifies it.
func (id TableID) AppendKey(key []byte) []byte {
	first := byte(id.Direction) << directionShift
	if id.Layer == DefaultLayer && id.Dimension != longFormMarker && id.Dimension <= maxShortDimension {
		key = append(key, first|byte(id.Dimension))
	} else {
		key = appendString(binary.AppendUvarint(append(key, first|longFormMarker), uint64(id.Dimension)), string(id.Layer))
	}
	return appendString(key, id.Region)
}

// CutTableKey is the inverse of TableID.AppendKey. It returns the bytes after the form, and reports whether key starts with one.
func CutTableKey(key []byte) (id TableID, rest []byte, isValid bool) {
	if len(key) == 0 {
		return TableID{}, nil, false
	}
	id.Direction, id.Dimension, rest = Direction(key[0]>>directionShift), Dimension(key[0]&maxShortDimension), key[1:]
	if id.Dimension == longFormMarker {
		dimension, size := binary.Uvarint(rest)
		if size <= 0 || dimension > math.MaxUint32 {
			return TableID{}, nil, false
		}
		var layer string
		if layer, rest, isValid = cutString(rest[size:]); !isValid {
			return TableID{}, nil, false
		}
		id.Dimension, id.Layer = Dimension(dimension), Layer(layer)
	}
	id.Region, rest, isValid = cutString(rest)
	return id, rest, isValid
}

func appendString(data []byte, text string) []byte {
	return append(binary.AppendUvarint(data, uint64(len(text))), text...)
}

func cutString(data []byte) (text string, rest []byte, isWhole bool) {
	length, size := binary.Uvarint(data)
	if size <= 0 || length > uint64(len(data)-size) {
		return "", nil, false
	}
	return string(data[size:][:length]), data[size:][length:], true
}
