package traffic

import (
	"fmt"
	"slices"
	"strings"
)

// MaxFieldCount is the most fields in a dimension.
const MaxFieldCount = 3

// FieldSeparator joins the names of a dimension's fields, and the values in its keys.
const FieldSeparator = "+"

// Dimension is a list of one to MaxFieldCount distinct fields by which traffic is keyed.
// The numbers are part of the wire and store formats. Each list has one number: the fields' IDs
// in one byte each, from the least significant, except that the pushable pairs are 4 to 6.
type Dimension uint32

// The pushable pairs.
const (
	CustomerSrcPrefix Dimension = 4
	CustomerDstPort   Dimension = 5
	DstPortSrcPrefix  Dimension = 6
)

// MaxPushableDimension is the largest pushable dimension. Every one from 1 to it is pushable.
const MaxPushableDimension = DstPortSrcPrefix

// pairFields has the fields in Key.Group and Key.Value of each pushable pair.
var pairFields = [MaxPushableDimension + 1][2]Dimension{
	CustomerSrcPrefix: {Customer, SrcPrefix},
	CustomerDstPort:   {Customer, DstPort},
	DstPortSrcPrefix:  {DstPort, SrcPrefix},
}

// fieldsByDimension has every valid dimension.
var fieldsByDimension = func() map[Dimension][]*Field {
	lists := map[Dimension][]*Field{}
	var extend func(prefix []*Field)
	extend = func(prefix []*Field) {
		for _, field := range fields {
			if len(prefix) < MaxFieldCount && !slices.Contains(prefix, field) {
				list := slices.Concat(prefix, []*Field{field})
				lists[NewDimension(list...)] = list
				extend(list)
			}
		}
	}
	extend(nil)
	return lists
}()

// pushableFields spares the pushable dimensions a map lookup for each key of a query.
var pushableFields = func() (lists [MaxPushableDimension + 1][]*Field) {
	for d := range lists {
		lists[d] = fieldsByDimension[Dimension(d)]
	}
	return lists
}()

// NewDimension returns the dimension of a list of fields. The result is not valid if
// the list is empty, repeats a field, or has more than MaxFieldCount.
func NewDimension(list ...*Field) (d Dimension) {
	if len(list) == 2 {
		if index := slices.Index(pairFields[:], [2]Dimension{list[0].ID, list[1].ID}); index >= 0 {
			return Dimension(index)
		}
	}
	for i, field := range list {
		d |= field.ID << (8 * i)
	}
	return d
}

// DefaultDimensions returns the dimensions that a new cluster counts.
func DefaultDimensions() []Dimension {
	return []Dimension{SrcPrefix, Customer, DstPort, CustomerSrcPrefix, CustomerDstPort}
}

// PushableDimensions returns the dimensions for which IsPushable is true, in ascending order.
func PushableDimensions() []Dimension { return append(DefaultDimensions(), DstPortSrcPrefix) }

// ParseDimension accepts a dimension's name. A space stands for "+", as in a decoded URL query.
func ParseDimension(name string) (Dimension, error) {
	names := listNames(fields)
	var list []*Field
	for fieldName := range strings.SplitSeq(strings.ReplaceAll(name, " ", FieldSeparator), FieldSeparator) {
		index := slices.Index(names, fieldName)
		if index < 0 || len(list) == MaxFieldCount || slices.Contains(list, fields[index]) {
			return 0, fmt.Errorf("dimension %q is not one of %s, or up to %d distinct ones joined by %q",
				name, strings.Join(names, ", "), MaxFieldCount, FieldSeparator)
		}
		list = append(list, fields[index])
	}
	return NewDimension(list...), nil
}

// Fields returns the fields of d, or nil if d is not valid. The caller must not modify the slice.
func (d Dimension) Fields() []*Field {
	if d <= MaxPushableDimension {
		return pushableFields[d]
	}
	return fieldsByDimension[d]
}

// IsValid reports whether d is the number of a list of fields.
func (d Dimension) IsValid() bool { return d.Fields() != nil }

// IsPushable reports whether edges can count d on the packet path and send it in every
// epoch. Any other dimension is counted from samples, on request.
func (d Dimension) IsPushable() bool { return d >= SrcPrefix && d <= MaxPushableDimension }

// IsPushableField reports whether d is pushable and has one field, whose value is Key.Value.
func (d Dimension) IsPushableField() bool { return d.IsPushable() && !d.IsPair() }

// IsKeptWhole reports whether the history of the fleet keeps every key of d, as bills need.
// The table of Interface has the totals of each edge and interface.
func (d Dimension) IsKeptWhole() bool { return d == Customer || d == Interface }

// CheckPushable returns an error that lists the pushable dimensions, unless d is one of them.
func (d Dimension) CheckPushable() error {
	if !d.IsPushable() {
		return fmt.Errorf("dimension %s is not one of those that edges can send in every epoch: %v", d, PushableDimensions())
	}
	return nil
}

// IsPair reports whether d is a pushable pair, whose first field is in Key.Group.
func (d Dimension) IsPair() bool { return d >= CustomerSrcPrefix && d <= DstPortSrcPrefix }

// KeyFields returns the fields in Key.Group and Key.Value of a pushable pair, and
// otherwise 0 and d.
func (d Dimension) KeyFields() (group, value Dimension) {
	if d.IsPair() {
		return pairFields[d][0], pairFields[d][1]
	}
	return 0, d
}

// HasCustomer reports whether the keys of d depend on the customer map.
func (d Dimension) HasCustomer() bool { return d.findCustomer() >= 0 }

// findCustomer returns the index of the customer field in d, or -1.
func (d Dimension) findCustomer() int {
	return slices.IndexFunc(d.Fields(), func(field *Field) bool { return field.ID == Customer })
}

func (d Dimension) String() string {
	if !d.IsValid() {
		return fmt.Sprintf("dimension(%d)", uint32(d))
	}
	return strings.Join(listNames(d.Fields()), FieldSeparator)
}

func listNames(list []*Field) []string {
	names := make([]string, len(list))
	for i, field := range list {
		names[i] = field.Name
	}
	return names
}

// MarshalText implements encoding.TextMarshaler.
func (d Dimension) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Dimension) UnmarshalText(text []byte) (err error) {
	*d, err = ParseDimension(string(text))
	return err
}
