package model

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// step changes the cluster and the model alike. run returns false, and does nothing, if the step is not possible now.
type step struct {
	weight int
	run    func(*world) bool
}

var steps = map[string]step{
	"togglePartition":       {5, (*world).togglePartition},
	"changeDuringPartition": {3, (*world).changeDuringPartition},
	"stopShard":             {1, (*world).stopShard},
	"startShards":           {16, (*world).startShards},
	"setCustomers":          {3, (*world).setCustomers},
	"enrollHost":            {2, (*world).enrollHost},
	"moveHost":              {2, (*world).moveHost},
	"moveRegions":           {4, (*world).moveRegions},
	"interruptMove":         {1, (*world).interruptMove},
	"backUpShard":           {4, (*world).backUpShard},
	"restoreShards":         {1, (*world).restoreShards},
	"loseChanges":           {1, (*world).loseChanges},
	"loseLateJoin":          {2, (*world).loseLateJoin},
	"forceShard":            {1, (*world).forceShard},
	"emptyShard":            {1, (*world).emptyShard},
	"toggleDrill":           {1, (*world).toggleDrill},
	"activateShards":        {24, (*world).activateShards},
	"repeatLostChanges":     {40, (*world).repeatLostChanges},
	"confirmRoster":         {30, (*world).confirmRoster},
	"forgetConfiguration":   {1, (*world).forgetConfiguration},
	"declareDirections":     {3, (*world).declareDirections},
	"rotateCredential":      {1, (*world).rotateCredential},
	"toggleClock":           {3, (*world).toggleClock},
	"removeHost":            {1, (*world).removeHost},
	"joinHost":              {4, (*world).joinHost},
	"resolveRefusal":        {2, (*world).resolveRefusal},
	"shutDownHost":          {3, (*world).shutDownHost},
	"crashHost":             {1, (*world).crashHost},
	"removeHostAsOf":        {3, (*world).removeHostAsOf},
	"correctStart":          {1, (*world).correctStart},
	"drainShard":            {1, (*world).drainShard},
	"toggleEdgeProcess":     {2, (*world).toggleEdgeProcess},
	"toggleEdgeNetwork":     {3, (*world).toggleEdgeNetwork},
	"waitLong":              {2, (*world).waitLong},
}

func (w *world) setUp() {
	w.setCustomers()
	for _, region := range regions {
		w.enrollInRegion(region)
		w.createToken(region, region, 24*time.Hour)
		w.createToken(region+expiredSuffix, region, 10*time.Second)
	}
	time.Sleep(recoveryTime + 3*traffic.EpochDuration)
	w.checkState()
}

// healAll ends every fault, and then requires a complete answer.
func (w *world) healAll() {
	w.startShards()
	for shard := range w.Shards {
		w.setIsolated(shard, false)
	}
	for _, h := range w.hosts {
		w.setEdgeNetwork(h, false)
		if h.lastEpoch == never && !h.IsRunning() {
			h.startEdge()
		}
	}
	for _, n := range w.ListNodes() {
		w.setClock(n, 0)
	}
	w.recordStep("heal everything")
	w.finishRecovery()
	for range 4 {
		time.Sleep(recoveryTime)
		if w.undecidedMove != nil {
			w.readMoves()
		}
		for hasRemoved := true; hasRemoved; {
			hasRemoved = w.removeHostAsOf()
		}
		w.checkLogs()
		w.checkState()
	}
}

// waitBriefly often ends just before or after a boundary.
func (w *world) waitBriefly() {
	offset := pick(w.random, 20, 300, 1200, 3500, 6000, 9700) * int(time.Millisecond)
	epoch := traffic.EpochAt(time.Now()) + pick[traffic.Epoch](w.random, 0, 1, 1, 2, 3)
	time.Sleep(time.Until(epoch.Start().Add(time.Duration(offset))))
}

// waitLong lets the cluster recover, or a fault outlast the retention.
func (w *world) waitLong() bool {
	duration := pick(w.random, recoveryTime, recoveryTime, retention+30*time.Second)
	time.Sleep(duration)
	w.recordStep("waited %s", duration)
	return true
}

// togglePartition heals an isolated shard, or less often isolates a further one.
func (w *world) togglePartition() bool {
	shard := w.random.IntN(len(w.Shards))
	if isolated := filter(w.listShards(), w.IsShardIsolated); len(isolated) > 0 && w.random.IntN(6) > 0 {
		shard = pick(w.random, isolated...)
	}
	if len(w.Shards) > 1 {
		w.setIsolated(shard, !w.IsShardIsolated(shard))
	}
	return len(w.Shards) > 1
}

func (w *world) setIsolated(shard int, isIsolated bool) {
	if faults := &w.faults[shard]; faults.isIsolated != isIsolated {
		faults.isIsolated, faults.healedAt = isIsolated, time.Now()
		w.SetShardIsolated(shard, isIsolated)
		w.recordStep("isolate shard %d: %t", shard, isIsolated)
	}
}

// changeDuringPartition heals just after an epoch that a further shard has closed without the change.
func (w *world) changeDuringPartition() bool {
	shard := w.random.IntN(len(w.Shards))
	if len(w.Shards) == 1 || w.IsShardIsolated(shard) || !w.canChangeCatalog() {
		return false
	}
	w.setIsolated(shard, true)
	pick(w.random, w.setCustomers, w.setCustomers, w.declareDirections, w.moveHost, w.joinHost, w.removeHost, w.removeHost)()
	epoch := traffic.EpochAt(time.Now()) + pick[traffic.Epoch](w.random, 1, 2, 3)
	time.Sleep(time.Until(epoch.End().Add(pick(w.random, 20*time.Millisecond, 500*time.Millisecond, 4*time.Second))))
	if w.random.IntN(2) == 0 {
		w.checkState()
	}
	w.setIsolated(shard, false)
	return true
}

func (w *world) stopShard() bool {
	shard := w.random.IntN(len(w.Shards))
	isPowerLoss := pick(w.random, false, true)
	if !w.isRunning(shard, 0) {
		return false
	}
	w.stopNodes(shard, isPowerLoss)
	// A copy that restarts waits for its other members, so the operator empties them.
	for _, n := range w.faults[shard].idleNodes {
		n.EraseDisk()
	}
	w.faults[shard].idleNodes = nil
	return true
}

func (w *world) stopNodes(shard int, isPowerLoss bool) {
	w.updateModel()
	w.recordStep("stop shard %d, by a power loss: %t", shard, isPowerLoss)
	w.faults[shard].startedAt = time.Time{}
	if isPowerLoss {
		w.CutShardPower(shard)
	} else {
		w.StopShard(shard)
	}
}

func (w *world) startShards() (hasStarted bool) {
	for shard := range w.Shards {
		if !w.isRunning(shard, 0) {
			for _, n := range w.Shards[shard] {
				if !slices.Contains(w.faults[shard].idleNodes, n) {
					n.Start()
				}
			}
			time.Sleep(pick(w.random, time.Millisecond, 2*time.Second))
			w.recordStep("start shard %d", shard)
			w.faults[shard].startedAt = time.Now()
			w.faults[shard].restartEpochs = append(w.faults[shard].restartEpochs, traffic.EpochAt(time.Now()))
			hasStarted = true
		}
	}
	return hasStarted
}

func (w *world) toggleEdgeProcess() bool {
	h := w.pickHost(func(h *host) bool { return !h.IsRunning() })
	if h != nil {
		h.startEdge()
	} else if h = w.pickHost(func(*host) bool { return true }); h != nil {
		h.stopEdge()
	} else {
		return false
	}
	w.recordStep("run the edge of %s: %t", h.Name, h.IsRunning())
	return true
}

func (w *world) toggleEdgeNetwork() bool {
	h := w.pickHost(func(h *host) bool { return h.IsCutOff() })
	if h == nil {
		h = w.pickHost(func(*host) bool { return true })
	}
	if h == nil {
		return false
	}
	w.setEdgeNetwork(h, !h.IsCutOff())
	w.recordStep("cut %s off: %t", h.Name, h.IsCutOff())
	return true
}

func (w *world) setEdgeNetwork(h *host, isCutOff bool) {
	if h.IsCutOff() == isCutOff {
		return
	}
	h.connectedAt = time.Time{}
	if !isCutOff && h.IsRunning() && h.lastEpoch == never {
		h.connectedAt = time.Now()
	}
	h.SetCutOff(isCutOff)
	w.updateRelayRoutes()
}

// forgetConfiguration restarts an edge with only the addresses of its credential, which may be those of an earlier owner.
func (w *world) forgetConfiguration() bool {
	h := w.pickHost(func(h *host) bool { return h.IsRunning() && isEnrolled(h) })
	if h != nil {
		h.stopEdge()
		w.requireNoError(os.RemoveAll(filepath.Join(h.Config.DataDirectory, "configuration")))
		h.startEdge()
		w.recordStep("restart the edge of %s without its configuration", h.Name)
	}
	return h != nil
}
