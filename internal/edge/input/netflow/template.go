package netflow

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxFieldCount limits the fields of a template.
const maxFieldCount = 512

// variableLength is the length of a field whose records state their own (RFC 7011, section 7).
const variableLength = 0xffff

// reverseEnterprise numbers the fields of a biflow's reverse direction (RFC 5103).
const reverseEnterprise = 29305

// A slot is an information element that the decoder reads. Elements with one meaning share a slot.
type slot uint8

const (
	slotUnused slot = iota
	slotPackets
	slotIPBytes
	slotLinkBytes
	slotPostPackets
	slotPostBytes
	slotReversePackets
	slotReverseBytes
	slotProtocol
	slotTCPFlags
	slotSourcePort
	slotDestinationPort
	slotUDPSourcePort
	slotUDPDestinationPort
	slotTCPSourcePort
	slotTCPDestinationPort
	slotSourceIPv4
	slotDestinationIPv4
	slotSourceIPv6
	slotDestinationIPv6
	slotIPVersion
	slotEtherType
	slotTTL
	slotMaxLength
	slotInput
	slotOutput
	slotDirection
	slotSampler
	slotSelector
	slotComponent
	slotFrameBytes
	slotFrameSection
	slotIPSection
	slotSectionOffset
	slotSectionBytes
	slotDomain
	slotTemplate
	slotInitMilliseconds
	slotStartUptime
	slotEndUptime
	slotStartSeconds
	slotEndSeconds
	slotStartMilliseconds
	slotEndMilliseconds
	slotStartNTP
	slotEndNTP
	slotStartDelta
	slotEndDelta
	// The slots from slotInterval to slotFlowSelection describe a sampler.
	slotInterval
	slotRandomInterval
	slotPacketInterval
	slotPacketSpace
	slotSampleSize
	slotPopulation
	slotProbability
	slotAlgorithm
	slotFlowSelection
	// These only decide whether a template is refused.
	slotTotalCounter
	slotFirewallCounter
	slotUnreadableCounter
	slotCount
)

// elementSlots is indexed by the ID in IANA's registry of IPFIX information elements, which includes those of RFC 3954.
var elementSlots = [...]slot{
	1: slotIPBytes, 2: slotPackets, 4: slotProtocol, 6: slotTCPFlags, 7: slotSourcePort, 8: slotSourceIPv4, 10: slotInput,
	11: slotDestinationPort, 12: slotDestinationIPv4, 14: slotOutput, 21: slotEndUptime, 22: slotStartUptime,
	23: slotPostBytes, 24: slotPostPackets, 26: slotMaxLength, 27: slotSourceIPv6, 28: slotDestinationIPv6, 34: slotInterval, 48: slotSampler,
	50: slotRandomInterval, 60: slotIPVersion, 61: slotDirection, 85: slotTotalCounter, 86: slotTotalCounter,
	141: slotComponent, 142: slotComponent, 143: slotComponent,
	145: slotTemplate, 149: slotDomain, 150: slotStartSeconds, 151: slotEndSeconds, 152: slotStartMilliseconds,
	153: slotEndMilliseconds, 154: slotStartNTP, 155: slotEndNTP, 156: slotStartNTP, 157: slotEndNTP, 158: slotStartDelta,
	159: slotEndDelta, 160: slotInitMilliseconds, 171: slotTotalCounter, 172: slotTotalCounter,
	180: slotUDPSourcePort, 181: slotUDPDestinationPort, 182: slotTCPSourcePort, 183: slotTCPDestinationPort, 192: slotTTL,
	231: slotFirewallCounter, 232: slotFirewallCounter, 256: slotEtherType, 298: slotFirewallCounter, 299: slotFirewallCounter,
	302: slotSelector, 304: slotAlgorithm, 305: slotPacketInterval, 306: slotPacketSpace, 309: slotSampleSize,
	310: slotPopulation, 311: slotProbability, 312: slotFrameBytes, 313: slotIPSection, 315: slotFrameSection,
	352: slotLinkBytes, 353: slotTotalCounter, 390: slotFlowSelection, 396: slotFlowSelection, 397: slotFlowSelection,
	398: slotFlowSelection, 399: slotFlowSelection, 409: slotSectionOffset, 410: slotSectionBytes,
}

// acceptsLength reports whether a field of that length is a valid encoding. Integers may be shortened (RFC 7011, section 6.2).
func (s slot) acceptsLength(length uint16) bool {
	switch s {
	case slotSourceIPv4, slotDestinationIPv4:
		return length == 4
	case slotSourceIPv6, slotDestinationIPv6:
		return length == 16
	case slotStartNTP, slotEndNTP:
		return length == 8
	case slotFrameSection, slotIPSection:
		return length > 0
	}
	return length > 0 && length <= 8
}

// span locates a field in a record. Its length is 0 if the record lacks the field.
type span struct{ offset, length uint16 }

type field struct {
	slot   slot
	length uint16
}

// content is what the records of a template describe.
type content uint8

const (
	// contentEvents is records without counters, such as those of address translation.
	contentEvents content = iota
	contentOptions
	contentTraffic
	contentRefused
)

// template is a compiled template or options template.
type template struct {
	id uint16
	// setID and definition are the template as it was sent.
	setID      uint16
	definition []byte
	// replacedTime is when it replaced another definition of its ID, or zero.
	replacedTime time.Time
	refresh      refresh
	// refreshTime is the arrival of that datagram, or zero.
	refreshTime time.Time
	// useIndex is that of the latest datagram with a set of it.
	useIndex datagramIndex

	content content
	// refusal is the cause of contentRefused.
	refusal error
	// minLength is the length of the shortest record, at least 1.
	minLength int
	// spans is that of every record, unless fields is set. It then only tells which fields exist.
	spans [slotCount]span
	// fields is nil unless a field has variableLength.
	fields []field
	// statesRate is set if a field describes a sampler.
	statesRate bool
	// hasIPv6First is set if its IPv6 source precedes any IPv4 source.
	hasIPv6First bool
	// These spare each record several tests of spans. hasSection is set if it has the copy of a packet, hasPlainCounters if it has
	// no other counters than packets and IP bytes, namesSampler if it has the ID of a sampler or a selector, and hasTime a start or an end.
	hasSection, hasPlainCounters, namesSampler, hasTime bool
	// unobserved and reverseUnobserved are the results of listUnobserved.
	unobserved, reverseUnobserved traffic.FieldSet
}

var errTruncatedTemplate = errors.New("a template is truncated")

// parseTemplate reads the first template of a set's content, and returns its length. The result is nil for a
// withdrawal, which a collector ignores over UDP (RFC 7011, section 8.4), and for padding. It does not alias data.
func parseTemplate(setID uint16, data []byte) (_ *template, length int, _ error) {
	id, fieldCount := binary.BigEndian.Uint16(data), int(binary.BigEndian.Uint16(data[2:]))
	isOptions, scopeCount, offset := setID == setOptions9 || setID == setOptionsIPFIX, 0, 4
	if fieldCount == 0 && (setID != setOptions9 || id == 0) {
		return nil, offset, nil
	}
	if isOptions {
		if offset = 6; len(data) < offset {
			return nil, 0, errTruncatedTemplate
		}
		scopeCount = int(binary.BigEndian.Uint16(data[4:]))
		if setID == setOptions9 { // It states the bytes of the scope fields, and then of the others.
			scopeCount, fieldCount = fieldCount/4, fieldCount/4+scopeCount/4
		}
	}
	if id < minDataSetID || fieldCount > maxFieldCount || scopeCount > fieldCount {
		return nil, 0, fmt.Errorf("template %d has %d fields, of which %d are scopes; expected an ID from %d and at most %d fields", id, fieldCount, scopeCount, minDataSetID, maxFieldCount)
	}
	t, isVariable := &template{id: id, setID: setID}, false
	fields := make([]field, fieldCount)
	for index := range fields {
		fieldBytes := 4
		if len(data) > offset && data[offset]&0x80 != 0 && setID >= setTemplatesIPFIX {
			fieldBytes = 8
		}
		if len(data) < offset+fieldBytes {
			return nil, 0, errTruncatedTemplate
		}
		f := parseField(data[offset:offset+fieldBytes], setID == setOptions9 && index < scopeCount)
		offset += fieldBytes
		// Of two fields with one element, the first is the outer header's.
		if f.slot >= slotPackets && f.slot <= slotReverseBytes && f.length > 8 {
			f.slot = slotUnreadableCounter
		} else if !f.slot.acceptsLength(f.length) || t.spans[f.slot].length != 0 {
			f.slot = slotUnused
		}
		fields[index], t.spans[f.slot] = f, span{uint16(t.minLength), f.length}
		t.hasIPv6First = t.hasIPv6First || f.slot == slotSourceIPv6 && !t.has(slotSourceIPv4)
		t.hasTime = t.hasTime || f.slot >= slotStartUptime && f.slot <= slotEndDelta
		t.statesRate = t.statesRate || f.slot >= slotInterval && f.slot <= slotFlowSelection
		if f.length == variableLength {
			isVariable, f.length = true, 1
		}
		t.minLength += int(f.length)
	}
	if t.minLength == 0 || t.minLength >= variableLength {
		return nil, 0, fmt.Errorf("template %d describes records of %d bytes", id, t.minLength)
	}
	if isVariable {
		t.fields = fields
	}
	t.definition = bytes.Clone(data[:offset])
	t.hasSection, t.namesSampler = t.has(slotFrameSection) || t.has(slotIPSection), t.has(slotSampler) || t.has(slotSelector)
	t.hasPlainCounters = !t.hasSection && !t.has(slotLinkBytes) && !t.has(slotPostPackets) && !t.has(slotReversePackets)
	t.unobserved, t.reverseUnobserved = t.listUnobserved(false), t.listUnobserved(true)
	t.classifyContent(isOptions)
	return t, offset, nil
}

// parseField reads a field specifier. The scope fields of NetFlow 9 have numbers of their own.
func parseField(specifier []byte, isScope9 bool) field {
	const interfaceScope9, lineCardScope9, cacheScope9, templateScope9 = 2, 3, 4, 5
	element, f := binary.BigEndian.Uint16(specifier), field{length: binary.BigEndian.Uint16(specifier[2:])}
	switch {
	case isScope9:
		f.slot = map[uint16]slot{interfaceScope9: slotInput, lineCardScope9: slotComponent, cacheScope9: slotComponent, templateScope9: slotTemplate}[element]
	case len(specifier) > 4:
		if binary.BigEndian.Uint32(specifier[4:]) == reverseEnterprise {
			f.slot = map[uint16]slot{1: slotReverseBytes, 2: slotReversePackets}[element&0x7fff]
		}
	case int(element) < len(elementSlots):
		f.slot = elementSlots[element]
	}
	return f
}

func (t *template) has(s slot) bool { return t.spans[s].length != 0 }

func (t *template) classifyContent(isOptions bool) {
	hasBytes := t.has(slotIPBytes) || t.has(slotLinkBytes)
	refuse := func(cause string) {
		t.content, t.refusal = contentRefused, fmt.Errorf("template %d has %s", t.id, cause)
	}
	switch {
	case isOptions:
		t.content = contentOptions
	case t.has(slotUnreadableCounter):
		refuse("a counter of variable length, or of over 8 bytes")
	case t.has(slotPackets) && hasBytes, t.has(slotPostPackets) && t.has(slotPostBytes), t.hasSection:
		t.content = contentTraffic
	case t.has(slotFirewallCounter):
		refuse("only firewall counters (initiatorOctets, responderOctets), which are not supported; export packetDeltaCount and octetDeltaCount")
	case t.has(slotTotalCounter):
		refuse("only total counters (octetTotalCount, packetTotalCount), which are not supported; export packetDeltaCount and octetDeltaCount")
	case hasBytes || t.has(slotPackets) || t.has(slotPostPackets) || t.has(slotPostBytes):
		refuse("only one of packetDeltaCount and octetDeltaCount; export both")
	}
}

// splitRecord sets r to the first record of data, and returns its length, or 0 if data has no whole record.
// len(data) must be below 65,536.
func (t *template) splitRecord(r *record, data []byte) (length int) {
	if len(data) < t.minLength {
		return 0
	}
	if r.data, r.spans = data, &t.spans; t.fields == nil {
		return t.minLength
	}
	r.variableSpans, r.spans = [slotCount]span{}, &r.variableSpans
	for _, f := range t.fields {
		fieldBytes := int(f.length)
		if f.length == variableLength {
			if length >= len(data) {
				return 0
			}
			fieldBytes = int(data[length])
			if length++; fieldBytes == 255 {
				if length += 2; length > len(data) {
					return 0
				}
				fieldBytes = int(binary.BigEndian.Uint16(data[length-2:]))
			}
		}
		r.spans[f.slot] = span{uint16(length), uint16(fieldBytes)}
		if length += fieldBytes; length > len(data) {
			return 0
		}
	}
	return length
}
