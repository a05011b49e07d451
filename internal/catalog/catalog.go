// Package catalog holds what every shard knows about the cluster: the roster, the
// contract, the schemas and the shard map. The first shard orders the changes, and the
// others copy them. The package does no I/O.
package catalog

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"github.com/tidwall/btree"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// FirstShard is the number of the shard that orders the changes.
const FirstShard = 0

// Schema states what edges count from FirstEpoch onward.
type Schema struct {
	Sketch     traffic.SketchKind  `json:"sketch"`
	Dimensions []traffic.Dimension `json:"dimensions"`
	HashSecret uint64              `json:"hash_secret"`
	Customers  CustomerMap         `json:"customers"`
	// UndatedEpoch is set if Customers may repeat a map that a recovery has lost. That map may
	// have taken effect in any epoch from UndatedEpoch to FirstEpoch. Only feature version 3 has set it.
	UndatedEpoch *traffic.Epoch `json:"undated_epoch,omitempty"`
	// Apply sets FirstEpoch.
	FirstEpoch traffic.Epoch `json:"-"`
}

// CustomerMap describes a customer map. It is zero for the empty map.
type CustomerMap struct {
	Digest        uint64 `json:"digest"`
	PrefixCount   int    `json:"prefix_count"`
	CustomerCount int    `json:"customer_count"`
	// UnmappedIDs lists, in ascending order, the customers of earlier maps that have no prefix in this one.
	UnmappedIDs []uint32 `json:"unmapped_ids,omitempty"`
	// UnmappedBits replaces UnmappedIDs where it is shorter, from feature version 3. It has bit id%8 of byte id/8 for each.
	UnmappedBits []byte `json:"unmapped_bits,omitempty"`
	// Reassignments has an element for the previous map, and for each pending one that this has replaced. It needs feature version 5.
	Reassignments []Reassignment `json:"reassignments,omitempty"`
	// Renumberings lists the maps that have this one's prefixes and other IDs. Only a merge in feature version 3 has set it.
	Renumberings []Renumbering `json:"renumberings,omitempty"`
}

// Compact returns m with the shorter form of its unmapped customers, which takes at most 5 MB as JSON.
func (m CustomerMap) Compact() CustomerMap {
	const minIDCount = 100
	if len(m.UnmappedIDs) > max(minIDCount, m.CustomerCount/32) {
		m.UnmappedBits = make([]byte, m.CustomerCount/8+1)
		for _, id := range m.UnmappedIDs {
			m.UnmappedBits[id/8] |= 1 << (id % 8)
		}
		m.UnmappedIDs = nil
	}
	return m
}

// HasDropped reports whether the customer with the given ID is among the unmapped ones.
func (m CustomerMap) HasDropped(id uint32) bool {
	if int(id/8) < len(m.UnmappedBits) {
		return m.UnmappedBits[id/8]>>(id%8)&1 != 0
	}
	_, isFound := slices.BinarySearch(m.UnmappedIDs, id)
	return isFound
}

// CountMappedCustomers returns the number of customers that have a prefix in the map.
func (m CustomerMap) CountMappedCustomers() int {
	count := m.CustomerCount - len(m.UnmappedIDs)
	for _, unmapped := range m.UnmappedBits {
		count -= bits.OnesCount8(unmapped)
	}
	return count
}

// Contains reports whether id is traffic.None, or a customer with a prefix in the map.
func (m CustomerMap) Contains(id uint32) bool { return int(id) <= m.CustomerCount && !m.HasDropped(id) }

// SketchSchema returns the schema in the form that sketches and aggregates take.
func (s Schema) SketchSchema() sketch.Schema {
	return sketch.Schema{Kind: s.Sketch, Dimensions: s.Dimensions, CustomerMapDigest: s.Customers.Digest, HashSecret: s.HashSecret}
}

// Shard is an entry of the shard map.
type Shard struct {
	Number int `json:"number"`
	// Members are ordered by name.
	Members []Member `json:"members"`
	// TakesNoRegions keeps new and moved regions off the shard. It retains those that it has. It needs feature version 4.
	TakesNoRegions bool  `json:"takes_no_regions,omitempty"`
	Layer          Layer `json:"layer,omitzero"`
}

// Member is a coordinator and its advertised addresses.
type Member struct {
	Name          string `json:"name"`
	PeerAddress   string `json:"peer_address"`
	IngestAddress string `json:"ingest_address"`
}

// IngestAddresses returns the addresses that the shard's edges dial.
func (s Shard) IngestAddresses() []string {
	addresses := make([]string, len(s.Members))
	for index, member := range s.Members {
		addresses[index] = member.IngestAddress
	}
	return addresses
}

// Catalog is the result of a sequence of changes. Only Apply and Prune modify it, and
// callers must not modify what its methods return.
type Catalog struct {
	version uint64
	// contractVersion and schemaVersion are those of the last change of each.
	contractVersion, schemaVersion uint64
	featureVersion                 int
	roster
	shards    map[int]Shard
	contracts timeline[contract.Contract]
	schemas   timeline[Schema]
	// joinTokens is indexed by name, and replaced rather than modified.
	joinTokens   map[string]JoinToken
	announcement Announcement
	alertRules   *AlertRules
	prunedEpoch  traffic.Epoch
	recoveries   Recoveries
	// lostJoins has an element for each recovery that was confirmed in feature version 3, and is replaced rather than modified.
	lostJoins []LostJoins
	// replacedMaps is replaced rather than modified.
	replacedMaps []ReplacedMap
	// amendments is replaced rather than modified.
	amendments Amendments
	// relays ascends by name. relayVersions has the last change of each name, also a removed one. Both are replaced rather than modified.
	relays        []Relay
	relayVersions map[string]uint64
	// labels is indexed by LabelTarget.encodeKey, and copied on write.
	labels       *btree.Map[string, labelRecord]
	labelVersion uint64
	// unverifiedIDs has the edges for which HasUnverifiedLabels holds, and is copied on write.
	unverifiedIDs *btree.Set[traffic.EdgeID]
	// apiTokens is indexed by APIToken.TokenHash, and copied on write.
	apiTokens *btree.Map[string, APIToken]
	// labelEpochs is indexed by the label's name, and replaced rather than modified.
	labelEpochs map[string]traffic.Epoch
}

// New returns the catalog of version 0, which a shard has until it has copied the first change.
func New() *Catalog {
	return &Catalog{
		roster:     newRoster(),
		shards:     map[int]Shard{},
		contracts:  timeline[contract.Contract]{{Value: contract.Default()}},
		schemas:    timeline[Schema]{{}},
		joinTokens: map[string]JoinToken{},
		labels:     new(btree.Map[string, labelRecord]),
		apiTokens:  new(btree.Map[string, APIToken]),

		unverifiedIDs: new(btree.Set[traffic.EdgeID]),
	}
}

// Clone returns a catalog that Apply and Prune can modify while c is being read. Two calls on c must not overlap.
func (c *Catalog) Clone() *Catalog {
	clone := *c
	clone.roster = c.clone()
	clone.shards = maps.Clone(c.shards)
	clone.labels, clone.unverifiedIDs = c.labels.Copy(), c.unverifiedIDs.Copy()
	clone.apiTokens = c.apiTokens.Copy()
	return &clone
}

// Version returns the version of the last change.
func (c *Catalog) Version() uint64 { return c.version }

// CheckCopied returns an error with errortype.ErrNotReady if c has no change, as on a new or an emptied shard.
func (c *Catalog) CheckCopied(shard int) error {
	if c.version == 0 {
		return fmt.Errorf("%w: shard %d has not yet copied the catalog from first_shard_peers", errortype.ErrNotReady, shard)
	}
	return nil
}

// Shard returns the entry of the shard map with the given number. It has no members if there is none.
func (c *Catalog) Shard(number int) Shard { return c.shards[number] }

// ShardNumbers returns the numbers of all shards in ascending order.
func (c *Catalog) ShardNumbers() []int { return slices.Sorted(maps.Keys(c.shards)) }

// Contract returns the contract in force in epoch.
func (c *Catalog) Contract(epoch traffic.Epoch) contract.Contract {
	return c.contracts[c.contracts.findIndex(epoch)].Value
}

// NewestContract returns the contract that was accepted last, and its first epoch.
func (c *Catalog) NewestContract() (contract.Contract, traffic.Epoch) {
	newest := c.contracts[len(c.contracts)-1]
	return newest.Value, newest.FirstEpoch
}

// Schema returns the schema in force in epoch.
func (c *Catalog) Schema(epoch traffic.Epoch) Schema {
	return c.schemas[c.schemas.findIndex(epoch)].Value
}

// NewestSchema returns the schema that was accepted last.
func (c *Catalog) NewestSchema() Schema { return c.Schema(noEndEpoch) }

// SchemasFrom returns the schema in force in epoch, then those that start later.
func (c *Catalog) SchemasFrom(epoch traffic.Epoch) []Schema { return c.ListSchemas(epoch, noEndEpoch) }

// ListSchemas returns the schemas that are in force in the epochs from first to last, in that order.
func (c *Catalog) ListSchemas(first, last traffic.Epoch) []Schema {
	var schemas []Schema
	for _, entry := range c.schemas[c.schemas.findIndex(first) : c.schemas.findIndex(last)+1] {
		schemas = append(schemas, entry.Value)
	}
	return schemas
}

// HasCustomerMap reports whether a schema names the customer map with the given digest.
func (c *Catalog) HasCustomerMap(digest uint64) bool {
	return slices.ContainsFunc(c.schemas, func(entry fromEpoch[Schema]) bool { return entry.Value.Customers.Digest == digest })
}
