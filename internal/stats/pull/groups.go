package pull

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// restrictQuery returns what edge must count for query in a scope with selector, which may be nil. An edge counts only
// its selected interfaces. If they can be in different groups, the interface becomes the first field of its table.
func restrictQuery(query *Query, selector *aggregate.Selector, edge *traffic.Edge) *Query {
	if selector == nil || !selector.ReadsInterface(edge) {
		return query
	}
	restricted := *query
	restricted.Interfaces, restricted.ExcludesInterfaces = selector.FilterInterfaces(edge)
	restricted.ExcludesInterfaces = restricted.ExcludesInterfaces && len(restricted.Interfaces) > 0
	if selector.GroupsByInterface() {
		restricted.Dimension, restricted.Keys = traffic.NewDimension(slices.Concat(traffic.Interface.Fields(), query.Dimension.Fields())...), nil
	}
	return &restricted
}

// SelectsInterface reports whether q counts the traffic of the interface with the given value.
func (q *Query) SelectsInterface(value uint32) bool {
	_, isListed := slices.BinarySearch(q.Interfaces, value)
	return len(q.Interfaces) == 0 || isListed != q.ExcludesInterfaces
}

// excludeCollisions removes from the filter of e each value that belongs to an interface of another name in the summaries of epochs.
func (e *edgeState) excludeCollisions(selector *aggregate.Selector, epochs []Epoch) {
	unseen := slices.Clone(e.query.Interfaces)
	for index := 0; index < len(epochs) && len(unseen) > 0; index++ {
		totals, _ := new(epochs[index].Commitments[e.ID]).listInterfaces()
		for _, total := range totals {
			value := traffic.EncodeInterface(total.Name)
			position, isUnseen := slices.BinarySearch(unseen, value)
			if !isUnseen {
				continue
			}
			if unseen = slices.Delete(unseen, position, position+1); selector.ExcludesName(total.Name) {
				// An empty list would select every interface, so the value of an invalid name takes its place.
				e.query.Interfaces[slices.Index(e.query.Interfaces, value)] = traffic.EncodeInterface(total.Name + traffic.FieldSeparator)
				slices.Sort(e.query.Interfaces)
			}
		}
	}
}

// sumEdges returns the table of the replies of edges, which all have schema.
func (r *Round) sumEdges(edges []*edgeState, schema sketch.Schema) (*aggregate.Table, error) {
	records, reports := make([]traffic.Edge, len(edges)), make([]aggregate.Report, len(edges))
	for index, edge := range edges {
		records[index], reports[index] = edge.Edge, aggregate.Report{Edge: edge.ID, Summary: edge.summary}
	}
	sum := aggregate.New(aggregate.Config{Epoch: r.query.Last(), Schema: schema, Roster: aggregate.NewRoster(records)})
	if err := sum.Update(reports...); err != nil {
		return nil, err
	}
	view, err := sum.ViewDirection(r.query.Direction, aggregate.Scope{}, schema.Dimensions[0])
	if err != nil {
		return nil, err
	}
	return view.Table, nil
}

// sumGroups returns the tables of the replies in a scope that has a Selector.
func (r *Round) sumGroups() (*aggregate.GroupedView, error) {
	selector := r.scope.Selector
	builder := aggregate.NewGroupBuilder(selector)
	edgesByGroup := map[string][]*edgeState{}
	addEdges := func(group string, edges ...*edgeState) error {
		table, err := r.sumEdges(edges, r.query.Schema())
		if err == nil {
			builder.AddTable(group, table)
		}
		return err
	}
	for index := range r.edges {
		edge := &r.edges[index]
		if edge.summary == nil {
			continue
		}
		if edge.query.Dimension == r.query.Dimension {
			group := selector.FindSoleGroup(&edge.Edge)
			// A sum has each edge once, and one that has changed its region can return to a group.
			if earlier := edgesByGroup[group]; len(earlier) == 0 || earlier[len(earlier)-1].ID != edge.ID {
				edgesByGroup[group] = append(earlier, edge)
			} else if err := addEdges(group, edge); err != nil {
				return nil, err
			}
			continue
		}
		table, err := r.sumEdges([]*edgeState{edge}, edge.query.Schema())
		if err != nil {
			return nil, err
		}
		builder.AddScopes(&edge.Edge, table.Scopes)
		for entry := range table.Entries.SelectRange(traffic.KeyRange{Last: edge.query.Dimension.KeyLimit()}) {
			tuple, _ := edge.query.Dimension.DecodeKey(entry.Key, table.Dictionary) // summary.Decode has validated it.
			if group, isSelected := selector.FindGroup(&edge.Edge, uint32(tuple[0].Low)); isSelected {
				fields := traffic.Tuple{tuple[1], tuple[2]}
				builder.AddEntry(group, summary.Entry{Key: r.query.Dimension.EncodeKey(fields), Counts: entry.Counts}, fields)
			}
		}
	}
	for group, edges := range edgesByGroup {
		if err := addEdges(group, edges...); err != nil {
			return nil, err
		}
	}
	return builder.Build(), nil
}

// ViewGroups implements query.GroupSource, for the round's direction and scope.
func (s *Source) ViewGroups(_ traffic.Direction, scope aggregate.Scope, _ traffic.Dimension) (*aggregate.GroupedView, error) {
	view := *s.round.groups
	if s.round.query.StepEpochCount > 0 {
		view.Scopes.Packets.Total, view.Scopes.Bytes.Total = s.sumTotals(s.round.edges)
		view.Tables = make(map[string]*aggregate.Table, len(view.Tables))
		for group, table := range s.round.groups.Tables {
			view.Tables[group] = s.selectStep(table)
		}
	}
	view.Coverage, view.Revision = s.proveCoverage(s.round.edges, scope)
	return &view, nil
}
