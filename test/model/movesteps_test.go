package model

import (
	"context"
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

// readMoves records the outcome of the last move, which the first shard must have decided by now.
func (w *world) readMoves() {
	listed, err := w.Admin().ListRegions(w.t.Context())
	w.requireNoError(err)
	for _, region := range listed {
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
		w.lastChangeEpoch = max(w.lastChangeEpoch, owner.firstEpoch)
		w.recordStep("%s is on shard %d from epoch %d", region, owner.shard, owner.firstEpoch)
	}
}

// moveRegions moves one or two regions that have an edge. Only a fault may abort that.
func (w *world) moveRegions() bool {
	h, other := w.pickHost(isEnrolled), w.pickHost(isEnrolled)
	if h == nil || len(w.regionShards) == 1 || !w.canChangeCatalog() {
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
	if w.updateModel(); h == nil || len(w.regionShards) == 1 || !w.isHealthy {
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

func (w *world) requestMove(ctx context.Context, names []string, shard int) ([]api.Region, error) {
	for _, region := range names {
		w.moveTargets[region] = append(w.moveTargets[region], shard)
	}
	return w.Admin().MoveRegions(ctx, names, shard)
}

func (w *world) pickOtherShard(shard int) int {
	return pick(w.random, filter(w.regionShards, func(other int) bool { return other != shard })...)
}
