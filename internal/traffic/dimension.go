package traffic

import (
	"fmt"
	"strings"
)

// Dimension is a packet field, or a pair of fields, by which traffic is keyed.
// The numeric values are part of the wire and store formats.
type Dimension uint8

// The single-field dimensions, which have accuracy targets, and the drill-down pairs.
const (
	SrcPrefix Dimension = iota + 1
	Customer
	DstPort
	CustomerSrcPrefix
	CustomerDstPort
	DstPortSrcPrefix
)

var dimensionNames = [...]string{
	SrcPrefix:         "src_prefix",
	Customer:          "customer",
	DstPort:           "dst_port",
	CustomerSrcPrefix: "customer+src_prefix",
	CustomerDstPort:   "customer+dst_port",
	DstPortSrcPrefix:  "dst_port+src_prefix",
}

// DefaultDimensions returns the dimensions that a new cluster counts.
func DefaultDimensions() []Dimension {
	return []Dimension{SrcPrefix, Customer, DstPort, CustomerSrcPrefix, CustomerDstPort}
}

// ParseDimension accepts a dimension's name. A space stands for "+", as in a decoded URL query.
func ParseDimension(name string) (Dimension, error) {
	for dimension := SrcPrefix; dimension.IsValid(); dimension++ {
		if dimension.String() == strings.ReplaceAll(name, " ", "+") {
			return dimension, nil
		}
	}
	return 0, fmt.Errorf("dimension %q is not one of %s", name, strings.Join(dimensionNames[SrcPrefix:], ", "))
}

// IsValid reports whether d is one of the declared dimensions.
func (d Dimension) IsValid() bool { return d >= SrcPrefix && d <= DstPortSrcPrefix }

// IsPair reports whether d combines two fields.
func (d Dimension) IsPair() bool { return d > DstPort }

// Fields returns the single-field dimensions stored in Key.Group and Key.Value.
// group is 0 unless d is a pair.
func (d Dimension) Fields() (group, value Dimension) {
	switch d {
	case CustomerSrcPrefix:
		return Customer, SrcPrefix
	case CustomerDstPort:
		return Customer, DstPort
	case DstPortSrcPrefix:
		return DstPort, SrcPrefix
	default:
		return 0, d
	}
}

// HasCustomer reports whether the keys of d depend on the customer map.
func (d Dimension) HasCustomer() bool {
	group, value := d.Fields()
	return group == Customer || value == Customer
}

func (d Dimension) String() string {
	if !d.IsValid() {
		return fmt.Sprintf("dimension(%d)", uint8(d))
	}
	return dimensionNames[d]
}

// MarshalText implements encoding.TextMarshaler.
func (d Dimension) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Dimension) UnmarshalText(text []byte) (err error) {
	*d, err = ParseDimension(string(text))
	return err
}

// Measure is the quantity that is counted.
type Measure string

// The measures.
const (
	Packets Measure = "packets"
	Bytes   Measure = "bytes"
)

// ParseMeasure accepts a measure's name.
func ParseMeasure(name string) (Measure, error) {
	if measure := Measure(name); measure == Packets || measure == Bytes {
		return measure, nil
	}
	return "", fmt.Errorf("measure %q is not one of %s, %s", name, Packets, Bytes)
}

// SketchKind selects the data structure in which edges count samples.
type SketchKind string

// The sketch kinds.
const (
	SketchCount SketchKind = "count"
	SketchKeyed SketchKind = "keyed"
)

// DefaultSketch is the sketch of a new cluster.
const DefaultSketch = SketchKeyed

// ParseSketchKind accepts a sketch's name.
func ParseSketchKind(name string) (SketchKind, error) {
	if kind := SketchKind(name); kind == SketchCount || kind == SketchKeyed {
		return kind, nil
	}
	return "", fmt.Errorf("sketch %q is not one of %s, %s", name, SketchCount, SketchKeyed)
}
