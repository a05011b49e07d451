package edge_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// joiningWeight is that of the plan that a joiningHost gets.
const joiningWeight = 4

func encodePlan(weight, edgeSampleRate float64) []byte {
	plan := allocator.NewBuiltInPlan()
	plan.IsProvisional, plan.Load, plan.Weight, plan.EdgeSampleRate = false, 0, weight, edgeSampleRate
	return plan.Encode(allocator.Version{Term: 1})
}

func TestDeclaredStartCountsAtAPlannedRate(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.start()
		h.sleepUntil(15)
		testkit.RequireNoError(t, h.stop(false))
		if actual, delay := h.findHeader(0), time.Duration(h.readyDelay.Load()); actual.Probability != 1.0/joiningWeight || delay > time.Second {
			t.Errorf("the first epoch has probability %g and began after %s, expected 1/%d within 1s", actual.Probability, delay, joiningWeight)
		}
		h.change(func() {
			if !h.hasStartHint {
				t.Error("no hint declared the start")
			}
		})
	})
}

func TestDeclaredStartWithoutAPlanIsCovered(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		h.plan = nil
		h.start()
		h.sleepUntil(25)
		testkit.RequireNoError(t, h.stop(false))
		h.expectReasons(covered, covered)
	})
}

func TestRestartedEdgeKeepsItsPlan(t *testing.T) {
	for isDamaged, expected := range map[bool]float64{false: 128, true: allocator.NewBuiltInPlan().Weight} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.change(func() { f.plan = encodePlan(128, 1000) })
			f.sleepUntil(12)
			f.setAllSilent(true)
			f.stopEdge()
			if isDamaged {
				testkit.RequireNoError(t, os.WriteFile(filepath.Join(f.config.DataDirectory, "plans"), []byte("damaged"), 0o600))
			}
			f.startEdge()
			f.sleepUntil(31)
			f.setAllSilent(false)
			f.sleepUntil(60)
			if actual := f.findHeader(2).Probability; actual != 1/expected {
				t.Errorf("damaged file: %t; the probability is %g, expected 1/%g", isDamaged, actual, expected)
			}
		})
	}
}

// The leader after a move or a rejoin has none of the edge's earlier summaries.
func TestEdgeReportsItsPeakToEachNewLeader(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const packetCount = 50_000
		f.change(func() { f.plan = encodePlan(128, 1000) })
		f.sleepUntil(15)
		worker := f.input.NewWorker()
		worker.Begin(f.firstEpoch + 1).PacketCount += packetCount
		worker.End()
		f.sleepUntil(45)
		f.change(func() { f.leader, f.term = "b:1", 2 })
		f.sleepUntil(75)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if actual := f.coordinators["b:1"].peakLoads; len(actual) != 1 || actual[0].GetPacketCount() != packetCount || actual[0].GetIsEgress() {
			t.Errorf("the new leader has got the peaks %v, expected one of %d ingress packets", actual, packetCount)
		}
	})
}
