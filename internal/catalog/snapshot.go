package catalog

import (
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Snapshot returns the change that stands for all changes so far, none of which may be dated
// after epoch. It describes the catalog from epoch onward, and so omits the ended records.
func (c *Catalog) Snapshot(epoch traffic.Epoch) Change {
	snapshot := Change{
		Version:          c.version,
		FirstEpoch:       epoch,
		IsSnapshot:       true,
		FeatureVersion:   c.featureVersion,
		AlertRules:       c.alertRules,
		AddedRelays:      c.relays,
		Amendments:       c.amendments.Prune(epoch),
		Labels:           c.listSnapshotLabels(),
		APITokens:        c.ListAPITokens(),
		NextEdgeID:       c.nextEdgeID,
		UnconfirmedEpoch: c.unconfirmedEpoch,
		Contract:         new(c.Contract(epoch)),
		Schema:           new(c.Schema(epoch)),
	}
	if c.FeatureVersion() >= FourthFeatureVersion && len(c.recoveries.Branches)+len(c.recoveries.Activations)+len(c.recoveries.BlindSpans) > 0 {
		snapshot.Recoveries = new(c.recoveries.prune(epoch))
	}
	for edge := range c.scanUnarchived() {
		if !edge.IsRemoved() {
			snapshot.AddedEdges = append(snapshot.AddedEdges, *edge)
		}
	}
	c.describeMoves(&snapshot)
	snapshot.JoinTokens = slices.DeleteFunc(c.ListJoinTokens(), func(token JoinToken) bool { return token.isPrunable(epoch) })
	for _, number := range c.ShardNumbers() {
		snapshot.Shards = append(snapshot.Shards, c.shards[number])
	}
	return snapshot.addFencing(c.ListEdgeFences(), nil)
}

// Prune deletes the records, join tokens, contracts and schemas that ended at or before horizon.
func (c *Catalog) Prune(horizon traffic.Epoch) {
	c.prunedEpoch = max(c.prunedEpoch, horizon)
	c.pruneRecords(horizon)
	c.pruneLabels()
	c.pruneAPITokens(horizon)
	c.editLog = editLog{baseVersion: c.version}
	c.joinTokens = maps.Clone(c.joinTokens)
	maps.DeleteFunc(c.joinTokens, func(_ string, token JoinToken) bool { return token.isPrunable(horizon) })
	c.lostJoins = slices.DeleteFunc(slices.Clone(c.lostJoins), func(lost LostJoins) bool { return lost.EndEpoch <= horizon })
	c.replacedMaps = slices.DeleteFunc(slices.Clone(c.replacedMaps), func(replaced ReplacedMap) bool { return replaced.EndEpoch <= horizon })
	c.recoveries = c.recoveries.prune(horizon)
	c.amendments = c.amendments.Prune(horizon)
	c.contracts = c.contracts.prune(horizon)
	c.schemas = c.schemas.prune(horizon)
}

// PrunedEpoch returns the epoch of the last snapshot or Prune, or 0. A checkpoint of an earlier release lacks it.
func (c *Catalog) PrunedEpoch() traffic.Epoch { return c.prunedEpoch }

// BoundFirstEnd returns an epoch such that a snapshot or Prune at any earlier one deletes nothing that the counts or the
// coverage of a range depend on: no record of an edge, no schema whose map has dropped a customer, no amendment, and no mark of a recovery.
func (c *Catalog) BoundFirstEnd() traffic.Epoch {
	end := noEndEpoch
	for edge := range c.scanUnarchived() {
		if edge.FirstEpoch < edge.EndEpoch {
			end = min(end, edge.EndEpoch)
		}
	}
	for _, archived := range c.archive {
		if firstEpoch, hasRecord := archived.firstEpochs[AnyShard]; hasRecord {
			end = min(end, firstEpoch)
		}
	}
	for index, next := range c.schemas[1:] {
		if customers := c.schemas[index].Value.Customers; len(customers.UnmappedIDs)+len(customers.UnmappedBits) > 0 || next.Value.UndatedEpoch != nil {
			end = min(end, next.FirstEpoch)
		}
	}
	for _, replaced := range c.replacedMaps {
		end = min(end, replaced.EndEpoch)
	}
	for _, update := range c.undatedUpdates {
		end = min(end, update.EndEpoch)
	}
	for _, span := range c.recoveries.BlindSpans {
		end = min(end, span.EndEpoch)
	}
	for _, spans := range c.amendments {
		end = min(end, spans[0].End)
	}
	for _, lost := range c.lostJoins {
		if len(lost.Regions) > 0 {
			end = min(end, lost.EndEpoch)
		}
	}
	return end
}
