package model

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ownership is the shard of a region from firstEpoch onward.
type ownership struct {
	firstEpoch traffic.Epoch
	shard      int
}

// regionMove is a move of region that applies from firstEpoch at the earliest.
type regionMove struct {
	region     string
	firstEpoch traffic.Epoch
}

// mayApply reports whether move, which may be nil, can have given region to the other shard by epoch.
func (move *regionMove) mayApply(region string, epoch traffic.Epoch) bool {
	return move != nil && move.region == region && move.firstEpoch <= epoch
}

// loss is the epochs whose acknowledged summaries a restore of shard may have lost.
type loss struct {
	shard       int
	first, last traffic.Epoch
}

// findRegionShard returns the shard that owns region in epoch.
func (m *model) findRegionShard(region string, epoch traffic.Epoch) int {
	shard := m.initialShards[region]
	for _, moved := range m.moves[region] {
		if moved.firstEpoch <= epoch {
			shard = moved.shard
		}
	}
	return shard
}

func (m *model) mayBeLost(h *host, epoch traffic.Epoch) bool {
	return slices.ContainsFunc(m.losses, func(l loss) bool {
		return l.first <= epoch && epoch <= l.last && l.shard == m.findRegionShard(h.findAssignment(epoch).region, epoch)
	})
}

// readMoves records the outcome of the last move, which the first shard must have decided by now.
func (w *world) readMoves() {
	for _, region := range must(w.Admin().ListRegions(w.t.Context())) {
		if region.MovingTo != nil {
			w.recordStep("WRONG move: region %s is still fenced", region.Name)
			w.t.Fail()
		}
		w.recordOwner(region.Name, ownership{region.FirstEpoch, region.Shard})
	}
	w.undecidedMove = nil
}

func (w *world) recordOwner(region string, owner ownership) {
	if owner.shard != w.findRegionShard(region, never) {
		w.moves[region] = append(w.moves[region], owner)
		w.recordStep("%s is on shard %d from epoch %d", region, owner.shard, owner.firstEpoch)
	}
}

// moveRegions moves one or two regions that have an edge. Only a fault may abort that.
func (w *world) moveRegions() bool {
	h, other := w.pickHost(isEnrolled), w.pickHost(isEnrolled)
	if h == nil || len(w.Shards) == 1 || !w.canChangeCatalog() {
		return false
	}
	w.moveRegionsTo([]string{h.findAssignment(never).region, other.findAssignment(never).region}, w.pickOtherShard(w.findShard(h)))
	return true
}

func (w *world) moveRegionsTo(names []string, shard int) {
	w.updateModel()
	moved, err := w.requestMove(w.t.Context(), names, shard)
	w.recordStep("move %v to shard %d: %v", names, shard, err)
	if w.isHealthy {
		w.requireNoError(err)
	}
	for _, region := range moved {
		w.recordOwner(region.Name, ownership{region.FirstEpoch, region.Shard})
	}
	w.readMoves()
}

// interruptMove cuts the first shard's power between a fence and its decision.
func (w *world) interruptMove() bool {
	h := w.pickHost(isEnrolled)
	if w.updateModel(); h == nil || len(w.Shards) == 1 || !w.isHealthy {
		return false
	}
	region, shard := h.findAssignment(never).region, w.pickOtherShard(w.findShard(h))
	w.undecidedMove = &regionMove{region, traffic.EpochAt(time.Now()) + 1}
	w.setIsolated(0, true)
	ctx, cancel := context.WithTimeout(w.t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := w.requestMove(ctx, []string{region}, shard)
	w.recordStep("start to move %s to shard %d: %v", region, shard, err)
	w.stopNodes(0, true)
	w.setIsolated(0, false)
	if w.random.IntN(2) == 0 {
		w.startShards()
	}
	return true
}

// restoreAcrossMove restores a shard from a backup that predates a move, perhaps while the other shard is cut off.
func (w *world) restoreAcrossMove() bool {
	if w.updateModel(); !w.isHealthy || len(w.Shards) != 2 || w.pickHost(isEnrolled) == nil {
		return false
	}
	restore := w.takeBackup(w.random.IntN(len(w.Shards)))
	for range pick(w.random, 1, 1, 2) {
		w.moveRegions()
		time.Sleep(pick(w.random, time.Second, 15*time.Second, 35*time.Second))
	}
	restore()
	isCutOff := w.random.IntN(3) > 0
	w.setIsolated(0, isCutOff)
	w.startShards()
	// These edges have only the addresses of their credentials, which are the old shard's.
	for _, h := range w.hosts {
		if h.IsRunning() && h.lastEpoch == never && h.id != 0 && w.random.IntN(2) == 0 {
			h.stopEdge()
			w.requireNoError(os.RemoveAll(filepath.Join(h.Config.DataDirectory, "configuration")))
			h.startEdge()
			w.recordStep("restart the edge of %s without its configuration", h.Name)
		}
	}
	time.Sleep(pick(w.random, 5*time.Second, 45*time.Second))
	w.confirmedAt = time.Now() // The roster may be unconfirmed.
	w.checkState()
	w.setIsolated(0, false)
	time.Sleep(recoveryTime)
	w.confirmRoster()
	return true
}

func (w *world) requestMove(ctx context.Context, names []string, shard int) ([]api.Region, error) {
	for _, region := range names {
		w.moveTargets[region] = append(w.moveTargets[region], shard)
	}
	return w.Admin().MoveRegions(ctx, names, shard)
}

func (w *world) pickOtherShard(shard int) int {
	return pick(w.random, filter(w.listShards(), func(other int) bool { return other != shard })...)
}
