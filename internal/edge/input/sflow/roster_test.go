package sflow

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const otherAgent = "10.0.0.10"

var otherSender = netip.MustParseAddr("192.0.2.201")

// sendFrom returns IPv4 datagrams as a device sends them that started bootSeconds before time 0.
func sendFrom(sender netip.Addr, bootSeconds float64, datagrams []timedDatagram) []timedDatagram {
	const uptimeOffset = 20
	for i := range datagrams {
		datagrams[i].sender = sender
		binary.BigEndian.PutUint32(datagrams[i].payload[uptimeOffset:], uint32(1000*(bootSeconds+datagrams[i].seconds)))
	}
	return datagrams
}

func buildSteadySeries(agent string, sequence uint32, start, end float64) []timedDatagram {
	return generateSeries(agent, sequence, start, end, 0.5, repeatSamples(testSample))
}

func TestSeparatesDevicesThatShareAnAgentAddress(t *testing.T) {
	for name, test := range map[string]struct {
		sender      netip.Addr
		bootSeconds float64
		sequence    uint32
	}{
		"two senders":             {otherSender, 9e5, 900_000},
		"behind a relay":          {testSender, 9e5, 900_000},
		"booted together":         {otherSender, 1e5, 5000},
		"relay and earlier clock": {testSender, 1e5 - 2, 900},
		"relay and later clock":   {testSender, 1e5 + 2, 900},
		"two threads":             {testSender, 1e5, 4900},
	} {
		second := generateSeries(testAgent, test.sequence, 0.1, 21, 0.5, repeatSamples(buildSample(1, 1, 2)))
		totals := replayEpochs(newTestReceiver(Config{}), 2,
			sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 5000, 0, 21)), sendFrom(test.sender, test.bootSeconds, second))
		assertEpochs(t, name, totals, "cc", 40_000)
	}
}

// The second stream has the higher numbers or the lower ones, and loses a datagram in epoch 3.
func TestTracksLossOfEachStreamOfOneIdentity(t *testing.T) {
	for _, sequence := range []uint32{900, 9000} {
		second := sendFrom(testSender, 1e5-2, generateSeries(testAgent, sequence, 0.1, 51, 0.5, repeatSamples(buildSample(1, 1, 2))))
		totals := replayEpochs(newTestReceiver(Config{}), 5, sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 5000, 0, 51)), slices.Delete(second, 70, 71))
		assertEpochs(t, fmt.Sprint(sequence), totals[1:], "ccdc", 40_000)
		if totals[0].PacketCount != 40_000 || totals[3].LostPackets != boundLoss(1) {
			t.Errorf("%d: totals are %+v, expected 40000 packets in epoch 0, and 1 lost sample in epoch 3", sequence, totals)
		}
	}
}

func TestDatagramBeyondReorderWindowCounts(t *testing.T) {
	datagrams := sendFrom(testSender, 1e5, buildSeries(1000, 0, 41, 1.0/256, testSample))
	datagrams[256*22].seconds += 2
	totals := replayEpochs(newTestReceiver(Config{}), 4, datagrams)
	if assertEpochs(t, "late", totals, "ccdc", 2_560_000); totals[2].PacketCount != 2_560_000 {
		t.Errorf("epoch 2 has %+v, expected 2560000 packets", totals[2])
	}
}

// The agent stops after 15 s, and continues with another uptime and other numbers.
func TestSuccessorReplacesStoppedExporter(t *testing.T) {
	for name, test := range map[string]struct {
		resumeSeconds float64
		expected      string
	}{
		"at once":             {15, "cccccccc"},
		"at the end":          {19.9, "cucccccc"},
		"after an outage":     {35, "cumucccc"},
		"after a long outage": {95, "cummmmmmmucc"},
	} {
		config := Config{DataDirectory: t.TempDir(), Ignore: []telemetry.AddressRange{parseRange(otherSender.String())}}
		receiver := newTestReceiver(config)
		totals := replayEpochs(receiver, len(test.expected),
			sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 5000, 0, 15)), sendFrom(testSender, 5e4, buildSteadySeries(testAgent, 1, test.resumeSeconds, 121)),
			sendFrom(otherSender, 5, generateSeries(testAgent, 900, 65, 66, 1, repeatSamples(emptyCounters)))) // The successor admits no further sender.
		assertEpochs(t, name, totals, test.expected, 20_000)
		testkit.RequireNoError(t, receiver.SaveState())
		restarted := newTestReceiver(config)
		if restarted.loadExporters(); len(restarted.exporters) != 1 || !restarted.exporters[0].learnedTime.Equal(convertSeconds(0)) {
			t.Errorf("%s: %d exporters are stored, expected the first entry only", name, len(restarted.exporters))
		}
	}
}

func TestSecondDeviceBehindRelayReplacesNone(t *testing.T) {
	config := Config{DataDirectory: t.TempDir()}
	receiver := newTestReceiver(config)
	totals := replayEpochs(receiver, 5, sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 5000, 0, 25)), sendFrom(testSender, 5e4, buildSteadySeries(testAgent, 1, 15, 51)))
	assertEpochs(t, "overlap", totals, "ccuuu", 20_000)
	testkit.RequireNoError(t, receiver.SaveState())
	restarted := newTestReceiver(config)
	if restarted.loadExporters(); len(restarted.exporters) != 2 {
		t.Errorf("%d exporters are stored, expected 2", len(restarted.exporters))
	}
}

func TestFollowsExporterThatMovesOrReboots(t *testing.T) {
	for name, later := range map[string][]timedDatagram{
		"new sender": sendFrom(otherSender, 1e5, buildSteadySeries(testAgent, 1150, 75, 91)),
		"two relays": slices.Concat(sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 1150, 75, 91)), sendFrom(otherSender, 1e5, buildSteadySeries(testAgent, 1150, 75, 91))),
		"reboot":     sendFrom(testSender, -74.8, buildSteadySeries(testAgent, 1, 75, 91)),
	} {
		totals := replayEpochs(newTestReceiver(Config{}), 9, sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 1000, 0, 75)), later)
		assertEpochs(t, name, totals, "ccccccccc", 20_000)
	}
}

func TestCopyBeyondReorderWindowCountsOnce(t *testing.T) {
	for _, relay := range []netip.Addr{testSender, otherSender} {
		original := sendFrom(testSender, 1e5, buildSeries(1000, 0, 21, 1.0/256, testSample))
		copies := slices.Clone(original)
		for i := range copies {
			copies[i].sender = relay
			copies[i].seconds += min(float64(i)/1000, 2) // The relay falls 512 datagrams behind.
		}
		assertEpochs(t, relay.String(), replayEpochs(newTestReceiver(Config{}), 2, original, copies), "cc", 2_560_000)
	}
}

// The epoch is degraded while a sender may be a new switch, unless it is ignored.
func TestUnknownSenderAltersNoCount(t *testing.T) {
	const complete, marked = "cccccccc", "cccccddc"
	for name, test := range map[string]struct {
		datagrams []timedDatagram
		// expected has the states of epochs 1 to 8, without and with Config.Ignore.
		expected [2]string
		// statedPackets is what the sender's samples stand for in epoch 6.
		statedPackets uint64
	}{
		"new agent":           {sendFrom(otherSender, 5, buildSteadySeries(otherAgent, 1, 65, 75)), [2]string{marked, complete}, 10_000},
		"new agent by relay":  {sendFrom(testSender, 5, buildSteadySeries(otherAgent, 1, 65, 75)), [2]string{marked, complete}, 10_000},
		"known agent address": {sendFrom(otherSender, 5, buildSteadySeries(testAgent, 130, 65, 75)), [2]string{marked, complete}, 10_000},
		"rate of 0": {
			sendFrom(otherSender, 5, generateSeries(otherAgent, 1, 65, 75, 1, repeatSamples(sample{Frame: testFrame}.Encode()))), [2]string{"cccccuuc", complete}, 0,
		},
		"high rate": {
			sendFrom(otherSender, 5, generateSeries(otherAgent, 1, 65, 75, 1, repeatSamples(sample{Rate: 1 << 20, Frame: testFrame}.Encode()))), [2]string{marked, complete}, 5 << 20,
		},
		"only counters": {sendFrom(otherSender, 5, generateSeries(otherAgent, 1, 65, 75, 1, repeatSamples(emptyCounters))), [2]string{marked, complete}, 2000},
		"undecodable": {
			[]timedDatagram{{seconds: 5, payload: []byte("text"), sender: otherSender}, {seconds: 65, payload: buildDatagram(1, testSample)[:50], sender: otherSender}},
			[2]string{complete, complete}, 0,
		},
	} {
		for index, ignored := range [][]telemetry.AddressRange{nil, {parseRange(otherAgent), parseRange(otherSender.String())}} {
			config := listExporter(ExporterConfig{})
			config.Ignore = ignored
			totals := replayEpochs(newTestReceiver(config), 9, sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 1, 0, 91)), test.datagrams)[1:]
			assertEpochs(t, name, totals, test.expected[index], 20_000)
			for _, total := range totals {
				// The loss holds what the sender has stated.
				isBounded := total.IsLossUnbounded || total.LostPackets == 0 || total.LostPackets >= test.statedPackets && total.LostPackets <= 3*test.statedPackets
				if total.PacketCount != 20_000 || !isBounded {
					t.Errorf("%s: totals are %+v, expected 20000 packets and any loss to be 1 to 3 times %d", name, total, test.statedPackets)
				}
			}
		}
	}
}

func TestOnlyOperatorForgetsDeadExporter(t *testing.T) {
	const epochCount = 100
	config := Config{DataDirectory: filepath.Join(t.TempDir(), "data"), Exporters: ListAllAgents(ExporterConfig{MaxPacketRate: 2000})}
	healthy := buildSteadySeries(testAgent, 1, 0, epochCount*epochSeconds+1)
	// runEdge stands for one process.
	runEdge := func(name string, config Config, expected string, series ...[]timedDatagram) {
		t.Helper()
		receiver := newTestReceiver(config)
		receiver.loadExporters()
		totals := replayEpochs(receiver, len(expected), series...)
		assertEpochs(t, name, totals, expected, 20_000)
		if last := totals[len(totals)-1]; strings.HasSuffix(expected, "d") && last.LostPackets < 20_000 {
			t.Errorf("%s: LostPackets = %d, expected at least the dead exporter's 20000", name, last.LostPackets)
		}
		if err := receiver.SaveState(); err != nil {
			t.Fatal(err)
		}
	}
	runEdge("exporter dies", config, "c"+strings.Repeat("d", epochCount-1), healthy, buildSteadySeries(otherAgent, 1, 0, 14))
	runEdge("edge restarts", config, strings.Repeat("d", 10), healthy)
	listed := listExporter(ExporterConfig{})
	listed.DataDirectory = config.DataDirectory
	runEdge("list omits it", listed, "uc", healthy)
	runEdge("it stays forgotten", config, "dc", healthy)
}

// The edge runs, and counts again once the file is repaired or deleted.
func TestDamagedRosterMakesEpochsMissing(t *testing.T) {
	for _, content := range []string{"", "\x00\x00\x00", "- address: [\n"} {
		config := Config{DataDirectory: t.TempDir()}
		path := filepath.Join(config.DataDirectory, rosterFileName)
		testkit.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		receiver := newTestReceiver(config)
		receiver.loadExporters()
		var totals []meter.Totals
		for epoch := range traffic.Epoch(4) {
			if epoch == 2 {
				testkit.RequireNoError(t, receiver.SaveState())
				if actual, err := os.ReadFile(path); err != nil || string(actual) != content {
					t.Errorf("the file has %q, %v, expected %q to be kept", actual, err, content)
				}
				testkit.RequireNoError(t, os.Remove(path))
			}
			measurement, _ := measureEpoch(receiver, epoch, 1, buildDatagram(uint32(epoch), testSample))
			totals = append(totals, measurement.Totals)
		}
		assertEpochs(t, content, totals, "mmmc", 1000)
	}
}

// The second exporter has 400,000 packets in each epoch, and the first 20,000.
func TestUnmeasuredExporterIsUnboundedOrBounded(t *testing.T) {
	sendCounters := func(i uint32) [][]byte { return [][]byte{buildCounters(1, 400_000*i, 0, 0)} }
	for name, test := range map[string]struct {
		second    ExporterConfig
		datagrams []timedDatagram
		expected  string
	}{
		"never sends":        {ExporterConfig{}, nil, "uuuu"},
		"no counters":        {ExporterConfig{}, generateSeries(otherAgent, 1, 0, 41, 10, repeatSamples(emptyCounters)), "uuuu"},
		"interface counters": {ExporterConfig{}, generateSeries(otherAgent, 1, 0, 41, 10, sendCounters), "uddd"},
		"ignored counters":   {ExporterConfig{IgnoresCounters: true}, generateSeries(otherAgent, 1, 0, 41, 10, sendCounters), "uuuu"},
		"unnamed interface":  {ExporterConfig{Interfaces: []uint32{7}}, buildSteadySeries(otherAgent, 1, 0, 41), "uuuu"},
		"starts late":        {ExporterConfig{}, generateSeries(otherAgent, 1, 35, 41, 0.025, repeatSamples(testSample)), "uuuu"},
		"starts at the end":  {ExporterConfig{}, generateSeries(otherAgent, 1, 39.9, 41, 0.025, repeatSamples(testSample)), "uuuu"},
	} {
		config := listExporter(ExporterConfig{})
		test.second.Address = parseRange(otherAgent)
		config.Exporters = append(config.Exporters, test.second)
		totals := replayEpochs(newTestReceiver(config), 4, buildSteadySeries(testAgent, 1, 0, 41), test.datagrams)
		if actual := describeEpochs(totals); actual != test.expected {
			t.Errorf("%s: epochs are %s, expected %s", name, actual, test.expected)
		}
		for epoch, actual := range totals {
			if actual.PacketCount < 20_000 || !actual.IsLossUnbounded && actual.PacketCount+actual.LostPackets < 420_000 {
				t.Errorf("%s: epoch %d has %+v, expected bounds that hold 420000 packets", name, epoch, actual)
			}
		}
	}
}
