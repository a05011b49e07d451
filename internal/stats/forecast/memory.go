package forecast

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// MemoryEpochCount is the hour for which a fleet's load and an edge's peak are remembered.
	MemoryEpochCount = traffic.Epoch(time.Hour / traffic.EpochDuration)
	// RiseEpochCount is the ten minutes for which a rise, and each edge's loads, are remembered.
	RiseEpochCount = traffic.Epoch(10 * time.Minute / traffic.EpochDuration)

	// MinBaselineShare is the share of the median load below which a load is an outage, and does not count as the lowest.
	MinBaselineShare = 0.44

	// SizeCount is the number of values of FindSize.
	SizeCount = 12
)

// FindSize ranks an edge by its usual load. Size 0 ends at 4,096 packets, and each further one spans a factor of 4.
func FindSize(usualLoad float64) int {
	return min(max(math.Ilogb(usualLoad+1)/2-5, 0), SizeCount-1)
}

// Rises holds, by the edges' size, the packets by which edges exceeded their earlier loads in one epoch.
type Rises [SizeCount]float64

// Peak is the highest load of at least the last hour, and at most the last two. The zero value is empty.
type Peak struct {
	// loads holds the peaks of two consecutive hours, the newer one, hour, last.
	hour  traffic.Epoch
	loads [2]float64
}

// Observe records a load that was measured in epoch.
func (p *Peak) Observe(epoch traffic.Epoch, load float64) {
	if hour := epoch / MemoryEpochCount; hour == p.hour+1 {
		*p = Peak{hour, [2]float64{p.loads[1], 0}}
	} else if hour > p.hour || hour < p.hour-1 { // The latter follows a clock that was far ahead.
		*p = Peak{hour: hour}
	}
	p.loads[1] = max(p.loads[1], load)
}

// ObservePast records, during the epoch current, a load of an earlier epoch. The load expires when it would have after Observe.
func (p *Peak) ObservePast(current, epoch traffic.Epoch, load float64) {
	p.Observe(current, 0)
	if index := 1 - max(p.hour-epoch/MemoryEpochCount, 0); index >= 0 {
		p.loads[index] = max(p.loads[index], load)
	}
}

// Load returns the peak as of the newest observation.
func (p *Peak) Load() float64 { return max(p.loads[0], p.loads[1]) }

// PeakLoad is the highest load of the hour that begins with Epoch.
type PeakLoad struct {
	Epoch traffic.Epoch `json:"epoch"`
	Load  float64       `json:"load"`
}

// ListAbove returns the remembered loads that exceed threshold, the older one first.
func (p *Peak) ListAbove(threshold float64) (loads []PeakLoad) {
	for index, load := range p.loads {
		if load > threshold {
			loads = append(loads, PeakLoad{(p.hour + traffic.Epoch(index) - 1) * MemoryEpochCount, load})
		}
	}
	return loads
}

// Restore gives an empty Peak a result of ListAbove.
func (p *Peak) Restore(loads []PeakLoad) {
	for _, load := range loads {
		p.Observe(load.Epoch, load.Load)
	}
}

// Minimum is the lowest load above 0 of at least the last hour, and at most the last two. The zero value is empty.
type Minimum struct{ inverse Peak }

// Observe records a load that was measured in epoch. A load of 0 only lets old ones expire.
func (m *Minimum) Observe(epoch traffic.Epoch, load float64) {
	m.inverse.Observe(epoch, 1/cmp.Or(load, math.Inf(1)))
}

// Load returns the minimum as of the newest observation, or infinity if it is empty.
func (m *Minimum) Load() float64 { return 1 / m.inverse.Load() }

// loadWindow holds one edge's loads of the RiseEpochCount epochs up to newest.
type loadWindow struct {
	// loads is indexed by the epoch modulo its length. It holds the load plus 1, and 0 where there is no summary.
	loads   [RiseEpochCount]float32
	newest  traffic.Epoch
	median  float64
	hasData bool
}

func (w *loadWindow) findSlot(epoch traffic.Epoch) *float32 {
	return &w.loads[uint64(epoch)%uint64(RiseEpochCount)]
}

// getLoad returns -1 for an epoch that the window lacks.
func (w *loadWindow) getLoad(epoch traffic.Epoch) float64 {
	if epoch > w.newest || epoch <= w.newest-RiseEpochCount {
		return -1
	}
	return float64(*w.findSlot(epoch)) - 1
}

// add returns false, and does nothing, if the window has epoch already or has moved past it.
func (w *loadWindow) add(epoch traffic.Epoch, load float64) bool {
	if epoch <= w.newest-RiseEpochCount || w.getLoad(epoch) >= 0 {
		return false
	}
	for skipped := max(w.newest+1, epoch-RiseEpochCount); skipped < epoch; skipped++ {
		*w.findSlot(skipped) = 0
	}
	w.newest = max(w.newest, epoch)
	*w.findSlot(epoch) = float32(load + 1)
	return true
}

// updateMedian requires a window that is not empty.
func (w *loadWindow) updateMedian() {
	sorted := w.loads
	present := slices.DeleteFunc(sorted[:], func(load float32) bool { return load == 0 })
	w.median = float64(findMedian(present)) - 1
	w.hasData = true
}

// EpochLoad is the load of a shard or the fleet in one epoch, summed over EdgeCount edges.
type EpochLoad struct {
	Packets   float64
	EdgeCount int
	// RosterCount is the number of edges that were enrolled in the epoch. It is below EdgeCount if that is unknown.
	RosterCount int
	Rises       Rises
}

// Memory holds the last hour of a shard or the fleet, from which the budgets' envelope follows.
type Memory map[traffic.Epoch]EpochLoad

// HasWholeEpoch reports whether two consecutive epochs have packets. The traffic may have begun within the first.
func (m Memory) HasWholeEpoch() bool {
	for epoch := range m {
		if m[epoch].Packets > 0 && m[epoch-1].Packets > 0 {
			return true
		}
	}
	return false
}

// AddEdgeLoad records the packets of edge in epoch, in m and in edge. A repeat is ignored.
func (m Memory) AddEdgeLoad(edge *Edge, epoch traffic.Epoch, packets float64) {
	if edge.RestoreLoad(epoch, packets) {
		m.addEpoch(&edge.window, epoch)
		edge.window.updateMedian()
	}
}

// RestoreLoad records the packets of an epoch in the edge alone, and reports whether they are new to it.
// After the last call, the caller passes the edge to Memory.AddRestoredEdge.
func (e *Edge) RestoreLoad(epoch traffic.Epoch, packets float64) bool {
	e.Peak.Observe(epoch, packets)
	countedLoad := 0.0
	// The traffic may have begun within an epoch that follows an outage or a gap.
	if min(packets, e.window.getLoad(epoch-1)) > MinBaselineShare*e.window.median {
		countedLoad = packets
	}
	e.minimum.Observe(epoch, countedLoad)
	return e.window.add(epoch, packets)
}

// AddRestoredEdge records in m all that edge has of the ten minutes before now.
func (m Memory) AddRestoredEdge(edge *Edge, now time.Time) {
	if edge.window.newest == 0 {
		return
	}
	edge.window.updateMedian()
	for epoch := traffic.EpochAt(now) - RiseEpochCount; epoch <= edge.window.newest; epoch++ {
		if edge.window.getLoad(epoch) >= 0 {
			m.addEpoch(&edge.window, epoch)
		}
	}
}

// addEpoch adds one edge's load in epoch, which window must have.
func (m Memory) addEpoch(window *loadWindow, epoch traffic.Epoch) {
	sum := m[epoch]
	packets := window.getLoad(epoch)
	sum.Packets += packets
	sum.EdgeCount++
	if window.hasData {
		// A rise can span two epochs. A return to the usual load is none.
		before := max(min(window.getLoad(epoch-1), window.getLoad(epoch-2)), window.median)
		sum.Rises[FindSize(window.median)] += max(packets-before, 0)
	}
	m[epoch] = sum
}

// RecordRoster states that at least edgeCount edges were enrolled in epoch.
func (m Memory) RecordRoster(epoch traffic.Epoch, edgeCount int) {
	load := m[epoch]
	load.RosterCount = max(load.RosterCount, edgeCount)
	m[epoch] = load
}

// Restore gives m the epochs of recent, which lacks the edges that have left since. m keeps its sum of more edges.
func (m Memory) Restore(recent Memory) {
	for epoch, load := range recent {
		known := m[epoch]
		if known.Rises = load.Rises; load.EdgeCount >= known.EdgeCount {
			known.Packets, known.EdgeCount = load.Packets, load.EdgeCount
		}
		m[epoch] = known
	}
}

// MergeMemories returns the sum of the memories of shards. rosterCounts has the
// present size of each one's roster, which stands in where its memory lacks that. usualLoads stands in for the
// packets of the epochs that a shard has lost, as in a recovery. Those after its newest report are only late.
func MergeMemories(memories []Memory, rosterCounts []int, usualLoads []float64) Memory {
	merged, newestReports := Memory{}, make([]traffic.Epoch, len(memories))
	for index, memory := range memories {
		for epoch := range memory {
			if merged[epoch] = (EpochLoad{}); memory[epoch].EdgeCount > 0 {
				newestReports[index] = max(newestReports[index], epoch)
			}
		}
	}
	for epoch, sum := range merged {
		for index, memory := range memories {
			added, exists := memory[epoch]
			if !exists || added.RosterCount < added.EdgeCount {
				added.RosterCount = max(rosterCounts[index], added.EdgeCount)
			}
			if newest := newestReports[index]; added.EdgeCount == 0 && added.RosterCount > 0 && (newest == 0 || epoch < newest) {
				added.Packets = usualLoads[index]
			}
			sum.Packets += added.Packets
			sum.EdgeCount += added.EdgeCount
			sum.RosterCount += added.RosterCount
			for size, rise := range added.Rises {
				sum.Rises[size] += rise
			}
		}
		merged[epoch] = sum
	}
	return merged
}

// Expire deletes the epochs that ended more than an hour before now.
func (m Memory) Expire(now time.Time) {
	oldest := traffic.EpochAt(now) - MemoryEpochCount
	maps.DeleteFunc(m, func(epoch traffic.Epoch, _ EpochLoad) bool { return epoch < oldest })
}

// Levels summarizes the loads of a Memory. All are 0 if it has none.
type Levels struct {
	// Baseline is the lowest load outside outages, and at most Median.
	Baseline, Median, Peak float64
}

// Summarize returns the levels of the epochs' loads. Only the peak counts epochs without packets, and those that many
// of their edges have not reported. The epochs next to an outage count as part of it.
func (m Memory) Summarize() (levels Levels) {
	// minMissingCount stands for the edges that never report.
	maxEdgeCount, minMissingCount := 0, math.MaxInt
	for _, load := range m {
		if load.EdgeCount > 0 && load.RosterCount >= load.EdgeCount {
			minMissingCount = min(minMissingCount, load.RosterCount-load.EdgeCount)
		}
		maxEdgeCount = max(maxEdgeCount, load.EdgeCount)
		levels.Peak = max(levels.Peak, load.Packets)
	}
	var loads []float64
	for _, epoch := range slices.Sorted(maps.Keys(m)) {
		load, expectedCount := m[epoch], maxEdgeCount
		if load.RosterCount >= load.EdgeCount {
			expectedCount = min(load.RosterCount-minMissingCount, maxEdgeCount)
		}
		if load.EdgeCount > 0 && isRepresentative(load.EdgeCount, expectedCount) {
			loads = append(loads, load.Packets)
		}
	}
	active := slices.DeleteFunc(slices.Clone(loads), func(load float64) bool { return load == 0 })
	if len(active) == 0 {
		return levels
	}
	// In a young memory, an outage or a surge would soon become the median. So the first load stands
	// in for what is missing of ten minutes. The traffic may have begun within the first epoch.
	firstLoad := slices.Max(active[:min(len(active), 2)])
	levels.Median = findMedian(append(active, slices.Repeat([]float64{firstLoad}, max(int(RiseEpochCount)-len(active), 0))...))
	levels.Baseline = levels.Median
	for index := 1; index < len(loads); index++ {
		if slices.Min(loads[index-1:min(index+2, len(loads))]) >= MinBaselineShare*levels.Median {
			levels.Baseline = min(levels.Baseline, loads[index])
		}
	}
	// In a fleet whose load varies, a low first epoch is more likely to be a whole one.
	if IsEpochBelow(levels.Baseline, levels.Peak) && active[0] >= MinBaselineShare*levels.Median {
		levels.Baseline = min(levels.Baseline, active[0])
	}
	return levels
}

// findMedian sorts values, which must not be empty, and returns the upper of the middle ones.
func findMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[len(values)/2]
}

// ListRises returns the rises of each epoch of the ten minutes before now.
func (m Memory) ListRises(now time.Time) []Rises {
	var rises []Rises
	current := traffic.EpochAt(now)
	for epoch := current - RiseEpochCount; epoch < current; epoch++ {
		if load, exists := m[epoch]; exists {
			rises = append(rises, load.Rises)
		}
	}
	return rises
}
