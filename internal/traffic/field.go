package traffic

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// The IDs of the fields. Each is also the Dimension of that field alone. They are part of the
// wire and store formats, so an ID is never reused. 4 to 6 are taken by the pushable pairs.
const (
	SrcPrefix    Dimension = 1
	Customer     Dimension = 2
	DstPort      Dimension = 3
	Protocol     Dimension = 7
	SrcPort      Dimension = 8
	DstAddr      Dimension = 9
	TCPFlags     Dimension = 10
	PacketLength Dimension = 11
	SrcASN       Dimension = 12
	SrcCountry   Dimension = 13
	TTL          Dimension = 14
	Interface    Dimension = 15
)

// fields is the table of fields. To add one, add an ID and a row here and a member to Sample,
// set that member where packets are parsed, and run go generate for the record of the sample memory.
var fields = []*Field{
	{SrcPrefix, "src_prefix", "SrcPrefix", prefixSyntax, func(s Sample) Value { return Value{Low: s.SrcPrefix} }},
	{Customer, "customer", "Customer", customerSyntax, func(s Sample) Value { return Value{Low: uint64(s.Customer)} }},
	{DstPort, "dst_port", "DstPort", newNumberSyntax("port", math.MaxUint16), func(s Sample) Value { return Value{Low: uint64(s.DstPort)} }},
	{Protocol, "protocol", "Protocol", protocolSyntax, func(s Sample) Value { return Value{Low: uint64(s.Protocol)} }},
	{SrcPort, "src_port", "SrcPort", newNumberSyntax("port", math.MaxUint16), func(s Sample) Value { return Value{Low: uint64(s.SrcPort)} }},
	{DstAddr, "dst_addr", "", addressSyntax, func(s Sample) Value { return encodeAddress(s.DstAddr) }},
	{TCPFlags, "tcp_flags", "TCPFlags", tcpFlagsSyntax, func(s Sample) Value { return Value{Low: uint64(s.TCPFlags)} }},
	{PacketLength, "packet_length", "", newNumberSyntax("length", math.MaxUint32), func(s Sample) Value { return Value{Low: s.Bytes/uint64(s.Count) + 1} }},
	{SrcASN, "src_asn", "", asnSyntax, readNone},
	{SrcCountry, "src_country", "", countrySyntax, readNone},
	{TTL, "ttl", "TTL", newNumberSyntax("TTL", math.MaxUint8), func(s Sample) Value { return Value{Low: uint64(s.TTL)} }},
	{Interface, "interface", "Interface", interfaceSyntax, func(s Sample) Value { return Value{Low: uint64(s.Interface)} }},
}

// Field is a property of a packet by which traffic is keyed and filtered. It is immutable.
type Field struct {
	// ID is below 256.
	ID   Dimension
	Name string
	// Member names the member of Sample that holds Value.Low. It is empty if the value is computed.
	Member string
	syntax
	// read takes a copy, so that calling it does not move the caller's Sample to the heap.
	read func(Sample) Value
}

// NoneName is the text of the value None in every field.
const NoneName = "none"

// ErrUnknownCustomer indicates a name that is not in the customer map.
var ErrUnknownCustomer = errors.New("unknown customer")

// CustomerNames translates between the names and the IDs of customers. *customer.Map implements it.
type CustomerNames interface {
	ID(name string) (id uint32, exists bool)
	Name(id uint32) (name string, exists bool)
}

// Fields returns every field, by ascending ID. The caller must not modify the slice.
func Fields() []*Field { return fields }

// Read returns the value of sample in the field.
func (f *Field) Read(sample *Sample) Value { return f.read(*sample) }

// Limit returns the largest Value.Low of a value that is not an IPv6 address.
func (f *Field) Limit() uint64 { return f.limit }

// Bits returns the width of Limit.
func (f *Field) Bits() int { return bits.Len64(f.limit) }

// CommonValues returns the values of IPv4 packets: those between the field's first two gaps, or else all.
func (f *Field) CommonValues() ValueRange {
	if len(f.gaps) > 1 {
		return NewValueRange(f.gaps[0].Last.Low+1, f.gaps[1].First.Low-1)
	}
	return NewValueRange(None, f.limit)
}

// HasIPv6Values reports whether a Value of the field can have IsIPv6 set.
func (f *Field) HasIPv6Values() bool { return f.hasIPv6Values }

// IsValid reports whether a packet can have value in this field.
func (f *Field) IsValid(value Value) bool {
	if value.IsIPv6 {
		return f.hasIPv6Values
	}
	isInGap := func(gap ValueRange) bool { return gap.Contains(value) }
	return value.High == 0 && value.Low <= f.limit && !slices.ContainsFunc(f.gaps, isInGap)
}

// Parse returns the values that text names: "none", one value, a CIDR in an address
// field, or FIRST-LAST in a numeric field. Only the customer field uses customers.
func (f *Field) Parse(text string, customers CustomerNames) (ValueRange, error) {
	switch text {
	case NoneName:
		return ValueRange{}, nil
	case "":
		return ValueRange{}, fmt.Errorf("a key of %s is empty", f.Name)
	}
	values, err := f.parse(text, customers)
	if err != nil && !errors.Is(err, ErrUnknownCustomer) {
		err = fmt.Errorf("key %q of %s: %w", text, f.Name, err)
	}
	return values, err
}

// Format returns the canonical text of a result of Parse, or of any one valid value.
func (f *Field) Format(values ValueRange, customers CustomerNames) string {
	if values.First == (Value{}) {
		return NoneName
	}
	return f.format(values, customers)
}
