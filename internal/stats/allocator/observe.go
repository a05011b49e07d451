package allocator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxPacketRate bounds what one edge's report can claim, in packets per second.
const maxPacketRate = 1e10

// Observation is what a Planner learns from one live summary that is not missing.
type Observation struct {
	Edge        traffic.EdgeID
	Epoch       traffic.Epoch
	PacketCount uint64
	// ByteCount and the lengths are as in summary.Header.
	ByteCount                                        uint64
	MinSampledBytes, MaxSampledBytes, MaxPacketBytes uint32
	// Probability, Quantum and ExporterRate are the values really used.
	Probability, Quantum, ExporterRate float64
	// SummaryBytes omits ContentBytes, the included key lists.
	SummaryBytes, ContentBytes int
	// ForcedWeight is the largest summary.Table.ForcedWeight of the single fields.
	ForcedWeight float64
	// UsedList is set if a key list makes SummaryBytes unrelated to Quantum.
	UsedList bool
	// Replaced is set if a bundle had the edge. SummaryBytes and Quantum then describe its record.
	Replaced *summary.ReplacedSize
	Budget   summary.Budget
	// WatchedPackets and WatchedBytes hold the edge's nonzero estimates for the watched keys.
	WatchedPackets, WatchedBytes map[WatchedKey]float64
}

// NewObservation returns the observation of a summary that is not missing.
func NewObservation(live *summary.Summary) Observation {
	observation := Observation{
		Edge:            live.Edge,
		Epoch:           live.Epoch,
		PacketCount:     live.PacketCount,
		ByteCount:       live.ByteCount,
		MinSampledBytes: live.MinSampledBytes,
		MaxSampledBytes: live.MaxSampledBytes,
		MaxPacketBytes:  live.MaxPacketBytes,
		Probability:     live.Probability,
		ExporterRate:    float64(live.ExporterRate),
		SummaryBytes:    live.EncodedSize - live.KeyList.CountContentBytes(),
		ContentBytes:    live.KeyList.CountContentBytes(),
		UsedList:        live.UsesLists(),
		Budget:          live.Budget,
	}
	if live.Member != nil {
		observation.Replaced = &live.Member.Replaced[live.Direction]
	}
	for i := range live.Tables {
		table := &live.Tables[i]
		if table.Dimension.IsPair() {
			continue
		}
		if sketch.FindKind(live.Sketch).ListsKeys() {
			observation.Quantum = table.Quantum()
		}
		// Under a limit, compaction exempts the keys that meet their targets, and a finer rate would help no other.
		if !live.IsLimited() {
			observation.ForcedWeight = max(observation.ForcedWeight, table.ForcedWeight())
		}
		for _, entry := range table.UnroundedEntries() {
			if observation.WatchedPackets == nil {
				observation.WatchedPackets, observation.WatchedBytes = map[WatchedKey]float64{}, map[WatchedKey]float64{}
			}
			key := WatchedKey{table.Dimension, entry.Key}
			observation.WatchedPackets[key], observation.WatchedBytes[key] = entry.Packets.Value, entry.Bytes.Value
		}
	}
	return observation
}

// edgeState is all that a planner knows about one edge.
type edgeState struct {
	traffic.Edge
	region  *regionState
	load    forecast.Edge
	lengths lengthHistory
	// exporterRate and byteScale are those of the newest summary that showed them.
	exporterRate, byteScale float64
	// forcedShare is the newest summary's ForcedWeight divided by its packets.
	forcedShare float64
	// usage and the fields up to contentBytes are those of the newest summary.
	usage                      usage
	budget                     summary.Budget
	summaryBytes, contentBytes int
	// bundledEpoch is the newest epoch in which a bundle had the edge, or 0.
	bundledEpoch traffic.Epoch
	// listBytes is from SetListBytes.
	listBytes float64
	// directionCount is the number of directions that share the edge's own budget.
	directionCount float64
	// watchedCounts holds the smoothed counts per epoch of each watched key that the edge carries.
	watchedCounts map[WatchedKey]watchedCount

	// hasHinted is set from a hint until the next solution.
	hasHinted bool
	// planned is from the newest solution, which may differ slightly from sentPlan.
	planned     stratum
	sentPlan    Plan
	encodedPlan []byte
	// needsStartWeight is set from a declared start until its first final plan. startWeight is then
	// the least weight that keeps the fleet budget until the edge's load is known. It is 0 before.
	needsStartWeight bool
	startWeight      float64
	// startWeightEnd is the first epoch in which startWeight cannot apply, or 0 if it never raised the edge's weight.
	startWeightEnd traffic.Epoch
}

// findStatedPeak returns the enrolled peak, in packets per second.
func (e *edgeState) findStatedPeak() float64 {
	return cmp.Or(e.PeakPacketRate, traffic.DefaultPeakPacketRate)
}

// ObserveSummary records a live summary. Backfill must not be passed. A repeated or
// older epoch, or an unknown edge, is ignored.
func (p *Planner) ObserveSummary(observation Observation) {
	edge := p.edges[observation.Edge]
	if edge == nil {
		return
	}
	load := min(float64(observation.PacketCount), maxPacketRate*epochSeconds)
	outcome, isNew := edge.load.ObserveEpoch(observation.Epoch, load)
	if !isNew {
		return
	}
	edge.region.history.Add(outcome)
	p.history.Add(outcome)
	edge.exporterRate = min(max(observation.ExporterRate, 1), maxWeight)
	edge.forcedShare = min(observation.ForcedWeight/max(load, 1), 1)
	used := rates{edge.exporterRate / observation.Probability, observation.Quantum}
	if replaced := observation.Replaced; replaced != nil {
		edge.bundledEpoch = observation.Epoch
		p.observeSize(edge, load, rates{used.weight, replaced.Quantum}, replaced.ByteCount)
	} else if !observation.UsedList {
		p.observeSize(edge, load, used, observation.SummaryBytes)
	}
	hasStartWeight := observation.Epoch < edge.startWeightEnd && used.weight*errorTolerance >= edge.startWeight
	edge.usage = usage{
		Epoch: observation.Epoch, Count: 1, Packets: load, Samples: load / used.weight, Weight: used.weight, Quantum: used.quantum,
		ForcedWeight: observation.ForcedWeight, HasStartWeight: hasStartWeight,
	}
	if observation.UsedList {
		edge.usage.Quantum = 0 // It does not apply to the keys near the floor.
	}
	edge.budget, edge.summaryBytes, edge.contentBytes = observation.Budget, observation.SummaryBytes, observation.ContentBytes
	edge.lengths.observe(&observation)
	edge.observeWatchedCounts(p.watchedKeys, &observation)
	p.recordReport(observation.Epoch.End(), load)
	// The epochs before the fleet's first packet say nothing about its usual load.
	if p.hasSeenTraffic {
		p.memory.AddEdgeLoad(&edge.load, observation.Epoch, load)
	}
}

// observeSize records that the edge's own summary of load packets took byteCount at the rates used. 0 is an unknown size.
func (p *Planner) observeSize(edge *edgeState, load float64, used rates, byteCount int) {
	// The header and the unavoidable keys would dominate a smaller summary. That is no error if they take most of the byte limit.
	isNearLimit := load > 0 && 2*edge.directionCount*float64(byteCount) > float64(p.config.Contract.Budgets.SummaryBytes)
	if byteCount > 0 && (load/max(used.weight, used.quantum) >= minSampleCount || isNearLimit) {
		edge.byteScale = max(float64(byteCount)/used.estimateBytes(load, 1), 0.01)
	}
}

// StoredLoad is the packet count of a stored summary that is not missing.
type StoredLoad struct {
	Edge        traffic.EdgeID
	Epoch       traffic.Epoch
	PacketCount uint64
}

// RestoreEdgeLoads gives the planner the loads of the last forecast.RiseEpochCount epochs, in ascending
// order. They may overlap with what it has observed since its election.
func (p *Planner) RestoreEdgeLoads(now time.Time, loads []StoredLoad) {
	first := slices.IndexFunc(loads, func(load StoredLoad) bool { return load.PacketCount > 0 })
	if first < 0 {
		return
	}
	for _, load := range loads {
		if edge := p.edges[load.Edge]; edge != nil && load.Epoch >= loads[first].Epoch {
			edge.load.RestoreLoad(load.Epoch, min(float64(load.PacketCount), maxPacketRate*epochSeconds))
		}
	}
	recent := forecast.Memory{}
	for _, region := range p.regions {
		for _, edge := range region.edges {
			recent.AddRestoredEdge(&edge.load, now)
		}
	}
	p.memory.Restore(recent)
	p.hasSeenTraffic = true
	p.loads = nil
}

// RestoreShardLoad gives a new planner the packets of edgeCount edges in one of the last
// forecast.MemoryEpochCount epochs. It must precede every epoch that ObserveSummary gets.
func (p *Planner) RestoreShardLoad(epoch traffic.Epoch, packets float64, edgeCount int) {
	p.memory[epoch] = forecast.EpochLoad{Packets: packets, EdgeCount: edgeCount}
	p.loads = nil
}

// RestoreRoster gives a new planner the number of edges that were enrolled in an epoch. It must follow RestoreShardLoad.
func (p *Planner) RestoreRoster(epoch traffic.Epoch, edgeCount int) {
	p.memory.RecordRoster(epoch, edgeCount)
	p.loads = nil
}

// watchedCount is the traffic of a watched key in one epoch.
type watchedCount struct{ packets, bytes float64 }

// observeWatchedCounts smooths the estimates, which rest on few samples.
func (e *edgeState) observeWatchedCounts(keys []WatchedKey, observation *Observation) {
	const newShare, minPackets = 0.3, 0.5
	previous := e.watchedCounts
	e.watchedCounts = nil
	for _, key := range keys {
		count := watchedCount{observation.WatchedPackets[key], observation.WatchedBytes[key]}
		if old, isKnown := previous[key]; isKnown {
			count = watchedCount{old.packets + newShare*(count.packets-old.packets), old.bytes + newShare*(count.bytes-old.bytes)}
		}
		if count.packets >= minPackets {
			if e.watchedCounts == nil {
				e.watchedCounts = map[WatchedKey]watchedCount{}
			}
			e.watchedCounts[key] = count
		}
	}
}

// ObserveHint records that edge received packetRate packets per second just before now.
// A value that is negative or not finite is ignored.
func (p *Planner) ObserveHint(edge traffic.EdgeID, now time.Time, packetRate float64) {
	if state := p.edges[edge]; state != nil && packetRate >= 0 && !math.IsInf(packetRate, 1) {
		if !state.load.HasData() && packetRate == 0 {
			p.solvedAt = time.Time{} // A joining host waits for this plan before it takes traffic.
		}
		state.load.ObserveHint(now, min(packetRate, maxPacketRate)*epochSeconds)
		state.hasHinted = true
		p.recordReport(now, packetRate)
	}
}

func (p *Planner) recordReport(at time.Time, load float64) {
	p.loads = nil
	p.hasSeenTraffic = p.hasSeenTraffic || load > 0
	if p.firstReportAt.IsZero() {
		p.firstReportAt = at
	}
}
