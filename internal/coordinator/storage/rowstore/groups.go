package rowstore

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// rowInterface is the column of the field interface.
var rowInterface = samplerow.FindColumns(traffic.Interface).Low

// groupColumns are those that a groupIndex reads.
var groupColumns = []int{samplerow.RowEdge, samplerow.RowEpochOffset, rowInterface}

// groupIndex maps a row to a value of its group under Scope.Selector. It is not safe for concurrent use.
type groupIndex[Value any] struct {
	selection *Selection
	// loadValue returns the value of a group, which is not nil.
	loadValue func(group string) *Value
	// values is indexed by the edge's ID and the interface's value. It omits the edges that have several members.
	values map[uint64]*Value
}

func newGroupIndex[Value any](selection *Selection, loadValue func(group string) *Value) *groupIndex[Value] {
	return &groupIndex[Value]{selection: selection, loadValue: loadValue, values: map[uint64]*Value{}}
}

// findValue returns the value of the group of the row at index, or nil if the selector excludes the row.
func (g *groupIndex[Value]) findValue(batch *Batch, index int32) *Value {
	edge, interfaceValue := batch.Rows[samplerow.RowEdge][index], batch.Rows[rowInterface][index]
	value, exists := g.values[edge<<32|interfaceValue]
	if exists {
		return value
	}
	members, epoch := g.selection.membersByEdge[traffic.EdgeID(edge)], batch.Minute+traffic.Epoch(batch.Rows[samplerow.RowEpochOffset][index])
	position := slices.IndexFunc(members, func(member Member) bool { return member.First <= epoch && epoch < member.End })
	if position < 0 {
		return nil
	}
	if group, isSelected := g.selection.scope.Selector.FindGroup(members[position].Edge, uint32(interfaceValue)); isSelected {
		value = g.loadValue(group)
	}
	if len(members) == 1 {
		g.values[edge<<32|interfaceValue] = value
	}
	return value
}

// indexMembers prepares s for its Scope.Selector.
func (s *Selection) indexMembers() {
	s.membersByEdge = map[traffic.EdgeID][]Member{}
	for _, member := range s.scope.Members {
		s.membersByEdge[member.ID] = append(s.membersByEdge[member.ID], member)
	}
}

// FilterVisitor returns visit for only the rows that Scope.Selector selects. The scan must read every column.
func (s *Selection) FilterVisitor(visit Visitor) Visitor {
	if s.scope.Selector == nil {
		return visit
	}
	groups := newGroupIndex(s, func(group string) *string { return &group })
	return func(batch *Batch) {
		if batch.Indexes = slices.DeleteFunc(batch.Indexes, func(index int32) bool { return groups.findValue(batch, index) == nil }); len(batch.Indexes) > 0 {
			visit(batch)
		}
	}
}
