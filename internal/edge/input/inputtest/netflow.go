package inputtest

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

// FlowField is an information element and its value. A field of NetFlow or IPFIX has the length of Value.
type FlowField struct {
	Element    uint16
	Value      []byte
	Enterprise uint32
	IsVariable bool
}

// NewFlowField returns a field that holds an integer of length bytes.
func NewFlowField(element uint16, length int, value uint64) FlowField {
	return FlowField{Element: element, Value: binary.BigEndian.AppendUint64(nil, value)[8-length:]}
}

// FlowRecord is a data record, and implies its template.
type FlowRecord []FlowField

// NewFlowRecord returns a UDP flow from port 50000 that has entered interface 3 and left interface 4, followed by extra.
func NewFlowRecord(source, destination string, port uint16, packetCount, byteCount uint64, extra ...FlowField) FlowRecord {
	from, to := FlowField{Element: 8, Value: netip.MustParseAddr(source).AsSlice()}, FlowField{Element: 12, Value: netip.MustParseAddr(destination).AsSlice()}
	if len(from.Value) == 16 {
		from.Element, to.Element = 27, 28
	}
	return append(FlowRecord{
		from, to, NewFlowField(4, 1, 17), NewFlowField(7, 2, 50000), NewFlowField(11, 2, uint64(port)),
		NewFlowField(2, 8, packetCount), NewFlowField(1, 8, byteCount), NewFlowField(10, 4, 3), NewFlowField(14, 4, 4),
	}, extra...)
}

// BuildFlowSet returns a set with the given ID and content.
func BuildFlowSet(id uint16, content []byte) []byte {
	return append(appendHalfWords(nil, id, uint16(4+len(content))), content...)
}

func appendHalfWords(data []byte, values ...uint16) []byte {
	for _, value := range values {
		data = binary.BigEndian.AppendUint16(data, value)
	}
	return data
}

// BuildTemplateSet returns the template of r in version 9 or 10. With scopeCount above 0, it is an options template.
func (r FlowRecord) BuildTemplateSet(version, id uint16, scopeCount int) []byte {
	setID, content := 2*(version-9), appendHalfWords(nil, id, uint16(len(r)))
	if scopeCount > 0 {
		if setID, content = setID+1, appendHalfWords(content, uint16(scopeCount)); version == 9 {
			content = appendHalfWords(nil, id, uint16(4*scopeCount), uint16(4*(len(r)-scopeCount)))
		}
	}
	for _, field := range r {
		length := uint16(len(field.Value))
		if field.IsVariable {
			length = 0xffff
		}
		if field.Enterprise == 0 {
			content = appendHalfWords(content, field.Element, length)
		} else {
			content = binary.BigEndian.AppendUint32(appendHalfWords(content, field.Element|0x8000, length), field.Enterprise)
		}
	}
	return BuildFlowSet(setID, content)
}

// BuildDataSet returns a set of records of the template id.
func BuildDataSet(id uint16, records ...FlowRecord) []byte {
	var content []byte
	for _, field := range slices.Concat(records...) {
		if length := len(field.Value); field.IsVariable && length < 255 {
			content = append(content, byte(length))
		} else if field.IsVariable {
			content = appendHalfWords(append(content, 255), uint16(length))
		}
		content = append(content, field.Value...)
	}
	return BuildFlowSet(id, content)
}

// FlowHeader is the header of a datagram of version 9, or of IPFIX if Version is 10. Uptime is in milliseconds.
type FlowHeader struct {
	Version                                 uint16
	Domain, Sequence, ExportSeconds, Uptime uint32
}

// BuildDatagram returns a datagram of sets.
func (h FlowHeader) BuildDatagram(sets ...[]byte) []byte {
	body, words := slices.Concat(sets...), []uint32{h.Uptime, h.ExportSeconds, h.Sequence, h.Domain}
	datagram := appendHalfWords(nil, h.Version, uint16(len(sets)))
	if h.Version == 10 {
		datagram, words = appendHalfWords(nil, h.Version, uint16(16+len(body))), words[1:]
	}
	for _, word := range words {
		datagram = binary.BigEndian.AppendUint32(datagram, word)
	}
	return append(datagram, body...)
}
