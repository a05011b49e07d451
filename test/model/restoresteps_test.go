package model

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// takeBackup backs up shard. The result stops the shard and restores it, but does not start it.
func (w *world) takeBackup(shard int) (restore func()) {
	time.Sleep(leaveTime) // The backup then has every backfill and leave that has begun.
	backup := must(w.Shards[shard][0].TakeBackup())
	lost := loss{shard: shard, first: traffic.EpochAt(time.Now()) - 1}
	w.recordStep("back up shard %d", shard)
	return func() {
		w.stopNodes(shard, false)
		lost.last = traffic.EpochAt(time.Now())
		w.losses = append(w.losses, lost)
		w.requireNoError(w.RestoreShard(backup))
		w.recordStep("restore shard %d", shard)
	}
}

func (w *world) confirmRoster() {
	first := must(w.Admin().Status(w.t.Context())).UnconfirmedEpoch
	must(w.Admin().ConfirmRoster(w.t.Context(), true))
	if first != nil {
		span := unconfirmedSpan{first: *first, last: traffic.EpochAt(time.Now())}
		// The second shard has handed over the hosts of its regions, unless it has lost those epochs too.
		isSecondIntact := !slices.ContainsFunc(w.losses, func(l loss) bool { return l.shard == 1 && l.last >= span.first })
		span.regions = filter(regions, func(region string) bool {
			return !isSecondIntact || w.findRegionShard(region, span.first) == 0 || w.findRegionShard(region, span.last) == 0
		})
		w.unconfirmedSpans = append(w.unconfirmedSpans, span)
	}
	w.confirmedAt = time.Now()
	w.recordStep("confirm the roster")
}

// restoreAcrossLateJoin restores the first shard from a backup that lacks a host, whose traffic had begun before the backup.
// The other shard never learns of the join. The step then enrolls the host again as docs/operate.md says.
func (w *world) restoreAcrossLateJoin() bool {
	region := pick(w.random, "ams", "fra")
	if w.updateModel(); !w.isHealthy || len(w.Shards) != 2 || w.findRegionShard(region, never) != 0 {
		return false
	}
	h := w.addJoiningHost(region)
	w.setEdgeNetwork(h, true)
	h.startEdge()
	w.recordStep("start %s, which is cut off", h.Name)
	restore := w.takeBackup(0)
	w.setIsolated(0, true)
	w.setEdgeNetwork(h, false)
	time.Sleep(recoveryTime)
	restore()
	w.setIsolated(0, false)
	w.startShards()
	time.Sleep(pick(w.random, 5*time.Second, 45*time.Second))
	w.confirmedAt = time.Now() // The roster is unconfirmed.
	w.checkState()

	// A repeated enrollment is expected from the end of the backup's summaries, which is earlier if the shard's edges were silent.
	h.earliestEpoch = min(h.earliestEpoch, *must(w.Admin().Status(w.t.Context())).UnconfirmedEpoch)
	w.requireNoError(h.Enroll(api.NewEdge{Region: region}))
	w.confirmRoster()
	return true
}
