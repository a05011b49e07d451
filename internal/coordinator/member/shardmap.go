package member

import (
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
)

// IngestAddressKey is the key of a coordinator's ingest address in replica.Member.Metadata.
const IngestAddressKey = "ingest_address"

// NoRegionsKey is the key there of "true" if the coordinator's shard is to take no regions.
const NoRegionsKey = "no_regions"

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
