package ebpf

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The test steps the clock by whole seconds, across a boundary and into an epoch without a schedule.
func TestPastCountsEqualEarlierPacketCounts(t *testing.T) {
	f := newFixture(t, Config{Interface: receiverName})
	f.Schedule(inputtest.NewSettings(testEpoch, 0.1))
	type step struct {
		start, end  time.Time
		packetCount uint64
	}
	var steps []step
	for index, seconds := range []time.Duration{4, 6, 9, 11, 13} {
		f.setClock(testEpoch.Start().Add(seconds * time.Second))
		start := f.now()
		for cpu := index % 2; cpu < 3; cpu += 2 {
			moveToCPU(t, cpu)
			f.run(t, plainFrame, 0, uint32(100<<index))
		}
		steps = append(steps, step{start, f.now(), f.PacketCount()})
	}
	f.setClock(testEpoch.Start().Add(15 * time.Second))
	start := f.now()
	counts := f.ListPastCounts(traffic.Ingress, time.Hour)
	margin := f.now().Sub(start) + maxTickDuration
	if len(counts) != markCount-1 {
		t.Fatalf("there are %d counts, expected %d", len(counts), markCount-1)
	}
	for _, actual := range counts {
		countedAt, lowest, highest := start.Add(-actual.Age), uint64(0), uint64(0)
		for _, s := range steps {
			if s.end.Before(countedAt.Add(-margin)) {
				lowest = s.packetCount
			}
			if s.start.Before(countedAt.Add(margin)) {
				highest = s.packetCount
			}
		}
		if actual.PacketCount < lowest || actual.PacketCount > highest {
			t.Errorf("count is %+v, expected from %d to %d packets", actual, lowest, highest)
		}
	}
}

func TestPastCountsSurviveWrapAndIgnoreStaleMarks(t *testing.T) {
	const newest, base = 1000, math.MaxUint32 - 15
	var state cpuState
	state.Counters.Packets = base + 40
	for interval, packetCount := range map[uint64]uint64{newest: base + 45, newest - 1: base + 30, newest - 2 - markCount: 7, newest - 3: base + 10} {
		state.Marks[interval%markCount].Store(interval<<32 | packetCount&math.MaxUint32)
	}
	counts := make([]meter.PastCount, 5)
	state.addPastCounts(counts, newest)
	var actual []uint64
	for _, count := range counts {
		actual = append(actual, count.PacketCount-base)
	}
	if expected := []uint64{10, 10, 30, 30, 40}; !slices.Equal(actual, expected) {
		t.Errorf("the counts exceed %d by %v, expected %v", uint64(base), actual, expected)
	}
}
