package netflow

import (
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	version5     = 5
	version9     = 9
	versionIPFIX = 10

	setTemplates9     = 0
	setOptions9       = 1
	setTemplatesIPFIX = 2
	setOptionsIPFIX   = 3
	minDataSetID      = 256
	setHeaderBytes    = 4
	// maxPaddingBytes aligns a set to 8 bytes.
	maxPaddingBytes = 7
)

// headerBytes is indexed by version.
var headerBytes = [...]int{version5: 24, version9: 20, versionIPFIX: 16}

// template5 describes the fixed records of NetFlow 5. Element 210 is padding.
var template5 = func() *template {
	var definition []byte
	for _, word := range []uint16{minDataSetID, 15, 8, 4, 12, 4, 15, 4, 10, 2, 14, 2, 2, 4, 1, 4, 22, 4, 21, 4, 7, 2, 11, 2, 210, 1, 6, 1, 4, 1, 210, 9} {
		definition = binary.BigEndian.AppendUint16(definition, word)
	}
	t, _, _ := parseTemplate(setTemplates9, definition)
	return t
}()

// domainID identifies a stream of numbered datagrams within an exporter: an observation domain, a source ID or an engine.
type domainID struct {
	Version uint16 `json:"version"`
	Number  uint32 `json:"number"`
}

// header is that of a datagram. Its times are by the exporter's clock.
type header struct {
	domain        domainID
	sequence      uint32
	exportSeconds uint32
	// uptime is in milliseconds. IPFIX has none.
	uptime uint32
	// rate5 is the sampling rate of NetFlow 5, or 0.
	rate5 uint32
	// hasOnlyTemplates is set for a datagram of NetFlow 9 without a data set.
	hasOnlyTemplates bool
}

// IsDatagram reports whether a UDP payload starts as NetFlow 5, NetFlow 9 or IPFIX does.
func IsDatagram(payload []byte) bool {
	if len(payload) < 2 || payload[0] != 0 || int(payload[1]) >= len(headerBytes) {
		return false
	}
	return headerBytes[payload[1]] > 0 && len(payload) >= headerBytes[payload[1]]
}

// IsWellFormed reports whether a payload that IsDatagram also has consistent lengths, which other protocols' payloads rarely do.
func IsWellFormed(payload []byte) bool {
	h, body, err := parseHeader(payload)
	isEmpty := true
	for err == nil && h.domain.Version != version5 && len(body) > 0 {
		var content []byte
		_, content, body, err = splitSet(body)
		isEmpty = isEmpty && len(content) == 0
	}
	return err == nil && (!isEmpty || len(body) > 0)
}

// IsCutOff reports whether payload is only the start of a datagram whose header agrees with length, that of the whole UDP payload.
func IsCutOff(payload []byte, length int) bool {
	if len(payload) < 4 || len(payload) >= length {
		return false
	}
	switch count := int(binary.BigEndian.Uint16(payload[2:])); binary.BigEndian.Uint16(payload) {
	case version5:
		return length == headerBytes[version5]+count*template5.minLength
	case versionIPFIX:
		return length == count
	case version9:
		offset := headerBytes[version9]
		for offset+setHeaderBytes <= len(payload) {
			setBytes := int(binary.BigEndian.Uint16(payload[offset+2:]))
			if offset += setBytes; setBytes < setHeaderBytes {
				return false
			}
		}
		return offset <= length && count <= length/setHeaderBytes
	}
	return false
}

// parseHeader returns the header of a payload that IsDatagram, and its sets or, in NetFlow 5, its records.
func parseHeader(payload []byte) (h header, body []byte, _ error) {
	version, count := uint16(payload[1]), int(binary.BigEndian.Uint16(payload[2:]))
	readWord := func(offset int) uint32 { return binary.BigEndian.Uint32(payload[offset:]) }
	body = payload[headerBytes[version]:]
	switch version {
	case version5:
		const rateMask = 1<<14 - 1 // The upper two bits are the sampling mode.
		h = header{
			domain: domainID{version, readWord(20) >> 16}, sequence: readWord(16), exportSeconds: readWord(8), uptime: readWord(4),
			rate5: readWord(20) & rateMask,
		}
		length := count * template5.minLength
		if length > len(body) || !isZero(body[length:]) {
			return h, nil, fmt.Errorf("a NetFlow 5 datagram states %d records, and has %d bytes of them", count, len(body))
		}
		body = body[:length]
	case version9:
		// Exporters disagree on what its count includes, so the sets' lengths alone delimit it.
		h = header{domain: domainID{version, readWord(16)}, sequence: readWord(12), exportSeconds: readWord(8), uptime: readWord(4)}
		h.hasOnlyTemplates = !hasDataSet(body)
	default:
		h = header{domain: domainID{version, readWord(12)}, sequence: readWord(8), exportSeconds: readWord(4)}
		if count < headerBytes[version] || count > len(payload) || !isZero(payload[count:]) {
			return h, nil, fmt.Errorf("an IPFIX message states %d bytes, and its datagram has %d", count, len(payload))
		}
		body = payload[headerBytes[version]:count]
	}
	return h, body, nil
}

var errTruncatedSet = errors.New("a set's length does not fit its datagram")

// splitSet returns the first set of body. Zeros that fill the rest of a datagram are an empty template set.
func splitSet(body []byte) (id uint16, content, rest []byte, _ error) {
	if len(body) >= setHeaderBytes {
		if length := int(binary.BigEndian.Uint16(body[2:])); length >= setHeaderBytes && length <= len(body) {
			return binary.BigEndian.Uint16(body), body[setHeaderBytes:length], body[length:], nil
		}
	}
	if isZero(body) {
		return setTemplates9, nil, nil, nil
	}
	return 0, nil, nil, errTruncatedSet
}

func hasDataSet(body []byte) bool {
	for id := uint16(0); len(body) > 0; {
		if id, _, body, _ = splitSet(body); id >= minDataSetID {
			return true
		}
	}
	return false
}

func isZero(data []byte) bool {
	for _, octet := range data {
		if octet != 0 {
			return false
		}
	}
	return true
}
