// Package epochs turns this shard's stored summaries into merged epochs, loads and history,
// and deletes them after their retention.
package epochs

import (
	"github.com/prometheus/client_golang/prometheus"
)

// Service joins the parts that other packages read. Each depends only on those before it, and is safe for concurrent use.
// Merger, Recorder and Loads do the leader's work in the background.
type Service struct {
	*Rosters
	*Estimates
	*Progress
	*Cache
}

// NewService returns the service of one shard. cacheBytes limits the memory of the merged epochs.
func NewService(dependencies Dependencies, cacheBytes int64, registerer prometheus.Registerer) *Service {
	rosters := &Rosters{}
	estimates := &Estimates{
		shard: dependencies.Shard, peers: dependencies.Peers, store: dependencies.Store,
		search: loadSearch{semaphore: make(chan struct{}, 1)},
	}
	progress := &Progress{
		shard: dependencies.Shard, store: dependencies.Store, clock: dependencies.Clock, replica: dependencies.Replica, tasks: dependencies.Tasks,
		rosters: rosters, updated: make(chan struct{}),
	}
	cache := &Cache{
		shard: dependencies.Shard, store: dependencies.Store, replica: dependencies.Replica,
		rosters: rosters, estimates: estimates, progress: progress,
		byteLimit: cacheBytes, rebuildSlots: make(chan struct{}, maxRebuildCount),
	}
	registerer.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "sketchmon_coordinator_cache_bytes", Help: "Approximate memory of the merged epochs."},
		func() float64 { return float64(cache.evictEntries()) }))
	return &Service{Rosters: rosters, Estimates: estimates, Progress: progress, Cache: cache}
}
