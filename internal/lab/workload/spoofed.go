package workload

import (
	"math/bits"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// FloodAllEpoch is the first epoch of the flood in FloodAll and FloodAllKeys. The flood has no ramp and no end.
	FloodAllEpoch = 4
	// floodAllRate is in packets per second on each edge.
	floodAllRate = 100_000
	// NewPrefixCount is the number of prefixes that FloodAllKeys adds.
	NewPrefixCount = 20
	// FirstNewPrefix is the first of them, 240.0.0.0/24. The others follow it.
	FirstNewPrefix = traffic.IPv4Base + 240<<16
	// Each of them has 1 in newPrefixPeriod of the flood's packets, which is 1.1 times the default floor of the fleet.
	newPrefixPeriod = 6800
)

func computeFloodAllRate(_ *fleet, _ *fleetEdge, seconds float64) float64 {
	if seconds < computeStepTime(FloodAllEpoch, 0) {
		return 0
	}
	return floodAllRate
}

// newFloodKeysPopulation is newFloodPopulation with NewPrefixCount prefixes that are spread evenly over all edges.
func newFloodKeysPopulation(model *fieldModel, key uint64) *population {
	flood := newFloodPopulation(model, key)
	drawSpoofed := flood.drawFields
	flood.drawFields = func(rank, hash uint64, class packetClass) (uint64, uint32, uint32) {
		prefix, customer, dstPort := drawSpoofed(rank, hash, class)
		if index := scaleHash(mixBits(hash), newPrefixPeriod); index < NewPrefixCount {
			prefix = FirstNewPrefix + index
		}
		return prefix, customer, dstPort
	}
	return flood
}

// listPrefixWatches returns watches on prefixes of the last region that are far below the fleet's floor, but
// that the default budget can afford before the flood.
func (f *fleet) listPrefixWatches() (watches []contract.Watch) {
	region := len(f.regional) - 1
	for _, rank := range []uint64{20, 40, 60, 75} {
		prefix, _, _ := f.regional[region].drawFields(rank, 0, classMixed)
		watches = append(watches, contract.Watch{Dimension: traffic.SrcPrefix, Key: traffic.DecodePrefix(prefix).String(), RelativeError: 0.1})
	}
	return watches
}

// floodAllEntryCount is the entries that the prefix tables of all hosted edges may have together in a flood on all of them.
const floodAllEntryCount = 32_000_000

// chooseMaxEntryCount returns the meter.Recorder.MaxEntryCount of an Input. Full tables take about 15 MB on each edge, so a
// large fleet on one machine gets smaller ones. They hold the edge's usual keys, and compact a flood far less than its seal rounds it.
func (w *Workload) chooseMaxEntryCount(edgeIndex int) int {
	if !w.isFloodedEverywhere {
		return 0
	}
	const minEntryCount, usualPacketsPerEntry = 1 << 13, 16
	entryCount := max(floodAllEntryCount/len(w.Edges), int(w.Packets(edgeIndex, 0).Count()/usualPacketsPerEntry), minEntryCount)
	return min(1<<bits.Len(uint(entryCount-1)), sketch.MaxSingleFieldEntries)
}
