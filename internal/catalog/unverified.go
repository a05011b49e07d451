package catalog

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// A recovery of the first shard can lose the labels that an edge has declared, and only that edge can repeat them.
// Until it does, or is removed, its labels are unverified. That needs feature version 5.

// HasUnverifiedLabels reports whether the edge with the given name has yet to declare its labels after a recovery.
func (c *Catalog) HasUnverifiedLabels(name string) bool {
	edge := c.FindEdge(name)
	return edge != nil && c.unverifiedIDs.Contains(edge.ID)
}

// HasUnverifiedEdge reports whether an edge with unverified labels is in layer, and has been in region unless that is empty.
// It is false for the epochs from firstEpoch on if those follow the recovery, since an edge that counts in them also declares its labels.
func (c *Catalog) HasUnverifiedEdge(layer traffic.Layer, region string, firstEpoch traffic.Epoch) bool {
	if firstEpoch.Start().After(time.UnixMicro(int64(c.recoveryVersion))) {
		return false
	}
	isInScope := func(record *Edge) bool {
		return c.shards[record.Shard].Layer.Name == layer && (region == "" || record.Region == region)
	}
	for id := range c.unverifiedIDs.Scan {
		if slices.ContainsFunc(c.listRecords(id), isInScope) {
			return true
		}
	}
	return false
}

// PrepareVerification returns the VerifiedEdges of the change that applies requested.
func (c *Catalog) PrepareVerification(requested []LabelSet) (ids []traffic.EdgeID) {
	for _, set := range requested {
		if set.IsDeclared && c.HasUnverifiedLabels(set.Edge) {
			ids = append(ids, c.FindEdge(set.Edge).ID)
		}
	}
	return ids
}

// applyVerification must follow the changes of the roster. A cluster in which no edge declares a label stays unmarked.
func (c *Catalog) applyVerification(change Change) {
	if change.BaseVersion != 0 && c.FeatureVersion() >= FifthFeatureVersion && c.hasDeclaredLabels() {
		for edge := range c.scanUnarchived() {
			if !edge.IsRemoved() && edge.Refusal == nil {
				c.unverifiedIDs.Insert(edge.ID)
			}
		}
	}
	if change.Confirmation != nil && change.Confirmation.IsNothingLost {
		c.unverifiedIDs = new(btree.Set[traffic.EdgeID])
	}
	for _, id := range slices.Concat(change.VerifiedEdges, change.RemovedEdges) {
		c.unverifiedIDs.Delete(id)
	}
	for _, departure := range change.Departures {
		c.unverifiedIDs.Delete(departure.Edge)
	}
}

func (c *Catalog) hasDeclaredLabels() bool {
	for set := range c.ScanLabels() {
		if set.IsDeclared {
			return true
		}
	}
	return false
}
