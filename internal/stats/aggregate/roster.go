package aggregate

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Scope names a set of edges: one edge, else one region, else the fleet.
type Scope struct {
	Region, Edge string
	// Selector, unless nil, narrows that set. Only a GroupedView has the tables of such a scope.
	Selector *Selector
}

// Roster is an immutable set of edges, indexed by scope. It describes one epoch, or every
// edge that was enrolled at any time in a range of epochs.
type Roster struct {
	edges       []traffic.Edge
	regions     map[string][]traffic.Edge
	regionNames []string
	// indexByID is nil in the roster of a range.
	indexByID map[traffic.EdgeID]int
	// Most rosters of a range never need loadNames.
	loadNames func() nameIndex
	loadIDs   func() *roaring.Bitmap
	// epochCounts is indexed like edges. It is nil if every edge is enrolled, in one region, for all epochCount epochs.
	epochCounts []int
	// movedCounts replaces epochCounts within the regions of an edge that has several memberships.
	movedCounts map[scopedEdge]int
	// exemptCounts has the epochs without traffic in a direction, of an edge that has several
	// memberships. The fleet's have an empty region.
	exemptCounts map[scopedEdge][traffic.DirectionCount]int
	epochCount   int
}

// nameIndex finds edges by name. In a range, a host that has left and joined again is several edges with one name.
type nameIndex struct {
	indexes  map[string]int
	repeated map[string][]traffic.Edge
}

// scopedEdge is an edge within a region.
type scopedEdge struct {
	region string
	id     traffic.EdgeID
}

// Membership is the time that an edge was enrolled in Edge.Region, within a range of epochs.
type Membership struct {
	traffic.Edge
	EpochCount int
	// IsReplaced is set in a list of changes, if the next element is the record that has replaced this one.
	IsReplaced bool
}

// NewRoster returns the roster of one epoch. It copies edges, whose IDs must be distinct.
func NewRoster(edges []traffic.Edge) *Roster {
	sorted := slices.Clone(edges)
	slices.SortFunc(sorted, func(a, b traffic.Edge) int { return cmp.Compare(a.ID, b.ID) })
	r := indexEdges(sorted)
	r.indexByID = make(map[traffic.EdgeID]int, len(edges))
	for index, edge := range r.edges {
		r.indexByID[edge.ID] = index
	}
	return r
}

// NewRangeRoster returns the roster of a range of epochs. An edge that
// changed its region has a membership for each, and is listed in each of them, and once in the
// fleet. It has the directions of all its memberships. A month of an autoscaled fleet has a
// million memberships, so no map holds one entry for each.
func NewRangeRoster(memberships []Membership) *Roster {
	order := make([]uint64, len(memberships))
	for index, member := range memberships {
		order[index] = uint64(member.ID)<<32 | uint64(index)
	}
	slices.Sort(order)
	edges := make([]traffic.Edge, 0, len(memberships))
	epochCounts := make([]int, 0, len(memberships))
	movedCounts := map[scopedEdge]int{}
	exemptCounts := map[scopedEdge][traffic.DirectionCount]int{}
	for len(order) > 0 {
		count := 1
		for count < len(order) && order[count]>>32 == order[0]>>32 {
			count++
		}
		var directions traffic.DirectionSet
		epochCount := 0
		for _, key := range order[:count] {
			member := &memberships[uint32(key)]
			directions |= cmp.Or(member.Directions, traffic.BothDirections)
			epochCount += member.EpochCount
		}
		for _, key := range order[:count] {
			member := memberships[uint32(key)]
			for direction := range traffic.Direction(traffic.DirectionCount) {
				if directions.Contains(direction) && !member.HasTraffic(direction) {
					for _, scoped := range []scopedEdge{{"", member.ID}, {member.Region, member.ID}} {
						counts := exemptCounts[scoped]
						counts[direction] += member.EpochCount
						exemptCounts[scoped] = counts
					}
				}
			}
			if member.Directions != 0 {
				member.Directions = directions
			}
			if count > 1 {
				scoped := scopedEdge{member.Region, member.ID}
				earlierCount, isListed := movedCounts[scoped]
				if movedCounts[scoped] = earlierCount + member.EpochCount; isListed {
					continue
				}
			}
			edges = append(edges, member.Edge)
		}
		epochCounts = append(epochCounts, epochCount)
		order = order[count:]
	}
	r := indexEdges(edges)
	r.epochCounts = epochCounts
	r.movedCounts = movedCounts
	r.exemptCounts = exemptCounts
	return r
}

// indexEdges takes ownership of edges, which are ordered by ID and may repeat one with another region.
func indexEdges(edges []traffic.Edge) *Roster {
	r := &Roster{regions: map[string][]traffic.Edge{}, epochCount: 1}
	edgeCounts := map[string]int{}
	for _, edge := range edges {
		edgeCounts[edge.Region]++
	}
	for region, edgeCount := range edgeCounts {
		r.regions[region] = make([]traffic.Edge, 0, edgeCount)
	}
	for _, edge := range edges {
		r.regions[edge.Region] = append(r.regions[edge.Region], edge)
	}
	r.regionNames = slices.Sorted(maps.Keys(r.regions))
	r.edges = slices.CompactFunc(edges, func(a, b traffic.Edge) bool { return a.ID == b.ID })
	r.loadNames = sync.OnceValue(func() nameIndex { return indexNames(r.edges) })
	r.loadIDs = sync.OnceValue(func() *roaring.Bitmap { return collectIDs(r.edges) })
	return r
}

func indexNames(edges []traffic.Edge) nameIndex {
	names := nameIndex{make(map[string]int, len(edges)), map[string][]traffic.Edge{}}
	for index, edge := range edges {
		first, isRepeated := names.indexes[edge.Name]
		switch {
		case !isRepeated:
			names.indexes[edge.Name] = index
		case names.repeated[edge.Name] == nil:
			names.repeated[edge.Name] = []traffic.Edge{edges[first], edge}
		default:
			names.repeated[edge.Name] = append(names.repeated[edge.Name], edge)
		}
	}
	return names
}

func collectIDs(edges []traffic.Edge) *roaring.Bitmap {
	ids := roaring.New()
	for index := range edges {
		ids.Add(uint32(edges[index].ID))
	}
	ids.RunOptimize()
	return ids
}

// Expect returns what the roster expects in scope.
func (r *Roster) Expect(scope Scope) coverage.Expected {
	expected := coverage.Expected{
		Edges:          r.ListEdges(scope),
		EdgeEpochCount: r.CountEdgeEpochs(scope),
		CountEpochs:    func(id traffic.EdgeID) int { return r.CountEpochs(scope, id) },
	}
	switch {
	case scope == Scope{}:
		expected.IDs = r.loadIDs()
	case scope.Selector != nil:
		expected.IDs = r.selectEdges(scope).ids
	default:
		expected.IDs = collectIDs(expected.Edges)
	}
	return expected
}

// Repeat returns the roster of epochCount epochs that all have r, which must be from NewRoster.
// It shares the indexes of r.
func (r *Roster) Repeat(epochCount int) *Roster {
	repeated := *r
	repeated.epochCount = epochCount
	return &repeated
}

// CountEpochs returns the number of epochs for which an edge that scope lists is in scope.
func (r *Roster) CountEpochs(scope Scope, id traffic.EdgeID) int {
	if r.epochCounts == nil {
		return r.epochCount
	}
	if scope.Selector != nil && len(r.movedCounts) > 0 {
		if epochCount, hasMoved := r.selectEdges(scope).movedCounts[id]; hasMoved {
			return epochCount
		}
	}
	index, isListed := slices.BinarySearchFunc(r.edges, id, func(edge traffic.Edge, id traffic.EdgeID) int { return cmp.Compare(edge.ID, id) })
	if !isListed {
		return 0
	}
	if epochCount, hasMoved := r.movedCounts[scopedEdge{scope.Region, id}]; scope.Region != "" && (hasMoved || scope.Region != r.edges[index].Region) {
		return epochCount
	}
	return r.epochCounts[index]
}

// CountTrafficEpochs is CountEpochs for the epochs in which edge has traffic in direction.
func (r *Roster) CountTrafficEpochs(scope Scope, edge *traffic.Edge, direction traffic.Direction) int {
	if !edge.HasTraffic(direction) {
		return 0
	}
	return r.CountEpochs(scope, edge.ID) - r.exemptCounts[scopedEdge{scope.Region, edge.ID}][direction]
}

// CountEdgeEpochs returns the number of summaries that are expected in scope.
func (r *Roster) CountEdgeEpochs(scope Scope) (count int) {
	edges := r.ListEdges(scope)
	if r.epochCounts == nil {
		return len(edges) * r.epochCount
	}
	if len(edges) == len(r.edges) && len(r.movedCounts) == 0 {
		for _, epochCount := range r.epochCounts {
			count += epochCount
		}
		return count
	}
	for _, edge := range edges {
		count += r.CountEpochs(scope, edge.ID)
	}
	return count
}

// ListEdges returns the edges in scope by ascending ID. The caller must not modify them.
func (r *Roster) ListEdges(scope Scope) []traffic.Edge {
	switch {
	case scope.Selector != nil:
		return r.selectEdges(scope).edges
	case scope.Edge != "":
		names := r.loadNames()
		if index, isListed := names.indexes[scope.Edge]; isListed && names.repeated[scope.Edge] == nil {
			return r.edges[index : index+1]
		}
		return names.repeated[scope.Edge]
	case scope.Region != "":
		return r.regions[scope.Region]
	default:
		return r.edges
	}
}

// Regions returns the sorted names of the regions. The caller must not modify them.
func (r *Roster) Regions() []string { return r.regionNames }
