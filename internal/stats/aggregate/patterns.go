package aggregate

import "github.com/rivermark/sketchmon/internal/traffic"

// GroupSet is the groups that some edges can have under a Selector.
type GroupSet struct {
	selector *Selector
	patterns map[string]bool
	// regions has those of the added edges, if the edges of a region all have the same groups.
	regions map[string]bool
}

// NewGroupSet returns the set of no edges.
func NewGroupSet(selector *Selector) GroupSet {
	return GroupSet{selector, map[string]bool{}, map[string]bool{}}
}

// AddEdge adds the groups that edge can have.
func (s GroupSet) AddEdge(edge *traffic.Edge) {
	if s.selector.Level() == RegionLevel {
		if s.regions[edge.Region] {
			return
		}
		s.regions[edge.Region] = true
	}
	for _, pattern := range s.selector.listPatterns(edge) {
		s.patterns[pattern] = true
	}
}

// Contains reports whether an added edge can have group.
func (s GroupSet) Contains(group string) bool { return s.patterns[s.selector.findPattern(group)] }
