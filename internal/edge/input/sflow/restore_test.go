package sflow

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// startReceiver returns the Receiver of an edge that has started with config, and whose shard has the copy encoded.
func startReceiver(t *testing.T, config Config, encoded []byte) *Receiver {
	t.Helper()
	receiver := newTestReceiver(config)
	receiver.loadExporters()
	own, err := receiver.exportRoster()
	if testkit.RequireNoError(t, err); own == nil {
		_, err = receiver.restoreRoster(encoded)
		testkit.RequireNoError(t, err)
	}
	return receiver
}

// exportTwoExporters returns the shard's copy of testAgent and secondAgent, which come from two senders.
func exportTwoExporters(t *testing.T, secondAgent string) []byte {
	t.Helper()
	receiver := startReceiver(t, Config{}, nil)
	replayEpochs(receiver, 1, sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 1, 0, 11)), sendFrom(otherSender, 5e4, buildSteadySeries(secondAgent, 5000, 0, 11)))
	encoded, err := receiver.exportRoster()
	testkit.RequireNoError(t, err)
	return encoded
}

func TestNewDataDirectoryExpectsExportersOfTheShard(t *testing.T) {
	for name, test := range map[string]struct {
		config          Config
		secondAgent     string
		startSeconds    float64
		expected        string
		expectedPackets uint64
	}{
		"healthy":                   {Config{}, otherAgent, 0, "ucc", 40_000},
		"stopped":                   {Config{}, otherAgent, 200, "uuu", 20_000},
		"stopped with a shared ID":  {Config{}, testAgent, 200, "uuu", 20_000},
		"returns after the timeout": {Config{}, otherAgent, 75, "uuuuuuuuc", 40_000},
		"retired by a list":         {listExporter(ExporterConfig{}), otherAgent, 200, "ucc", 20_000},
	} {
		// As after any restart, the epoch of an expected exporter's first datagram is degraded.
		// Each exporter now sends from the other's address.
		totals := replayEpochs(startReceiver(t, test.config, exportTwoExporters(t, test.secondAgent)), len(test.expected),
			sendFrom(otherSender, 1e5, buildSteadySeries(testAgent, 1, 0, 101)), sendFrom(testSender, 5e4, buildSteadySeries(test.secondAgent, 5000, test.startSeconds, 101)))
		assertEpochs(t, name, totals, test.expected, test.expectedPackets)
	}
}

func TestRestoredExporterIsExpectedUntilTheFileIsDeleted(t *testing.T) {
	config, encoded := Config{DataDirectory: t.TempDir()}, exportTwoExporters(t, otherAgent)
	runEdge := func(name, expected string) {
		receiver := startReceiver(t, config, encoded)
		assertEpochs(t, name, replayEpochs(receiver, 2, buildSteadySeries(testAgent, 1, 0, 21)), expected, 20_000)
		testkit.RequireNoError(t, receiver.SaveState())
	}
	runEdge("new directory", "uu")
	runEdge("restart", "uu")
	testkit.RequireNoError(t, os.Remove(filepath.Join(config.DataDirectory, rosterFileName)))
	runEdge("deleted file", "cc")
}

// A restart made an awaited exporter an ordinary one, whose new sender was then refused.
func TestRestoredExporterMayChangeItsSenderAfterARestart(t *testing.T) {
	config, encoded := Config{DataDirectory: t.TempDir()}, exportTwoExporters(t, otherAgent)
	testkit.RequireNoError(t, startReceiver(t, config, encoded).SaveState())
	totals := replayEpochs(startReceiver(t, config, encoded), 9,
		sendFrom(otherSender, 1e5, buildSteadySeries(testAgent, 1, 75, 101)), sendFrom(testSender, 5e4, buildSteadySeries(otherAgent, 5000, 75, 101)))
	assertEpochs(t, "restart", totals, "mmmmmmmuc", 40_000)
}

func TestEntryWithoutLearnedTimeEnforcesItsSender(t *testing.T) {
	config := Config{DataDirectory: t.TempDir()}
	text := "- {address: " + testAgent + ", sender: " + testSender.String() + "}"
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(config.DataDirectory, rosterFileName), []byte(text), 0o600))
	totals := replayEpochs(startReceiver(t, config, nil), 3, sendFrom(otherSender, 1e5, buildSteadySeries(testAgent, 1, 0, 31)))
	if actual := describeEpochs(totals); strings.Contains(actual, "c") {
		t.Errorf("the epochs of another sender are %q, expected none complete", actual)
	}
}

// The edge reaches its shard after 4 epochs. Two devices have one agent address.
func TestLateRestorationNamesTheEpochsThatLackAnExporter(t *testing.T) {
	for startSeconds, expected := range map[float64]traffic.Epoch{0: 1, 25: 3, 200: math.MaxInt64} {
		receiver := newTestReceiver(Config{})
		replayEpochs(receiver, 4, sendFrom(otherSender, 5e4, buildSteadySeries(testAgent, 5000, 0, 41)), sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 1, startSeconds, 41)))
		actual, err := receiver.restoreRoster(exportTwoExporters(t, testAgent))
		if err != nil || actual != expected || len(receiver.awaited) > 0 && receiver.awaited[0].Sender != testSender {
			t.Errorf("start at %g s: the result is %d, %v, with %+v awaited, expected %d and at most %s", startSeconds, actual, err, receiver.awaited, expected, testSender)
		}
	}
}

// The epoch in which an exporter returned was complete if the copy arrived after its first datagram.
func TestRestorationMarksTheOpenEpochOfAReturningExporter(t *testing.T) {
	receiver := newTestReceiver(Config{})
	totals := replayEpochs(receiver, 2, sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 1, 0, 20)))
	recorder := new(meter.Recorder)
	recorder.Reset(inputtest.NewSettings(2, 1), 1)
	for _, datagram := range slices.Concat(sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 1, 0, 30)), sendFrom(otherSender, 5e4, buildSteadySeries(otherAgent, 5000, 28, 30))) {
		if datagram.seconds >= 20 {
			_ = receiver.Record(recorder, datagram.payload, datagram.sender, convertSeconds(datagram.seconds)) // The totals show any error.
		}
	}
	firstEpoch, err := receiver.restoreRoster(exportTwoExporters(t, otherAgent))
	testkit.RequireNoError(t, err)
	measurement := recorder.Measure()
	_ = receiver.Finish(&measurement, measurement.Epoch.End()) // The totals show any error.
	if actual := describeEpochs(append(totals, measurement.Totals)); firstEpoch != 2 || actual != "ccu" || measurement.PacketCount+measurement.LostPackets < 40_000 {
		t.Errorf("the epochs are %q with %+v last, and the first valid one is %d, expected \"ccu\" with an estimate of 40,000, and 2", actual, measurement.Totals, firstEpoch)
	}
}
