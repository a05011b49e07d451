package forecast

import (
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// recordLoads returns the memory of one edge with loads from firstEpoch on.
func recordLoads(loads []float64) Memory {
	var edge Edge
	memory := Memory{}
	for index, load := range loads {
		memory.AddEdgeLoad(&edge, firstEpoch+traffic.Epoch(index), load)
	}
	memory.Expire((firstEpoch + traffic.Epoch(len(loads))).Start())
	return memory
}

func repeatLoad(load float64, count int) []float64 { return slices.Repeat([]float64{load}, count) }

func TestMemorySummary(t *testing.T) {
	for _, test := range []struct {
		name                                string
		loads                               []float64
		baseline, median, peak, largestRise float64
	}{
		{"constant", repeatLoad(100, 3), 100, 100, 100, 0},
		{"return from an outage", slices.Concat(repeatLoad(100, 9), repeatLoad(3, 3), repeatLoad(100, 2)), 100, 100, 100, 0},
		{"young memory in a long outage", slices.Concat(repeatLoad(100, 4), repeatLoad(3, 20)), 100, 100, 100, 0},
		{"rise over two epochs", []float64{100, 100, 100, 300, 900, 900}, 100, 100, 900, 800},
		{"rise of over ten minutes ago", slices.Concat(repeatLoad(100, 9), []float64{900}, repeatLoad(100, 60)), 100, 100, 900, 0},
		{"peak of over an hour ago", slices.Concat([]float64{900}, repeatLoad(100, 360)), 100, 100, 100, 0},
		{"lasting growth", slices.Concat(repeatLoad(100, 100), repeatLoad(200, 200)), 100, 200, 200, 0},
		{"dip", []float64{100, 100, 100, 60, 100, 100}, 60, 100, 100, 0},
		{"dip of over an hour ago", slices.Concat([]float64{100, 100, 60}, repeatLoad(100, 360)), 100, 100, 100, 0},
		{"outage that begins within an epoch", []float64{100, 100, 100, 100, 60, 3, 70, 100}, 100, 100, 100, 0},
		{"traffic that begins within an epoch", []float64{50, 100, 100}, 100, 100, 100, 50},
	} {
		memory := recordLoads(test.loads)
		levels := memory.Summarize()
		largestRise := 0.0
		for _, rises := range memory.ListRises((firstEpoch + traffic.Epoch(len(test.loads))).Start()) {
			largestRise = max(largestRise, rises[0])
		}
		if expected := (Levels{test.baseline, test.median, test.peak}); levels != expected || largestRise != test.largestRise {
			t.Errorf("%s: levels %+v and rise %g, expected %+v and %g", test.name, levels, largestRise, expected, test.largestRise)
		}
	}
}

func TestEpochThatFewEdgesReportedIsNoFall(t *testing.T) {
	memory := Memory{firstEpoch: {Packets: 1e6, EdgeCount: 10}, firstEpoch + 1: {Packets: 6e5, EdgeCount: 6}}
	if actual := memory.Summarize().Baseline; actual != 1e6 {
		t.Errorf("the baseline is %g after 6 of 10 summaries, expected 1e6", actual)
	}
	memory[firstEpoch+1] = EpochLoad{Packets: 6e5, EdgeCount: 10}
	if actual := memory.Summarize().Baseline; actual != 6e5 {
		t.Errorf("the baseline is %g after all summaries, expected 6e5", actual)
	}
}

func TestSingleHintIsNoPeak(t *testing.T) {
	var edge Edge
	for _, load := range []float64{100, 9000, 100, 500, 500} {
		edge.ObserveHint(firstEpoch.Start(), load)
	}
	if actual := edge.Peak.Load(); actual != 500 {
		t.Errorf("the peak is %g, expected 500", actual)
	}
}

func TestPeakLastsOneToTwoHours(t *testing.T) {
	var peak Peak
	peak.Observe(firstEpoch, 900)
	for _, step := range []struct {
		age      traffic.Epoch
		expected float64
	}{{MemoryEpochCount, 900}, {2 * MemoryEpochCount, 100}} {
		if peak.Observe(firstEpoch+step.age, 100); peak.Load() != step.expected {
			t.Errorf("after %d epochs the peak is %g, expected %g", step.age, peak.Load(), step.expected)
		}
	}
}

func TestEachEpochIsComparedWithItsOwnRoster(t *testing.T) {
	for name, test := range map[string]struct {
		before, after    EpochLoad
		baseline, median float64
	}{
		"scale-out":                   {EpochLoad{Packets: 100, EdgeCount: 4, RosterCount: 4}, EpochLoad{Packets: 200, EdgeCount: 8, RosterCount: 8}, 100, 200},
		"scale-in":                    {EpochLoad{Packets: 200, EdgeCount: 8, RosterCount: 8}, EpochLoad{Packets: 100, EdgeCount: 4, RosterCount: 4}, 100, 100},
		"scale-in beside dead edges":  {EpochLoad{Packets: 200, EdgeCount: 8, RosterCount: 12}, EpochLoad{Packets: 100, EdgeCount: 4, RosterCount: 8}, 100, 100},
		"edges that stop reporting":   {EpochLoad{Packets: 200, EdgeCount: 8, RosterCount: 8}, EpochLoad{Packets: 100, EdgeCount: 4, RosterCount: 8}, 200, 200},
		"edges that are yet to start": {EpochLoad{Packets: 200, EdgeCount: 4, RosterCount: 4}, EpochLoad{Packets: 100, EdgeCount: 4, RosterCount: 8}, 100, 100},
	} {
		memory := Memory{}
		for index := range traffic.Epoch(100) {
			if memory[firstEpoch+index] = test.after; index < 20 {
				memory[firstEpoch+index] = test.before
			}
		}
		if actual, expected := memory.Summarize(), (Levels{test.baseline, test.median, 200}); actual != expected {
			t.Errorf("%s: levels %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestEpochThatAShardLacksIsNoFall(t *testing.T) {
	load := EpochLoad{Packets: 100, EdgeCount: 4, RosterCount: 4}
	merged := MergeMemories([]Memory{{firstEpoch: load, firstEpoch + 1: load}, {firstEpoch: load}}, []int{4, 4}, []float64{100, 100})
	if actual := merged.Summarize().Baseline; actual != 200 {
		t.Errorf("the baseline is %g, expected 200", actual)
	}
}

// The second shard has 1 edge of 101, so an epoch counts without it.
func TestEpochsThatAShardHasLostKeepTheMedian(t *testing.T) {
	quiet, moved := Memory{}, Memory{}
	for epoch := firstEpoch; epoch < firstEpoch+RiseEpochCount; epoch++ {
		quiet[epoch], moved[epoch] = EpochLoad{Packets: 100, EdgeCount: 100, RosterCount: 100}, EpochLoad{}
	}
	for name, test := range map[string]struct {
		memory   Memory
		expected float64
	}{
		"no report yet":        {Memory{}, 1000},
		"one report":           {Memory{firstEpoch + RiseEpochCount - 1: {Packets: 900, EdgeCount: 1, RosterCount: 1}}, 1000},
		"an empty roster then": {moved, 100},
	} {
		if actual := MergeMemories([]Memory{quiet, test.memory}, []int{100, 1}, []float64{100, 900}).Summarize().Median; actual != test.expected {
			t.Errorf("%s: the median is %g, expected %g", name, actual, test.expected)
		}
	}
}
