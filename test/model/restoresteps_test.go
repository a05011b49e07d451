package model

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// takeBackup backs up shard. The result stops the shard and restores it, but does not start it.
func (w *world) takeBackup(shard int) (restore func()) {
	time.Sleep(leaveTime) // The backup then has every backfill and leave that has begun.
	source := w.shards[shard][0]
	config := must(source.config.LoadReplicaConfig())
	config.DialOptions = append(config.DialOptions, grpc.WithContextDialer(w.network.newDialer("client")))
	var backup bytes.Buffer
	testkit.RequireNoError(w.t, replica.Backup(w.t.Context(), config, &backup))
	lost := loss{shard: shard, first: traffic.EpochAt(time.Now()) - 1}
	w.recordStep("back up shard %d", shard)
	return func() {
		w.stopNodes(shard, false)
		lost.last = traffic.EpochAt(time.Now())
		w.losses = append(w.losses, lost)
		for _, n := range w.shards[shard] {
			testkit.RequireNoError(w.t, os.RemoveAll(n.config.DataDirectory))
			n.fileSystem = vfs.NewCrashableMem()
		}
		testkit.RequireNoError(w.t, replica.Restore(source.config.DataDirectory, source.config.Name, &backup, time.Now()))
		source.loadDataDirectory()
		w.recordStep("restore shard %d", shard)
	}
}

func (w *world) confirmRoster() {
	first := must(w.getAdmin().Status(w.t.Context())).UnconfirmedEpoch
	must(w.getAdmin().ConfirmRoster(w.t.Context(), true))
	if first != nil {
		span := unconfirmedSpan{first: *first, last: traffic.EpochAt(time.Now())}
		// The second shard has handed over the hosts of its regions, unless it has lost those epochs too.
		isSecondIntact := !slices.ContainsFunc(w.losses, func(l loss) bool { return l.shard == 1 && l.last >= span.first })
		span.regions = filter(regions, func(region string) bool {
			return !isSecondIntact || w.findRegionShard(region, span.first) == 0 || w.findRegionShard(region, span.last) == 0
		})
		w.unconfirmedSpans = append(w.unconfirmedSpans, span)
	}
	w.healedAt = time.Now()
	w.recordStep("confirm the roster")
}

// restoreAcrossLateJoin restores the first shard from a backup that lacks a host, whose traffic had begun before the backup.
// The other shard never learns of the join. The step then enrolls the host again as docs/operate.md says.
func (w *world) restoreAcrossLateJoin() bool {
	region := pick(w.random, "ams", "fra")
	if w.updateModel(); !w.isHealthy || w.findRegionShard(region, never) != 0 {
		return false
	}
	h := w.addJoiningHost(region)
	w.setEdgeNetwork(h, true)
	h.startEdge()
	w.recordStep("start %s, which is cut off", h.name)
	restore := w.takeBackup(0)
	w.togglePartition()
	w.setEdgeNetwork(h, false)
	time.Sleep(recoveryTime)
	restore()
	w.togglePartition()
	w.startShards()
	time.Sleep(pick(w.random, 5*time.Second, 45*time.Second))
	w.healedAt = time.Now() // The roster is unconfirmed.
	w.checkState()

	// A repeated enrollment is expected from the end of the backup's summaries, which is earlier if the shard's edges were silent.
	h.earliestEpoch = min(h.earliestEpoch, *must(w.getAdmin().Status(w.t.Context())).UnconfirmedEpoch)
	directory := w.t.TempDir()
	joined := must(os.ReadFile(filepath.Join(h.config.DataDirectory, "credential.yaml")))
	testkit.RequireNoError(w.t, os.WriteFile(client.CredentialPath(directory, h.name), joined, 0o600))
	must(w.getAdmin().Enroll(w.t.Context(), []api.NewEdge{{Name: h.name, Region: region}}, directory))
	w.confirmRoster()
	return true
}
