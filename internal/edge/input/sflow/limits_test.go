package sflow

import (
	"slices"
	"testing"
)

// Each test shows a limit that docs/sflow.md states, and fails once that is gone.

func requireEpochs(t *testing.T, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Fatalf("epochs are %s instead of %s, so the documented limit may be gone", actual, expected)
	}
}

// A quiet exporter stops after 100 s, and a port has 3 times the packets that its samples show.
func TestLimitLossIsRevealedAfterItsEpoch(t *testing.T) {
	requireEpochs(t, describeEpochs(replayEpochs(newTestReceiver(Config{}), 16, buildSeries(1, 0, 100, 10, testSample))[10:]), "ccccmm")
	undersampled := generateSeries(testAgent, 1, 0, 41, 0.1, func(i uint32) [][]byte {
		return slices.Concat([][]byte{buildSample(1, 1, 2)}, map[bool][][]byte{true: {buildCounters(1, 3000*i, 0, 0)}}[i%300 == 0])
	})
	requireEpochs(t, describeEpochs(replayEpochs(newTestReceiver(Config{}), 4, undersampled)), "cccd")
}

// Between the loss of the edge's data directory and its next start, its shard is restored from a backup without the copy.
func TestLimitShardWithoutCopyForgetsDeadExporter(t *testing.T) {
	healthy := buildSteadySeries(testAgent, 1, 0, 31)
	assertEpochs(t, "with the copy", replayEpochs(startReceiver(t, Config{}, exportTwoExporters(t, otherAgent)), 3, healthy), "uuu", 20_000)
	requireEpochs(t, describeEpochs(replayEpochs(startReceiver(t, Config{}, nil), 3, healthy)), "ccc")
}
