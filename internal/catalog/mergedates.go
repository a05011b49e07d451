package catalog

import (
	"maps"
	"reflect"
	"slices"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file lets a merge retain the dates of the lost changes, under which the other shards have counted. It needs feature version 3.

// Assignment is what an update of an edge changes from a date onward.
type Assignment struct {
	Region     string               `json:"region"`
	Directions traffic.DirectionSet `json:"directions,omitzero"`
}

// EdgeDates is the dates of all records of one edge.
type EdgeDates struct {
	Edge traffic.EdgeID `json:"edge"`
	// Assignments starts with the edge's first epoch.
	Assignments timeline[Assignment] `json:"assignments"`
	// EndEpoch can only lower the edge's end.
	EndEpoch traffic.Epoch `json:"end_epoch"`
}

// Include extends d to the epochs from first to last.
func (d *EdgeDates) Include(first, last traffic.Epoch) {
	d.Assignments[0].FirstEpoch = min(d.Assignments[0].FirstEpoch, first)
	d.EndEpoch = max(d.EndEpoch, last+1)
}

// LostDates completes LostChanges.Effect.
type LostDates struct {
	// Edges has an element for each of Effect.AddedEdges.
	Edges []EdgeDates `json:"edges"`
	// RegionShards has the first owner of each of their regions.
	RegionShards map[string]int `json:"region_shards"`
	// HighestEpoch is the last epoch that has a summary on the shard that has sent the changes.
	HighestEpoch traffic.Epoch `json:"highest_epoch"`
	// UncopiedEpoch, unless 0, is the first epoch for which that shard may lack a change.
	UncopiedEpoch traffic.Epoch `json:"uncopied_epoch,omitempty"`
	// FirstEpoch is the first whose contract and schema the lost changes can have altered.
	FirstEpoch traffic.Epoch `json:"first_epoch"`
	// Contracts and Schemas are set if those have changed.
	Contracts timeline[contract.Contract] `json:"contracts,omitempty"`
	Schemas   timeline[Schema]            `json:"schemas,omitempty"`
	// UndatedUpdates are those of the lost changes that have repeated the changes of an earlier recovery.
	UndatedUpdates []undatedUpdate `json:"undated_updates,omitempty"`
	// ReplacedMaps are the same for customer maps.
	ReplacedMaps []ReplacedMap `json:"replaced_maps,omitempty"`
}

// MergedDates is the part of a merge, or of a repeated change, that can apply to any epoch.
type MergedDates struct {
	Edges []EdgeDates `json:"edges,omitempty"`
	// RegionShards gives a shard to each region that has none.
	RegionShards map[string]int `json:"region_shards,omitempty"`
	// NamedEdges keep their names, although the merge adds an ended edge of the same name.
	NamedEdges []traffic.EdgeID `json:"named_edges,omitempty"`
	// Contracts and Schemas are in force from their first entries onward.
	Contracts timeline[contract.Contract] `json:"contracts,omitempty"`
	Schemas   timeline[Schema]            `json:"schemas,omitempty"`
	// UndatedUpdates are added to those of the catalog.
	UndatedUpdates []undatedUpdate `json:"undated_updates,omitempty"`
}

// describeDates returns the dates of the edge with the given ID, which must have a record.
func (r *roster) describeDates(id traffic.EdgeID) EdgeDates {
	dates := EdgeDates{Edge: id}
	_, dates.EndEpoch = r.FindEnrollment(id)
	records := r.listRecords(id)
	for index, record := range records {
		assignment := Assignment{record.Region, record.Directions}
		if last := len(dates.Assignments) - 1; last < 0 && index == len(records)-1 ||
			record.FirstEpoch < record.EndEpoch && (last < 0 || dates.Assignments[last].Value != assignment) {
			dates.Assignments = append(dates.Assignments, fromEpoch[Assignment]{record.FirstEpoch, assignment})
		}
	}
	return dates
}

func (c *Catalog) describeLostDates(lost LostChanges, firstEpoch, highestEpoch traffic.Epoch) *LostDates {
	described := &LostDates{RegionShards: map[string]int{}, FirstEpoch: firstEpoch, HighestEpoch: highestEpoch}
	for _, edge := range lost.Effect.AddedEdges {
		dates := c.describeDates(edge.ID)
		described.RegionShards[edge.Region] = c.FindRegionShard(edge.Region, -noEndEpoch)
		for _, entry := range dates.Assignments {
			described.RegionShards[entry.Value.Region] = c.FindRegionShard(entry.Value.Region, -noEndEpoch)
		}
		described.Edges = append(described.Edges, dates)
	}
	described.UndatedUpdates = slices.DeleteFunc(slices.Clone(c.undatedUpdates), func(update undatedUpdate) bool { return update.EndEpoch < firstEpoch })
	if lost.Effect.Contract != nil {
		described.Contracts = c.contracts.prune(firstEpoch)
	}
	if lost.Effect.Schema != nil {
		described.Schemas = c.schemas.prune(firstEpoch)
		described.ReplacedMaps = slices.DeleteFunc(slices.Clone(c.replacedMaps), func(replaced ReplacedMap) bool { return replaced.EndEpoch < firstEpoch })
	}
	return described
}

// ExtendLostDates makes lost, a result of DescribeLostChanges, describe the epochs from firstEpoch onward, if that is earlier.
// A lost change that is itself a merge has altered epochs before the backup, and may have renumbered their customers.
func (c *Catalog) ExtendLostDates(lost *LostChanges, firstEpoch traffic.Epoch) {
	if lost.Dates != nil && firstEpoch < lost.Dates.FirstEpoch {
		lost.Dates = c.describeLostDates(*lost, firstEpoch, lost.Dates.HighestEpoch)
	}
}

// mergeWithDates adds to merged the edges, contracts and schemas of lost. A change since the recovery takes precedence from its own date.
func (c *Catalog) mergeWithDates(lost LostChanges, merged *Change) {
	// The lost changes include the one that raised the feature version if the backup precedes it.
	merged.FeatureVersion = ThirdFeatureVersion
	merged.MergedDates = &MergedDates{RegionShards: lost.Dates.RegionShards, UndatedUpdates: lost.Dates.UndatedUpdates}
	c.mergeOwners(lost, merged)
	c.mergeEdges(lost, merged)
	if lost.Dates.Contracts != nil {
		isEqual := func(a, b contract.Contract) bool { return reflect.DeepEqual(a, b) }
		merged.MergedDates.Contracts = c.contracts.merge(lost.Dates.Contracts, lost.Dates.FirstEpoch, lost.FirstEpoch, c.contractVersion > lost.BaseVersion, isEqual).prune(lost.Dates.FirstEpoch)
	}
	if lost.Dates.Schemas != nil {
		isEqual := func(a, b Schema) bool { return a.Customers.isEqual(b.Customers) }
		schemas := c.limitUndatedMaps(lost).merge(lost.Dates.Schemas, lost.Dates.FirstEpoch, lost.FirstEpoch, c.schemaVersion > lost.BaseVersion, isEqual).prune(lost.Dates.FirstEpoch)
		// Schema makes the other shards copy the newest map.
		merged.MergedDates.Schemas, merged.Schema = schemas, &schemas[len(schemas)-1].Value
		merged.ReplacedMaps = c.mergeReplacedMaps(lost.Dates)
	}
}

// mergeOwners adds a move for each region that lost and the catalog have placed on different shards.
// The lost owner retains the epochs for which it can have summaries.
func (c *Catalog) mergeOwners(lost LostChanges, merged *Change) {
	for _, region := range slices.Sorted(maps.Keys(lost.Dates.RegionShards)) {
		move := Move{
			Region: region, From: lost.Dates.RegionShards[region], To: c.FindRegionShard(region, -noEndEpoch),
			FirstEpoch: max(lost.Dates.HighestEpoch, 0) + 1, Number: c.FindOwnershipNumber(AnyShard) + 1,
		}
		isEarlier := func(other Move) bool { return other.Region == region && other.FirstEpoch <= move.FirstEpoch }
		if _, isPlaced := c.regionShards[region]; isPlaced && move.From != move.To && !slices.ContainsFunc(c.moves[region].Committed, isEarlier) &&
			!slices.ContainsFunc(lost.Effect.Moves, func(other Move) bool { return other.Region == region }) {
			merged.Moves = append(merged.Moves, move)
		}
	}
}

func (c *Catalog) mergeEdges(lost LostChanges, merged *Change) {
	isRemoved := map[traffic.EdgeID]bool{}
	for _, departure := range lost.Effect.Departures {
		isRemoved[departure.Edge] = true
	}
	// A shard may have pruned the records that ended before horizon.
	horizon := traffic.EpochAt(lost.Dates.HighestEpoch.End().Add(-MaxBackdating))
	for index, edge := range lost.Effect.AddedEdges {
		dates := lost.Dates.Edges[index]
		existing, namesake := c.Edge(edge.ID), c.FindEdge(edge.Name)
		switch {
		case existing == nil && namesake != nil && !namesake.IsRemoved() && !isRemoved[namesake.ID]:
			first, _ := c.FindEnrollment(namesake.ID)
			dates.EndEpoch = min(dates.EndEpoch, first)
			merged.AddedEdges = append(merged.AddedEdges, edge)
			merged.MergedDates.NamedEdges = append(merged.MergedDates.NamedEdges, namesake.ID)
		case existing == nil:
			merged.AddedEdges = append(merged.AddedEdges, edge)
			merged.MergedDates.NamedEdges = append(merged.MergedDates.NamedEdges, edge.ID)
		case existing.Name != edge.Name:
			continue // Two branches have assigned this ID. The lost edge is refused, and listed as unknown.
		default:
			isChanged := existing.version > lost.BaseVersion
			if !isChanged && !existing.IsRemoved() {
				merged.UpdatedEdges = append(merged.UpdatedEdges, edge)
			}
			assignments, first := c.describeDates(edge.ID).Assignments, dates.Assignments[0].FirstEpoch
			dates.Assignments = mergeAssignments(assignments, dates.Assignments, isChanged, func(ownEpoch, lostEpoch traffic.Epoch) bool {
				return c.mayRepeatUpdate(edge.ID, ownEpoch, lostEpoch)
			})
			if !isChanged && first > horizon {
				dates.Assignments = dates.Assignments.prune(first)
				dates.Assignments[0].FirstEpoch = first
			}
		}
		merged.MergedDates.Edges = append(merged.MergedDates.Edges, dates)
	}
}

// mergeAssignments is timeline.merge for each field of an Assignment, since an update of one does not contradict a lost update of the other.
// mayRepeat reports whether the update of own from ownEpoch can be a repetition of one from lostEpoch.
func mergeAssignments(own, lost timeline[Assignment], isChanged bool, mayRepeat func(ownEpoch, lostEpoch traffic.Epoch) bool) (merged timeline[Assignment]) {
	regions := mergeField(own, lost, isChanged, mayRepeat, func(assignment Assignment) string { return assignment.Region })
	directions := mergeField(own, lost, isChanged, mayRepeat, func(assignment Assignment) traffic.DirectionSet { return assignment.Directions })
	var epochs []traffic.Epoch
	for _, entry := range regions {
		epochs = append(epochs, entry.FirstEpoch)
	}
	for _, entry := range directions {
		epochs = append(epochs, entry.FirstEpoch)
	}
	slices.Sort(epochs)
	for _, epoch := range slices.Compact(epochs) {
		merged = append(merged, fromEpoch[Assignment]{epoch, Assignment{regions[regions.findIndex(epoch)].Value, directions[directions.findIndex(epoch)].Value}})
	}
	return merged
}

// mergeField merges the values that getField selects. It omits the updates of own that have repeated the last ones of lost in their order.
func mergeField[T comparable](own, lost timeline[Assignment], isChanged bool, mayRepeat func(ownEpoch, lostEpoch traffic.Epoch) bool, getField func(Assignment) T) timeline[T] {
	hasEqualValue := func(a, b fromEpoch[T]) bool { return a.Value == b.Value }
	selectField := func(assignments timeline[Assignment]) (values timeline[T]) {
		for _, entry := range assignments {
			values = append(values, fromEpoch[T]{entry.FirstEpoch, getField(entry.Value)})
		}
		return slices.CompactFunc(values, hasEqualValue)
	}
	ownValues, lostValues := selectField(own), selectField(lost)
	isRepetition := func(update, original fromEpoch[T]) bool {
		return update.Value == original.Value && mayRepeat(update.FirstEpoch, original.FirstEpoch) && !slices.Contains(ownValues, original)
	}
	// The updates of own from start onward are later than every lost one.
	start := ownValues.findIndex(lostValues[len(lostValues)-1].FirstEpoch) + 1
	for count := min(len(ownValues)-start, len(lostValues)-1); count > 1; count-- {
		if slices.EqualFunc(ownValues[start:start+count], lostValues[len(lostValues)-count:], isRepetition) {
			ownValues = slices.Delete(ownValues, start, start+count-1)
			break
		}
	}
	return ownValues.merge(lostValues, lost[0].FirstEpoch, lost[0].FirstEpoch, isChanged, func(a, b T) bool { return a == b })
}

func (c *Catalog) applyMergedDates(merged MergedDates) {
	for region, shard := range merged.RegionShards {
		if _, exists := c.regionShards[region]; !exists {
			c.regionShards[region] = shard
		}
	}
	for _, dates := range merged.Edges {
		c.deleteDatedUpdates(dates)
		c.applyEdgeDates(dates)
	}
	for _, update := range merged.UndatedUpdates {
		if !slices.Contains(c.undatedUpdates, update) {
			c.undatedUpdates = append(slices.Clip(c.undatedUpdates), update)
		}
	}
	for _, id := range merged.NamedEdges {
		if edge := c.Edge(id); edge != nil && !edge.IsRemoved() {
			c.edgeIDs.Set(edge.Name, id)
			c.indexRefusal(edge)
		}
	}
	if len(merged.Contracts) > 0 {
		c.contracts, c.contractVersion = c.contracts.supersedeAll(merged.Contracts), c.version
	}
	if len(merged.Schemas) > 0 {
		c.schemas, c.schemaVersion = c.schemas.supersedeAll(merged.Schemas), c.version
		for index := range c.schemas {
			c.schemas[index].Value.FirstEpoch = c.schemas[index].FirstEpoch
		}
	}
	c.rebuildRosterEpochs(noEndEpoch - 1)
}

// applyEdgeDates replaces the records of an edge. It leaves rosterEpochs and lateEdges to its caller.
func (c *Catalog) applyEdgeDates(dates EdgeDates) {
	c.unarchiveEdge(dates.Edge)
	previous := c.Edge(dates.Edge)
	if previous == nil {
		return
	}
	_, end := c.FindEnrollment(dates.Edge)
	end = min(end, dates.EndEpoch)
	var records []*Edge
	for index, entry := range dates.Assignments {
		if index > 0 && entry.FirstEpoch >= end {
			break
		} else if index > 0 {
			records[index-1].EndEpoch = entry.FirstEpoch
		}
		record := *previous
		record.Region, record.Directions, record.Shard = entry.Value.Region, entry.Value.Directions, c.regionShards[entry.Value.Region]
		record.FirstEpoch, record.EndEpoch, record.version = entry.FirstEpoch, max(end, entry.FirstEpoch), c.version
		records = append(records, &record)
	}
	newest := records[len(records)-1]
	if !previous.IsRemoved() && previous.Refusal == nil {
		c.regionEdgeCounts[previous.Region]--
		if !newest.IsRemoved() {
			c.regionEdgeCounts[newest.Region]++
		}
	}
	c.edges.Set(dates.Edge, records)
	c.indexRefusal(newest)
	c.splitRecords(dates.Edge)
}
