package traffic

import (
	"fmt"
	"slices"
	"strings"
)

// The attributes of the place at which a packet was counted. They have names instead of numbers as values.
const (
	RegionAttribute    = "region"
	EdgeAttribute      = "edge"
	InterfaceAttribute = "interface"
	// LabelAttributePrefix precedes the name of a label.
	LabelAttributePrefix = "label."
)

// Grouping is the name of a dimension that has an attribute, such as "region" or "label.provider+src_asn".
// A *group* is the values of its attributes, joined as in a key. The zero value has no attribute.
type Grouping string

func isAttribute(name string) bool {
	return name == RegionAttribute || name == EdgeAttribute || name == InterfaceAttribute || strings.HasPrefix(name, LabelAttributePrefix)
}

// ParseGrouping accepts any dimension's name, as ParseDimension does. It returns the dimension of the fields
// that are no attribute, which is 0 if there is none, and a Grouping unless there is no attribute.
func ParseGrouping(name string) (Dimension, Grouping, error) {
	parts := strings.Split(strings.ReplaceAll(name, " ", FieldSeparator), FieldSeparator)
	fieldNames := slices.DeleteFunc(slices.Clone(parts), isAttribute)
	var dimension Dimension
	var err error
	if len(fieldNames) > 0 {
		dimension, err = ParseDimension(strings.Join(fieldNames, FieldSeparator))
	}
	if err != nil || len(parts) > MaxFieldCount || len(slices.Compact(slices.Sorted(slices.Values(parts)))) < len(parts) {
		return 0, "", fmt.Errorf("dimension %q is not one of %s, %s, %s, %sNAME, or up to %d distinct ones joined by %q",
			name, strings.Join(listNames(fields), ", "), RegionAttribute, EdgeAttribute, LabelAttributePrefix, MaxFieldCount, FieldSeparator)
	}
	for _, part := range parts {
		if labelName, isLabel := strings.CutPrefix(part, LabelAttributePrefix); isLabel && CheckLabelName(labelName) != nil {
			return 0, "", fmt.Errorf("dimension %q: %w", name, CheckLabelName(labelName))
		}
	}
	if len(fieldNames) == len(parts) {
		return dimension, "", nil
	}
	return dimension, Grouping(strings.Join(parts, FieldSeparator)), nil
}

// ListAttributes returns the attributes of g, in its order.
func (g Grouping) ListAttributes() []string {
	return slices.DeleteFunc(strings.Split(string(g), FieldSeparator), func(name string) bool { return !isAttribute(name) })
}

// EscapeName returns the name of a region or an edge as it is in a key of g. No name has a percent sign.
func (g Grouping) EscapeName(name string) string {
	if !strings.Contains(string(g), FieldSeparator) {
		return name
	}
	return strings.ReplaceAll(name, FieldSeparator, "%2B")
}

// SplitKey divides a key of g into its group and the key of its fields, which is empty if g has none.
func (g Grouping) SplitKey(key string) (group, fieldKey string, _ error) {
	names, texts := strings.Split(string(g), FieldSeparator), strings.Split(key, FieldSeparator)
	if len(names) == 1 {
		texts = []string{key}
	}
	// Only a customer's name can contain the separator, so it takes the surplus.
	if index, surplus := slices.Index(names, Customer.String()), len(texts)-len(names); index >= 0 && surplus > 0 {
		texts = slices.Replace(texts, index, index+surplus+1, strings.Join(texts[index:index+surplus+1], FieldSeparator))
	}
	if len(texts) != len(names) || slices.Contains(texts, "") {
		return "", "", fmt.Errorf("key %q of %s needs %d values joined by %q", key, g, len(names), FieldSeparator)
	}
	var values, fieldValues []string
	for index, name := range names {
		if isAttribute(name) {
			values = append(values, texts[index])
		} else {
			fieldValues = append(fieldValues, texts[index])
		}
	}
	return strings.Join(values, FieldSeparator), strings.Join(fieldValues, FieldSeparator), nil
}

// SplitAttributes returns the value of each attribute in a key of g, without the escapes of EscapeName.
func (g Grouping) SplitAttributes(key string) (map[string]string, error) {
	group, _, err := g.SplitKey(key)
	if err != nil {
		return nil, err
	}
	attributes, values := g.ListAttributes(), map[string]string{}
	for index, value := range strings.SplitN(group, FieldSeparator, len(attributes)) {
		if isName := attributes[index] == RegionAttribute || attributes[index] == EdgeAttribute; isName && g.EscapeName(FieldSeparator) != FieldSeparator {
			value = strings.ReplaceAll(value, "%2B", FieldSeparator)
		}
		values[attributes[index]] = value
	}
	return values, nil
}

// JoinKey is the inverse of SplitKey. dimension has the fields of g. Without any, fieldKey is ignored.
func (g Grouping) JoinKey(group string, dimension Dimension, fieldKey string) string {
	if dimension == 0 {
		return group
	}
	values := strings.Split(group, FieldSeparator)
	fieldValues, _ := dimension.SplitKey(fieldKey) // An answer has formatted it.
	texts := strings.Split(string(g), FieldSeparator)
	for index, name := range texts {
		if isAttribute(name) {
			texts[index], values = values[0], values[1:]
		} else {
			texts[index], fieldValues = fieldValues[0], fieldValues[1:]
		}
	}
	return strings.Join(texts, FieldSeparator)
}

// FormatDimension returns the name of the dimension that ParseGrouping has divided into dimension and g.
func (g Grouping) FormatDimension(dimension Dimension) string {
	if g != "" {
		return string(g)
	}
	return dimension.String()
}

// NamedDimension is a result of ParseGrouping, whose text is the dimension's whole name.
type NamedDimension struct {
	Dimension
	Grouping Grouping
}

func (d NamedDimension) String() string { return d.Grouping.FormatDimension(d.Dimension) }

// MarshalText implements encoding.TextMarshaler.
func (d NamedDimension) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *NamedDimension) UnmarshalText(text []byte) (err error) {
	d.Dimension, d.Grouping, err = ParseGrouping(string(text))
	return err
}

// SplitKey returns the text of each field in a key of d. It omits the attributes.
func (d NamedDimension) SplitKey(key string) (_ []string, err error) {
	if d.Grouping != "" {
		if _, key, err = d.Grouping.SplitKey(key); err != nil || d.Dimension == 0 {
			return nil, err
		}
	}
	return d.Dimension.SplitKey(key)
}

// FindCustomer returns the customer's name in a key of d, or "" if d has no such field or key is invalid.
func (d NamedDimension) FindCustomer(key string) string {
	index := slices.Index(d.Fields(), Customer.Fields()[0])
	if texts, err := d.SplitKey(key); index >= 0 && err == nil {
		return texts[index]
	}
	return ""
}

// LabelFilter maps label names to the accepted values, which are joined by commas. The value none accepts what lacks the label.
type LabelFilter map[string]string

// ParseLabelFilter returns the filter of conditions, each of the form NAME=VALUE or NAME=VALUE,VALUE. It returns nil for none.
func ParseLabelFilter(conditions []string) (filter LabelFilter, _ error) {
	for _, condition := range conditions {
		name, values, hasValue := strings.Cut(condition, "=")
		if _, isRepeated := filter[name]; !hasValue || isRepeated {
			return nil, fmt.Errorf("label %q is not of the form NAME=VALUE, or repeats a name; join several values with commas", condition)
		}
		if filter == nil {
			filter = LabelFilter{}
		}
		filter[name] = values
	}
	return filter, filter.Validate()
}

// Validate checks the names and the values.
func (f LabelFilter) Validate() error {
	if len(f) > MaxLabelCount {
		return fmt.Errorf("a filter on %d labels exceeds the limit of %d", len(f), MaxLabelCount)
	}
	for name, values := range f {
		for value := range strings.SplitSeq(values, ",") {
			if value == "" {
				return fmt.Errorf("a value of label %s is empty; %s selects what lacks the label", name, NoneName)
			}
			if value == NoneName {
				value = ""
			}
			if err := (Labels{name: value}).Validate(); err != nil {
				return err
			}
		}
	}
	return nil
}

// ListConditions is the inverse of ParseLabelFilter. The result ascends by name.
func (f LabelFilter) ListConditions() (conditions []string) {
	for name, values := range f {
		conditions = append(conditions, name+"="+values)
	}
	slices.Sort(conditions)
	return conditions
}
