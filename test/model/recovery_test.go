package model

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file holds the steps that turn shards into copies and activate them. repair_test.go has those that follow.

// backup is a backup, and what the model knew when it was taken.
type backup struct {
	testcluster.Backup
	// firstLostEpoch is the first epoch in which the shard may have committed something that the backup lacks.
	firstLostEpoch traffic.Epoch
	// deliveredEpochs has host.deliveredEpoch by host.Index. It lacks later hosts.
	deliveredEpochs []traffic.Epoch
}

// blindSpan is the epochs that a recovery may leave unconfirmed for good. last is never until the recovery has ended.
type blindSpan struct {
	shard       int
	first, last traffic.Epoch
}

// epochRange is the epochs from first to last.
type epochRange struct{ first, last traffic.Epoch }

func containsEpoch(ranges []epochRange, epoch traffic.Epoch) bool {
	return slices.ContainsFunc(ranges, func(r epochRange) bool { return r.first <= epoch && epoch <= r.last })
}

// describeState returns a backup without data, of the present state of shard.
func (w *world) describeState(shard int) *backup {
	w.updateModel()
	b := &backup{Backup: testcluster.Backup{Shard: shard}, firstLostEpoch: traffic.EpochAt(time.Now()) - 1}
	for _, h := range w.hosts {
		b.deliveredEpochs = append(b.deliveredEpochs, h.deliveredEpoch)
	}
	return b
}

func (w *world) backUpShard() bool { return w.takeBackup(w.random.IntN(len(w.Shards))) }

func (w *world) takeBackup(shard int) bool {
	if !w.isUp(shard, recoveryTime) {
		return false
	}
	b := w.describeState(shard)
	var err error
	b.Backup, err = pick(w.random, w.Shards[shard]...).TakeBackup()
	w.requireNoError(err)
	w.backups = append(w.backups, b)
	w.recordStep("take backup %d, of shard %d", len(w.backups)-1, shard)
	return true
}

// pickBackup returns any backup of shard, and more often the newest.
func (w *world) pickBackup(shard int) *backup {
	own := filter(w.backups, func(b *backup) bool { return b.Shard == shard })
	return pick(w.random, own[len(own)-1], pick(w.random, own...))
}

// restoreShards restores one shard, and with it perhaps each of the others.
func (w *world) restoreShards() bool {
	chosen, hasOthers := pick(w.random, 0, w.random.IntN(len(w.Shards))), w.random.IntN(3) == 0
	for shard := range w.Shards {
		if shard == chosen || hasOthers && w.random.IntN(4) > 0 {
			w.restoreShard(w.pickBackup(shard))
		}
	}
	return true
}

// restoreShard restores b on one coordinator, whose clock may be wrong meanwhile. The others lose their disks, or keep them.
func (w *world) restoreShard(b *backup) {
	n := pick(w.random, w.Shards[b.Shard]...)
	areErased := w.random.IntN(3) > 0
	w.loseShard(b, n, areErased)
	offset, restoreOffset := time.Until(n.ReadClock()), pick(w.random, 0, 0, 0, 0, 0, 0, -time.Hour, time.Hour)
	n.SetClockOffset(restoreOffset)
	w.requireNoError(n.Restore(b.Backup))
	n.SetClockOffset(offset)
	w.hasWrongGeneration = w.hasWrongGeneration || restoreOffset != 0
	w.recordStep("restore backup %d on %s: clock offset %s, others erased %t", slices.Index(w.backups, b), n.Config.Name, restoreOffset, areErased)
}

func (w *world) forceShard() bool {
	shard := w.random.IntN(len(w.Shards))
	if !w.isUp(shard, recoveryTime) {
		return false
	}
	n := pick(w.random, w.Shards[shard]...)
	// A forced member has no backup's time, and goes by the shard's last summary.
	state := w.describeState(shard)
	state.firstLostEpoch = 0
	for _, h := range w.hosts {
		if epoch := h.deliveredEpoch; w.findRegionShard(h.findAssignment(epoch).region, epoch) == shard && epoch >= h.firstEpoch {
			state.firstLostEpoch = max(state.firstLostEpoch, epoch)
		}
	}
	w.loseShard(state, n, w.random.IntN(2) == 0)
	w.requireNoError(n.Force(time.Time{}))
	w.recordStep("force %s", n.Config.Name)
	return true
}

// emptyShard needs another shard that is active, since only that can tell it its members.
func (w *world) emptyShard() bool {
	shard := w.random.IntN(len(w.Shards))
	sources := filter(w.listShards(), func(other int) bool { return other != shard && w.isUp(other, recoveryTime) })
	if len(sources) == 0 {
		return false
	}
	w.startEmpty(shard, pick(w.random, sources...))
	return true
}

func (w *world) startEmpty(shard, source int) {
	n := w.Shards[shard][0]
	w.loseShard(&backup{Backup: testcluster.Backup{Shard: shard}}, n, true)
	w.requireNoError(n.CreateEmpty(source))
	w.recordStep("empty shard %d", shard)
}

// loseShard stops the shard of b, which continues as a copy on survivor, and records what it may have lost since b.
func (w *world) loseShard(b *backup, survivor *testcluster.Node, areOthersErased bool) {
	w.checkLogs()
	w.stopNodes(b.Shard, pick(w.random, false, true))
	faults := &w.faults[b.Shard]
	faults.isCopy, faults.survivor, faults.idleNodes, faults.log, faults.isReplacement = true, survivor, nil, nil, false
	for _, n := range w.Shards[b.Shard] {
		if n != survivor && areOthersErased {
			n.EraseDisk()
		} else if n != survivor {
			faults.idleNodes = append(faults.idleNodes, n)
		}
	}
	w.blindSpans = append(w.blindSpans, blindSpan{b.Shard, b.firstLostEpoch, never})
	w.needsRepair, w.hasWrongGeneration = true, w.hasWrongGeneration || hasWrongClock(survivor)
	if b.Shard == 0 {
		w.isUnconfirmed, w.hasRestoredFirstShard, w.isFirstShardRepaired = true, true, false
		w.lostAlertEpochs = append(w.lostAlertEpochs, epochRange{b.firstLostEpoch, traffic.EpochAt(time.Now())})
	}
	defer w.lockHosts()()
	for _, h := range w.hosts {
		if isOwner := slices.Contains(w.listOwnersOfHost(h), b.Shard); isOwner || b.Shard == 0 {
			h.recordLoss(b, isOwner)
		}
	}
}

// recordLoss lowers what the model demands of h, since its owner or shard 0 has gone back to b.
func (h *host) recordLoss(b *backup, isOwner bool) {
	now := traffic.EpochAt(time.Now())
	// The edge has kept its summaries, so they are due again once it has had time to resend them.
	if isOwner {
		var backedUpEpoch traffic.Epoch
		if h.Index < len(b.deliveredEpochs) {
			backedUpEpoch = b.deliveredEpochs[h.Index]
		}
		h.deliveredEpoch, h.needsRefill = min(h.deliveredEpoch, backedUpEpoch), true
	}
	// The record of a pending or refused join may be lost. A blind span must then cover the epochs since it was made.
	if h.isKnown && h.id == 0 {
		h.isKnown, h.blindEpochs = false, append(h.blindEpochs, epochRange{h.knownEpoch, now})
	}
	if h.lastEpoch != never {
		clear(h.isCovered)
		h.latestEpoch, h.mayLackEnd = never, true
	}
}

// activateShards runs "recover activate", whether or not it can succeed.
func (w *world) activateShards() bool {
	copies := filter(w.listShards(), func(shard int) bool { return w.faults[shard].isCopy })
	if len(copies) == 0 || slices.ContainsFunc(copies, func(shard int) bool { return !w.isRunning(shard, 0) }) {
		return false
	}
	isFirstRestored := copies[0] == 0
	needed := sortDistinct(append(copies, 0))
	if isFirstRestored {
		needed = w.listShards()
	}
	isBlocked := slices.ContainsFunc(needed, func(shard int) bool { return !w.isRunning(shard, 0) || len(needed) > 1 && w.IsShardIsolated(shard) })
	if !isBlocked {
		w.waitForLogs(needed)
	} else if w.random.IntN(6) > 0 {
		return false // A refusal takes 30 s, and would fill most seeds.
	}
	forked := w.listForkedShards(needed)
	err := w.Activate(len(w.Shards))
	w.recordStep("activate the shards %v: %v", copies, describeError(err))
	switch {
	case err == nil && (isBlocked && isFirstRestored || len(forked) > 0):
		w.requireNoError(fmt.Errorf("the activation has succeeded, although it lacks a shard (%t) or the logs of %v have forked", isBlocked, forked))
	case err == nil:
		// The call may not see the copy of a further shard that is cut off.
		w.recordActivation(filter(copies, func(shard int) bool { return !isBlocked || !w.IsShardIsolated(shard) && !w.IsShardIsolated(0) }))
	case isBlocked:
	case len(forked) > 0 && errors.Is(err, errortype.ErrConflict):
		w.replaceShards(forked)
	case w.hasWrongGeneration && advicePattern.MatchString(err.Error()):
		advice := advicePattern.FindStringSubmatch(err.Error())
		w.redateCopy(must(strconv.Atoi(advice[1])), must(time.Parse(time.RFC3339, advice[2])))
	default:
		w.requireNoError(err)
	}
	return true
}

// advicePattern matches the refusal of a copy whose generation is not the latest, since a clock was wrong.
var advicePattern = regexp.MustCompile(`shard (\d+) has a recovery dated .* recover force --after ([\w:-]+)`)

func (w *world) redateCopy(shard int, after time.Time) {
	w.stopNodes(shard, false)
	faults := &w.faults[shard]
	faults.idleNodes = filter(w.Shards[shard], func(n *testcluster.Node) bool { return n != faults.survivor })
	w.requireNoError(faults.survivor.Force(after))
	// A forced member has no backup's time, so one without any summary goes by the first enrollment, as in forceShard.
	if !slices.ContainsFunc(w.hosts, func(h *host) bool { return slices.Contains(w.listOwnersOfHost(h), shard) }) {
		w.blindSpans = append(w.blindSpans, blindSpan{shard, 0, never})
	}
	w.recordStep("force %s after %s", faults.survivor.Config.Name, formatTime(after))
}

// replaceShards does what a refused activation asks for. The first backups precede every fork, unless
// one has a change that no other shard had copied yet. That shard is emptied once its replacement is refused too.
func (w *world) replaceShards(shards []int) {
	for _, shard := range shards {
		sources := filter(w.listShards(), func(other int) bool { return w.isUp(other, 0) })
		if w.faults[shard].isReplacement && len(sources) > 0 {
			w.startEmpty(shard, sources[0])
			continue
		}
		w.loseShard(w.backups[shard], w.Shards[shard][0], true)
		w.requireNoError(w.Shards[shard][0].Restore(w.backups[shard].Backup))
		w.faults[shard].isReplacement = true
		w.recordStep("restore backup %d instead", shard)
	}
}

func (w *world) recordActivation(shards []int) {
	if slices.Contains(shards, 0) {
		w.adoptLongestLog()
		// The only voter of a copy dates the spans by its own clock.
		for index, span := range w.blindSpans {
			if span.last == never {
				w.blindSpans[index].first = min(span.first, traffic.EpochAt(w.faults[0].survivor.ReadClock()))
			}
		}
		w.undecidedMove = &regionMove{} // Any move may be lost.
	}
	for _, shard := range shards {
		faults := &w.faults[shard]
		// A member with an abandoned copy that is dated later adopts nothing. Its log tells the operator to replace it.
		if w.hasWrongGeneration {
			for _, n := range faults.idleNodes {
				n.EraseDisk()
			}
		}
		faults.isCopy, faults.idleNodes, faults.startedAt = false, nil, time.Now()
		w.StartShard(shard)
		if shard != 0 {
			w.endBlindSpans(shard, traffic.EpochAt(time.Now()))
		}
	}
}

func (w *world) endBlindSpans(shard int, last traffic.Epoch) {
	for index, span := range w.blindSpans {
		if span.shard == shard {
			w.blindSpans[index].last = min(span.last, last)
		}
	}
}

// loseChanges restores shard 0 just after changes that no other shard has copied.
func (w *world) loseChanges() bool {
	if w.IsShardIsolated(0) || !w.canChangeCatalog() {
		return false
	}
	w.setIsolated(0, len(w.Shards) > 1)
	for range pick(w.random, 1, 2, 3) {
		pick(w.random, w.setCustomers, w.enrollHost, w.joinHost, w.moveHost, w.removeHost, w.rotateCredential, w.shutDownHost)()
		w.waitBriefly()
	}
	w.restoreShard(w.pickBackup(0))
	w.setIsolated(0, false)
	return true
}

// loseLateJoin restores shard 0 from a backup that lacks a host, whose traffic had begun before that backup.
func (w *world) loseLateJoin() bool {
	region := pick(w.random, regions...)
	if w.updateModel(); !w.isHealthy || w.findRegionShard(region, never) != 0 {
		return false
	}
	h := w.addJoiningHost(region)
	w.setEdgeNetwork(h, true)
	h.startEdge()
	w.recordStep("start %s, which is cut off", h.Name)
	time.Sleep(leaveTime)
	w.takeBackup(0)
	w.setIsolated(0, len(w.Shards) > 1)
	w.setEdgeNetwork(h, false)
	time.Sleep(recoveryTime)
	w.restoreShard(w.backups[len(w.backups)-1])
	w.setIsolated(0, false)
	return true
}

// toggleDrill starts a copy of any backup beside the cluster, or stops it. It excuses nothing.
func (w *world) toggleDrill() bool {
	if w.drill != nil {
		w.drill.Stop()
		w.drill = nil
		w.recordStep("stop the drill")
		return true
	}
	index := w.random.IntN(len(w.backups))
	var err error
	w.drill, err = w.StartDrill(w.backups[index].Backup)
	w.requireNoError(err)
	w.recordStep("start a drill of backup %d", index)
	return true
}

// finishRecovery activates, repairs and confirms. Every shard must run and be connected.
func (w *world) finishRecovery() {
	// Each refused activation replaces a copy.
	for isPending, attemptCount := true, 0; isPending; isPending = w.activateShards() {
		if attemptCount++; attemptCount > 4*len(w.Shards)+2 {
			w.requireNoError(fmt.Errorf("%d activations have been refused", attemptCount-1))
		}
		w.startShards()
	}
	if w.needsRepair || w.isUnconfirmed {
		time.Sleep(recoveryTime)
		w.repeatLostChanges()
		w.confirmRoster()
	}
}

// TestLostPendingJoinMatchesModel restores a further shard that alone knew of a host. Only its blind span can
// then mark that host's epochs. Few random seeds have this sequence.
func TestLostPendingJoinMatchesModel(t *testing.T) {
	runSeeds(t, []layout{twoShards}, func(w *world) {
		w.checkState = w.checkReads
		w.setUp()
		time.Sleep(recoveryTime)
		w.takeBackup(0)
		w.takeBackup(1)
		w.setIsolated(1, true)
		h := w.addJoiningHost(pick(w.random, filter(regions, func(region string) bool { return w.findRegionShard(region, never) == 1 })...))
		w.startJoiningHost(h)
		h.endTraffic(false)
		h.stopEdge()
		w.recordStep("crash %s", h.Name)
		w.restoreShard(w.backups[1])
		w.healAll()
	})
}
