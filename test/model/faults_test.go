package model

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file decides what the injected faults excuse. It reads no state of the cluster.

// shardFaults records the faults of one shard.
type shardFaults struct {
	// startedAt is when the shard started, or zero while it is down.
	startedAt time.Time
	// healedAt is when isIsolated last changed.
	isIsolated bool
	healedAt   time.Time
	// isCopy is set from a restore on survivor until the activation. idleNodes have earlier data, and stay stopped until then.
	isCopy    bool
	survivor  *testcluster.Node
	idleNodes []*testcluster.Node
	// isReplacement is set if the copy has replaced one that an activation refused.
	isReplacement bool
	// log is the last that checkLogs has read since the last restore.
	log testcluster.CatalogLog
	// restartEpochs has the epoch of each restart.
	restartEpochs []traffic.Epoch
}

func (m *model) listShards() (shards []int) {
	for shard := range m.faults {
		shards = append(shards, shard)
	}
	return shards
}

// isRunning reports whether shard has run for at least duration, and isUp whether it was active too.
func (m *model) isRunning(shard int, duration time.Duration) bool {
	return !m.faults[shard].startedAt.IsZero() && time.Since(m.faults[shard].startedAt) >= duration
}

func (m *model) isUp(shard int, duration time.Duration) bool {
	return m.isRunning(shard, duration) && !m.faults[shard].isCopy
}

// findConnectionTime returns since when shards, which are distinct, have been active and have reached each other.
// The result is in the future while they do not.
func (m *model) findConnectionTime(shards []int) time.Time {
	var times []time.Time
	for _, shard := range shards {
		faults := m.faults[shard]
		if !m.isUp(shard, 0) || faults.isIsolated && len(shards) > 1 {
			return never.Start()
		}
		if times = append(times, faults.startedAt); len(shards) > 1 {
			times = append(times, faults.healedAt)
		}
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

func (m *model) areConnected(shards []int, duration time.Duration) bool {
	return time.Since(m.findConnectionTime(shards)) >= duration
}

// findFaultEnd is findConnectionTime that also waits for the confirmation of the roster.
func (m *model) findFaultEnd(shards []int) time.Time {
	if m.isUnconfirmed {
		return never.Start()
	}
	return slices.MaxFunc([]time.Time{m.findConnectionTime(shards), m.confirmedAt}, time.Time.Compare)
}

// areHealthy reports whether shards had run and reached each other for recoveryTime at m.now.
func (m *model) areHealthy(shards []int) bool {
	return m.now.Sub(m.findFaultEnd(shards)) >= recoveryTime
}

// listOwnersOfRegion returns each shard that has or may have owned region.
func (m *model) listOwnersOfRegion(region string) []int {
	return append([]int{m.initialShards[region]}, m.moveTargets[region]...)
}

func (m *model) listOwnersOfHost(h *host) (shards []int) {
	for _, a := range h.assignments {
		shards = append(shards, m.listOwnersOfRegion(a.region)...)
	}
	return shards
}

// listShardsOfHost returns the shards that the delivery of a summary of h can need.
func (m *model) listShardsOfHost(h *host) []int {
	return sortDistinct(append(m.listOwnersOfHost(h), 0))
}

// listShardsOfRead returns the shards whose faults excuse a read of s on a coordinator of askedShard.
// A host with the name of an edge can join any shard, so only a region's scope needs fewer than all.
func (m *model) listShardsOfRead(askedShard int, s selection) []int {
	if s.region == "" {
		return m.listShards()
	}
	shards := []int{0, askedShard}
	for _, h := range m.hosts {
		if h.wasInRegion(s.region) {
			shards = append(shards, m.listShardsOfHost(h)...)
		}
	}
	return sortDistinct(shards)
}

func sortDistinct(values []int) []int { return slices.Compact(slices.Sorted(slices.Values(values))) }
