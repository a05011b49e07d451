package catalog

import (
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Before feature version 4, a shard that copies a removal late gives its edges a later end; see Delay. It also widens the dates of
// a copied change to its summaries; see Change.WidenedEdges. The first shard passes those dates on to all, and makes every copy's
// dates equal before it raises the version. EdgeFence keeps them so.

// DelayedEnd is the epochs [FirstEpoch, EndEpoch) in which a shard expects an edge.
type DelayedEnd struct {
	Edge       traffic.EdgeID `json:"edge"`
	FirstEpoch traffic.Epoch  `json:"first_epoch"`
	EndEpoch   traffic.Epoch  `json:"end_epoch"`
}

// DelayedEnds is a shard's request for a change with its Ends. Version is that of its catalog.
type DelayedEnds struct {
	Version uint64       `json:"version"`
	Ends    []DelayedEnd `json:"ends"`
	// IsComparison is set by release 94e35a2e if the shard does not know which of Ends differ from the first shard's dates.
	IsComparison bool `json:"is_comparison,omitempty"`
}

// recordDelayedEnds follows the application of change.
func (c *Catalog) recordDelayedEnds(change Change) {
	if c.FeatureVersion() < ThirdFeatureVersion {
		return
	}
	c.delayedIDs = append(slices.Clip(c.delayedIDs), change.WidenedEdges...)
	if change.Delay == nil {
		return
	}
	for _, id := range slices.Concat(change.RemovedEdges, change.RedatedEdges) {
		if edge := c.Edge(id); edge != nil && edge.IsRemoved() && edge.EndEpoch > change.FirstEpoch {
			c.delayedIDs = append(slices.Clip(c.delayedIDs), id)
		}
	}
}

// ListDelayedEnds returns the dates that only this shard's copy of the catalog has.
func (c *Catalog) ListDelayedEnds() DelayedEnds { return c.DescribeEnrollments(c.delayedIDs) }

// DescribeEnrollments returns the dates of the edges with the given IDs.
func (c *Catalog) DescribeEnrollments(ids []traffic.EdgeID) DelayedEnds {
	delayed := DelayedEnds{Version: c.version}
	for _, id := range ids {
		delayed.Ends = append(delayed.Ends, c.describeEnrollment(id))
	}
	return delayed
}

func (c *Catalog) describeEnrollment(id traffic.EdgeID) DelayedEnd {
	first, end := c.FindEnrollment(id)
	return DelayedEnd{Edge: id, FirstEpoch: first, EndEpoch: end}
}

// PrepareDelayedEnds omits the ends that a correction or a recovery may have outdated. Their shard repeats them once it has copied that.
func (c *Catalog) PrepareDelayedEnds(request DelayedEnds) Change {
	return Change{DelayedEnds: slices.DeleteFunc(slices.Clone(request.Ends), func(end DelayedEnd) bool {
		edge := c.Edge(end.Edge)
		return request.Version < c.recoveryVersion || request.Version > c.version || edge != nil && edge.version > request.Version
	})}
}

// PrepareCommonDates returns the change that gives every shard the union of an edge's dates in request and in c, for each edge
// for which those differ at currentEpoch. It fails with ErrVersionMismatch if one of those is outdated.
func (c *Catalog) PrepareCommonDates(request DelayedEnds, currentEpoch traffic.Epoch) (Change, error) {
	reported := request.Ends
	request.Ends = nil
	for _, sent := range reported {
		own := c.describeEnrollment(sent.Edge)
		if c.Edge(sent.Edge) == nil || sent.isEmpty() {
			continue
		}
		// The edge has ended since request.Version, and its owner then lists any later end itself.
		if sent.EndEpoch == noEndEpoch {
			sent.EndEpoch = own.EndEpoch
		}
		if sent.EndEpoch != own.EndEpoch || sent.limitFirstEpoch(currentEpoch) != own.limitFirstEpoch(currentEpoch) {
			common := Span{sent.FirstEpoch, sent.EndEpoch}.Include(Span{own.FirstEpoch, own.EndEpoch})
			request.Ends = append(request.Ends, DelayedEnd{sent.Edge, common.FirstEpoch, common.EndEpoch})
		}
	}
	change := c.PrepareDelayedEnds(request)
	if len(change.DelayedEnds) < len(request.Ends) {
		return Change{}, fmt.Errorf("compare the edges' dates of version %d with version %d: %w", request.Version, c.version, ErrVersionMismatch)
	}
	return change, nil
}

// SelectOneSidedEnds returns the dates of each ended edge that is expected in no epoch by one of request and c, and in some by the
// other. Such an edge can have a start after its end, as [30, 20), which only a change of feature version 4 lowers.
func (c *Catalog) SelectOneSidedEnds(request DelayedEnds) DelayedEnds {
	selected := DelayedEnds{Version: request.Version}
	for _, sent := range request.Ends {
		own := c.describeEnrollment(sent.Edge)
		if c.Edge(sent.Edge) == nil || own.isEmpty() == sent.isEmpty() {
			continue
		}
		if sent.isEmpty() {
			sent = own
		}
		if sent.EndEpoch != noEndEpoch {
			selected.Ends = append(selected.Ends, sent)
		}
	}
	return selected
}

func (d DelayedEnd) isEmpty() bool { return d.FirstEpoch >= d.EndEpoch }

func (d DelayedEnd) raisesEnd(end traffic.Epoch) bool {
	return end < d.EndEpoch && d.EndEpoch != noEndEpoch
}

// limitFirstEpoch limits FirstEpoch to MaxBackdating before epoch, since the receiver may have pruned earlier records that the sender still has.
func (d DelayedEnd) limitFirstEpoch(epoch traffic.Epoch) traffic.Epoch {
	return max(d.FirstEpoch, traffic.EpochAt(epoch.Start().Add(-MaxBackdating)))
}

func (c *Catalog) applyDelayedEnds(change Change) {
	if len(change.DelayedEnds) == 0 {
		return
	}
	isApplied := map[traffic.EdgeID]bool{}
	for _, sent := range change.DelayedEnds {
		// After a move, this shard can have wider dates than the sender, and must still send them.
		first, end := c.FindEnrollment(sent.Edge)
		isApplied[sent.Edge] = first == end || sent.FirstEpoch <= first && end <= sent.EndEpoch
		if c.Edge(sent.Edge) == nil || sent.isEmpty() {
			continue
		}
		if sent.raisesEnd(end) {
			c.raiseEnd(sent, change.OpenEpoch)
		}
		c.lowerStart(sent.Edge, sent.limitFirstEpoch(change.FirstEpoch), change.OpenEpoch)
		if c.FeatureVersion() >= FourthFeatureVersion && c.describeEnrollment(sent.Edge).isEmpty() {
			c.fillEmptyRecord(sent, change.OpenEpoch)
		}
	}
	c.delayedIDs = slices.DeleteFunc(slices.Clone(c.delayedIDs), func(id traffic.EdgeID) bool { return isApplied[id] })
}

// raiseEnd extends each record that a removal or a departure has shortened, up to the end of sent or to the next record.
func (c *Catalog) raiseEnd(sent DelayedEnd, openEpoch traffic.Epoch) {
	c.unarchiveEdge(sent.Edge)
	records := slices.Clone(c.listRecords(sent.Edge))
	for index, previous := range records {
		end := sent.EndEpoch
		if index+1 < len(records) {
			end = min(end, records[index+1].FirstEpoch)
		}
		// A record that an arrival has emptied stays empty.
		if end > max(previous.EndEpoch, sent.FirstEpoch) {
			records[index] = c.widenRecord(previous, previous.FirstEpoch, end, openEpoch)
		}
	}
	c.edges.Set(sent.Edge, records)
	c.splitRecords(sent.Edge)
}

// lowerStart extends the records that an arrival has shortened, back to firstEpoch or to the previous record.
func (c *Catalog) lowerStart(id traffic.EdgeID, firstEpoch, openEpoch traffic.Epoch) {
	formerEpoch, _ := c.FindEnrollment(id)
	if formerEpoch <= firstEpoch {
		return
	}
	c.unarchiveEdge(id)
	records := slices.Clone(c.listRecords(id))
	index := slices.IndexFunc(records, func(record *Edge) bool { return record.FirstEpoch < record.EndEpoch })
	for ; formerEpoch > firstEpoch; index-- {
		start := firstEpoch
		if index > 0 && records[index-1].EndEpoch <= formerEpoch {
			start = max(start, records[index-1].EndEpoch)
		}
		records[index], formerEpoch = c.widenRecord(records[index], start, records[index].EndEpoch, openEpoch), start
	}
	c.edges.Set(id, records)
	c.splitRecords(id)
}

// fillEmptyRecord gives the dates of sent to the first record of an edge that is expected in no epoch.
func (c *Catalog) fillEmptyRecord(sent DelayedEnd, openEpoch traffic.Epoch) {
	c.unarchiveEdge(sent.Edge)
	records := slices.Clone(c.listRecords(sent.Edge))
	empty := *records[0]
	empty.FirstEpoch, empty.EndEpoch = sent.FirstEpoch, sent.FirstEpoch
	records[0] = c.widenRecord(&empty, sent.FirstEpoch, sent.EndEpoch, openEpoch)
	c.edges.Set(sent.Edge, records)
	c.splitRecords(sent.Edge)
}

// widenRecord returns previous with the epochs [first, end). It retains the version, so that no operator's call conflicts with the change.
func (c *Catalog) widenRecord(previous *Edge, first, end, openEpoch traffic.Epoch) *Edge {
	edge := *previous
	edge.FirstEpoch, edge.EndEpoch, edge.version = first, end, c.version
	c.addLateEdge(edge, first, min(previous.FirstEpoch, openEpoch))
	c.addLateEdge(edge, max(previous.FirstEpoch, previous.EndEpoch), min(end, openEpoch))
	c.addEdit(previous, &edge)
	c.rosterEpochs.Insert(first)
	if edge.IsRemoved() {
		c.rosterEpochs.Insert(end)
	}
	edge.version = previous.version
	return &edge
}
