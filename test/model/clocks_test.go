package model

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// toggleClock steps the clock of one of a shard's three coordinators, or corrects it.
func (w *world) toggleClock() bool {
	nodes := pick(w.random, w.Shards...)
	if len(nodes) < 3 {
		return false
	}
	if index := slices.IndexFunc(nodes, hasWrongClock); index >= 0 {
		w.setClock(nodes[index], 0)
	} else {
		w.setClock(pick(w.random, nodes...), pick(w.random, 2*time.Second, time.Minute, time.Hour)*pick[time.Duration](w.random, -1, 1))
	}
	return true
}

func (m *model) hasCopy() bool {
	return slices.ContainsFunc(m.faults, func(faults shardFaults) bool { return faults.isCopy })
}

// countEpochs returns the most boundaries of epochs that duration can span.
func countEpochs(duration time.Duration) traffic.Epoch {
	return traffic.Epoch((duration + traffic.EpochDuration - 1) / traffic.EpochDuration)
}

func hasWrongClock(n *testcluster.Node) bool { return !n.ReadClock().Equal(time.Now()) }

func (w *world) setClock(n *testcluster.Node, offset time.Duration) {
	if n.ReadClock().Equal(time.Now().Add(offset)) {
		return
	}
	n.SetClockOffset(offset)
	w.recordStep("offset the clock of %s by %s", n.Config.Name, offset)
	// The coordinator needs a poll of the others to notice the step.
	if faults := &w.faults[n.Config.Shard]; !faults.startedAt.IsZero() {
		faults.startedAt = time.Now()
	}
	if time.Since(w.clocksCorrectedAt) >= recoveryTime && !w.hasCopy() {
		w.minClockOffset, w.maxClockOffset = 0, 0
	}
	w.minClockOffset, w.maxClockOffset = min(w.minClockOffset, offset), max(w.maxClockOffset, offset)
	w.clocksCorrectedAt = time.Now()
	if slices.ContainsFunc(w.ListNodes(), hasWrongClock) {
		w.clocksCorrectedAt = never.Start()
	}
	for _, h := range w.hosts {
		if h.refreshID() == 0 {
			w.allowEarlyStart(h)
		}
	}
}

// allowEarlyStart lets a host that has yet to be enrolled be expected from the earliest of the coordinators' clocks.
func (w *world) allowEarlyStart(h *host) {
	for _, n := range w.ListNodes() {
		if hasWrongClock(n) {
			// That clock disagrees with the host's, so the start is dated as in joinHost for a wrong clock.
			h.earliestEpoch = min(h.earliestEpoch, traffic.EpochAt(n.ReadClock().Add(-traffic.ClockTolerance)))
		}
	}
}
