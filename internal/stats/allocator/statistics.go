package allocator

import (
	"math"
	"time"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/bytebudget"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
)

// loadStatistics is the solver's input for one shard. Its size depends on the number of
// regions and the spread of their loads, not on the number of edges.
type loadStatistics struct {
	Load    forecast.Range
	Regions []regionStatistics
	Memory  forecast.Memory
	Uplink  bytebudget.Usage
	// RosterCount also counts the edges that have only the other direction.
	RosterCount int
	// ReportingEdgeCount and LoadSeconds, the sum of load times data age, are for explanations.
	ReportingEdgeCount int
	LoadSeconds        float64
	// IsAssumed is Loads.IsAssumed. While IsWarmingUp is set too, edges keep their earlier plans, so no accuracy is reported.
	IsAssumed, IsWarmingUp bool
	// At is when the loads were forecast.
	At time.Time
}

func (s *loadStatistics) countEdges() (count float64) {
	for index := range s.Regions {
		count += s.Regions[index].EdgeCount
	}
	return count
}

// hasTraffic reports whether the shard has or usually has packets.
func (s *loadStatistics) hasTraffic() bool {
	return s.Load.Expected > 0 || s.Load.Usual > 0 && !s.IsAssumed
}

type regionStatistics struct {
	Name      string
	EdgeCount float64
	Load      forecast.Range
	Groups    []edgeGroup
	Watches   map[WatchedKey][]watchGroup
	Usage     []usage
}

// edgeGroup describes Count edges of one region that are alike. A single edge is a group too.
type edgeGroup struct {
	Count float64
	// Load, ByteScale, ForcedShare and ListBytes are means over the edges, and the other fields are maxima.
	Load      forecast.Range
	ByteScale float64
	// Lengths has the mean counts of the edges. It is read-only.
	Lengths *packetLengths
	// ForcedShare, times the load, is the expected Observation.ForcedWeight.
	ForcedShare float64
	// DirectionCount is the number of directions that share the edge's byte limit.
	DirectionCount float64
	// ListBytes is the encoded length of the key list, or 0 for an edge that rounds without one.
	ListBytes float64
	// PeakPacketRate is the larger of the stated and the observed peak, in packets per second.
	PeakPacketRate float64
	ExporterRate   float64
	// IsStarting is set for edges whose traffic has yet to begin.
	IsStarting bool
	// StartWeight is edgeState.startWeight while IsStarting is set and the edge reports.
	StartWeight float64
	// FixedWeight, if not 0, replaces the weight that the solver would choose. Only Evaluate's callers set it.
	FixedWeight float64
}

// watchGroup holds the edges of one edgeGroup on which a watched key has a similar share. Load, Packets and Bytes are sums.
type watchGroup struct {
	GroupIndex                  int
	Count, Load, Packets, Bytes float64
}

// summarize groups the edges of each region, for the given watched keys.
func (l *Loads) summarize(keys []WatchedKey) *loadStatistics {
	statistics := &loadStatistics{
		Load:               l.Fleet,
		Regions:            make([]regionStatistics, len(l.Regions)),
		Memory:             l.memory,
		Uplink:             l.uplink,
		RosterCount:        l.rosterCount,
		ReportingEdgeCount: l.reportingEdgeCount,
		LoadSeconds:        l.loadSeconds,
		IsAssumed:          l.IsAssumed,
		IsWarmingUp:        l.isWarmingUp,
		At:                 l.at,
	}
	parallel.Run(len(l.Regions), func(i int) { statistics.Regions[i] = l.Regions[i].summarize(keys) })
	return statistics
}

// findBucket returns a logarithm of a positive value, with 2^precision steps for each doubling.
func findBucket(value float64, precision int) uint16 {
	const mantissaBits = 52
	return uint16(math.Float64bits(value) >> (mantissaBits - precision))
}

type similarityKey struct {
	isStarting bool
	buckets    [11]uint16
}

// findKey returns a value that is equal for edges that the solver may treat as one.
func (g *edgeGroup) findKey() similarityKey {
	low := g.Load.Low + minSampleCount
	return similarityKey{g.IsStarting, [...]uint16{
		findBucket(low, 1),
		findBucket((g.Load.Expected+minSampleCount)/low, 0),
		findBucket(low/(g.Load.Lowest+minSampleCount), 0),
		uint16(forecast.FindSize(g.Load.Usual)),
		findBucket(g.PeakPacketRate, 1),
		findBucket(g.ExporterRate, 1),
		findBucket(g.FixedWeight, 3),
		findBucket(g.ListBytes, 0),
		findBucket(g.ForcedShare, 0),
		findBucket(g.StartWeight, 1),
		g.Lengths.findBucket(),
	}}
}

func (r *RegionLoad) summarize(keys []WatchedKey) regionStatistics {
	statistics := regionStatistics{Name: r.Name, EdgeCount: float64(len(r.Edges)), Load: r.Load, Usage: groupUsage(r.Edges), Watches: map[WatchedKey][]watchGroup{}}
	indexesByKey := map[similarityKey]int{}
	groupIndexes := make([]int, len(r.Edges))
	for i := range r.Edges {
		edge := &r.Edges[i].edgeGroup
		key := edge.findKey()
		index, isFound := indexesByKey[key]
		if !isFound {
			index = len(statistics.Groups)
			indexesByKey[key] = index
			statistics.Groups = append(statistics.Groups, edgeGroup{IsStarting: edge.IsStarting})
		}
		sum := &statistics.Groups[index]
		sum.Count++
		sum.Load = sum.Load.Add(edge.Load)
		sum.ByteScale += edge.ByteScale
		sum.Lengths = addLengths(sum.Lengths, edge.Lengths, 1)
		sum.ForcedShare += edge.ForcedShare
		sum.DirectionCount = max(sum.DirectionCount, edge.DirectionCount)
		sum.ListBytes += edge.ListBytes
		sum.PeakPacketRate = max(sum.PeakPacketRate, edge.PeakPacketRate)
		sum.ExporterRate = max(sum.ExporterRate, edge.ExporterRate)
		sum.StartWeight = max(sum.StartWeight, edge.StartWeight)
		sum.FixedWeight = max(sum.FixedWeight, edge.FixedWeight)
		groupIndexes[i] = index
	}
	for i := range statistics.Groups {
		sum := &statistics.Groups[i]
		sum.Load = sum.Load.Scale(1 / sum.Count)
		sum.ByteScale /= sum.Count
		sum.Lengths = addLengths(nil, sum.Lengths, 1/sum.Count)
		sum.ForcedShare /= sum.Count
		sum.ListBytes /= sum.Count
	}
	for _, key := range keys {
		if groups := groupByWatch(r.Edges, groupIndexes, key); groups != nil {
			statistics.Watches[key] = groups
		}
	}
	return statistics
}

// groupByWatch groups the edges that carry key, given the index of each edge's edgeGroup.
func groupByWatch(edges []EdgeLoad, groupIndexes []int, key WatchedKey) (groups []watchGroup) {
	indexes := make(map[int]int, len(edges)/2)
	for i := range edges {
		packets := edges[i].watchedCounts[key].packets
		load := edges[i].Load.High + 1
		if packets == 0 {
			continue
		}
		groupKey := groupIndexes[i]<<16 | int(findBucket(packets/load, 0))
		index, isFound := indexes[groupKey]
		if !isFound {
			index = len(groups)
			indexes[groupKey] = index
			groups = append(groups, watchGroup{GroupIndex: groupIndexes[i]})
		}
		sum := &groups[index]
		sum.Count++
		sum.Load += load
		sum.Packets += packets
		sum.Bytes += edges[i].watchedCounts[key].bytes
	}
	return groups
}
