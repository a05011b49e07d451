package model

import (
	"slices"
	"time"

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
	// restartEpochs has the epoch of each restart.
	restartEpochs []traffic.Epoch
}

func (m *model) listShards() (shards []int) {
	for shard := range m.faults {
		shards = append(shards, shard)
	}
	return shards
}

// isUp reports whether shard has run for at least duration.
func (m *model) isUp(shard int, duration time.Duration) bool {
	return !m.faults[shard].startedAt.IsZero() && time.Since(m.faults[shard].startedAt) >= duration
}

// findFaultEnd returns when the last fault ended that kept shards, which are distinct, from working together.
// The result is in the future while such a fault lasts.
func (m *model) findFaultEnd(shards []int) time.Time {
	ends := []time.Time{m.confirmedAt}
	for _, shard := range shards {
		faults := m.faults[shard]
		if faults.startedAt.IsZero() || faults.isIsolated && len(shards) > 1 {
			return never.Start()
		}
		if ends = append(ends, faults.startedAt); len(shards) > 1 {
			ends = append(ends, faults.healedAt)
		}
	}
	return slices.MaxFunc(ends, time.Time.Compare)
}

// areHealthy reports whether shards had run and reached each other for recoveryTime at m.now.
func (m *model) areHealthy(shards []int) bool {
	return m.now.Sub(m.findFaultEnd(shards)) >= recoveryTime
}

// listShardsOfHost returns shard 0, and each shard that has or may have owned a region of h.
func (m *model) listShardsOfHost(h *host) []int {
	shards := []int{0}
	for _, a := range h.assignments {
		shards = append(shards, m.initialShards[a.region])
		shards = append(shards, m.moveTargets[a.region]...)
	}
	return sortDistinct(shards)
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
