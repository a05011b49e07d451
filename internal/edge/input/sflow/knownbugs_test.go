package sflow

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
)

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
