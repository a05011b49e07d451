package procedures

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Once the answer is partial, assert that instead, and delete the line in docs/known-issues.md.
func TestKnownBugLabelFilterOmitsACutOffEdgeWhoseLabelARestoreHasLost(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		w := startMappedWorld(t)
		labels := traffic.Labels{"role": "cache"}
		w.startHost("b", "ams", 0, labels)
		time.Sleep(30 * time.Second)
		backup, h := w.takeBackup(0), w.hosts["a"]
		h.Stop()
		h.Config.Labels = labels
		h.Start()
		time.Sleep(30 * time.Second)
		h.SetCutOff(true)
		testkit.RequireNoError(t, w.RestoreShard(backup))
		w.startShards()
		testkit.RequireNoError(t, w.Activate(1))
		must(w.Admin().ConfirmRosterWithOptions(t.Context(), api.ConfirmationOptions{}))
		time.Sleep(time.Minute)
		parameters := "dimension=edge&label=role=cache" + formatPeriod(traffic.EpochAt(time.Now()).Start().Add(-20*time.Second), 10*time.Second)
		if answer := w.query(parameters); answer.Partial || len(answer.Results) != 1 {
			t.Errorf("the answer is %+v with partial=%t; if it is partial, the bug is gone", answer.Results, answer.Partial)
		}
		h.SetCutOff(false)
		time.Sleep(time.Minute)
		if answer := w.query(parameters); answer.Partial || len(answer.Results) != 2 {
			t.Errorf("after the edge's return, the answer is %+v with partial=%t, expected both edges", answer.Results, answer.Partial)
		}
	})
}
