package catalog

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// FROZEN. Before feature version 4, a restored first shard merged the changes that other shards had. Nothing prepares a
// merge any more. The replay*.go files apply the stored ones, and must keep giving the catalog that those releases had.

// ReplayedFields are the fields of a Change that only stored ones from before feature version 4 have.
type ReplayedFields struct {
	// ConfirmsRoster clears the result of Catalog.UnconfirmedEpoch.
	ConfirmsRoster bool `json:"confirms_roster,omitempty"`
	// LostJoins accompanies ConfirmsRoster, and replaces those of the same recovery.
	LostJoins *LostJoins `json:"lost_joins,omitempty"`
	// PostponedUpdates were refused while the roster was unconfirmed, and may repeat lost ones.
	PostponedUpdates []traffic.Edge `json:"postponed_updates,omitempty"`
	// ReplacedMaps, which accompanies Schema or MergedDates, replaces those of the catalog.
	ReplacedMaps *[]ReplacedMap `json:"replaced_maps,omitempty"`
	// MergedDates applies after the other fields.
	MergedDates *MergedDates `json:"merged_dates,omitempty"`
}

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

// supersedeAll returns t with later in force from its first entry onward.
func (t timeline[T]) supersedeAll(later timeline[T]) timeline[T] {
	return append(t.supersede(later[0].FirstEpoch, later[0].Value), later[1:]...)
}

// Renumbering converts the customer IDs of the map with Digest. IDs has those that follow RetainedCount, up to which none changes.
type Renumbering struct {
	Digest        uint64   `json:"digest"`
	RetainedCount int      `json:"retained_count"`
	IDs           []uint32 `json:"ids,omitempty"`
}

// ConvertID returns the new ID of a customer. One that the map lacks is unchanged.
func (r Renumbering) ConvertID(id uint32) uint32 {
	if index := int(id) - r.RetainedCount - 1; index >= 0 && index < len(r.IDs) {
		return r.IDs[index]
	}
	return id
}
