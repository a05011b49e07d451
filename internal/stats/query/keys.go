package query

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ErrInvalidKey indicates text that is no key of the requested dimension. It wraps ErrBadRequest.
var ErrInvalidKey = errortype.ErrInvalidKey

// ErrUnknownCustomer indicates a name that is not in the customer map. This package returns it
// together with ErrBadRequest.
var ErrUnknownCustomer = traffic.ErrUnknownCustomer

// valueRange is the values of one field of a pushable dimension from first to last, both included.
type valueRange struct{ first, last uint64 }

// ParseKey returns the one key of dimension that text names. Its errors wrap ErrBadRequest.
func ParseKey(dimension traffic.Dimension, text string, customers *customer.Map) (traffic.Key, error) {
	keys, err := ParseKeyRange(dimension, text, customers)
	if err == nil && keys.First != keys.Last {
		err = fmt.Errorf("%w: key %q is shorter than /%d or /%d", ErrBadRequest, text, traffic.IPv4PrefixBits, traffic.IPv6PrefixBits)
	}
	return keys.First, err
}

// ParseKeyRange is ParseKey that also accepts a shorter CIDR in a pushable dimension.
func ParseKeyRange(dimension traffic.Dimension, text string, customers *customer.Map) (traffic.KeyRange, error) {
	// As in formatKeyRange, the commonest keys skip the tuples.
	if dimension == traffic.SrcPrefix {
		if values, err := dimension.Fields()[0].Parse(text, nil); err == nil {
			return buildKeyRange(0, valueRange{values.First.Low, values.Last.Low}), nil
		}
	}
	first, last, err := parseTuples(dimension, text, customers)
	return traffic.KeyRange{First: dimension.EncodeKey(first), Last: dimension.EncodeKey(last)}, err
}

// parseTuples returns the first and the last tuple that text names. Their keys are adjacent in a table.
func parseTuples(dimension traffic.Dimension, text string, customers *customer.Map) (first, last traffic.Tuple, err error) {
	ranges, err := dimension.ParseKey(text, customers)
	if err != nil && !errors.Is(err, ErrUnknownCustomer) {
		return first, last, fmt.Errorf("%w: %w", ErrInvalidKey, err)
	}
	for i, field := range dimension.Fields() {
		if ranges[i].First != ranges[i].Last && (field.ID != traffic.SrcPrefix || !dimension.IsPushable()) {
			return first, last, NewBadRequest("key %q of %s names a range of %s, expected one value", text, dimension, field.Name)
		}
	}
	if first, last = ranges.Bounds(); err != nil {
		err = fmt.Errorf("%w: %w", ErrBadRequest, err)
	}
	return first, last, err
}

func buildKeyRange(group uint32, values valueRange) traffic.KeyRange {
	return traffic.KeyRange{First: traffic.Key{Group: group, Value: values.first}, Last: traffic.Key{Group: group, Value: values.last}}
}

// FormatKey returns the canonical text of a key of dimension that is not a digest.
func FormatKey(dimension traffic.Dimension, key traffic.Key, customers *customer.Map) string {
	return formatKeyRange(dimension, traffic.KeyRange{First: key, Last: key}, customers)
}

func formatKeyRange(dimension traffic.Dimension, keys traffic.KeyRange, customers *customer.Map) string {
	// The key of a single pushable field is its value. Skipping the tuples is measurable in a top request.
	if dimension.IsPushableField() {
		return dimension.Fields()[0].Format(traffic.NewValueRange(keys.First.Value, keys.Last.Value), customers)
	}
	first, _ := dimension.DecodeKey(keys.First, nil)
	last := first
	if keys.Last != keys.First {
		last, _ = dimension.DecodeKey(keys.Last, nil)
	}
	return dimension.FormatKey(traffic.NewTupleRange(first, last), customers)
}

// FormatNoneKey returns the key of dimension that has no value in any field.
func FormatNoneKey(dimension traffic.Dimension) string {
	return strings.Join(slices.Repeat([]string{"none"}, len(dimension.Fields())), "+")
}

// ParseCustomerID returns the known customer that text, a key of dimension, names, or traffic.None.
func ParseCustomerID(dimension traffic.Dimension, text string, customers *customer.Map) uint32 {
	index := slices.IndexFunc(dimension.Fields(), func(field *traffic.Field) bool { return field.ID == traffic.Customer })
	if index < 0 {
		return traffic.None
	}
	ranges, err := dimension.ParseKey(text, customers)
	if err != nil {
		return traffic.None
	}
	return uint32(ranges[index].First.Low)
}

// maxKeyPartBytes is the longest customer name, and its separator. It also holds the name of a region or an edge.
const maxKeyPartBytes = customer.MaxNameBytes + 1

// CheckKeyLengths refuses a key of r that is longer than any valid one. A reply repeats each key for every point and region.
func (r *Request) CheckKeyLengths() error {
	dimension := r.NameDimension().String()
	maxBytes := maxKeyPartBytes * (strings.Count(dimension, traffic.FieldSeparator) + 1)
	for _, key := range r.Keys {
		if len(key)-2*strings.Count(key, "%2B") > maxBytes { // See Grouping.EscapeName.
			return fmt.Errorf("%w: the key that starts with %.40q has %d bytes, and a key of %s has at most %d", ErrInvalidKey, key, len(key), dimension, maxBytes)
		}
	}
	return nil
}
