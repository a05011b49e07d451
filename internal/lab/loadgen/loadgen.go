// Package loadgen runs a workload against a real cluster: it enrolls the edges, hosts
// many production edges in one process, and checks the cluster's answers against the truth.
package loadgen

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/lab/replay"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// MaxHostedEdgeCount limits the edges of one process. Each holds a connection to every
// coordinator of its shard, a spool file and a lock file.
const MaxHostedEdgeCount = 2000

// HostConfig selects the edges that one process hosts.
type HostConfig struct {
	// CredentialDirectory holds the files that Enroll wrote, at least for the slice.
	CredentialDirectory string
	// SpoolDirectory receives a data directory for each edge.
	SpoolDirectory string
	// FirstEpoch is the wall-clock epoch that is the workload's epoch 0.
	FirstEpoch traffic.Epoch
	// The process hosts the edges whose index is Slice modulo SliceCount, which spreads the load
	// evenly. If IsContiguous is set it hosts a block of consecutive edges, which keeps regions together.
	Slice, SliceCount int
	IsContiguous      bool
	// FloodInterval is as in workload.Input, for ingress.
	FloodInterval time.Duration
	// UnreachableEdgeCount edges, which are spread evenly over the fleet, run in no slice.
	UnreachableEdgeCount int
	// Replay, unless nil, selects prepared summaries in place of production edges. With its HasRelays, one slice has all edges of a site.
	Replay *replay.Options
}

// findSlice returns the slice of the edge at index, unless its site has one.
func (c HostConfig) findSlice(index, edgeCount int) int {
	if c.IsContiguous {
		return ((index+1)*c.SliceCount - 1) / edgeCount // Slice s starts at s*edgeCount/SliceCount.
	}
	return index % c.SliceCount
}

// listReplayedSites returns the sites whose relays the replay includes.
func (c HostConfig) listReplayedSites(w *workload.Workload) []Site {
	if c.Replay == nil || !c.Replay.HasRelays {
		return nil
	}
	return ListSites(w)
}

// listEdgeIndexes returns the edges of the slice. A replayed site is in the slice of its middle
// edge if c.IsContiguous. Otherwise the sites go, from the largest on, to the slice with the fewest edges.
func (c HostConfig) listEdgeIndexes(w *workload.Workload) (indexes []int) {
	sites, siteSlices, edgeCounts := c.listReplayedSites(w), map[string]int{}, make([]int, c.SliceCount)
	slices.SortStableFunc(sites, func(a, b Site) int { return b.EdgeCount - a.EdgeCount })
	for _, site := range sites {
		slice := slices.Index(edgeCounts, slices.Min(edgeCounts))
		if c.IsContiguous {
			slice = c.findSlice(site.FirstEdgeIndex+site.EdgeCount/2, len(w.Edges))
		}
		siteSlices[site.Region], edgeCounts[slice] = slice, edgeCounts[slice]+site.EdgeCount
	}
	for index, edge := range w.Edges {
		slice, hasSite := siteSlices[edge.Region]
		if !hasSite {
			slice = c.findSlice(index, len(w.Edges))
		}
		if slice == c.Slice && !w.IsUnreachable(index, c.UnreachableEdgeCount) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// replayEdges sends the prepared summaries and bundles of the edges in credentials, which is by edge index.
func (c HostConfig) replayEdges(ctx context.Context, w *workload.Workload, credentials map[int]credential.Credential) error {
	edgeIndexes, regionIndexes := slices.Sorted(maps.Keys(credentials)), map[string][]int{}
	for _, index := range edgeIndexes {
		regionIndexes[w.Edges[index].Region] = append(regionIndexes[w.Edges[index].Region], index)
	}
	var sites []replay.Site
	for _, site := range c.listReplayedSites(w) {
		replayed := replay.Site{EdgeIndexes: regionIndexes[site.Region]}
		if len(replayed.EdgeIndexes) == 0 {
			continue
		}
		for rank := range RelaysPerSite {
			own, err := credential.LoadRelay(client.RelayCredentialPath(c.CredentialDirectory, site.DescribeRelay(rank, "").Name))
			if err != nil {
				return fmt.Errorf("load a credential of loadgen enroll --relays: %w", err)
			}
			replayed.Relays = append(replayed.Relays, own)
		}
		sites = append(sites, replayed)
	}
	options := *c.Replay
	options.UnreachableEdgeCount = c.UnreachableEdgeCount
	set, err := replay.Load(ctx, w, options, edgeIndexes)
	if err != nil {
		return err
	}
	slog.Info("replaying edges", "edge_count", len(credentials), "site_count", len(sites), "slice", c.Slice, "first_epoch", c.FirstEpoch)
	return set.Run(ctx, credentials, sites, c.FirstEpoch)
}

// CountConnectedEdges returns the edges of w that have connections of their own, which those of a replayed site lack. replayed may be nil.
func CountConnectedEdges(w *workload.Workload, replayed *replay.Options) int {
	edgeCount := len(w.Edges)
	for _, site := range (HostConfig{Replay: replayed}).listReplayedSites(w) {
		edgeCount -= site.EdgeCount
	}
	return edgeCount
}

// Host runs a slice of w's edges, each with its own credential, connections and spool,
// until ctx ends or one of them fails.
func Host(ctx context.Context, w *workload.Workload, config HostConfig) error {
	if config.Slice < 0 || config.Slice >= config.SliceCount || config.SliceCount > len(w.Edges) {
		return fmt.Errorf("slice %d of %d slices is invalid: slices count from 0, and there are %d edges", config.Slice, config.SliceCount, len(w.Edges))
	}
	if config.UnreachableEdgeCount < 0 || config.UnreachableEdgeCount >= len(w.Edges) {
		return fmt.Errorf("%d unreachable edges are outside [0, %d]", config.UnreachableEdgeCount, len(w.Edges)-1)
	}
	maxEdgeCount := MaxHostedEdgeCount
	if config.Replay != nil {
		maxEdgeCount = replay.MaxEdgeCount
	}
	if edgeCount := CountConnectedEdges(w, config.Replay); edgeCount > config.SliceCount*maxEdgeCount {
		return fmt.Errorf("%d slices cannot host %d edges: a process hosts at most %d", config.SliceCount, edgeCount, maxEdgeCount)
	}
	credentials := map[int]credential.Credential{}
	for _, index := range config.listEdgeIndexes(w) {
		var err error
		if credentials[index], err = credential.Load(client.CredentialPath(config.CredentialDirectory, w.Edges[index].Name)); err != nil {
			return err
		}
	}
	if config.Replay != nil {
		return config.replayEdges(ctx, w, credentials)
	}
	// Slices may share SpoolDirectory, but a cache deletes the files that it does not use.
	cacheDirectory := filepath.Join(config.SpoolDirectory, fmt.Sprintf(".customers-%d", config.Slice))
	if err := os.MkdirAll(cacheDirectory, 0o700); err != nil {
		return err
	}
	customers := edge.NewCustomerCache(cacheDirectory)
	metrics := edge.NewMetrics(nil)
	slog.Info("hosting edges", "edge_count", len(credentials), "slice", config.Slice, "first_epoch", config.FirstEpoch)
	group, ctx := errgroup.WithContext(ctx)
	for index, edgeCredential := range credentials {
		group.Go(func() error {
			var egress meter.Input
			if w.Egress != nil {
				egress = w.Egress.NewInput(index, config.FirstEpoch, time.Now)
			}
			ingress := w.NewInput(index, config.FirstEpoch, time.Now)
			ingress.FloodInterval = config.FloodInterval
			return edge.Run(ctx, edge.Config{
				Credential:    edgeCredential,
				DataDirectory: filepath.Join(config.SpoolDirectory, edgeCredential.Edge),
				EgressInput:   egress,
				Customers:     customers,
				Metrics:       metrics,
				Samples:       chooseSampleLimits(w, index),
			}, ingress)
		})
	}
	return group.Wait()
}

// chooseSampleLimits returns the sample memory of a hosted edge. One machine may host a whole fleet, so an
// edge has an equal share of fleetSampleBytes, and may exceed that in proportion to its initial load.
func chooseSampleLimits(w *workload.Workload, edgeIndex int) samples.Config {
	const fleetSampleBytes, bytesPerPacket = 1 << 30, 24
	share := max(fleetSampleBytes/int64(len(w.Edges)), samples.MinBytes)
	byteCount := max(share, bytesPerPacket*int64(w.Packets(edgeIndex, 0).Count()))
	return samples.Config{Bytes: min(byteCount, samples.DefaultBytes), SoftBytes: share}
}
