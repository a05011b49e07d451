package catalog

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// A shard that copies a removal late gives its edges a later end; see Delay. A coordinator asks only the shards that
// have an edge of the scope in its own catalog, so the first shard passes that end on to all. This needs feature version 3.

// DelayedEnds is a shard's request for a change with its Ends. Version is that of its catalog.
type DelayedEnds struct {
	Version uint64      `json:"version"`
	Ends    []Departure `json:"ends"`
}

// recordDelayedEnds follows the application of change.
func (c *Catalog) recordDelayedEnds(change Change) {
	if change.Delay == nil || c.FeatureVersion() < ThirdFeatureVersion {
		return
	}
	for _, id := range slices.Concat(change.RemovedEdges, change.RedatedEdges) {
		if edge := c.Edge(id); edge != nil && edge.IsRemoved() && edge.EndEpoch > change.FirstEpoch {
			c.delayedIDs = append(slices.Clip(c.delayedIDs), id)
		}
	}
}

// ListDelayedEnds returns the ends that only this shard's copy of the catalog has.
func (c *Catalog) ListDelayedEnds() DelayedEnds {
	delayed := DelayedEnds{Version: c.version}
	for _, id := range c.delayedIDs {
		_, end := c.FindEnrollment(id)
		delayed.Ends = append(delayed.Ends, Departure{Edge: id, EndEpoch: end})
	}
	return delayed
}

// PrepareDelayedEnds omits the ends that a correction or a recovery may have outdated. Their shard repeats them once it has copied that.
func (c *Catalog) PrepareDelayedEnds(request DelayedEnds) Change {
	return Change{DelayedEnds: slices.DeleteFunc(slices.Clone(request.Ends), func(end Departure) bool {
		edge := c.Edge(end.Edge)
		return request.Version < c.recoveryVersion || request.Version > c.version || edge != nil && edge.version > request.Version
	})}
}

// applyDelayedEnds retains the versions of the records, so that no operator's call conflicts with change.
func (c *Catalog) applyDelayedEnds(change Change) {
	if len(change.DelayedEnds) == 0 {
		return
	}
	isApplied := map[traffic.EdgeID]bool{}
	for _, end := range change.DelayedEnds {
		isApplied[end.Edge] = true
		if edge := c.Edge(end.Edge); edge != nil && edge.EndEpoch < end.EndEpoch {
			c.raiseEnd(end, edge.EndEpoch, change.OpenEpoch)
		}
	}
	c.delayedIDs = slices.DeleteFunc(slices.Clone(c.delayedIDs), func(id traffic.EdgeID) bool { return isApplied[id] })
}

// raiseEnd extends each record that a removal has ended at removalEpoch, up to end or to the next record.
func (c *Catalog) raiseEnd(end Departure, removalEpoch, openEpoch traffic.Epoch) {
	c.unarchiveEdge(end.Edge)
	records := slices.Clone(c.listRecords(end.Edge))
	for index, previous := range records {
		edge := *previous
		edge.EndEpoch, edge.version = end.EndEpoch, c.version
		if index+1 < len(records) {
			edge.EndEpoch = min(edge.EndEpoch, records[index+1].FirstEpoch)
		}
		if previous.EndEpoch == removalEpoch && edge.EndEpoch > removalEpoch {
			c.addLateEdge(edge, max(edge.FirstEpoch, removalEpoch), min(edge.EndEpoch, openEpoch))
			c.addEdit(previous, &edge)
			c.rosterEpochs.Insert(edge.EndEpoch)
			edge.version = previous.version
			records[index] = &edge
		}
	}
	c.edges.Set(end.Edge, records)
	c.splitRecords(end.Edge)
}
