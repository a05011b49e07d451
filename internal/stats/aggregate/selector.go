package aggregate

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Subset selects traffic, and divides it into groups, by where it was counted. The zero value selects all, as one group.
type Subset struct {
	// Regions and Interfaces, unless empty, are the accepted names, joined by commas.
	Regions, Interfaces string
	// Labels is the result of traffic.LabelFilter.ListConditions, joined by traffic.FieldSeparator.
	Labels   string
	Grouping traffic.Grouping
}

// ReadsLabels reports whether the result of s depends on the catalog's labels.
func (s Subset) ReadsLabels() bool {
	return s.Labels != "" || strings.Contains(string(s.Grouping), traffic.LabelAttributePrefix)
}

// Level is the finest unit that a Selector tells apart, which decides the sources that can answer for it.
type Level int

// The levels, from the coarsest.
const (
	RegionLevel Level = iota
	EdgeLevel
	InterfaceLevel
)

// Selector is a Subset with the values of the labels that it reads. After the calls of its setters it is
// immutable, and safe for concurrent use. An interface inherits its edge's labels, and an edge its region's.
type Selector struct {
	Subset
	// findInterfaceName may be nil.
	findInterfaceName func(edge traffic.EdgeID, value uint32) (name string, isKnown bool)

	attributes []string
	// regions and interfaces are nil if all are accepted. conditions has the accepted values by label name.
	regions        map[string]bool
	interfaces     []uint32
	interfaceNames map[string]bool
	conditions     map[string][]string
	level          Level
	// groupsByInterface is set if two interfaces of one edge can be in different groups.
	groupsByInterface bool

	regionLabels, edgeLabels map[string]traffic.Labels
	// interfaceLabels is indexed by the edge's name and the interface's value.
	interfaceLabels map[string]map[uint32]traffic.Labels
	// namedLabels has the same by the names of the edge and of the interface, for those that share their value.
	namedLabels map[[2]string]traffic.Labels

	// mutex protects selections, which is the cache of Roster.selectEdges.
	mutex      sync.Mutex
	selections map[selectionID]*selection
}

// NewSelector returns the selector of subset in a fleet without labels.
func NewSelector(subset Subset) *Selector {
	s := &Selector{
		Subset: subset, attributes: subset.Grouping.ListAttributes(), conditions: map[string][]string{},
		regionLabels: map[string]traffic.Labels{}, edgeLabels: map[string]traffic.Labels{}, interfaceLabels: map[string]map[uint32]traffic.Labels{},
		namedLabels: map[[2]string]traffic.Labels{},
	}
	if subset.Regions != "" {
		s.regions = map[string]bool{}
		for region := range strings.SplitSeq(subset.Regions, ",") {
			s.regions[region] = true
		}
	}
	if subset.Interfaces != "" {
		s.interfaceNames = map[string]bool{}
	}
	for name := range strings.SplitSeq(subset.Interfaces, ",") {
		if name == traffic.NoneName {
			s.interfaces = append(s.interfaces, traffic.None)
		} else if name != "" {
			s.interfaces, s.interfaceNames[name] = append(s.interfaces, traffic.EncodeInterface(name)), true
		}
	}
	for condition := range strings.SplitSeq(subset.Labels, traffic.FieldSeparator) {
		if name, values, exists := strings.Cut(condition, "="); exists {
			s.conditions[name] = strings.Split(values, ",")
		}
	}
	if s.groupsByInterface = slices.Contains(s.attributes, traffic.InterfaceAttribute); s.groupsByInterface || s.interfaces != nil {
		s.level = InterfaceLevel
	} else if slices.Contains(s.attributes, traffic.EdgeAttribute) {
		s.level = EdgeLevel
	}
	return s
}

// SetLabels adds labels of a region, or else of an edge, or of its interface unless interfaceName is empty.
// They override those of an earlier call for the same target.
func (s *Selector) SetLabels(region, edge, interfaceName string, labels traffic.Labels) {
	for name, value := range labels {
		isGrouped := slices.Contains(s.attributes, traffic.LabelAttributePrefix+name)
		if !isGrouped && s.conditions[name] == nil {
			continue
		}
		switch added := (traffic.Labels{name: value}); {
		case edge == "":
			s.regionLabels[region] = s.regionLabels[region].Merge(added)
		case interfaceName == "":
			s.edgeLabels[edge], s.level = s.edgeLabels[edge].Merge(added), max(s.level, EdgeLevel)
		default:
			if s.interfaceLabels[edge] == nil {
				s.interfaceLabels[edge] = map[uint32]traffic.Labels{}
			}
			key := traffic.EncodeInterface(interfaceName)
			s.interfaceLabels[edge][key] = s.interfaceLabels[edge][key].Merge(added)
			s.namedLabels[[2]string{edge, interfaceName}] = s.namedLabels[[2]string{edge, interfaceName}].Merge(added)
			s.level, s.groupsByInterface = InterfaceLevel, s.groupsByInterface || isGrouped
		}
	}
}

// SetInterfaceNames sets the function that names a value of traffic.Interface other than none. It must be safe for concurrent use.
func (s *Selector) SetInterfaceNames(findName func(edge traffic.EdgeID, value uint32) (name string, isKnown bool)) {
	s.findInterfaceName = findName
}

// Level returns RegionLevel for a nil s.
func (s *Selector) Level() Level {
	if s == nil {
		return RegionLevel
	}
	return s.level
}

// GroupsByInterface reports whether two interfaces of some edge can be in different groups.
func (s *Selector) GroupsByInterface() bool { return s != nil && s.groupsByInterface }

// ReadsInterface reports whether the result of FindGroup for edge can depend on the interface.
// An edge that has not observed that field is then missing.
func (s *Selector) ReadsInterface(edge *traffic.Edge) bool {
	return s.level == InterfaceLevel && (s.interfaces != nil || s.interfaceLabels[edge.Name] != nil || slices.Contains(s.attributes, traffic.InterfaceAttribute))
}

func (s *Selector) findLabel(edge *traffic.Edge, interfaceLabels traffic.Labels, name string) string {
	return cmp.Or(interfaceLabels[name], s.edgeLabels[edge.Name][name], s.regionLabels[edge.Region][name], traffic.NoneName)
}

func (s *Selector) matchesLabels(edge *traffic.Edge, interfaceLabels traffic.Labels) bool {
	for name, values := range s.conditions {
		if !slices.Contains(values, s.findLabel(edge, interfaceLabels, name)) {
			return false
		}
	}
	return s.regions == nil || s.regions[edge.Region]
}

// formatGroup returns the group of the interface of edge that has interfaceLabels and interfaceName.
func (s *Selector) formatGroup(edge *traffic.Edge, interfaceLabels traffic.Labels, interfaceName string) string {
	var buffer [traffic.MaxFieldCount]string
	values := buffer[:0]
	for _, attribute := range s.attributes {
		switch attribute {
		case traffic.RegionAttribute:
			values = append(values, s.Grouping.EscapeName(edge.Region))
		case traffic.EdgeAttribute:
			values = append(values, s.Grouping.EscapeName(edge.Name))
		case traffic.InterfaceAttribute:
			values = append(values, interfaceName)
		default:
			values = append(values, s.findLabel(edge, interfaceLabels, attribute[len(traffic.LabelAttributePrefix):]))
		}
	}
	return strings.Join(values, traffic.FieldSeparator)
}

// FindGroup returns the group of the traffic that has crossed the interface of edge with the
// given value, and whether it is selected. Unless ReadsInterface, every value has the same result.
func (s *Selector) FindGroup(edge *traffic.Edge, value uint32) (group string, isSelected bool) {
	if !s.selectsInterface(edge, value) {
		return "", false
	}
	var name string
	if isKnown := false; slices.Contains(s.attributes, traffic.InterfaceAttribute) {
		if value != traffic.None && s.findInterfaceName != nil {
			name, isKnown = s.findInterfaceName(edge.ID, value)
		}
		if !isKnown {
			name = traffic.Interface.Fields()[0].Format(traffic.NewValueRange(uint64(value), uint64(value)), nil)
		}
	}
	return s.formatGroup(edge, s.interfaceLabels[edge.Name][value], name), true
}

// findCollidingGroup is FindGroup for the value of a name with traffic.CollisionSuffix. isNamed is false if the result needs that name, and it is unknown.
func (s *Selector) findCollidingGroup(edge *traffic.Edge, value uint32) (group string, isSelected, isNamed bool) {
	if !s.ReadsInterface(edge) {
		group, isSelected = s.FindGroup(edge, traffic.None)
		return group, isSelected, true
	}
	if s.findInterfaceName == nil {
		return "", false, false
	}
	listedName, isNamed := s.findInterfaceName(edge.ID, value)
	name, _ := traffic.CutCollisionSuffix(listedName)
	labels := s.namedLabels[[2]string{edge.Name, name}]
	isSelected = isNamed && s.matchesLabels(edge, labels) && (s.interfaces == nil || s.interfaceNames[name])
	return s.formatGroup(edge, labels, name), isSelected, isNamed
}

// selectsInterface returns the second result of FindGroup.
func (s *Selector) selectsInterface(edge *traffic.Edge, value uint32) bool {
	if !s.matchesLabels(edge, s.interfaceLabels[edge.Name][value]) || s.interfaces != nil && !slices.Contains(s.interfaces, value) {
		return false
	}
	if s.interfaces == nil || value == traffic.None || s.findInterfaceName == nil {
		return true
	}
	name, isKnown := s.findInterfaceName(edge.ID, value)
	return !isKnown || !s.ExcludesName(name)
}

// ExcludesName reports whether s has a list of interfaces that lacks name. A value is
// a hash, so that of a listed name can belong to an interface of another name on some edge.
func (s *Selector) ExcludesName(name string) bool {
	return s.interfaceNames != nil && name != "" && !s.interfaceNames[name]
}

// FindSoleGroup returns the group of all the selected traffic of edge, unless GroupsByInterface.
func (s *Selector) FindSoleGroup(edge *traffic.Edge) string { return s.formatGroup(edge, nil, "") }

// FilterInterfaces returns the interfaces of edge that are selected, or with isExclusion those that are not. They ascend.
func (s *Selector) FilterInterfaces(edge *traffic.Edge) (values []uint32, isExclusion bool) {
	labelsByValue := s.interfaceLabels[edge.Name]
	for _, value := range s.interfaces {
		if s.matchesLabels(edge, labelsByValue[value]) {
			values = append(values, value)
		}
	}
	if s.interfaces == nil {
		isExclusion = s.matchesLabels(edge, nil)
		for value, labels := range labelsByValue {
			if s.matchesLabels(edge, labels) != isExclusion {
				values = append(values, value)
			}
		}
	}
	slices.Sort(values)
	return slices.Compact(values), isExclusion
}

// ExcludesInterface reports whether edge can have traffic that is not selected.
func (s *Selector) ExcludesInterface(edge *traffic.Edge) bool {
	values, isExclusion := s.FilterInterfaces(edge)
	return !isExclusion || len(values) > 0
}

// SelectsEdge reports whether any traffic of edge can be selected.
func (s *Selector) SelectsEdge(edge *traffic.Edge) bool {
	values, isExclusion := s.FilterInterfaces(edge)
	return isExclusion || len(values) > 0
}

// HasSameGroups reports whether two records of one edge select and group each of its interfaces alike. Equal results of
// listPatterns do not imply that: with eth0's own label provider=lumen, the other interfaces can enter or leave that group.
func (s *Selector) HasSameGroups(first, later *traffic.Edge) bool {
	if s == nil || first.Region == later.Region {
		return true
	}
	isSame := func(labels traffic.Labels) bool {
		isSelected := s.matchesLabels(first, labels)
		return isSelected == s.matchesLabels(later, labels) && (!isSelected || s.formatGroup(first, labels, "") == s.formatGroup(later, labels, ""))
	}
	labelsByValue := s.interfaceLabels[first.Name]
	if s.interfaces != nil {
		return !slices.ContainsFunc(s.interfaces, func(value uint32) bool { return !isSame(labelsByValue[value]) })
	}
	for _, labels := range labelsByValue {
		if !isSame(labels) {
			return false
		}
	}
	return isSame(nil)
}

// listPatterns returns the groups that edge can have, each with an empty name for the attribute interface.
func (s *Selector) listPatterns(edge *traffic.Edge) (patterns []string) {
	if s.matchesLabels(edge, nil) {
		patterns = append(patterns, s.formatGroup(edge, nil, ""))
	}
	for _, labels := range s.interfaceLabels[edge.Name] {
		if s.matchesLabels(edge, labels) {
			patterns = append(patterns, s.formatGroup(edge, labels, ""))
		}
	}
	slices.Sort(patterns)
	return slices.Compact(patterns)
}

// findPattern returns the element of listPatterns that stands for group.
func (s *Selector) findPattern(group string) string {
	index := slices.Index(s.attributes, traffic.InterfaceAttribute)
	if index < 0 {
		return group
	}
	values := strings.Split(group, traffic.FieldSeparator)
	values[min(index, len(values)-1)] = ""
	return strings.Join(values, traffic.FieldSeparator)
}
