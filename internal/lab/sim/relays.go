package sim

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// relays stands for the relays of all sites. They never fail, and wait for every edge.
type relays struct {
	// edgeSites is by edge index, and has nil for an edge without a relay.
	edgeSites []*site
	sites     []*site
	// feeds has the feeds of the epoch that is being sealed, by edge index.
	feeds []*bundle.Feed
	// usage describes the epoch that was sealed last.
	usage RelayReport
}

type site struct {
	number      int
	edgeIndexes []int
	// sealedCount is the edges that have sealed the epoch.
	sealedCount atomic.Int64
	usage       RelayReport
}

// RelayReport is the part that relays had in one epoch.
type RelayReport struct {
	BundleCount      int `json:"bundle_count"`
	BundledEdgeCount int `json:"bundled_edge_count"`
	// TableBytes and RecordBytes are the two parts of the bundles.
	TableBytes  int `json:"table_bytes"`
	RecordBytes int `json:"record_bytes"`
	// ReplacedBytes is the summaries that the bundles stood for, and FeedBytes what their edges sent within the sites.
	ReplacedBytes int `json:"replaced_bytes"`
	FeedBytes     int `json:"feed_bytes"`
}

// newRelays gives relays to each region of at least config.MinRelayEdgeCount edges, or to none if that is 0.
func newRelays(roster *aggregate.Roster, config *Config) relays {
	edgeCount := len(roster.ListEdges(aggregate.Scope{}))
	r := relays{edgeSites: make([]*site, edgeCount), feeds: make([]*bundle.Feed, edgeCount)}
	for _, region := range roster.Regions() {
		edges := roster.ListEdges(aggregate.Scope{Region: region})
		if config.MinRelayEdgeCount == 0 || len(edges) < config.MinRelayEdgeCount {
			continue
		}
		own := &site{number: len(r.sites)}
		for _, edge := range edges {
			if index := int(edge.ID) - 1; config.SkipsRelay == nil || !config.SkipsRelay(index) {
				own.edgeIndexes, r.edgeSites[index] = append(own.edgeIndexes, index), own
			}
		}
		r.sites = append(r.sites, own)
	}
	return r
}

// finishEdge follows the seal of the edge at index. After a site's last edge, it replaces each of the site's summaries that has a
// feed by its member of a bundle. A large fleet so never holds all its feeds. Calls for different edges may be concurrent.
func (r *relays) finishEdge(index int, summaries []*summary.Summary, config *Config, epoch traffic.Epoch) error {
	own := r.edgeSites[index]
	if own == nil || int(own.sealedCount.Add(1)) < len(own.edgeIndexes) {
		return nil
	}
	var feeds []*bundle.Feed
	for _, index := range own.edgeIndexes {
		if r.feeds[index] != nil {
			feeds, r.feeds[index] = append(feeds, r.feeds[index]), nil
		}
	}
	random := rand.New(rand.NewPCG(^config.Seed, uint64(epoch)<<32|uint64(own.number)))
	start := time.Now()
	for group, sealed := range bundle.SealGroups(feeds, random) {
		if len(group) == 1 {
			continue
		}
		if config.OnBundle != nil {
			var edgeIndexes []int
			for _, feed := range group {
				edgeIndexes = append(edgeIndexes, int(feed.Edge)-1)
			}
			config.OnBundle(int(epoch), edgeIndexes, sealed, time.Since(start))
		}
		members, err := bundle.Decode(sealed)
		if err != nil {
			return fmt.Errorf("the bundle of edge %d, epoch %d: %w", group[0].Edge, epoch, err)
		}
		own.usage.add(RelayReport{BundleCount: 1, TableBytes: len(sealed.Tables), RecordBytes: sealed.CountBytes() - len(sealed.Tables)})
		for index, member := range members {
			own.usage.add(RelayReport{BundledEdgeCount: 1, ReplacedBytes: summaries[member.Edge-1].EncodedSize, FeedBytes: group[index].ByteCount})
			summaries[member.Edge-1] = member.Summary
		}
		start = time.Now()
	}
	return nil
}

// finishEpoch sets r.usage, and prepares the sites for the next epoch.
func (r *relays) finishEpoch() {
	r.usage = RelayReport{}
	for _, own := range r.sites {
		r.usage.add(own.usage)
		own.usage = RelayReport{}
		own.sealedCount.Store(0)
	}
}

func (r *RelayReport) add(other RelayReport) {
	r.BundleCount += other.BundleCount
	r.BundledEdgeCount += other.BundledEdgeCount
	r.TableBytes += other.TableBytes
	r.RecordBytes += other.RecordBytes
	r.ReplacedBytes += other.ReplacedBytes
	r.FeedBytes += other.FeedBytes
}
