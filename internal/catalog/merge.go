package catalog

import (
	"bytes"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// A recovery of the first shard starts a branch of the catalog: its change has a BaseVersion, and
// a Version above every lost one. A shard that has changes after BaseVersion hands their effect to
// the first shard, and then discards them. See journal/catalog-recovery.md.

const (
	// lostIDCount is the least number of edge IDs that a recovery reserves for the enrollments that it may have lost.
	lostIDCount = 100_000
	// lostIDsPerEpoch more are reserved for each epoch since the backup, so that a second restore of one backup
	// also skips the IDs that followed the first. maxLostEpochCount, which is 30 days, wraps that number around.
	lostIDsPerEpoch   = 100
	maxLostEpochCount = 30 * 8640
)

// PrepareRecovery returns the change that follows a recovery of the first shard, which may have lost
// the changes from firstEpoch to currentEpoch. version must exceed the version of every lost change.
func (c *Catalog) PrepareRecovery(firstEpoch, currentEpoch traffic.Epoch, version uint64) Change {
	reservedCount := lostIDCount + lostIDsPerEpoch*traffic.EdgeID(max(currentEpoch-firstEpoch, 0)%maxLostEpochCount)
	return Change{
		Version: max(version, c.version+1), BaseVersion: c.version,
		UnconfirmedEpoch: c.extendUnconfirmed(firstEpoch), NextEdgeID: c.nextEdgeID + reservedCount,
	}
}

// extendUnconfirmed returns the earlier of epoch and the first epoch that is already unconfirmed.
func (c *Catalog) extendUnconfirmed(epoch traffic.Epoch) *traffic.Epoch {
	if c.unconfirmedEpoch != nil {
		epoch = min(epoch, *c.unconfirmedEpoch)
	}
	return &epoch
}

// IsUnknownCaller reports whether an edge that presents id and the token with tokenHash may carry traffic that no answer
// expects. While the roster is unconfirmed, that includes an ID that a lost branch has given to another edge, and an
// edge from after the backup that was removed since the recovery, as by the repeated removal of an earlier edge of its name.
func (c *Catalog) IsUnknownCaller(id traffic.EdgeID, tokenHash []byte) bool {
	edge := c.Edge(id)
	if edge == nil || c.unconfirmedEpoch == nil {
		return edge == nil
	}
	if !bytes.Equal(edge.TokenHash, tokenHash) {
		return true
	}
	first, _ := c.FindEnrollment(id)
	return edge.IsRemoved() && edge.version > c.recoveryVersion && first >= *c.unconfirmedEpoch
}

// LostChanges is the effect of the changes that one shard has and a recovery of the first shard lost.
type LostChanges struct {
	// BaseVersion is the newest version that both shards have. FirstEpoch is the least UnconfirmedEpoch of the recoveries after it.
	BaseVersion uint64        `json:"base_version"`
	FirstEpoch  traffic.Epoch `json:"first_epoch"`
	// Effect has each edge that changed in AddedEdges, and also in Departures if it was removed.
	Effect Change `json:"effect"`
	// Dates is nil if the shard's catalog precedes feature version 3.
	Dates *LostDates `json:"dates,omitempty"`
	// RevokedTokenHashes has the hashes that rotations have replaced, for the edges of Effect. Release 2b44958 omits it.
	RevokedTokenHashes map[traffic.EdgeID][][]byte `json:"revoked_token_hashes,omitempty"`
	// BasePeakPacketRates has their rates at BaseVersion, or at a later enrollment. Release 2b44958 omits it.
	BasePeakPacketRates map[traffic.EdgeID]float64 `json:"base_peak_packet_rates,omitempty"`
}

// DescribeLostChanges returns the effect of the changes that follow baseVersion. highestEpoch is the last that has a summary on this shard.
func (c *Catalog) DescribeLostChanges(baseVersion uint64, firstEpoch, highestEpoch traffic.Epoch) LostChanges {
	effect := Change{JoinTokens: c.ListJoinTokens()}
	c.describeMoves(&effect)
	for _, record := range c.Edges() {
		if record.version <= baseVersion || record != c.Edge(record.ID) {
			continue
		}
		edge := *record
		edge.FirstEpoch = c.listRecords(edge.ID)[0].FirstEpoch
		effect.AddedEdges = append(effect.AddedEdges, edge)
		if edge.IsRemoved() {
			effect.Departures = append(effect.Departures, Departure{Edge: edge.ID, EndEpoch: edge.EndEpoch})
		}
	}
	for _, number := range c.ShardNumbers() {
		effect.Shards = append(effect.Shards, c.shards[number])
	}
	if c.contractVersion > baseVersion {
		effect.Contract = new(c.Contract(noEndEpoch))
	}
	if c.schemaVersion > baseVersion {
		effect.Schema = new(c.NewestSchema())
	}
	lost := LostChanges{BaseVersion: baseVersion, FirstEpoch: firstEpoch, Effect: effect}
	if c.FeatureVersion() >= ThirdFeatureVersion {
		lost.Dates = c.describeLostDates(lost, firstEpoch, highestEpoch)
	}
	return lost
}

// PrepareMerge returns the change that repeats lost. Every revocation and move is repeated. Otherwise, what has
// changed since the recovery takes precedence, and so the roster becomes unconfirmed again.
func (c *Catalog) PrepareMerge(lost LostChanges) Change {
	merged := Change{UnconfirmedEpoch: c.extendUnconfirmed(lost.FirstEpoch)}
	c.mergeMoves(lost.Effect, &merged)
	for _, token := range lost.Effect.JoinTokens {
		if existing, exists := c.joinTokens[token.Name]; exists {
			if token.IsRevoked {
				existing = existing.revoke(token.IsLeaked())
			}
			existing.JoinCount = min(max(existing.JoinCount, token.JoinCount), existing.MaxJoinCount)
			existing.RefusalCount = max(existing.RefusalCount, token.RefusalCount)
			token = existing
		}
		merged.JoinTokens = append(merged.JoinTokens, token)
	}
	merged.Shards = slices.DeleteFunc(slices.Clone(lost.Effect.Shards), func(shard Shard) bool { return len(c.Shard(shard.Number).Members) > 0 })
	if lost.Dates != nil {
		c.mergeWithDates(lost, &merged)
	} else {
		c.mergeNewestRecords(lost, &merged)
	}
	c.mergeReplacedValues(lost, &merged)
	c.eraseRepeatedRefusals(lost, &merged)
	return merged
}

// eraseRepeatedRefusals erases the refusal of each repeated join whose edge merged adds without an end.
func (c *Catalog) eraseRepeatedRefusals(lost LostChanges, merged *Change) {
	for _, edge := range merged.AddedEdges {
		refused := c.findRefusedHost(edge.TokenHash)
		if refused == nil || refused.version <= lost.BaseVersion {
			continue
		}
		hasEnd := slices.ContainsFunc(lost.Effect.Departures, func(departure Departure) bool { return departure.Edge == edge.ID }) ||
			merged.MergedDates != nil && !slices.Contains(merged.MergedDates.NamedEdges, edge.ID)
		if !hasEnd {
			c.endRefusal(refused, 0, merged)
		}
	}
}

// mergeReplacedValues replaces each token that lost has revoked, and each peak rate that only
// lost has changed, in the edges whose other fields take precedence over lost.
func (c *Catalog) mergeReplacedValues(lost LostChanges, merged *Change) {
	for _, edge := range lost.Effect.AddedEdges {
		existing := c.Edge(edge.ID)
		if existing == nil || existing.IsRemoved() || existing.version <= lost.BaseVersion {
			continue
		}
		updated := Edge{Edge: existing.Edge, Shard: existing.Shard, TokenHash: existing.TokenHash}
		if slices.ContainsFunc(lost.RevokedTokenHashes[edge.ID], func(hash []byte) bool { return bytes.Equal(hash, existing.TokenHash) }) {
			updated.TokenHash = edge.TokenHash
		}
		if baseRate, exists := lost.BasePeakPacketRates[edge.ID]; exists && existing.PeakPacketRate == baseRate && existing.Name == edge.Name {
			updated.PeakPacketRate = edge.PeakPacketRate
		}
		if updated.Edge != existing.Edge || !bytes.Equal(updated.TokenHash, existing.TokenHash) {
			merged.UpdatedEdges = append(merged.UpdatedEdges, updated)
		}
	}
}

// mergeNewestRecords is mergeWithDates during an upgrade to feature version 3. An update, a contract
// and a schema apply from the merge, and an enrollment that contradicts the catalog is skipped.
func (c *Catalog) mergeNewestRecords(lost LostChanges, merged *Change) {
	merged.Departures = lost.Effect.Departures
	for _, edge := range lost.Effect.AddedEdges {
		existing := c.Edge(edge.ID)
		sameNameEdge := c.FindEdge(edge.Name)
		owner, hasOwner := c.regionShards[edge.Region]
		isMoved := len(c.moves[edge.Region].Committed) > 0 || slices.ContainsFunc(merged.Moves, func(move Move) bool { return move.Region == edge.Region })
		switch {
		case hasOwner && owner != edge.Shard && !isMoved:
		case existing == nil && (sameNameEdge == nil || sameNameEdge.IsRemoved()):
			merged.AddedEdges = append(merged.AddedEdges, edge)
		case existing != nil && !existing.IsRemoved() && existing.version <= lost.BaseVersion:
			merged.UpdatedEdges = append(merged.UpdatedEdges, edge)
		}
	}
	if c.contractVersion <= lost.BaseVersion {
		merged.Contract = lost.Effect.Contract
	}
	if c.schemaVersion <= lost.BaseVersion {
		merged.Schema = lost.Effect.Schema
	}
}
