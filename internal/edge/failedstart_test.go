package edge_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/join"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/wait"
)

// The start fails in epoch 0, with an unwritable data directory and no reachable coordinator. One of the two is repaired a minute later.
func TestFailedStartWaitsUntilSomethingOutlastsItsProcess(t *testing.T) {
	for _, repairsDisk := range []bool{false, true} {
		runHost(t, func(t *testing.T, h *joiningHost) {
			obstacle := testkit.WriteFile(t, "file", "")
			config := h.config
			config.Join, config.DataDirectory, config.RuntimeDirectory = &h.join, filepath.Join(obstacle, "data"), t.TempDir()
			h.setAllSilent(true)
			h.change(func() { h.roster.refusesJoins = true }) // So does a coordinator that records a host without a credential.
			if edge.Run(t.Context(), config, meter.New(1514)) == nil {
				t.Fatal("the edge has started")
			}
			waiting := wait.StartCall(func() (struct{}, error) { edge.AwaitStartRecord(t.Context(), config); return struct{}{}, nil })
			if _, err := waiting.WaitFor(time.Minute); !errors.Is(err, wait.ErrTimeout) {
				t.Fatal("the process exits with the only record of its start")
			}
			if repairsDisk {
				testkit.RequireNoError(t, os.Remove(obstacle))
			} else {
				h.setAllSilent(false)
			}
			_, err := waiting.WaitFor(time.Minute)
			testkit.RequireNoError(t, err)
			recorded := join.Client{Directory: config.DataDirectory}.FindFirstStart(0).Epoch
			if h.change(func() {}); repairsDisk && recorded != h.firstEpoch || !repairsDisk && h.roster.lastJoin.GetFirstEpoch() != int64(h.firstEpoch) {
				t.Errorf("the directory has the epoch %d, and the coordinator %v, expected %d in the repaired one", recorded, h.roster.lastJoin, h.firstEpoch)
			}
		})
	}
}
