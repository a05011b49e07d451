package allocator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// checkpoint is the state of a Planner that its successor cannot derive from the shard's summaries. With it, a
// leader that is elected in a partition between shards continues as the previous one would have.
type checkpoint struct {
	// Shards and Grants are set on the first shard, and Limits and PartitionBudgets on any other.
	Shards           map[string]*loadStatistics
	Grants           map[string][2]grant
	Limits           *fleetLimits
	PartitionBudgets [caseCount]float64
	// Peaks has the edges that have exceeded their stated peak packet rates, by ascending ID.
	Peaks []edgePeak
}

type edgePeak struct {
	Edge  traffic.EdgeID
	Loads []forecast.PeakLoad
}

// ExportCheckpoint returns the state for RestoreCheckpoint of the shard's next leader, or nil if there is none.
func (p *Planner) ExportCheckpoint() []byte {
	e := &p.exchange
	saved := checkpoint{Limits: e.limits, PartitionBudgets: e.partitionBudgets}
	if len(e.shards) > 0 {
		saved.Shards, saved.Grants = map[string]*loadStatistics{}, e.grants
		for name, shard := range e.shards {
			saved.Shards[name] = shard.loadStatistics
		}
	}
	for id, edge := range p.edges {
		if loads := edge.load.Peak.ListAbove(edge.findStatedPeak() * epochSeconds); loads != nil {
			saved.Peaks = append(saved.Peaks, edgePeak{id, loads})
		}
	}
	if saved.Shards == nil && saved.Limits == nil && saved.Peaks == nil {
		return nil
	}
	slices.SortFunc(saved.Peaks, func(a, b edgePeak) int { return cmp.Compare(a.Edge, b.Edge) })
	return encodeExchange(saved)
}

// RestoreCheckpoint gives a result of ExportCheckpoint to a planner that has yet to observe or import anything.
// The other shards count as partitioned until their next message. An empty checkpoint is ignored.
func (p *Planner) RestoreCheckpoint(encoded []byte) error {
	saved, err := decodeCheckpoint(encoded)
	if err == nil {
		p.applyCheckpoint(saved)
	}
	return err
}

func decodeCheckpoint(encoded []byte) (saved checkpoint, err error) {
	if len(encoded) > 0 {
		if err = decodeExchange(encoded, &saved); err != nil {
			err = fmt.Errorf("decode the planner's checkpoint: %w", err)
		}
	}
	return saved, err
}

func (p *Planner) applyCheckpoint(saved checkpoint) {
	e := &p.exchange
	e.limits = saved.Limits
	e.caseBudgets, e.partitionBudgets = saved.PartitionBudgets, saved.PartitionBudgets
	for name, statistics := range saved.Shards {
		if p.config.OtherEdgeCounts[name] > 0 {
			e.shards[name] = importedStatistics{loadStatistics: statistics, isRestored: true}
			e.grants[name] = saved.Grants[name]
		}
	}
	e.keepRole(p.config.NeedsLimits)
	for _, peak := range saved.Peaks {
		if edge := p.edges[peak.Edge]; edge != nil {
			edge.load.Peak.Restore(peak.Loads)
		}
	}
	p.loads = nil
}

// ObservePeak records the peak of an edge's backfilled summaries, since the edge keeps its budget at that load. It changes no forecast.
func (d *Duplex) ObservePeak(edge traffic.EdgeID, direction traffic.Direction, now time.Time, peak forecast.Peak) {
	loads := peak.ListAbove(0)
	if loads == nil {
		return
	}
	d.observe(edge, d.directions[edge].With(direction), func() {
		p := d.planners[direction]
		state := p.edges[edge]
		if state == nil {
			return
		}
		for _, load := range loads {
			if load.Load > max(state.load.Peak.Load(), state.findStatedPeak()*epochSeconds) {
				p.loads = nil
			}
			state.load.Peak.ObservePast(traffic.EpochAt(now), load.Epoch, min(load.Load, maxPacketRate*epochSeconds))
		}
	})
}

// ExportCheckpoint is as in Planner.
func (d *Duplex) ExportCheckpoint() []byte {
	if encoded := d.exportDirections((*Planner).ExportCheckpoint); string(encoded) != "{}" {
		return encoded
	}
	return nil
}

// RestoreCheckpoint is as in Planner.
func (d *Duplex) RestoreCheckpoint(encoded []byte) error {
	return d.importDirections(encoded, func(p *Planner, part []byte) error {
		saved, err := decodeCheckpoint(part)
		if err != nil {
			return err
		}
		d.planned = d.planned.With(p.direction)
		for _, peak := range saved.Peaks {
			d.observe(peak.Edge, d.directions[peak.Edge].With(p.direction), func() {})
		}
		d.Select(p.direction).applyCheckpoint(saved)
		return nil
	})
}
