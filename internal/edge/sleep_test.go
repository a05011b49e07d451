package edge

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/uplink"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestWakeDelayNeverSkipsFinalSchedule(t *testing.T) {
	// The values are milliseconds.
	for _, test := range []struct{ untilBoundary, idleTime, expected time.Duration }{
		{9999, 0, 399}, {9599, 500, 499}, {9999, 8399, 8399}, {9999, 6999, 6899}, {599, 599, 499},
		{9999, 9999, 9899}, {150, 500, 50}, {600, 0, 500}, {99, 500, 100},
	} {
		const unit = time.Millisecond
		if actual := computeWakeDelay(test.untilBoundary*unit, test.idleTime*unit, 500*unit); actual != test.expected*unit {
			t.Errorf("computeWakeDelay(%v, %v) = %v, expected %v", test.untilBoundary*unit, test.idleTime*unit, actual, test.expected*unit)
		}
	}
}

// pulsedInput has 1,000 packets in every fourth interval, of which intervalCount have ended just now.
type pulsedInput struct {
	meter.Input
	meter.LoadWatcher
	intervalCount int
}

func (in *pulsedInput) PacketCount() uint64 { return uint64(in.intervalCount / 4 * 1000) }

func (in *pulsedInput) ListPastCounts(_ traffic.Direction, maxAge time.Duration) (counts []meter.PastCount) {
	for age := int(maxAge / controller.ObserveInterval); age >= 0; age-- {
		past := pulsedInput{intervalCount: in.intervalCount - age}
		counts = append(counts, meter.PastCount{Age: time.Duration(age) * controller.ObserveInterval, PacketCount: past.PacketCount()})
	}
	return counts
}

func TestSleepingEdgeMeasuresBurstsAsIfPolling(t *testing.T) {
	start := traffic.Epoch(1000).Start()
	measureBurstPackets := func(sleptIntervalCount int) float64 {
		input := new(pulsedInput)
		e := &edge{Config: Config{LoadWatcher: input}, inputs: newDirectionInputs(input, nil), uplink: new(uplink.Uplink)}
		var observedAt time.Time
		for ; input.intervalCount <= 96; input.intervalCount += sleptIntervalCount {
			now := start.Add(time.Duration(input.intervalCount) * controller.ObserveInterval)
			e.observeLoad(now, observedAt)
			observedAt = now
		}
		return e.inputs[0].controller.ComputeWakeup(traffic.EpochAt(observedAt).End()).BurstPackets
	}
	if actual, expected := measureBurstPackets(16), measureBurstPackets(1); actual != expected || expected == 0 {
		t.Errorf("BurstPackets is %g after sleeps of 16 intervals, expected %g, which must not be 0", actual, expected)
	}
}
