package aggregate

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxSelectionCount limits the rosters for which a Selector remembers its edges.
const maxSelectionCount = 32

// selectionID is equal for the rosters that share their edges, as the results of Roster.Repeat do.
type selectionID struct {
	firstEdge    *traffic.Edge
	region, edge string
}

// selection is the edges of a roster in a scope that has a Selector.
type selection struct {
	// edges ascend by ID, and ids has the same edges.
	edges   []traffic.Edge
	ids     *roaring.Bitmap
	regions []string
	// movedCounts has the selected epochs of each edge that has several memberships.
	movedCounts map[traffic.EdgeID]int
	// ambiguousIDs has the edges whose memberships are not all selected, or not in the same groups.
	ambiguousIDs map[traffic.EdgeID]bool
}

// selectEdges returns the selection of scope, which has a Selector.
func (r *Roster) selectEdges(scope Scope) *selection {
	s := scope.Selector
	id := selectionID{region: scope.Region, edge: scope.Edge}
	if len(r.edges) > 0 {
		id.firstEdge = &r.edges[0]
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.selections[id] == nil {
		if s.selections == nil || len(s.selections) == maxSelectionCount {
			s.selections = map[selectionID]*selection{}
		}
		s.selections[id] = r.buildSelection(scope)
	}
	return s.selections[id]
}

func (r *Roster) buildSelection(scope Scope) *selection {
	selected := &selection{movedCounts: map[traffic.EdgeID]int{}, ambiguousIDs: map[traffic.EdgeID]bool{}}
	type membership struct {
		edge       traffic.Edge
		isSelected bool
	}
	// firstMemberships has the edges that have several.
	firstMemberships := map[traffic.EdgeID]membership{}
	for _, region := range r.regionNames {
		edgeCount := len(selected.edges)
		for _, edge := range r.regions[region] {
			isSelected := cmp.Or(scope.Region, region) == region && cmp.Or(scope.Edge, edge.Name) == edge.Name && scope.Selector.SelectsEdge(&edge)
			if isSelected {
				selected.edges = append(selected.edges, edge)
			}
			epochCount, hasMoved := r.movedCounts[scopedEdge{region, edge.ID}]
			if !hasMoved {
				continue
			}
			if isSelected {
				selected.movedCounts[edge.ID] += epochCount
			}
			if first, exists := firstMemberships[edge.ID]; !exists {
				firstMemberships[edge.ID] = membership{edge, isSelected}
			} else if first.isSelected != isSelected || isSelected && !scope.Selector.HasSameGroups(&first.edge, &edge) {
				selected.ambiguousIDs[edge.ID] = true
			}
		}
		if len(selected.edges) > edgeCount {
			selected.regions = append(selected.regions, region)
		}
	}
	slices.SortStableFunc(selected.edges, func(a, b traffic.Edge) int { return cmp.Compare(a.ID, b.ID) })
	selected.edges = slices.CompactFunc(selected.edges, func(a, b traffic.Edge) bool { return a.ID == b.ID })
	selected.ids = collectIDs(selected.edges)
	return selected
}

// IsAmbiguous reports whether an edge of scope, which has a Selector, has changed its region within the roster's
// epochs, and with it its group or whether it is selected. A sum over all of its epochs belongs to no group.
func (r *Roster) IsAmbiguous(scope Scope, id traffic.EdgeID) bool {
	return len(r.movedCounts) > 0 && r.selectEdges(scope).ambiguousIDs[id]
}
