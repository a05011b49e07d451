package traffic

import "math"

// Sample is a sampled packet, reduced to its field values. The zero value of each field is None.
type Sample struct {
	SrcPrefix uint64
	Customer  uint32
	DstPort   uint32
	// Bytes is the sum of the frame lengths of the Count packets. Their packet_length is Bytes / Count.
	Bytes uint64
	// Count is the number of sampled packets with these fields: 1 for an ordinary
	// packet, the sampled segments of an offloaded buffer, or an sFlow exporter's rate.
	Count uint32

	// The fields below are in no pushable dimension.

	SrcPort uint32
	// Protocol, TCPFlags and TTL are results of EncodeOctet. The TTL of IPv6 is its hop limit.
	Protocol, TCPFlags, TTL uint16
	// EncapsulationBytes is what tags, labels, a tunnel and trailers add to each packet, over plain Ethernet with its padding.
	EncapsulationBytes int16
	DstAddr            Address
	// Interface is a result of EncodeInterface.
	Interface uint32
}

// MinIPBytes is the IP length that fills a frame of MinFrameBytes. Padding hides any shorter length.
const MinIPBytes = MinFrameBytes - EthernetHeaderBytes

// ComputeIPLength returns the length of each of the sample's IP packets, or MinIPBytes if that is more.
func (s *Sample) ComputeIPLength() uint16 {
	length := int64(s.Bytes/uint64(s.Count)) - EthernetHeaderBytes - int64(s.EncapsulationBytes)
	return uint16(min(max(length, MinIPBytes), math.MaxUint16))
}

// Key returns the sample's key in dimension, which must be valid.
func (s *Sample) Key(dimension Dimension) Key {
	if !dimension.IsPushable() {
		return dimension.EncodeKey(s.Tuple(dimension))
	}
	values := [...]uint64{SrcPrefix: s.SrcPrefix, Customer: uint64(s.Customer), DstPort: uint64(s.DstPort)}
	group, value := dimension.KeyFields()
	return Key{Group: uint32(values[group]), Value: values[value]}
}

// Tuple returns the sample's values in dimension, which must be valid.
func (s *Sample) Tuple(dimension Dimension) (tuple Tuple) {
	for i, field := range dimension.Fields() {
		tuple[i] = field.read(*s)
	}
	return tuple
}
