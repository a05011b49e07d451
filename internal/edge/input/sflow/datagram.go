package sflow

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"

	"github.com/netsampler/goflow2/v2/decoders/sflow"
)

// goflow2 decodes the flow records, but this file walks the framing around them: in
// v2.2.7, DecodeMessage accepts a truncated datagram, rejects a datagram that has a
// vendor's sample, and allocates by an unchecked record count. See journal/sflow.md.

// The errors of Receiver.Record wrap one of these.
var (
	ErrNotSFlow          = errors.New("not an sFlow version 5 datagram")
	ErrMalformed         = errors.New("truncated or malformed sFlow datagram")
	ErrUnsupportedSample = errors.New("sFlow sample has no Ethernet, IPv4 or IPv6 header, or one that is cut short or mislabelled")
	ErrShortHeader       = errors.New("sFlow sample's header ends before its addresses, ports or TCP flags; raise the exporter's header size")
	ErrUnknownRate       = errors.New("sFlow sample has an unknown sampling rate")
)

const versionField = "\x00\x00\x00\x05"

// agentID is the identity that a datagram states. Agents with a default address can share one.
type agentID struct {
	address  netip.Addr
	subAgent uint32
}

type datagram struct {
	agent    agentID
	sequence uint32
	// uptime is the agent's, in milliseconds. Samples are timed by their arrival instead.
	uptime         uint32
	flowSamples    []flowSample
	counterSamples []counterSample
}

// sourceID is a data source's type in the upper 32 bits, and its index in the lower.
type sourceID uint64

// interfaceID is a format in the upper 32 bits, and a value in the lower. Format 0 is an
// ifIndex, 1 a discarded packet, and 2 several interfaces. A sourceID of type 0 is an ifIndex too.
type interfaceID uint64

// internalInterface is the input of a packet that the device has created, and the output of one that it has consumed.
const internalInterface interfaceID = 1<<30 - 1

// unexplainedDiscard is the output of a packet that is discarded for an unknown reason.
const unexplainedDiscard interfaceID = 1<<32 | 256

// isInterface reports whether i is the ifIndex of one interface: neither unknown (0) nor the device itself.
func (i interfaceID) isInterface() bool {
	return i > 0 && i <= math.MaxInt32 && i != internalInterface
}

// isDiscard reports whether the packet was discarded.
func (i interfaceID) isDiscard() bool { return i>>32 == 1 }

// isMultiple reports whether the packet was sent to several interfaces.
func (i interfaceID) isMultiple() bool { return i>>32 == 2 }

type flowSample struct {
	source        sourceID
	input, output interfaceID
	// sequence, pool and drops are the source's cumulative samples, packets and dropped samples.
	sequence, pool, drops uint32
	rate                  uint32
	packetRecords
}

type counterSample struct {
	source sourceID
	// sequence numbers the source's counter samples, and starts again when its counters are cleared.
	sequence uint32
	// received and sent are the interface's packets, if hasPackets is set.
	received, sent packetCounters
	hasPackets     bool
	// aggregator is the LAG of which the interface is a member, or 0. Only a LAG record states it.
	aggregator   interfaceID
	hasLAGRecord bool
}

// packetCounters holds cumulative unicast, multicast and broadcast packets.
type packetCounters [3]uint32

// decoder reads XDR values. After it runs out of data, isTruncated is set and every value is zero.
type decoder struct {
	data        []byte
	isTruncated bool
}

func (d *decoder) readBytes(length uint32) []byte {
	if uint64(length) > uint64(len(d.data)) {
		d.data = nil
		d.isTruncated = true
		return nil
	}
	value := d.data[:length]
	d.data = d.data[length:]
	return value
}

func (d *decoder) readUint32() uint32 {
	if value := d.readBytes(4); value != nil {
		return binary.BigEndian.Uint32(value)
	}
	return 0
}

// readID reads a type and an index, which share one word in the compact format.
func (d *decoder) readID(isExpanded bool, indexBits int) uint64 {
	word := uint64(d.readUint32())
	if isExpanded {
		return word<<32 | uint64(d.readUint32())
	}
	return word>>indexBits<<32 | word&(1<<indexBits-1)
}

// readList calls visit for each element of a list of samples or records. A format holds
// the enterprise number in its upper 20 bits, so a vendor's format equals no standard one.
func (d *decoder) readList(visit func(format uint32, data []byte) error) error {
	for count := d.readUint32(); count > 0 && !d.isTruncated; count-- {
		format := d.readUint32()
		if data := d.readBytes(d.readUint32()); !d.isTruncated {
			d.readBytes(uint32(min(-len(data)&3, len(d.data)))) // XDR pads to a multiple of 4 bytes.
			if err := visit(format, data); err != nil {
				return err
			}
		}
	}
	if d.isTruncated {
		return errors.New("a length exceeds the data that remains")
	}
	return nil
}

// IsDatagram reports whether a UDP payload starts like an sFlow version 5 datagram.
func IsDatagram(payload []byte) bool { return bytes.HasPrefix(payload, []byte(versionField)) }

// decode replaces g with the content of payload, and reuses its memory.
func (g *datagram) decode(payload []byte) error {
	*g = datagram{flowSamples: g.flowSamples[:0], counterSamples: g.counterSamples[:0]}
	if !IsDatagram(payload) {
		return ErrNotSFlow
	}
	d := decoder{data: payload[len(versionField):]}
	switch addressType := d.readUint32(); addressType {
	case 0: // The agent has no address.
	case 1:
		g.agent.address, _ = netip.AddrFromSlice(d.readBytes(4))
	case 2:
		g.agent.address, _ = netip.AddrFromSlice(d.readBytes(16))
	default:
		return fmt.Errorf("%w: agent address type is %d", ErrMalformed, addressType)
	}
	g.agent.subAgent = d.readUint32()
	g.sequence = d.readUint32()
	g.uptime = d.readUint32()
	err := d.readList(func(format uint32, data []byte) error {
		switch format {
		case sflow.SAMPLE_FORMAT_FLOW, sflow.SAMPLE_FORMAT_EXPANDED_FLOW:
			g.flowSamples = append(g.flowSamples, flowSample{})
			return g.flowSamples[len(g.flowSamples)-1].decode(data, format == sflow.SAMPLE_FORMAT_EXPANDED_FLOW)
		case sflow.SAMPLE_FORMAT_COUNTER, sflow.SAMPLE_FORMAT_EXPANDED_COUNTER:
			g.counterSamples = append(g.counterSamples, decodeCounterSample(data, format == sflow.SAMPLE_FORMAT_EXPANDED_COUNTER))
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

func (s *flowSample) decode(data []byte, isExpanded bool) error {
	d := decoder{data: data}
	s.sequence = d.readUint32()
	s.source = sourceID(d.readID(isExpanded, 24))
	s.rate = d.readUint32()
	s.pool = d.readUint32()
	s.drops = d.readUint32()
	s.input = interfaceID(d.readID(isExpanded, 30))
	s.output = interfaceID(d.readID(isExpanded, 30))
	if s.rate > maxRate {
		return fmt.Errorf("rate %d exceeds %d", s.rate, maxRate)
	}
	return d.readList(s.decodeRecord)
}

// decodeCounterSample ignores a malformed record, because counters add no traffic.
func decodeCounterSample(data []byte, isExpanded bool) (s counterSample) {
	const interfaceFormat, lagFormat = 1, 7
	d := decoder{data: data}
	s.sequence = d.readUint32()
	s.source = sourceID(d.readID(isExpanded, 24))
	_ = d.readList(func(format uint32, data []byte) error {
		switch record := (decoder{data: data}); format {
		case interfaceFormat:
			record.readBytes(32) // index, type, speed, duplex, status and received octets
			s.received = packetCounters{record.readUint32(), record.readUint32(), record.readUint32()}
			record.readBytes(20) // discards, errors, unknown protocols and sent octets
			s.sent = packetCounters{record.readUint32(), record.readUint32(), record.readUint32()}
			s.hasPackets = !record.isTruncated
		case lagFormat:
			record.readBytes(16) // the system IDs of actor and partner
			s.aggregator = interfaceID(record.readUint32())
			s.hasLAGRecord = !record.isTruncated
		}
		return nil
	})
	return s
}
