package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file derives changes from requests. No function in it modifies the catalog, and
// each returns an empty change for a request that was already applied.

// AnyShard is the Shard of a requested edge that lets PrepareEnrollment choose.
const AnyShard = -1

// maxReenrollmentEpochCount is one hour. A name that is enrolled again sooner after its
// removal is taken to be the same host, whose traffic did not stop in between.
const maxReenrollmentEpochCount = 360

// PrepareEnrollment returns the AddedEdges that enroll requested, whose names must be distinct,
// during currentEpoch. It assigns IDs and shards, and omits the edges that are already enrolled
// with the same region and token. A requested edge has an ID only if a recovery lost its enrollment.
func (c *Catalog) PrepareEnrollment(requested []Edge, currentEpoch traffic.Epoch) ([]Edge, error) {
	var added []Edge
	regionShards := maps.Clone(c.regionShards)
	nextID := c.nextEdgeID
	for _, edge := range requested {
		previous := c.FindEdge(edge.Name)
		if previous != nil && !c.IsRevoked(previous) {
			if previous.Region != edge.Region || !bytes.Equal(previous.TokenHash, edge.TokenHash) {
				return nil, fmt.Errorf("%w: edge %q is already enrolled, in region %q or with another credential; use `sketchmon fleet update` or `fleet rotate`",
					ErrConflict, edge.Name, previous.Region)
			}
			continue
		}
		if err := checkNewName(edge.Name); err != nil && previous == nil && edge.ID == 0 {
			return nil, fmt.Errorf("%w: %w", ErrConflict, err)
		}
		if edge.Shard != AnyShard {
			if _, exists := c.shards[edge.Shard]; !exists {
				return nil, fmt.Errorf("%w: edge %q names shard %d, and the shards are %v", ErrConflict, edge.Name, edge.Shard, c.ShardNumbers())
			}
			if owner, exists := regionShards[edge.Region]; exists && owner != edge.Shard {
				return nil, fmt.Errorf("%w: region %q is on shard %d, not on shard %d; use `sketchmon region move`", ErrConflict, edge.Region, owner, edge.Shard)
			}
			if err := c.checkTakesRegions(edge.Shard, edge.Region); err != nil {
				return nil, err
			}
			regionShards[edge.Region] = edge.Shard
		}
		if previous != nil && currentEpoch-c.findRequestedEnd(previous) < maxReenrollmentEpochCount {
			edge.FirstEpoch = min(c.findRequestedEnd(previous), currentEpoch+1)
		}
		switch {
		case edge.ID == 0:
			edge.ID = nextID
			nextID++
		case c.isLostID(edge.ID) && !slices.ContainsFunc(added, func(other Edge) bool { return other.ID == edge.ID }):
			// A backup without any edge gives no lower bound.
			lostEpoch := cmp.Or(*c.unconfirmedEpoch, max(0, currentEpoch-maxReenrollmentEpochCount))
			// The lost enrollment may have followed a removal of the name within the hour.
			if previous != nil && lostEpoch-previous.EndEpoch < maxReenrollmentEpochCount {
				lostEpoch = min(lostEpoch, previous.EndEpoch)
			}
			edge.FirstEpoch, nextID = min(lostEpoch, cmp.Or(edge.FirstEpoch, lostEpoch)), max(nextID, edge.ID+1)
		default:
			return nil, fmt.Errorf("%w: the credential of edge %q, with ID %d, is revoked or belongs to another cluster; if the edge is retired, leave it out, and otherwise delete the credential to issue a new one",
				ErrConflict, edge.Name, edge.ID)
		}
		added = append(added, edge)
	}
	c.assignShards(added, regionShards)
	return added, nil
}

// MayBackdateEnrollment reports whether PrepareEnrollment, from currentEpoch onward, can make a removed name expected in epoch.
func (c *Catalog) MayBackdateEnrollment(epoch, currentEpoch traffic.Epoch) bool {
	for edge := range c.ScanRecords(AnyShard, currentEpoch-maxReenrollmentEpochCount, epoch-1) {
		if edge.EndEpoch <= epoch && edge.Refusal == nil && c.FindEdge(edge.Name) == edge {
			return true
		}
	}
	return false
}

// maxLostRecoveryCount limits the recoveries that a backup may lack, so that a foreign credential cannot exhaust the IDs.
const maxLostRecoveryCount = 100

// isLostID reports whether id may belong to an enrollment that an unconfirmed recovery lost. It is above
// the reserved IDs if earlier recoveries, each of which had skipped lostIDCount, are lost too.
func (c *Catalog) isLostID(id traffic.EdgeID) bool {
	return c.unconfirmedEpoch != nil && id < c.nextEdgeID+maxLostRecoveryCount*lostIDCount && c.Edge(id) == nil
}

// assignShards gives each region that is not in regionShards to the least loaded shard of the default layer.
func (c *Catalog) assignShards(added []Edge, regionShards map[string]int) {
	shardEdgeCounts := c.CountEdges()
	// A region that has only a token counts as one edge, so that such regions spread over the shards.
	for region := range c.listTokenRegions() {
		shardEdgeCounts[c.regionShards[region]]++
	}
	newRegionEdgeCounts := map[string]int{}
	var newRegions []string
	for _, edge := range added {
		if number, exists := regionShards[edge.Region]; exists {
			shardEdgeCounts[number]++
		} else if newRegionEdgeCounts[edge.Region]++; newRegionEdgeCounts[edge.Region] == 1 {
			newRegions = append(newRegions, edge.Region)
		}
	}
	// Shards that share machines get few regions each, so only placing the largest first makes them even.
	if slices.ContainsFunc(c.ShardNumbers(), func(number int) bool { return c.ListPreferredLeaders(number) != nil }) {
		slices.SortStableFunc(newRegions, func(a, b string) int { return cmp.Compare(newRegionEdgeCounts[b], newRegionEdgeCounts[a]) })
	}
	for _, region := range newRegions {
		regionShards[region] = c.chooseShard(traffic.DefaultLayer, shardEdgeCounts)
		shardEdgeCounts[regionShards[region]] += newRegionEdgeCounts[region]
	}
	for index, edge := range added {
		added[index].Shard = regionShards[edge.Region]
	}
}

// Update is a request to change an enrolled edge in place. A zero field retains its value.
type Update struct {
	Name           string
	Region         string
	PeakPacketRate float64
	Directions     traffic.DirectionSet
	TokenHash      []byte
}

// PrepareUpdate returns the UpdatedEdges that apply requested, whose names must be distinct.
// It refuses a region of another shard, and a change of a fenced region: without a fence of its own, both shards could accept the edge's summary.
func (c *Catalog) PrepareUpdate(requested []Update) ([]Edge, error) {
	var updated []Edge
	regionShards := maps.Clone(c.regionShards)
	for _, update := range requested {
		existing := c.FindEdge(update.Name)
		if existing == nil || c.IsRevoked(existing) || existing.Refusal != nil {
			return nil, fmt.Errorf("update %q: %w", update.Name, ErrUnknownEdge)
		}
		edge := Edge{Edge: existing.Edge, Shard: existing.Shard, TokenHash: existing.TokenHash}
		edge.Region = cmp.Or(update.Region, edge.Region)
		edge.PeakPacketRate = cmp.Or(update.PeakPacketRate, edge.PeakPacketRate)
		edge.Directions = cmp.Or(update.Directions, edge.Directions)
		if len(update.TokenHash) > 0 {
			edge.TokenHash = update.TokenHash
		}
		if err := c.checkSameLayer(edge.Region, edge.Shard); err != nil {
			return nil, fmt.Errorf("update %q: %w", update.Name, err)
		}
		if owner, exists := regionShards[edge.Region]; exists && owner != edge.Shard {
			return nil, fmt.Errorf("%w: edge %q is on shard %d and region %q on shard %d, and an edge cannot move between shards by itself; first move one of the regions with `sketchmon region move`",
				ErrConflict, edge.Name, edge.Shard, edge.Region, owner)
		}
		if edge.Region != existing.Region && (c.moves[edge.Region].Fence != nil || c.moves[existing.Region].Fence != nil) {
			return nil, fmt.Errorf("%w: region %q or %q is moving to another shard; repeat the call once `sketchmon region list` shows no move", ErrConflict, existing.Region, edge.Region)
		}
		regionShards[edge.Region] = edge.Shard
		if edge.Region != existing.Region {
			edge.FirstEpoch = c.findRepeatedUpdateEpoch(existing)
		}
		if edge.Edge != existing.Edge || !bytes.Equal(edge.TokenHash, existing.TokenHash) {
			updated = append(updated, edge)
		}
	}
	return updated, nil
}

// findRepeatedUpdateEpoch returns the epoch from which a change of the region of edge applies if it repeats a lost one, or else 0. The
// lost change has preceded the outage, whose summaries the edge has yet to deliver, and the shard has none from the result on.
func (c *Catalog) findRepeatedUpdateEpoch(edge *Edge) traffic.Epoch {
	if !c.HoldsSummaries(edge.Shard) || c.FeatureVersion() < FifthFeatureVersion {
		return 0
	}
	return max(*c.unconfirmedEpoch, c.recoveries.FindActivation(edge.Shard).LostEpoch+1)
}

// ResolveNames returns the newest record of each name, for a request that applies from epoch. A name whose edge
// had ended before epoch selects instead the refused hosts that have asked for it since that end. A repeated request
// so never selects a refused host in place of the edge that it has removed.
func (c *Catalog) ResolveNames(names []string, epoch traffic.Epoch) ([]*Edge, error) {
	var edges []*Edge
	for _, name := range names {
		var matches []*Edge
		newest := c.FindEdge(name)
		if newest == nil || newest.EndEpoch < epoch {
			matches = c.listRefusalsOf(name, newest)
		}
		if len(matches) == 0 && newest == nil {
			return nil, fmt.Errorf("%q: %w", name, ErrUnknownEdge)
		} else if len(matches) == 0 {
			matches = []*Edge{newest}
		}
		edges = append(edges, matches...)
	}
	return edges, nil
}

// PrepareRemoval returns the RemovedEdges that remove the named edges. It omits those already removed.
func (c *Catalog) PrepareRemoval(names []string) (ids []traffic.EdgeID, _ error) {
	edges, err := c.ResolveNames(names, noEndEpoch)
	if err != nil {
		return nil, fmt.Errorf("remove %w", err)
	}
	for _, edge := range edges {
		if !edge.IsRemoved() {
			ids = append(ids, edge.ID)
		}
	}
	return ids, nil
}

// ListFutureDatedEdges returns the RedatedEdges whose enrollment, move or removal is dated after
// nextEpoch. Only a clock that was ahead produces such a date.
func (c *Catalog) ListFutureDatedEdges(nextEpoch traffic.Epoch) []traffic.EdgeID {
	if c.RosterEpoch(noEndEpoch) <= nextEpoch {
		return nil
	}
	isFuture := func(edge *Edge, epoch traffic.Epoch) bool {
		return epoch > nextEpoch && !slices.Contains(c.listMoveBoundaries(edge.ID), epoch)
	}
	var ids []traffic.EdgeID
	for edge := range c.scanUnarchived() {
		if isFuture(edge, edge.FirstEpoch) || edge.IsRemoved() && isFuture(edge, edge.EndEpoch) {
			ids = append(ids, edge.ID)
		}
	}
	return slices.Compact(ids)
}

// IsRegistered reports whether the shard map has as much of described as its feature version can hold.
func (c *Catalog) IsRegistered(described Shard) bool {
	existing := c.Shard(described.Number)
	hasSameRole := existing.TakesNoRegions == described.TakesNoRegions || c.FeatureVersion() < FourthFeatureVersion
	return hasSameRole && isLayerRegistered(existing.Layer, described.Layer) && slices.Equal(existing.Members, described.Members)
}

// PrepareRegistration returns the Shards that make described an entry of the shard map.
func (c *Catalog) PrepareRegistration(described Shard) ([]Shard, error) {
	if c.IsRegistered(described) {
		return nil, nil
	}
	if err := c.CheckLayer(described); err != nil {
		return nil, err
	}
	described.Layer.MaxDelay = max(described.Layer.MaxDelay, c.shards[described.Number].Layer.MaxDelay)
	described.TakesNoRegions = described.TakesNoRegions && c.FeatureVersion() >= FourthFeatureVersion
	for _, existing := range c.shards {
		hasCommonName := slices.ContainsFunc(existing.Members, func(a Member) bool {
			return slices.ContainsFunc(described.Members, func(b Member) bool { return a.Name == b.Name })
		})
		if hasCommonName != (existing.Number == described.Number) {
			return nil, fmt.Errorf("%w: shard %d with members %v contradicts shard %d with members %v",
				ErrConflict, described.Number, described.Members, existing.Number, existing.Members)
		}
	}
	return []Shard{described}, nil
}

// reserveLostIDs returns change with the reservation that a lost recovery had, if change repeats an
// enrollment whose ID is above the present one. Other lost edges, which may be down, have the following IDs.
func (c *Catalog) reserveLostIDs(change Change) Change {
	for index, edge := range change.AddedEdges {
		if edge.ID > c.nextEdgeID+traffic.EdgeID(index) {
			change.NextEdgeID = max(change.NextEdgeID, edge.ID+lostIDCount)
		}
	}
	return change
}
