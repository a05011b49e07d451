package sflow

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func parseConfig(t *testing.T, text string) (config Config, _ error) {
	path := filepath.Join(t.TempDir(), "sflow.yaml")
	testkit.RequireNoError(t, os.WriteFile(path, []byte("listen: ':0'\n"+text), 0o600))
	err := configfile.Load(path, &config)
	return config, cmp.Or(err, config.validate())
}

func requireConfig(t *testing.T, text string) Config {
	t.Helper()
	config, err := parseConfig(t, text)
	testkit.RequireNoError(t, err)
	return config
}

func TestInvalidDeclarationNamesItsCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                         "exporters: [192.0.2.1",
		"exporters: []":            "--exporters",
		"exporters: [switch1]":     `"switch1" is neither`,
		"exporters: [10.0.0.7/24]": "write 10.0.0.7 or 10.0.0.0/24",
		"exporters: [{address: 10.0.0.7, wire_frame: true}]": `unknown key "wire_frame"`,
		"exporters: [10.0.0.7, 10.0.0.7/32]":                 "repeated",
	} {
		if _, err := parseConfig(t, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives the error %v, expected %q", text, err, expected)
		}
	}
}

// A second switch, otherAgent at otherSender, begins in epoch 7 and stops after epoch 9.
func TestNewSwitchCountsOrDegradesUnlessItIsIgnored(t *testing.T) {
	for text, expected := range map[string]struct {
		letters string
		packets uint64
	}{
		"exporters: [10.0.0.9]":                                               {"cdddc", 20_000},
		"exporters: [10.0.0.9]\nignore: [10.0.0.10]":                          {"ccccc", 20_000},
		"exporters: [10.0.0.9]\nignore: [192.0.2.201]":                        {"ccccc", 20_000},
		"exporters: [10.0.0.9]\nignore: [0.0.0.0/0]":                          {"ccccc", 20_000},
		"exporters: [10.0.0.0/24]":                                            {"ccccu", 40_000},
		"exporters: [10.0.0.0/24]\nignore: [10.0.0.10]":                       {"ccccc", 20_000},
		"exporters: [{address: 10.0.0.0/24, override_rate: 7}]":               {"ccccu", 280},
		"exporters: [{address: 10.0.0.10/31, override_rate: 7}, 10.0.0.0/24]": {"ccccu", 20_140},
	} {
		totals := replayEpochs(NewReceiver(requireConfig(t, text), nil), 11,
			buildSteadySeries(testAgent, 1, 0, 111), sendFrom(otherSender, 5, buildSteadySeries(otherAgent, 1, 75, 100)))
		if actual := describeEpochs(totals[6:]); actual != expected.letters || totals[8].PacketCount != expected.packets {
			t.Errorf("%q: epochs are %s with %d packets in epoch 8, expected %+v", text, actual, totals[8].PacketCount, expected)
		}
	}
}

// The operator has listed the new switch, otherAgent, by its source address, within a wider ignored prefix.
func TestShorterIgnoredPrefixHidesNoListedSender(t *testing.T) {
	for name, agent := range map[string]string{"unlisted agent": otherAgent, "known agent": testAgent} {
		config := requireConfig(t, "exporters: [10.0.0.9, 192.0.2.192/28]\nignore: [192.0.2.0/24]")
		totals := replayEpochs(NewReceiver(config, nil), 11,
			buildSteadySeries(testAgent, 1, 0, 111), sendFrom(otherSender, 5, buildSteadySeries(agent, 9000, 75, 100)))
		assertEpochs(t, name, totals[6:], "cdddc", 20_000)
	}
}

func TestAgentWithoutAddressIsListedByItsSender(t *testing.T) {
	datagram := slices.Concat(encodeWords(5, 0, 0, 1, 0, 1), testSample)
	for text, expectedPackets := range map[string]uint64{"exporters: [192.0.2.200]": 1000, "exporters: [192.0.2.201]": 0} {
		if actual, _ := measure(requireConfig(t, text), datagram); actual.PacketCount != expectedPackets {
			t.Errorf("%q: totals are %+v, expected %d packets", text, actual.Totals, expectedPackets)
		}
	}
}

// Both agents send until the end of epoch 7, and then only testAgent. Each reload is in the middle of its epoch.
func TestReloadAffectsOnlyChangedExporters(t *testing.T) {
	config := requireConfig(t, "exporters: [10.0.0.9]")
	config.DataDirectory = t.TempDir()
	receiver := NewReceiver(config, nil)
	reloads := map[traffic.Epoch]string{
		2: "exporters: [10.0.0.0/24]",
		4: "exporters: [10.0.0.0/24, 198.51.100.0/24]",
		5: "exporters: [10.0.0.0/24, {address: 10.0.0.10, override_rate: 10}]",
		9: "exporters: [10.0.0.0/24]\nignore: [10.0.0.10]",
	}
	series := [][]timedDatagram{buildSteadySeries(testAgent, 1, 0, 111), buildSteadySeries(otherAgent, 1, 0, 80)}
	var totals []meter.Totals
	for epoch := range traffic.Epoch(11) {
		recorder := new(meter.Recorder)
		recorder.Reset(inputtest.NewSettings(epoch, 1), 1)
		for index := 20 * int(epoch); index < 20*int(epoch+1); index++ {
			if text := reloads[epoch]; text != "" && index%20 == 10 {
				receiver.reconfigure(requireConfig(t, text))
			}
			for _, datagrams := range series {
				if index < len(datagrams) {
					_ = receiver.Record(recorder, datagrams[index].payload, testSender, convertSeconds(datagrams[index].seconds)) // The totals show any error.
				}
			}
		}
		measurement := recorder.Measure()
		_ = receiver.Finish(&measurement, epoch.End())
		totals = append(totals, measurement.Totals)
	}
	assertEpochs(t, "added", totals[:5], "uddcc", 40_000)
	assertEpochs(t, "changed", totals[5:8], "dcc", 20_200)
	assertEpochs(t, "retired", totals[8:], "ucc", 20_000)
	testkit.RequireNoError(t, receiver.SaveState())
	restarted := newTestReceiver(Config{DataDirectory: config.DataDirectory})
	if restarted.loadExporters(); len(restarted.exporters) != 1 || len(receiver.devices) != 1 || receiver.entryCount != 1 {
		t.Errorf("%d exporters are stored, and %d devices with %d sources remain, expected 1 of each", len(restarted.exporters), len(receiver.devices), receiver.entryCount)
	}
}

// A buffer of four segments has the same sample as a jumbo frame.
func TestLongFrameIsLossUnlessItsKindIsDeclared(t *testing.T) {
	replay := func(settings ExporterConfig, frame []byte) []meter.Totals {
		return replayEpochs(newTestReceiver(listExporter(settings)), 2, buildSeries(1, 0, 21, 1, sample{Rate: 1000, Frame: frame}.Encode()))[1:]
	}
	long, full := buildTCPFrame(0, 4*segmentBytes), buildTCPFrame(0, segmentBytes)
	undeclared := replay(ExporterConfig{}, long)
	if assertEpochs(t, "undeclared", undeclared, "d", 10_000); undeclared[0].LostPackets < 30_000 {
		t.Errorf("LostPackets = %d, expected at least the 30000 further segments", undeclared[0].LostPackets)
	}
	assertEpochs(t, "switch", replay(ExporterConfig{HasWireFrames: true}, long), "c", 10_000)
	assertEpochs(t, "host", replay(ExporterConfig{MTU: 1500}, long), "c", 40_000)
	threeTags := bytes.Repeat([]byte{0x81, 0, 0, 7}, 3)
	assertEpochs(t, "full frame with tags", replay(ExporterConfig{}, slices.Concat(full[:12], threeTags, full[12:])), "c", 10_000)
}

// A host receives 100,000 packets and sends as many. It also sends some for its guests, whose samples state no interface.
func TestUnicastWithoutInterfacesHasNoDirection(t *testing.T) {
	for _, direction := range []directions{ingress, egress} {
		replay := func(element []byte, sampleCount uint32) []meter.Totals {
			return replayEpochs(newTestReceiver(Config{Direction: direction}), 2, generateSeries(testAgent, 1, 0, 21, 0.1, func(index uint32) [][]byte {
				samples := [][]byte{buildSample(2, 2, internal), buildSample(2, internal, 2)}
				if index%100 < sampleCount {
					samples = append(samples, element)
				}
				return samples
			}))[1:]
		}
		for sampleCount, expected := range map[uint32]string{3: "c", 4: "d", 100: "d"} {
			totals := replay(buildSample(2, 0, 0), sampleCount)
			if actual := totals[0]; describeEpochs(totals) != expected || actual.PacketCount > 103_000 ||
				expected == "d" && actual.PacketCount+actual.LostPackets < 100_000+1000*uint64(sampleCount) {
				t.Errorf("%v with %d such samples: totals are %+v, expected the state %s and bounds that allow for either direction", direction, sampleCount, actual, expected)
			}
		}
		assertEpochs(t, "multicast", replay(multicastSample, 100), "c", map[directions]uint64{ingress: 200_000, egress: 100_000}[direction])
	}
}

// Two processes have one identity, and 20,000 packets each. The second is lag numbers behind, and stops after 100 s.
func TestSharedSubAgentDegradesUntilTheOperatorClearsIt(t *testing.T) {
	for _, lag := range []uint32{0, 1, 7, 40} {
		config := Config{DataDirectory: t.TempDir()}
		runEdge := func(name string, shardCopy []byte, expected string, series ...[]timedDatagram) *Receiver {
			receiver := startReceiver(t, config, shardCopy)
			totals := replayEpochs(receiver, 20, append(series, sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 5000, 0, 201)))...)[18:]
			if assertEpochs(t, fmt.Sprint(name, " with the lag ", lag), totals, expected, 20_000); expected == "dd" && totals[1].LostPackets < 20_000 {
				t.Errorf("%s with the lag %d: LostPackets = %d, expected at least 20000", name, lag, totals[1].LostPackets)
			}
			testkit.RequireNoError(t, receiver.SaveState())
			return receiver
		}
		runEdge("stop", nil, "dd", sendFrom(testSender, 1e5, generateSeries(testAgent, 5000-lag, 0.1, 100, 0.5, repeatSamples(buildSample(1, 1, 2)))))
		shardCopy, err := runEdge("restart", nil, "dd").exportRoster()
		testkit.RequireNoError(t, err)
		config.DataDirectory = t.TempDir()
		runEdge("new data directory", shardCopy, "dd")
		path := filepath.Join(config.DataDirectory, rosterFileName)
		text, err := os.ReadFile(path)
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, os.WriteFile(path, regexp.MustCompile(`.*shared_sub_agent_packets.*\n`).ReplaceAll(text, nil), 0o600))
		runEdge("cleared", nil, "cc")
	}
}

// The agent keeps its clock. It restarts every 5 s, or else repeats a number every 100 s.
func TestRestartsAndSingleRepeatsAreNoSharedSubAgent(t *testing.T) {
	for name, selectSequence := range map[string]func(index uint32) uint32{
		"restarts": func(index uint32) uint32 { return 1 + index%10 },
		"repeats":  func(index uint32) uint32 { return 1000 + index - index/200 },
	} {
		datagrams := buildSteadySeries(testAgent, 1, 0, 601)
		for index := range datagrams {
			datagrams[index].payload = buildDatagram(selectSequence(uint32(index)), testSample)
		}
		assertEpochs(t, name, replayEpochs(newTestReceiver(Config{}), 60, sendFrom(testSender, 1e5, datagrams))[58:], "cc", 20_000)
	}
}

func TestIgnoredSourceAddressNeverCounts(t *testing.T) {
	config := requireConfig(t, "exporters: [10.0.0.9]")
	series := [][]timedDatagram{sendFrom(testSender, 1e5, buildSteadySeries(testAgent, 1000, 0, 21)), sendFrom(otherSender, 5, buildSteadySeries(testAgent, 1, 0, 21))}
	receiver := NewReceiver(config, nil)
	assertEpochs(t, "not ignored", replayEpochs(receiver, 2, series...)[1:], "c", 40_000)
	config.Ignore = append(config.Ignore, parseRange(otherSender.String()))
	if receiver.reconfigure(config); len(receiver.exporters) != 1 {
		t.Errorf("%d exporters remain after the reload, expected 1", len(receiver.exporters))
	}
	assertEpochs(t, "ignored", replayEpochs(NewReceiver(config, nil), 2, series...)[1:], "c", 20_000)
}

func TestReloadKeepsAQuietExporterAlive(t *testing.T) {
	receiver := NewReceiver(requireConfig(t, "exporters: [10.0.0.0/24]"), nil)
	_, err := measureEpoch(receiver, 1, 1, buildDatagram(1, testSample), inputtest.BuildSFlowDatagram(otherAgent, 1, testSample))
	testkit.RequireNoError(t, err)
	receiver.reconfigure(requireConfig(t, "exporters: [10.0.0.0/24, {address: 10.0.0.10, wire_frames: true}]"))
	measurement, _ := measureEpoch(receiver, 2, 1, buildDatagram(2, testSample))
	assertEpochs(t, "reloaded", []meter.Totals{measurement.Totals}, "c", 1000)
}
