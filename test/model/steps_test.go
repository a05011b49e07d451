package model

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// step changes the cluster and the model alike. run returns false, and does nothing, if the step is not possible now.
type step struct {
	weight int
	run    func(*world) bool
}

var steps = []step{
	{5, (*world).togglePartition},
	{3, (*world).changeDuringPartition},
	{1, (*world).stopShard},
	{8, (*world).startShards},
	{3, (*world).setCustomers},
	{2, (*world).enrollHost},
	{2, (*world).moveHost},
	{4, (*world).moveRegions},
	{1, (*world).interruptMove},
	{2, (*world).restoreAcrossMove},
	{2, (*world).restoreAcrossLateJoin},
	{3, (*world).declareDirections},
	{1, (*world).removeHost},
	{4, (*world).joinHost},
	{2, (*world).resolveRefusal},
	{3, (*world).shutDownHost},
	{1, (*world).crashHost},
	{3, (*world).removeHostAsOf},
	{1, (*world).correctStart},
	{1, (*world).drainShard},
	{2, (*world).toggleEdgeProcess},
	{3, (*world).toggleEdgeNetwork},
	{2, (*world).waitLong},
}

// runSteps calls checkState after each step.
func (w *world) runSteps() {
	var weighted []step
	for _, s := range steps {
		// Each seed has its own mix, so that some seeds repeat a step often.
		weighted = append(weighted, slices.Repeat([]step{s}, s.weight*pick(w.random, 1, 1, 3))...)
	}
	for doneCount := 0; doneCount < *stepCount; {
		if pick(w.random, weighted...).run(w) {
			doneCount++
			w.checkState()
			w.waitBriefly()
		}
	}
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
	if w.isPartitioned {
		w.togglePartition()
	}
	for _, h := range w.hosts {
		w.setEdgeNetwork(h, false)
		if h.lastEpoch == never && !h.IsRunning() {
			h.startEdge()
		}
	}
	w.recordStep("heal everything")
	for range 4 {
		time.Sleep(recoveryTime)
		if w.undecidedMove != nil {
			w.readMoves()
		}
		for hasRemoved := true; hasRemoved; {
			hasRemoved = w.removeHostAsOf()
		}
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

func (w *world) togglePartition() bool {
	w.isPartitioned = !w.isPartitioned
	w.healedAt = time.Now()
	w.SetShardIsolated(1, w.isPartitioned)
	w.recordStep("partition the shards: %t", w.isPartitioned)
	return true
}

// changeDuringPartition heals just after an epoch that the second shard has closed without the change.
func (w *world) changeDuringPartition() bool {
	if w.isPartitioned || !w.canChangeCatalog() {
		return false
	}
	w.togglePartition()
	pick(w.random, w.setCustomers, w.setCustomers, w.declareDirections, w.moveHost, w.joinHost)()
	epoch := traffic.EpochAt(time.Now()) + pick[traffic.Epoch](w.random, 1, 2, 3)
	time.Sleep(time.Until(epoch.End().Add(pick(w.random, 20*time.Millisecond, 500*time.Millisecond, 4*time.Second))))
	return w.togglePartition()
}

// declareEgressDuringPartition ends a run. History has recorded an edge as exempt from egress when its shard learns
// otherwise, too late to record those epochs again. Random steps seldom reach that state.
func (w *world) declareEgressDuringPartition() {
	index := slices.IndexFunc(regions, func(region string) bool { return w.findRegionShard(region, never) == 1 })
	if index < 0 {
		return
	}
	h := w.addHost(regions[index], traffic.EpochAt(time.Now())+1)
	h.CountsEgress, h.assignments[0].isIngressOnly = false, true
	w.enrollNewHost(h)
	time.Sleep(traffic.EpochDuration)
	w.togglePartition()
	w.toggleDirections(h)
	time.Sleep(retention + 3*traffic.EpochDuration)
	w.togglePartition()
	time.Sleep(recoveryTime)
	w.checkState()
}

func (w *world) stopShard() bool {
	shard := w.random.IntN(shardCount)
	isPowerLoss := pick(w.random, false, true)
	if !w.isUp(shard, 0) {
		return false
	}
	w.stopNodes(shard, isPowerLoss)
	return true
}

func (w *world) stopNodes(shard int, isPowerLoss bool) {
	w.updateModel()
	w.recordStep("stop shard %d, by a power loss: %t", shard, isPowerLoss)
	w.startedAt[shard] = time.Time{}
	if isPowerLoss {
		w.CutShardPower(shard)
	} else {
		w.StopShard(shard)
	}
}

func (w *world) startShards() (hasStarted bool) {
	for shard := range w.Shards {
		if !w.isUp(shard, 0) {
			w.StartShard(shard)
			time.Sleep(pick(w.random, time.Millisecond, 2*time.Second))
			w.recordStep("start shard %d", shard)
			w.startedAt[shard] = time.Now()
			w.restartEpochs[shard] = append(w.restartEpochs[shard], traffic.EpochAt(time.Now()))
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
}
