package router

import (
	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// describeRelays returns the state of each relay at the leader of its region's shard. own is this coordinator's report.
func (r *Router) describeRelays(current *catalog.Catalog, shards []api.ShardStatus, own *peerpb.Report) (relays []api.RelayStatus) {
	edgeCounts := map[int]map[string]uint32{}
	for _, shard := range shards {
		if report, isRecent := r.reports.FindRecentReport(shard.Leader); shard.Leader == r.name {
			edgeCounts[shard.Shard] = own.GetRelayedEdgeCounts()
		} else if isRecent {
			edgeCounts[shard.Shard] = report.GetRelayedEdgeCounts()
		}
	}
	for _, relay := range current.ListRelays() {
		number, _ := current.RegionShard(relay.Region)
		edgeCount, isConnected := edgeCounts[number][relay.Name]
		relays = append(relays, api.RelayStatus{
			Relay: api.Relay{Name: relay.Name, Region: relay.Region, Address: relay.Address}, IsConnected: isConnected, EdgeCount: int(edgeCount),
		})
	}
	return relays
}
