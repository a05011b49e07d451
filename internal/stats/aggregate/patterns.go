package aggregate

import "github.com/rivermark/sketchmon/internal/traffic"

// GroupSet is the groups that some edges can have under a Selector.
type GroupSet struct {
	selector *Selector
	patterns map[string]bool
}

// NewGroupSet returns the set of no edges.
func NewGroupSet(selector *Selector) GroupSet { return GroupSet{selector, map[string]bool{}} }

// AddEdge adds the groups that edge can have.
func (s GroupSet) AddEdge(edge *traffic.Edge) {
	for _, pattern := range s.selector.listPatterns(edge) {
		s.patterns[pattern] = true
	}
}

// Contains reports whether an added edge can have group.
func (s GroupSet) Contains(group string) bool { return s.patterns[s.selector.findPattern(group)] }
