package sflow

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const epochSeconds = float64(traffic.EpochDuration / time.Second)

// timedDatagram arrives at a number of seconds after the start of epoch 0.
type timedDatagram struct {
	seconds float64
	payload []byte
	// sender is testSender if it is zero.
	sender netip.Addr
}

func convertSeconds(seconds float64) time.Time { return time.Unix(0, int64(seconds*1e9)) }

// replayEpochs returns the totals of the first epochCount epochs, as a Listener reports them.
func replayEpochs(receiver *Receiver, epochCount int, series ...[]timedDatagram) (totals []meter.Totals) {
	datagrams := slices.Concat(series...)
	slices.SortStableFunc(datagrams, func(a, b timedDatagram) int { return cmp.Compare(a.seconds, b.seconds) })
	recorders := [2]*meter.Recorder{{}, {}}
	recorders[0].Reset(inputtest.NewSettings(0, 1), 1)
	for epoch := range traffic.Epoch(epochCount) {
		recorders[(epoch+1)%2].Reset(inputtest.NewSettings(epoch+1, 1), 1)
		now := epoch.End()
		for ; ; now = now.Add(100 * time.Millisecond) {
			for ; len(datagrams) > 0 && convertSeconds(datagrams[0].seconds).Before(now); datagrams = datagrams[1:] {
				arrival := convertSeconds(datagrams[0].seconds)
				// The totals show any error.
				_ = receiver.Record(recorders[traffic.EpochAt(arrival)%2], datagrams[0].payload, cmp.Or(datagrams[0].sender, testSender), arrival)
			}
			if !receiver.AwaitsConfirmation(epoch, now) {
				break
			}
		}
		measurement := recorders[epoch%2].Measure()
		_ = receiver.Finish(&measurement, now)
		totals = append(totals, measurement.Totals)
	}
	return totals
}

// describeEpochs has a letter for each epoch: complete, degraded, degraded with an unbounded loss, or missing.
func describeEpochs(totals []meter.Totals) string {
	letters := []byte(strings.Repeat("c", len(totals)))
	for i, epoch := range totals {
		switch {
		case epoch.Missing != "":
			letters[i] = 'm'
		case epoch.IsLossUnbounded:
			letters[i] = 'u'
		case epoch.LostPackets > 0:
			letters[i] = 'd'
		}
	}
	return string(letters)
}

// generateSeries returns an agent's datagrams, numbered from sequence, from start until end. build returns the samples of each.
func generateSeries(agent string, sequence uint32, start, end, interval float64, build func(index uint32) [][]byte) (datagrams []timedDatagram) {
	for i := uint32(0); start+float64(i)*interval < end; i++ {
		datagrams = append(datagrams, timedDatagram{seconds: start + float64(i)*interval, payload: inputtest.BuildSFlowDatagram(agent, sequence+i, build(i)...)})
	}
	return datagrams
}

func repeatSamples(samples ...[]byte) func(uint32) [][]byte {
	return func(uint32) [][]byte { return samples }
}

// buildSeries is generateSeries for testAgent and one constant sample.
func buildSeries(sequence uint32, start, end, interval float64, element []byte) []timedDatagram {
	return generateSeries(testAgent, sequence, start, end, interval, repeatSamples(element))
}

// assertEpochs checks the letters of describeEpochs, and the PacketCount of the last epoch.
func assertEpochs(t *testing.T, name string, totals []meter.Totals, expectedLetters string, expectedPackets uint64) {
	t.Helper()
	if actual, last := describeEpochs(totals), totals[len(totals)-1]; actual != expectedLetters || last.PacketCount != expectedPackets {
		t.Errorf("%s: epochs are %s and end with %+v, expected %s and %d packets", name, actual, last, expectedLetters, expectedPackets)
	}
}

func TestStoppedExporterMakesEpochsPartial(t *testing.T) {
	egressSample := sample{Source: 4, Input: 3, Output: 4, Rate: 10, Frame: testFrame}.Encode()
	busy := buildSeries(1000, 0, 15, 0.125, testSample)
	listed := Config{Exporters: []ExporterConfig{{Address: parseRange(testAgent)}}}
	idle := Config{Exporters: []ExporterConfig{{Address: parseRange(testAgent), DefaultRate: 1000}}}
	idleBriefly := idle
	idleBriefly.SilenceTimeout = 25 * time.Second
	for name, test := range map[string]struct {
		config    Config
		datagrams []timedDatagram
		expected  string
	}{
		"busy":                        {Config{}, busy, "cumm"},
		"a sample in 2 s":             {Config{}, buildSeries(1, 0, 70, 2, testSample), "cccccccmmm"},
		"counters only":               {idle, buildSeries(1, 1, 30, 20, emptyCounters), "ucccccccmm"},
		"no sampling":                 {Config{}, buildSeries(1, 1, 30, 20, emptyCounters), "mmm"},
		"stops just before the end":   {Config{}, buildSeries(1, 0, 19.8, 0.01, testSample), "cum"},
		"batches stop before the end": {Config{}, generateSeries(testAgent, 1, 0.5, 19, 1, repeatSamples(slices.Repeat([][]byte{testSample}, 20)...)), "cum"},
		"stops at the end":            {Config{}, buildSeries(1, 0, 20, 0.125, testSample), "ccm"},
		"outage across the end":       {Config{}, slices.Concat(buildSeries(1, 0, 9.875, 0.0125, testSample), buildSeries(805, 10.05, 30, 0.0125, testSample)), "ddc"},
		"short timeout":               {idleBriefly, buildSeries(1, 1, 30, 20, emptyCounters), "ucccmm"},
		"link becomes idle":           {Config{}, slices.Concat(busy, buildSeries(1120, 35, 200, 20, emptyCounters)), "cumccccccccccccc"},
		"network outage":              {Config{}, slices.Concat(busy, buildSeries(1280, 35, 55, 0.125, testSample)), "cumdcum"},
		"restart at once":             {Config{}, slices.Concat(busy, buildSeries(1, 15, 30, 0.125, testSample)), "ccc"},
		"restart in the epoch":        {Config{}, slices.Concat(busy, buildSeries(1, 18, 30, 0.125, testSample)), "cuc"},
		"restart in the next":         {Config{}, slices.Concat(busy, buildSeries(1, 25, 40, 0.125, testSample)), "cuuc"},
		"restart when silent":         {Config{}, slices.Concat(busy, buildSeries(1, 35, 50, 0.125, testSample)), "cumuc"},
		"listed starts late":          {listed, buildSeries(1, 15, 30, 0.125, testSample), "muc"},
		"other direction":             {Config{}, buildSeries(1, 0, 30, 0.125, egressSample), "mmm"},
		"configured direction":        {Config{Direction: traffic.EgressOnly}, buildSeries(1, 0, 30, 0.125, egressSample), "ccc"},
	} {
		if actual := describeEpochs(replayEpochs(newTestReceiver(test.config), len(test.expected), test.datagrams)); actual != test.expected {
			t.Errorf("%s: epochs are %s, expected %s", name, actual, test.expected)
		}
	}
	// The exporter would have sent 40 more samples in its last epoch.
	if actual := replayEpochs(newTestReceiver(Config{}), 2, busy)[1]; actual.PacketCount != 40_000 || actual.LostPackets < boundLoss(40) || actual.LostPackets > boundLoss(42) {
		t.Errorf("totals are %+v, expected 40000 packets and 40 to 42 lost samples", actual)
	}
}

// simulateExporter samples Poisson traffic until stopSeconds. As agents do, it sends a datagram
// once that is full, at each flush if it is not empty, and with counters every 20 s.
func simulateExporter(random *rand.Rand, sampleRate, flushSeconds, stopSeconds float64) (datagrams []timedDatagram) {
	const datagramCapacity, counterSeconds = 7, 20
	var pending [][]byte
	nextSample := random.ExpFloat64() / sampleRate
	nextFlush := random.Float64() * flushSeconds
	nextCounters := random.Float64() * counterSeconds
	for {
		now := min(nextSample, nextFlush, nextCounters)
		if now >= stopSeconds {
			return datagrams
		}
		if now == nextSample {
			pending = append(pending, testSample)
			nextSample = now + random.ExpFloat64()/sampleRate
		}
		if len(pending) == datagramCapacity || now == nextFlush && len(pending) > 0 || now == nextCounters {
			datagrams = append(datagrams, timedDatagram{seconds: now, payload: buildDatagram(uint32(len(datagrams)), pending...)})
			pending = nil
		}
		if now == nextFlush {
			nextFlush += flushSeconds
		}
		if now == nextCounters {
			nextCounters += counterSeconds
		}
	}
}

// TestSilenceDetectionRates stops exporters at random times. An epoch that is complete
// after a stop must lack few samples, and few epochs before a stop may be partial.
func TestSilenceDetectionRates(t *testing.T) {
	const trialCount, warmUpEpochCount, liveEpochCount, epochCount = 100, 6, 16, 24
	config := Config{Exporters: []ExporterConfig{{Address: parseRange(testAgent), DefaultRate: 1000}}}
	random := rand.New(rand.NewPCG(1, 2))
	for _, sampleRate := range []float64{0.03, 0.1, 0.3, 1, 3, 10, 50} {
		var falseAlarmCount, shortEpochCount int
		var largestShortfall float64
		for range trialCount {
			stopSeconds := (liveEpochCount + random.Float64()) * epochSeconds
			datagrams := simulateExporter(random, sampleRate, 1, stopSeconds)
			letters := describeEpochs(replayEpochs(newTestReceiver(config), epochCount, datagrams))
			falseAlarmCount += liveEpochCount - warmUpEpochCount - strings.Count(letters[warmUpEpochCount:liveEpochCount], "c")
			for epoch := liveEpochCount; epoch < epochCount && letters[epoch] == 'c'; epoch++ {
				shortEpochCount++
				largestShortfall = max(largestShortfall, sampleRate*min(epochSeconds, float64(epoch+1)*epochSeconds-stopSeconds))
			}
		}
		t.Logf("%g samples/s: %d false alarms; after a stop, %.2f complete epochs that lack at most %.1f samples",
			sampleRate, falseAlarmCount, float64(shortEpochCount)/trialCount, largestShortfall)
		// Beyond 2 s of batching, the longest gap of a Poisson process holds about ln(n) of its n samples.
		if limit := 2*sampleRate + telemetry.GapFactor*(math.Log(60*sampleRate)+5); largestShortfall > limit || falseAlarmCount > trialCount*(liveEpochCount-warmUpEpochCount)/200 {
			t.Errorf("%g samples/s: expected at most 0.5%% false alarms and a shortfall of %.1f samples", sampleRate, limit)
		}
	}
}

func assertAmendments(t *testing.T, receiver *Receiver, first, end traffic.Epoch) {
	t.Helper()
	if actual, expected := receiver.amendments.Spans, (traffic.EpochSpans{}.Add(traffic.EpochSpan{First: first, End: end})); !slices.Equal(actual, expected) {
		t.Errorf("the amendments are %v, expected %v", actual, expected)
	}
}

// The path stalls from second 11.5 to 18.5, and keeps its first datagrams.
func TestStalledPathHidesNoLoss(t *testing.T) {
	datagrams := sendFrom(testSender, 1e5, buildSeries(1000, 0, 31, 0.01, testSample))
	for index := 1150; index < 1200; index++ {
		datagrams[index].seconds = 18.5
	}
	totals := replayEpochs(newTestReceiver(Config{}), 3, slices.Delete(datagrams, 1200, 1851))
	if assertEpochs(t, "stall", totals, "cdc", 1_000_000); totals[1].LostPackets < 651_000 {
		t.Errorf("epoch 1 has %+v, expected a loss of 651000 packets", totals[1])
	}
}

// The first agent pauses from second 13 to 30.3, while epoch 2 awaits the second. Only its sample numbers show that.
func TestReturnAfterTheBoundaryHidesNoPause(t *testing.T) {
	paused := slices.Delete(generateSeries(testAgent, 1, 0.05, 51, 0.1, repeatSamples()), 130, 303)
	for index := range paused {
		paused[index].payload = buildDatagram(uint32(index+1), sample{Sequence: uint32(10*paused[index].seconds) + 1, Rate: 1000, Frame: testFrame}.Encode())
	}
	receiver := newTestReceiver(Config{})
	bursts := generateSeries(otherAgent, 1, 0.7, 51, 1.0/32, repeatSamples(testSample))
	for index := range bursts {
		bursts[index].seconds = 0.7 + float64(index/32)
	}
	totals := replayEpochs(receiver, 5, paused, bursts)
	if actual := describeEpochs(totals); actual != "cuudc" {
		t.Errorf("the epochs are %s, expected cuudc", actual)
	}
	assertAmendments(t, receiver, 1, 2)
}

func TestGapOfAQuietAgentAmendsTheEpochsSinceItsPreviousDatagram(t *testing.T) {
	config := Config{DataDirectory: t.TempDir()}
	receiver := newTestReceiver(config)
	totals := replayEpochs(receiver, 4, buildSeries(1, 5, 20, 10, testSample), buildSeries(53, 25, 40, 10, testSample))
	assertEpochs(t, "gap", totals, "ccdc", 1000)
	testkit.RequireNoError(t, receiver.SaveState())
	restarted := newTestReceiver(config)
	restarted.loadExporters()
	// The 50 lost datagrams each have one sample of 1,000 packets.
	if actual, expected := restarted.amendments.Spans, (traffic.EpochSpans{{First: 1, End: 2, LostPackets: 50_000}}); !slices.Equal(actual, expected) {
		t.Errorf("the amendments are %v, expected %v", actual, expected)
	}
}

// The second agent stops at second 45, when a flood may have begun. Its counter samples were 10 s apart.
func TestSilentAgentHasOnlyADeclaredBoundAndKeepsTheOthersCounts(t *testing.T) {
	for maxPacketRate, letter := range map[float64]string{0: "u", 1e6: "d"} {
		receiver := newTestReceiver(Config{Exporters: ListAllAgents(ExporterConfig{MaxPacketRate: maxPacketRate})})
		totals := replayEpochs(receiver, 12, buildSteadySeries(testAgent, 1, 0, 121), generateSeries(otherAgent, 1, 0, 45, 0.125, func(index uint32) [][]byte {
			return [][]byte{testSample, emptyCounters}[:2-min(index%80, 1)]
		}))
		if assertEpochs(t, "dead", totals, "cccc"+strings.Repeat(letter, 8), 20_000); float64(totals[11].LostPackets) < max(10*maxPacketRate, 80_000) {
			t.Errorf("the last epoch has %+v, expected a loss of %g, or else the earlier load", totals[11], 10*maxPacketRate)
		}
		assertAmendments(t, receiver, 4, 10)
	}
}

// The second agent's first counter samples are 0.2 s apart, and the next ones follow after 30 s.
func TestIdleAgentIsNotDeadWithinTheSilenceTimeout(t *testing.T) {
	receiver := newTestReceiver(Config{})
	totals := replayEpochs(receiver, 4, buildSteadySeries(testAgent, 1, 0, 41),
		generateSeries(otherAgent, 1, 0, 5, 0.2, repeatSamples(testSample, emptyCounters)), generateSeries(otherAgent, 26, 35, 36, 1, repeatSamples(emptyCounters)))
	assertEpochs(t, "idle", totals, "uuuc", 20_000)
	assertAmendments(t, receiver, 0, 0)
}

// A quiet agent stops at second 5, and the edge restarts before that has shown.
func TestAgentThatNeverReturnsAfterARestartAmendsItsUnconfirmedEpochs(t *testing.T) {
	config := Config{DataDirectory: t.TempDir()}
	receiver := newTestReceiver(config)
	assertEpochs(t, "quiet", replayEpochs(receiver, 3, buildSeries(1, 5, 6, 10, testSample)), "ccc", 0)
	testkit.RequireNoError(t, receiver.SaveState())
	restarted := newTestReceiver(config)
	restarted.loadExporters()
	_, _ = measureEpoch(restarted, 10, 1) // The error names the silent agent.
	assertAmendments(t, restarted, 0, 7)
}

// The port's counters show at second 61 that it has had ten times the packets of its samples since second 41.
func TestCounterShortfallAmendsItsInterval(t *testing.T) {
	receiver := newTestReceiver(Config{})
	replayEpochs(receiver, 9, generateSeries(testAgent, 1, 1, 91, 1, func(index uint32) [][]byte {
		samples := [][]byte{sample{Source: 1, Input: 1, Output: 2, Rate: 1000, Frame: testFrame}.Encode()}
		if index%20 == 0 {
			samples = append(samples, buildCounters(1, 1000*index+9000*(max(index, 40)-40), 0, 0))
		}
		return samples
	}))
	assertAmendments(t, receiver, 4, 6)
}

func TestIdleAgentWithALongPollingIntervalKeepsTheOthersCounts(t *testing.T) {
	idle := generateSeries(otherAgent, 1, 1, 400, 90, repeatSamples(testSample, emptyCounters))
	letters := describeEpochs(replayEpochs(newTestReceiver(Config{}), 36, buildSteadySeries(testAgent, 1, 0, 361), idle))
	if strings.Contains(letters[10:], "m") {
		t.Errorf("the epochs are %s, expected none to be missing after the second poll", letters)
	}
}

func TestLossThatEveryBoundAllowsForAmendsNothing(t *testing.T) {
	receiver := newTestReceiver(Config{})
	assertEpochs(t, "gap", replayEpochs(receiver, 4, buildSeries(1, 5, 20, 10, testSample), buildSeries(4, 25, 40, 10, testSample)), "ccdc", 1000)
	assertAmendments(t, receiver, 0, 0)
}

// The edge crashes in epoch 2, before or after the datagram that confirms epoch 1. Its next run begins with a much later one.
func TestCrashAmendsOnlyAnEpochThatIsUnconfirmed(t *testing.T) {
	for _, test := range []struct {
		interval    float64
		sequences   []uint32
		expectedEnd traffic.Epoch
	}{{10, nil, 2}, {0.5, nil, 2}, {0.5, []uint32{31}, 1}, {0.5, []uint32{32, 33}, 2}} {
		config := Config{DataDirectory: t.TempDir()}
		receiver := newTestReceiver(config)
		replayEpochs(receiver, 2, buildSeries(1, 5, 20, test.interval, testSample))
		testkit.RequireNoError(t, receiver.SaveStateWithin(time.Hour))
		recorder := new(meter.Recorder)
		recorder.Reset(inputtest.NewSettings(2, 1), 1)
		for _, sequence := range test.sequences {
			testkit.RequireNoError(t, receiver.Record(recorder, buildDatagram(sequence, testSample), testSender, convertSeconds(20.1)))
		}
		if receiver.IsSaveDue(convertSeconds(20.1)) {
			testkit.RequireNoError(t, receiver.SaveStateWithin(time.Hour))
		}
		restarted := newTestReceiver(config)
		restarted.loadExporters()
		_, err := measureEpoch(restarted, 2, 1, buildDatagram(90, testSample))
		testkit.RequireNoError(t, err)
		assertAmendments(t, restarted, 1, test.expectedEnd)
	}
}

// The second agent polls every 50 s, and its datagrams from second 55 to 145 are lost. It is never dead.
func TestOutageBeyondTheSilenceTimeoutHasNoEpochWithAnAssumedLoad(t *testing.T) {
	receiver := newTestReceiver(Config{})
	polled := generateSeries(otherAgent, 1, 0, 161, 0.125, func(index uint32) [][]byte {
		return [][]byte{testSample, emptyCounters}[:2-min(index%400, 1)]
	})
	totals := replayEpochs(receiver, 16, buildSteadySeries(testAgent, 1, 0, 161), slices.Delete(polled, 55*8, 145*8))
	assertEpochs(t, "outage", totals, "cccccuuuuuuuuudc", 100_000)
}
