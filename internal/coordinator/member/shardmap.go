package member

import (
	"maps"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// IngestAddressKey is the key of a coordinator's ingest address in replica.Member.Metadata.
const IngestAddressKey = "ingest_address"

// NoRegionsKey is the key there of "true" if the coordinator's shard is to take no regions.
const NoRegionsKey = "no_regions"

// LayerKey and MaxDelayKey are the keys there of the fields of catalog.Layer, as text.
const (
	LayerKey    = "layer"
	MaxDelayKey = "max_delay"
)

// DescribeOwnShard returns this shard's members as its Raft group knows them.
func (m *Member) DescribeOwnShard() catalog.Shard { return DescribeShard(m.Shard, m.listOwnMembers()) }

// ListIngestAddresses returns those of this shard's members. This coordinator's is right even before it is published.
func (m *Member) ListIngestAddresses() []string {
	shard := m.DescribeOwnShard()
	for index, member := range shard.Members {
		if member.Name == m.Name {
			shard.Members[index].IngestAddress = m.IngestAddress
		}
	}
	return shard.IngestAddresses()
}

func (m *Member) listOwnMembers() (members []replica.Member) {
	for _, member := range m.Node.Status().Members {
		members = append(members, member.Member)
	}
	return members
}

// DescribeShard returns the entry of the shard map for the members of a Raft group.
func DescribeShard(number int, members []replica.Member) catalog.Shard {
	described := catalog.Shard{Number: number}
	byName := map[string]catalog.Member{}
	for _, member := range members {
		described.TakesNoRegions = described.TakesNoRegions || member.Metadata[NoRegionsKey] == "true"
		// The members agree on the layer. One of an earlier release has neither key.
		layer, _ := traffic.ParseLayer(member.Metadata[LayerKey])
		maxDelay, _ := time.ParseDuration(member.Metadata[MaxDelayKey])
		described.Layer = catalog.Layer{Name: max(described.Layer.Name, layer), MaxDelay: max(described.Layer.MaxDelay, maxDelay)}
		byName[member.Name] = catalog.Member{Name: member.Name, PeerAddress: member.Address, IngestAddress: member.Metadata[IngestAddressKey]}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		described.Members = append(described.Members, byName[name])
	}
	return described
}

// ListShards returns the shard map, with this shard's entry from its Raft group.
func (m *Member) ListShards(current *catalog.Catalog) []catalog.Shard {
	shards := []catalog.Shard{m.DescribeOwnShard()}
	for _, number := range current.ShardNumbers() {
		if number != m.Shard {
			shards = append(shards, current.Shard(number))
		}
	}
	slices.SortFunc(shards, func(a, b catalog.Shard) int { return a.Number - b.Number })
	return shards
}
