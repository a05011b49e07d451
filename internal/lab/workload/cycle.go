package workload

import (
	"fmt"
	"sync"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Cycle selects the epochs that a replayed workload repeats.
type Cycle struct{ FirstEpoch, EpochCount int }

// FindIndex returns the index in the cycle of a replayed workload's epoch, which may be negative.
func (c Cycle) FindIndex(epoch int) int { return (epoch%c.EpochCount + c.EpochCount) % c.EpochCount }

// Repeat returns the workload whose epoch e is epoch cycle.FirstEpoch + cycle.FindIndex(e) of w.
func (w *Workload) Repeat(cycle Cycle) (*Workload, error) {
	if cycle.FirstEpoch < 0 || cycle.EpochCount < 1 {
		return nil, fmt.Errorf("a replay of %d epochs from epoch %d is invalid: expected at least 1 epoch, from epoch 0 or later", cycle.EpochCount, cycle.FirstEpoch)
	}
	repeated := &Workload{
		Edges: w.Edges, Customers: w.Customers, EpochCount: w.EpochCount, MaxPacketBytes: w.MaxPacketBytes, Watches: w.Watches,
		seed: w.seed, source: repeatedSource{w.source, cycle},
	}
	for index := range cycle.EpochCount {
		repeated.cycleTotals = append(repeated.cycleTotals, sync.OnceValue(func() []Count { return w.ListTotals(cycle.FirstEpoch + index) }))
	}
	var err error
	if w.Egress != nil {
		repeated.Egress, err = w.Egress.Repeat(cycle)
	}
	return repeated, err
}

type repeatedSource struct {
	original source
	cycle    Cycle
}

func (r repeatedSource) buildEdgeEpoch(edgeIndex, epoch int) (stepCounts, flowIndex) {
	return r.original.buildEdgeEpoch(edgeIndex, r.cycle.FirstEpoch+r.cycle.FindIndex(epoch))
}

func (r repeatedSource) visitFlows(edgeIndexes []int, epoch, partition, partitionCount int, visit func(*traffic.Sample, Count)) {
	r.original.visitFlows(edgeIndexes, r.cycle.FirstEpoch+r.cycle.FindIndex(epoch), partition, partitionCount, visit)
}

// ListTotals returns each edge's true count in epoch. The caller owns the result.
func (w *Workload) ListTotals(epoch int) []Count {
	totals := make([]Count, len(w.Edges))
	if w.cycleTotals != nil {
		copy(totals, w.cycleTotals[Cycle{EpochCount: len(w.cycleTotals)}.FindIndex(epoch)]())
		return totals
	}
	parallel.Run(len(totals), func(index int) {
		packets := w.Packets(index, epoch)
		totals[index] = Count{packets.Count(), packets.ByteCount()}
	})
	return totals
}

// ComputeCycleTotals does the work of every later call of ListTotals on a result of Repeat. It does nothing on another workload.
func (w *Workload) ComputeCycleTotals() {
	for _, direction := range w.ListDirections() {
		for _, listTotals := range direction.cycleTotals {
			listTotals()
		}
	}
}
