package loadgen

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// RelaysPerSite is the relays of each region that has any.
const RelaysPerSite = 2

// Site is a region with at least workload.MinRelayEdgeCount edges.
type Site struct {
	Region string
	// FirstEdgeIndex is the index in the workload of the first of its EdgeCount edges.
	FirstEdgeIndex, EdgeCount int
}

// ListSites returns the regions of w that get relays, by their first edge.
func ListSites(w *workload.Workload) (sites []Site) {
	edgeCounts := map[string]int{}
	for _, edge := range w.Edges {
		edgeCounts[edge.Region]++
	}
	for index, edge := range w.Edges {
		if edgeCount := edgeCounts[edge.Region]; edgeCount >= workload.MinRelayEdgeCount {
			sites = append(sites, Site{edge.Region, index, edgeCount})
		}
		delete(edgeCounts, edge.Region)
	}
	return sites
}

// DescribeRelay returns the site's relay with the given rank, from 0. Edges prefer the lowest.
func (s Site) DescribeRelay(rank int, address string) api.Relay {
	return api.Relay{Name: fmt.Sprint(s.Region, "-relay-", rank+1), Region: s.Region, Address: address}
}

// firstRelayPort is below the ephemeral ports.
const firstRelayPort = 17000

// AddRelays adds the relays of w's sites, unless hosts is empty, and writes their credentials into a subdirectory of credentialDirectory
// for each host. The hosts divide the edges into blocks. A site has its first relay on the host of its middle edge, and the next on the next host.
func AddRelays(ctx context.Context, admin *client.Client, w *workload.Workload, hosts []string, credentialDirectory string) error {
	relays := map[string][]api.Relay{}
	for index, site := range ListSites(w) {
		for rank := 0; rank < RelaysPerSite && len(hosts) > 0; rank++ {
			host := hosts[((site.FirstEdgeIndex+site.EdgeCount/2)*len(hosts)/len(w.Edges)+rank)%len(hosts)]
			relays[host] = append(relays[host], site.DescribeRelay(rank, net.JoinHostPort(host, strconv.Itoa(firstRelayPort+RelaysPerSite*index+rank))))
		}
	}
	for host, hosted := range relays {
		if err := admin.AddRelays(ctx, hosted, filepath.Join(credentialDirectory, host)); err != nil {
			return fmt.Errorf("add the %d relays of %s: %w", len(hosted), host, err)
		}
	}
	return nil
}

// AddReplayedRelays adds the relays of w's sites, and writes their credentials into credentialDirectory. No
// replayed edge dials a relay, so their addresses are in the domain that RFC 2606 reserves for invalid names.
func AddReplayedRelays(ctx context.Context, admin *client.Client, w *workload.Workload, credentialDirectory string) error {
	var relays []api.Relay
	for _, site := range ListSites(w) {
		for rank := range RelaysPerSite {
			relays = append(relays, site.DescribeRelay(rank, fmt.Sprint("replay.invalid:", firstRelayPort+rank)))
		}
	}
	for chunk := range slices.Chunk(relays, 500) {
		if err := admin.AddRelays(ctx, chunk, credentialDirectory); err != nil {
			return fmt.Errorf("add %d of %d relays: %w", len(chunk), len(relays), err)
		}
	}
	return nil
}

// RelayCost is what the relays' processes take together, as a mean over the measured epochs.
type RelayCost struct {
	Cores float64 `json:"cores"`
	// MemoryBytes is at the end of the last epoch.
	MemoryBytes float64 `json:"memory_bytes"`
	// SiteBytes is the TCP payload from the edges in an epoch.
	SiteBytes float64 `json:"site_bytes"`
	// BundleCount, BundledCount and ReturnedCount are the bundles of an epoch, and the feeds that were and were not in one.
	BundleCount   float64 `json:"bundle_count"`
	BundledCount  float64 `json:"bundled_count"`
	ReturnedCount float64 `json:"returned_count"`
}

// MeasureRelays scrapes urls in the middle of firstEpoch, and epochCount epochs later. It returns nil if a process does not answer.
func MeasureRelays(ctx context.Context, urls []string, firstEpoch traffic.Epoch, epochCount int) *RelayCost {
	s, _ := newScraper(client.Config{URLs: urls}) // It fails only for an authority.
	defer s.http.CloseIdleConnections()
	var scrapes [2]map[target]metricValues
	for index, epoch := range []traffic.Epoch{firstEpoch, firstEpoch + traffic.Epoch(epochCount)} {
		wait.Sleep(ctx, time.Until(epoch.Start().Add(traffic.EpochDuration/2)))
		scrapes[index] = s.scrapeAll(ctx)
	}
	cost := &RelayCost{}
	for scraped, later := range scrapes[1] {
		earlier := scrapes[0][scraped]
		if !isSameRun(earlier, later) {
			return nil
		}
		computeMean := func(prefix string) (sum float64) {
			for name := range later {
				if strings.HasPrefix(name, prefix) {
					sum += later[name] - earlier[name]
				}
			}
			return sum / float64(epochCount)
		}
		cost.Cores += computeMean(cpuSecondsMetric) / traffic.EpochDuration.Seconds()
		cost.MemoryBytes += later[memoryBytesMetric]
		cost.SiteBytes += computeMean("sketchmon_relay_received_bytes_total")
		cost.BundleCount += computeMean("sketchmon_relay_bundles_total")
		cost.BundledCount += computeMean(`sketchmon_relay_feeds_total{outcome="bundled"`)
		cost.ReturnedCount += computeMean(`sketchmon_relay_feeds_total{outcome="returned"`)
	}
	return cost
}
