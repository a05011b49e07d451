package sflow

import (
	"slices"
	"testing"
)

// Each test shows an open bug, and fails once that is fixed.

func requireBuggyEpochs(t *testing.T, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Fatalf("epochs are %s instead of %s, so the bug may be gone: make this a regression test", actual, expected)
	}
}

// K18: without a list, a stray sender of the first minute counts. With one, a new switch is ignored.
func TestKnownBugSenderCannotBeVerified(t *testing.T) {
	for expectedPackets, config := range map[uint64]Config{40_000: {}, 20_000: listExporter(ExporterConfig{})} {
		totals := replayEpochs(NewReceiver(config, nil), 9, buildSteadySeries(testAgent, 1, 0, 91), sendFrom(otherSender, 5, buildSteadySeries(otherAgent, 1, 50, 91)))
		requireBuggyEpochs(t, describeEpochs(totals[6:]), "ccc")
		if actual := totals[8].PacketCount; actual != expectedPackets {
			t.Errorf("PacketCount = %d instead of %d, so the bug may be gone: make this a regression test", actual, expectedPackets)
		}
	}
}

// K19: a quiet exporter stops after 100 s, and a port has 3 times the packets that its samples show.
func TestKnownBugLossIsRevealedAfterItsEpoch(t *testing.T) {
	requireBuggyEpochs(t, describeEpochs(replayEpochs(NewReceiver(Config{}, nil), 16, buildSeries(1, 0, 100, 10, testSample))[10:]), "ccccmm")
	undersampled := generateSeries(testAgent, 1, 0, 41, 0.1, func(i uint32) [][]byte {
		return slices.Concat([][]byte{buildSample(1, 1, 2)}, map[bool][][]byte{true: {buildCounters(1, 3000*i, 0, 0)}}[i%300 == 0])
	})
	requireBuggyEpochs(t, describeEpochs(replayEpochs(NewReceiver(Config{}, nil), 4, undersampled)), "cccd")
}

// testcore-7: between the loss of the edge's data directory and its next start, its shard is restored from a backup without the copy.
func TestKnownBugShardWithoutCopyForgetsDeadExporter(t *testing.T) {
	healthy := buildSteadySeries(testAgent, 1, 0, 31)
	assertEpochs(t, "with the copy", replayEpochs(startReceiver(t, Config{}, exportTwoExporters(t, otherAgent)), 3, healthy), "mmm", 20_000)
	requireBuggyEpochs(t, describeEpochs(replayEpochs(startReceiver(t, Config{}, nil), 3, healthy)), "ccc")
}

// testwire-10: two processes have one identity and the same datagram numbers. The second stops after 25 s.
func TestKnownBugStopOfAStreamWithTheNumbersOfAnotherIsUnmarked(t *testing.T) {
	second := generateSeries(testAgent, 5000, 0.1, 25, 0.5, repeatSamples(buildSample(1, 1, 2)))
	totals := replayEpochs(NewReceiver(Config{}, nil), 12, sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 5000, 0, 121)), sendFrom(testSender, 1e5, second))
	requireBuggyEpochs(t, describeEpochs(totals[3:]), "ccccccccc")
}

// Without mtu, a buffer of four segments has the same sample as a jumbo frame.
func TestKnownBugShortBufferCountsAsAJumboFrame(t *testing.T) {
	totals := replayEpochs(NewReceiver(Config{}, nil), 2, buildSeries(1, 0, 21, 1, sample{Rate: 1000, Frame: buildTCPFrame(0, 4*segmentBytes)}.Encode()))[1]
	if totals.PacketCount != 10_000 || totals.LostPackets != 0 || totals.Missing != "" {
		t.Errorf("totals are %+v instead of a complete 10000 for 40000 packets, so the bug may be gone: make this a regression test", totals)
	}
}
