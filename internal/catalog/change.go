package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var (
	// ErrVersionMismatch indicates a change that was prepared for another version of the catalog.
	ErrVersionMismatch = errors.New("the catalog has another version")
	// ErrConflict indicates a request that contradicts the catalog.
	ErrConflict = errors.New("conflict")
	// ErrUnknownEdge indicates a name that no edge ever had.
	ErrUnknownEdge = errors.New("no such edge")
)

// Change is one step in the history of a catalog. It holds any subset of the optional fields.
type Change struct {
	// Version is the catalog's version after the change.
	Version uint64 `json:"version"`
	// FirstEpoch is the epoch from which the roster, contract and schema change.
	// Credentials and the shard map change at once.
	FirstEpoch   traffic.Epoch      `json:"first_epoch"`
	AddedEdges   []Edge             `json:"added_edges,omitempty"`
	RemovedEdges []traffic.EdgeID   `json:"removed_edges,omitempty"`
	Contract     *contract.Contract `json:"contract,omitempty"`
	Schema       *Schema            `json:"schema,omitempty"`
	Shards       []Shard            `json:"shards,omitempty"`
	// Delay is set in the copy of a shard that had already accepted a summary for FirstEpoch.
	Delay *Delay `json:"delay,omitempty"`
}

// Delay replaces Change.FirstEpoch for the contract, the schema and the edges of one
// shard. The edges of other shards retain it, since those shards may have their summaries.
type Delay struct {
	Shard      int           `json:"shard"`
	FirstEpoch traffic.Epoch `json:"first_epoch"`
}

// selectEpoch returns the epoch from which the change applies to edge, or to the
// contract and schema if edge is nil.
func (c Change) selectEpoch(edge *Edge) traffic.Epoch {
	if c.Delay != nil && (edge == nil || edge.Shard == c.Delay.Shard) {
		return c.Delay.FirstEpoch
	}
	return c.FirstEpoch
}

// IsEmpty reports whether the change would only raise the version.
func (c Change) IsEmpty() bool {
	return len(c.AddedEdges)+len(c.RemovedEdges)+len(c.Shards) == 0 && c.Contract == nil && c.Schema == nil
}

// Apply modifies the catalog. It changes nothing if it returns an error.
func (c *Catalog) Apply(change Change) error {
	if err := c.validateChange(change); err != nil {
		return err
	}
	c.version = change.Version
	for _, shard := range change.Shards {
		c.shards[shard.Number] = shard
	}
	for _, edge := range change.AddedEdges {
		edge.FirstEpoch, edge.EndEpoch, edge.version = change.selectEpoch(&edge), noEndEpoch, c.version
		// Two edges with one name are never enrolled in the same epoch.
		if previous := c.FindEdge(edge.Name); previous != nil && previous.IsRemoved() {
			edge.FirstEpoch = max(edge.FirstEpoch, previous.EndEpoch)
		}
		c.edges = append(c.edges, &edge)
		c.edgeIDs[edge.Name], c.regionShards[edge.Region] = edge.ID, edge.Shard
		c.regionEdgeCounts[edge.Region]++
		c.addRosterEpoch(edge.FirstEpoch)
	}
	for _, id := range change.RemovedEdges {
		removed := *c.Edge(id)
		if !removed.IsRemoved() {
			c.regionEdgeCounts[removed.Region]--
		}
		removed.EndEpoch, removed.version = min(removed.EndEpoch, change.selectEpoch(&removed)), c.version
		c.edges[id-1] = &removed
		c.addRosterEpoch(removed.EndEpoch)
	}
	if change.Contract != nil {
		c.contracts, c.contractVersion = c.contracts.supersede(change.selectEpoch(nil), *change.Contract), c.version
	}
	if change.Schema != nil {
		schema := *change.Schema
		schema.FirstEpoch = change.selectEpoch(nil)
		c.schemas, c.schemaVersion = c.schemas.supersede(schema.FirstEpoch, schema), c.version
	}
	return nil
}

func (c *Catalog) validateChange(change Change) error {
	if change.Version != c.version+1 {
		return fmt.Errorf("apply change %d to version %d: %w", change.Version, c.version, ErrVersionMismatch)
	}
	for index, edge := range change.AddedEdges {
		if expectedID := len(c.edges) + index + 1; int(edge.ID) != expectedID {
			return fmt.Errorf("change %d adds edge %d, expected %d", change.Version, edge.ID, expectedID)
		}
	}
	for _, id := range change.RemovedEdges {
		if c.Edge(id) == nil {
			return fmt.Errorf("change %d removes edge %d: %w", change.Version, id, ErrUnknownEdge)
		}
	}
	return nil
}

// CheckOverwrite returns ErrConflict if change modifies an edge, the contract or the
// schema, and a change with a version above baseVersion has modified the same.
func (c *Catalog) CheckOverwrite(change Change, baseVersion uint64) error {
	newError := func(subject string) error {
		return fmt.Errorf("%w: another call changed %s during this one; check the result, and repeat the call if necessary", ErrConflict, subject)
	}
	if change.Contract != nil && c.contractVersion > baseVersion {
		return newError("the contract")
	}
	if change.Schema != nil && c.schemaVersion > baseVersion {
		return newError("the customer map")
	}
	var edges []*Edge
	for _, added := range change.AddedEdges {
		edges = append(edges, c.FindEdge(added.Name))
	}
	for _, id := range change.RemovedEdges {
		edges = append(edges, c.Edge(id))
	}
	for _, edge := range edges {
		if edge != nil && edge.version > baseVersion {
			return newError(fmt.Sprintf("edge %q", edge.Name))
		}
	}
	return nil
}

func (c *Catalog) addRosterEpoch(epoch traffic.Epoch) {
	if index, isFound := slices.BinarySearch(c.rosterEpochs, epoch); !isFound {
		c.rosterEpochs = slices.Insert(c.rosterEpochs, index, epoch)
	}
}

// AnyShard is the Shard of a requested edge that lets PrepareEnrollment choose.
const AnyShard = -1

// PrepareEnrollment returns the AddedEdges that enroll requested, whose names must be
// distinct. It assigns IDs and shards, and omits the edges that are already enrolled
// with the same region and token.
func (c *Catalog) PrepareEnrollment(requested []Edge) ([]Edge, error) {
	var added []Edge
	regionShards := maps.Clone(c.regionShards)
	for _, edge := range requested {
		if existing := c.FindEdge(edge.Name); existing != nil && !existing.IsRemoved() {
			if existing.Region != edge.Region || !bytes.Equal(existing.TokenHash, edge.TokenHash) {
				return nil, fmt.Errorf("%w: edge %q is already enrolled in region %q with another credential; remove it first",
					ErrConflict, edge.Name, existing.Region)
			}
			continue
		}
		if edge.Shard != AnyShard {
			if _, exists := c.shards[edge.Shard]; !exists {
				return nil, fmt.Errorf("%w: edge %q names shard %d, and the shards are %v", ErrConflict, edge.Name, edge.Shard, c.ShardNumbers())
			}
			if owner, exists := regionShards[edge.Region]; exists && owner != edge.Shard {
				return nil, fmt.Errorf("%w: region %q is on shard %d, and cannot move to shard %d", ErrConflict, edge.Region, owner, edge.Shard)
			}
			regionShards[edge.Region] = edge.Shard
		}
		edge.ID = traffic.EdgeID(len(c.edges) + len(added) + 1)
		added = append(added, edge)
	}
	c.assignShards(added, regionShards)
	return added, nil
}

// assignShards gives each region that is not in regionShards to the shard with the fewest edges.
func (c *Catalog) assignShards(added []Edge, regionShards map[string]int) {
	shardEdgeCounts, newRegionEdgeCounts := c.CountEdges(), map[string]int{}
	for _, edge := range added {
		if number, exists := regionShards[edge.Region]; exists {
			shardEdgeCounts[number]++
		} else {
			newRegionEdgeCounts[edge.Region]++
		}
	}
	numbers := c.ShardNumbers()
	for index, edge := range added {
		number, exists := regionShards[edge.Region]
		if !exists {
			number = slices.MinFunc(numbers, func(a, b int) int { return cmp.Compare(shardEdgeCounts[a], shardEdgeCounts[b]) })
			regionShards[edge.Region] = number
			shardEdgeCounts[number] += newRegionEdgeCounts[edge.Region]
		}
		added[index].Shard = number
	}
}

// PrepareRemoval returns the RemovedEdges that remove the named edges. It omits those already removed.
func (c *Catalog) PrepareRemoval(names []string) ([]traffic.EdgeID, error) {
	var ids []traffic.EdgeID
	for _, name := range names {
		edge := c.FindEdge(name)
		if edge == nil {
			return nil, fmt.Errorf("remove %q: %w", name, ErrUnknownEdge)
		}
		if !edge.IsRemoved() {
			ids = append(ids, edge.ID)
		}
	}
	return ids, nil
}

// PrepareRegistration returns the Shards that make described an entry of the shard map.
func (c *Catalog) PrepareRegistration(described Shard) ([]Shard, error) {
	if slices.Equal(described.Members, c.Shard(described.Number).Members) {
		return nil, nil
	}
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
