package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// relays stands for the relays of all sites. They never fail, and wait for every edge.
type relays struct {
	// sites has the indexes of each site's edges, and hasRelay is by the same index.
	sites    [][]int
	hasRelay []bool
	// feeds has the feeds of the epoch that is being sealed, by edge index.
	feeds []*bundle.Feed
	// usage describes the epoch that was sealed last.
	usage RelayReport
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
	r := relays{hasRelay: make([]bool, edgeCount), feeds: make([]*bundle.Feed, edgeCount)}
	for _, region := range roster.Regions() {
		edges := roster.ListEdges(aggregate.Scope{Region: region})
		if config.MinRelayEdgeCount == 0 || len(edges) < config.MinRelayEdgeCount {
			continue
		}
		var indexes []int
		for _, edge := range edges {
			if index := int(edge.ID) - 1; config.SkipsRelay == nil || !config.SkipsRelay(index) {
				indexes, r.hasRelay[index] = append(indexes, index), true
			}
		}
		r.sites = append(r.sites, indexes)
	}
	return r
}

// sealSites replaces each of summaries that has a feed by its member of a bundle.
func (r *relays) sealSites(summaries []*summary.Summary, config *Config, epoch traffic.Epoch) error {
	usages, errs := make([]RelayReport, len(r.sites)), make([]error, len(r.sites))
	parallel.Run(len(r.sites), func(site int) {
		var feeds []*bundle.Feed
		for _, index := range r.sites[site] {
			if r.feeds[index] != nil {
				feeds, r.feeds[index] = append(feeds, r.feeds[index]), nil
			}
		}
		random, usage := rand.New(rand.NewPCG(^config.Seed, uint64(epoch)<<32|uint64(site))), &usages[site]
		for _, group := range bundle.Partition(feeds) {
			if len(group) == 1 {
				continue
			}
			start := time.Now()
			sealed := bundle.Seal(group, random)
			if config.OnBundle != nil {
				var edgeIndexes []int
				for _, feed := range group {
					edgeIndexes = append(edgeIndexes, int(feed.Edge)-1)
				}
				config.OnBundle(int(epoch), edgeIndexes, sealed, time.Since(start))
			}
			members, err := bundle.Decode(sealed)
			if err != nil {
				errs[site] = fmt.Errorf("the bundle of edge %d, epoch %d: %w", group[0].Edge, epoch, err)
			}
			usage.add(RelayReport{BundleCount: 1, TableBytes: len(sealed.Tables), RecordBytes: sealed.CountBytes() - len(sealed.Tables)})
			for index, member := range members {
				usage.add(RelayReport{BundledEdgeCount: 1, ReplacedBytes: summaries[member.Edge-1].EncodedSize, FeedBytes: group[index].ByteCount})
				summaries[member.Edge-1] = member.Summary
			}
		}
	})
	r.usage = RelayReport{}
	for _, usage := range usages {
		r.usage.add(usage)
	}
	return errors.Join(errs...)
}

func (r *RelayReport) add(other RelayReport) {
	r.BundleCount += other.BundleCount
	r.BundledEdgeCount += other.BundledEdgeCount
	r.TableBytes += other.TableBytes
	r.RecordBytes += other.RecordBytes
	r.ReplacedBytes += other.ReplacedBytes
	r.FeedBytes += other.FeedBytes
}
