// Package loadgen runs a workload against a real cluster: it enrolls the edges, hosts
// many production edges in one process, and checks the cluster's answers against the truth.
package loadgen

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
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
	// Replay, unless nil, selects prepared summaries in place of production edges.
	Replay *replay.Options
}

func (c HostConfig) listEdgeIndexes(edgeCount int) (indexes []int) {
	first := c.Slice
	end := edgeCount
	stride := c.SliceCount
	if c.IsContiguous {
		first = c.Slice * edgeCount / c.SliceCount
		end = (c.Slice + 1) * edgeCount / c.SliceCount
		stride = 1
	}
	for index := first; index < end; index += stride {
		if index*c.UnreachableEdgeCount/edgeCount == (index+1)*c.UnreachableEdgeCount/edgeCount {
			indexes = append(indexes, index)
		}
	}
	return indexes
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
	if len(w.Edges) > config.SliceCount*maxEdgeCount {
		return fmt.Errorf("%d slices cannot host %d edges: a process hosts at most %d", config.SliceCount, len(w.Edges), maxEdgeCount)
	}
	credentials := map[int]credential.Credential{}
	for _, index := range config.listEdgeIndexes(len(w.Edges)) {
		var err error
		if credentials[index], err = credential.Load(client.CredentialPath(config.CredentialDirectory, w.Edges[index].Name)); err != nil {
			return err
		}
	}
	if config.Replay != nil {
		set, err := replay.Load(ctx, w, *config.Replay, config.listEdgeIndexes(len(w.Edges)))
		if err != nil {
			return err
		}
		slog.Info("replaying edges", "edge_count", len(credentials), "slice", config.Slice, "first_epoch", config.FirstEpoch)
		return set.Run(ctx, credentials, config.FirstEpoch)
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
