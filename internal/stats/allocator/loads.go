package allocator

import (
	"maps"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/bytebudget"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Until its load is known, a fleet is assumed to have the load that sketchmon is sized for, in
// packets per second: assumedFleetRate, or assumedEdgeRate on each edge if that is more.
const (
	assumedFleetRate = 150e6
	assumedEdgeRate  = 36_000
)

// Loads is a forecast of every edge of a shard for the next epoch, in packets per epoch.
type Loads struct {
	Fleet forecast.Range
	// Regions is sorted by name.
	Regions []RegionLoad
	// IsAssumed is set while the fleet has and usually has no packets on any shard in any direction, and while a
	// new planner waits for the edges' reports. The high and usual loads of the unknown edges are then assumed.
	IsAssumed bool

	at                 time.Time
	isWarmingUp        bool
	hasOtherTraffic    bool
	memory             forecast.Memory
	rosterCount        int
	reportingEdgeCount int
	loadSeconds        float64
	uplink             bytebudget.Usage
}

// RegionLoad is the forecast of a region and its edges.
type RegionLoad struct {
	Name  string
	Load  forecast.Range
	Edges []EdgeLoad
}

// EdgeLoad is the forecast of one edge. Load, ExporterRate and FixedWeight are accessible.
type EdgeLoad struct {
	ID traffic.EdgeID
	edgeGroup
	// watchedCounts is shared with the planner, and read-only.
	watchedCounts map[WatchedKey]watchedCount
	usage         usage
}

// sumLevels returns the sum of the edges' newest loads.
func (p *Planner) sumLevels(now time.Time) (sum forecast.Range) {
	for _, region := range p.regions {
		for _, edge := range region.edges {
			sum = sum.Add(edge.load.Level(now))
		}
	}
	return sum
}

// hasOtherTraffic reports whether another shard or the other direction has or usually has packets.
func (p *Planner) hasOtherTraffic() bool {
	other := p.opposite
	return p.exchange.hasTraffic() || other != nil && (other.exchange.hasTraffic() || other.statistics != nil && other.statistics.hasTraffic())
}

// isFleetCold reports whether no shard remembers a whole epoch of traffic in any direction.
func (p *Planner) isFleetCold() bool {
	isCold := func(p *Planner) bool {
		for _, shard := range p.exchange.shards {
			if shard.Memory.HasWholeEpoch() {
				return false
			}
		}
		return !p.memory.HasWholeEpoch() && (p.exchange.limits == nil || p.exchange.limits.IsCold)
	}
	return isCold(p) && (p.opposite == nil || isCold(p.opposite))
}

// computeAssumedRate returns the packets per second of an edge while the fleet's load is unknown.
func (p *Planner) computeAssumedRate() float64 {
	return max(assumedFleetRate/float64(len(p.edges)), assumedEdgeRate)
}

// ForecastLoads returns the loads for which a plan made at now would be. The caller owns the result.
func (p *Planner) ForecastLoads(now time.Time) *Loads { return p.forecastLoads(now, p.hasByteTarget) }

// forecastLoads is ForecastLoads. Without needsLengths, it saves the solver and the other shards the packet lengths.
func (p *Planner) forecastLoads(now time.Time, needsLengths bool) *Loads {
	isWarm := p.isWarm(now)
	shardLevel := p.sumLevels(now)
	// In an idle fleet nothing shows where traffic will arrive.
	hasOtherTraffic := p.hasOtherTraffic()
	isIdle := shardLevel.Expected+shardLevel.Usual == 0 && !hasOtherTraffic
	p.memory.Expire(now)
	p.memory.RecordRoster(traffic.EpochAt(now), p.rosterCount)
	loads := &Loads{IsAssumed: !isWarm || isIdle, isWarmingUp: !isWarm, hasOtherTraffic: hasOtherTraffic, at: now, memory: maps.Clone(p.memory), rosterCount: p.rosterCount}
	assumedRate := p.computeAssumedRate()
	for _, state := range p.regions {
		region := RegionLoad{Name: state.name, Edges: make([]EdgeLoad, len(state.edges))}
		for i, edge := range state.edges {
			statedPeak := edge.findStatedPeak()
			level := edge.load.Level(now)
			if isIdle || !isWarm && !edge.load.HasData() {
				level.High = min(assumedRate, statedPeak) * epochSeconds
				level.Usual = level.High
			}
			region.Load = region.Load.Add(level)
			region.Edges[i] = EdgeLoad{edge.ID, edgeGroup{
				Count:          1,
				Load:           edge.load.History.Widen(level, now),
				ByteScale:      edge.byteScale,
				ListBytes:      edge.listBytes,
				ForcedShare:    edge.forcedShare,
				DirectionCount: edge.directionCount,
				PeakPacketRate: edge.directionCount * max(statedPeak, edge.load.Peak.Load()/epochSeconds),
				ExporterRate:   edge.exporterRate,
				IsStarting:     edge.load.IsStarting(),
			}, edge.watchedCounts, edge.usage}
			if needsLengths {
				region.Edges[i].Lengths = edge.lengths.describe(level.Expected)
			}
			isReporting := edge.load.HasData() && edge.load.Age(now) < 3*traffic.EpochDuration
			// A host that has stopped before its first summary must not keep its part of the budget.
			if edge.load.IsStarting() && isReporting {
				region.Edges[i].StartWeight = edge.startWeight
			}
			loads.uplink = loads.uplink.Add(edge.describeUplink(now))
			loads.loadSeconds += level.Expected * edge.load.Age(now).Seconds()
			if isReporting {
				loads.reportingEdgeCount++
			}
		}
		loads.Fleet = loads.Fleet.Add(region.Load)
		region.Load = state.history.Widen(region.Load, now)
		loads.Regions = append(loads.Regions, region)
	}
	loads.Fleet = p.history.Widen(loads.Fleet, now)
	return loads
}
