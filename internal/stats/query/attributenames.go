package query

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Name is a value of an attribute in a request.
type Name struct {
	// Attribute is as in traffic.Grouping. Value is empty if only the name of a label is checked.
	Attribute, Value string
	// Region or else Edge, unless both are empty, is where an interface must be.
	Region, Edge string
	// IsSoleValue is set for the only value of a filter by a label.
	IsSoleValue bool
}

// ScanNames yields the names in the lists and the keys of r, which is not a result of ResolveSubset. It skips an invalid key.
func (r *Request) ScanNames(yield func(Name) bool) {
	var names []Name
	for _, region := range r.Regions {
		names = append(names, Name{Attribute: traffic.RegionAttribute, Value: region})
	}
	for _, label := range slices.Sorted(maps.Keys(r.Labels)) {
		for value := range strings.SplitSeq(r.Labels[label], ",") {
			names = append(names, Name{Attribute: traffic.LabelAttributePrefix + label, Value: value, IsSoleValue: value == r.Labels[label]})
		}
	}
	if list, exists := r.Filters[traffic.Interface]; exists {
		region, edge := r.Region, r.Edge
		// A list such as eth0,bond0 spans edges that name their links differently, and must stay valid for each of them.
		if strings.Contains(list, ",") {
			region, edge = "", ""
		}
		for value := range strings.SplitSeq(list, ",") {
			names = append(names, newInterfaceName(value, region, edge))
		}
	}
	for index := 0; index < len(r.Keys) && r.Grouping != "" && !r.IsTotalOnly; index++ {
		names = r.appendKeyNames(names, r.Keys[index])
	}
	// A count names its values, and one of the value none is true of a label that nothing has yet.
	var attributes []string
	if len(r.Keys) == 0 {
		attributes = r.Grouping.ListAttributes()
	}
	for _, label := range slices.Sorted(maps.Keys(r.Labels)) {
		attributes = append(attributes, traffic.LabelAttributePrefix+label)
	}
	for _, attribute := range attributes {
		// The error of an empty scope states a sole value that nothing has.
		if label, isLabel := strings.CutPrefix(attribute, traffic.LabelAttributePrefix); isLabel && cmp.Or(r.Labels[label], traffic.NoneName) == traffic.NoneName {
			names = append(names, Name{Attribute: attribute})
		}
	}
	slices.Values(names)(yield)
}

func newInterfaceName(value, region, edge string) Name {
	if edge != "" {
		region = ""
	}
	return Name{Attribute: traffic.InterfaceAttribute, Value: value, Region: region, Edge: edge}
}

func (r *Request) appendKeyNames(names []Name, key string) []Name {
	values, err := r.Grouping.SplitAttributes(key)
	if err != nil {
		return names
	}
	for _, attribute := range r.Grouping.ListAttributes() {
		name := Name{Attribute: attribute, Value: values[attribute]}
		if attribute == traffic.InterfaceAttribute {
			name = newInterfaceName(name.Value, cmp.Or(values[traffic.RegionAttribute], r.Region), cmp.Or(values[traffic.EdgeAttribute], r.Edge))
		}
		names = append(names, name)
	}
	return names
}
