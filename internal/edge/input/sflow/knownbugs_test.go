package sflow

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
)

// A flood can begin as the second agent stops, at second 15. Until that agent is dead, its epoch has neither a proved bound nor late_evidence.
func TestKnownBugSilentAgentHasItsUsualLoadUntilItIsDead(t *testing.T) {
	receiver := newTestReceiver(Config{})
	totals := replayEpochs(receiver, 2, buildSteadySeries(testAgent, 1, 0, 21), generateSeries(otherAgent, 1, 0, 15, 0.125, repeatSamples(testSample)))
	if describeEpochs(totals) != "cd" || totals[1].LostPackets > 100_000 || len(receiver.amendments.Spans) > 0 {
		t.Errorf("totals are %+v: the epoch no longer assumes the usual load, so make this a regression test and update the known issues", totals[1])
	}
}

// The 50 datagrams after second 19.5 are lost, and the edge crashes in epoch 2.
func TestKnownBugCrashHidesALossInTheLastSecondOfAnEpoch(t *testing.T) {
	config := Config{DataDirectory: t.TempDir()}
	receiver := newTestReceiver(config)
	totals := replayEpochs(receiver, 2, buildSeries(1, 0, 20, 0.5, testSample))
	testkit.RequireNoError(t, receiver.SaveStateWithin(time.Hour))
	restarted := newTestReceiver(config)
	restarted.loadExporters()
	_, err := measureEpoch(restarted, 2, 1, buildDatagram(91, testSample))
	testkit.RequireNoError(t, err)
	if describeEpochs(totals) != "cc" || len(restarted.amendments.Spans) > 0 {
		t.Error("epoch 1 is now marked, so make this a regression test and update the known issues")
	}
}
