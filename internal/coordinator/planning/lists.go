package planning

import (
	"context"
	"errors"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/listplanner"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// listState is what PlanLists keeps for one direction during one term.
type listState struct {
	listplanner.Planner
	// owner is the allocator of that term.
	owner *allocator.Duplex
	// plannedEpoch is the newest epoch that has had updates, or 0.
	plannedEpoch traffic.Epoch
	// repeats has the results of RepeatUpdates that have yet to be sent in plannedEpoch.
	repeats map[traffic.EdgeID][][]byte
}

// PlanLists chooses the key lists of each epoch from the one before it, and passes the updates
// to sendUpdate, until ctx ends. It starts at the reporting deadline, or after a later merge, so it delays no answer.
func (p *Service) PlanLists(ctx context.Context, sendUpdate func(traffic.EdgeID, traffic.Direction, []byte)) {
	var states [traffic.DirectionCount]listState
	p.tasks.RepeatAsLeader(ctx, "plan the key lists", allocator.PlanInterval, traffic.EpochDuration, func(ctx context.Context) error {
		now := p.clock.ReadClock()
		epoch := traffic.EpochAt(now)
		if now.Sub(epoch.Start()) < epochs.ReportingDeadline || p.epochs.IsMerging(now) {
			return nil
		}
		for _, direction := range traffic.BothDirections.List() {
			updates, err := p.planDirectionLists(ctx, &states[direction], direction, epoch)
			if errors.Is(err, errortype.ErrNotLeader) {
				states = [traffic.DirectionCount]listState{}
				return nil
			} else if err != nil {
				return err
			}
			for _, update := range updates {
				p.listBytes.Add(float64(len(update.Encoded)))
				sendUpdate(update.Edge, direction, update.Encoded)
			}
		}
		return nil
	})
}

func (p *Service) takeOpenedEdges(direction traffic.Direction) []uint32 {
	p.inboxMutex.Lock()
	defer p.inboxMutex.Unlock()
	defer p.openedEdges[direction].Clear()
	return p.openedEdges[direction].ToArray()
}

// repeatUpdates returns the lists of the edges that have opened a stream. A message has room for one update, so each edge gets one in each call.
func (p *Service) repeatUpdates(state *listState, direction traffic.Direction) (updates []listplanner.Update) {
	current := p.store.State().Catalog
	for _, id := range p.takeOpenedEdges(direction) {
		if edge := current.Edge(traffic.EdgeID(id)); edge != nil {
			state.repeats[edge.ID] = state.RepeatUpdates(edge.Region, edge.ID, state.plannedEpoch)
		}
	}
	for id, pending := range state.repeats {
		if len(pending) == 0 {
			delete(state.repeats, id)
			continue
		}
		updates, state.repeats[id] = append(updates, listplanner.Update{Edge: id, Encoded: pending[0]}), pending[1:]
	}
	return updates
}

// planDirectionLists returns the updates for epoch, and in later calls those of repeatUpdates. It does not hold
// plannerMutex while it merges, so plans do not wait for it.
func (p *Service) planDirectionLists(ctx context.Context, state *listState, direction traffic.Direction, epoch traffic.Epoch) ([]listplanner.Update, error) {
	if state.plannedEpoch == epoch {
		return p.repeatUpdates(state, direction), nil
	}
	var limits *allocator.ListLimits
	err := p.usePlanner(func(planner *allocator.Duplex, _ time.Time) error {
		if limits = planner.Select(direction).ComputeListLimits(); state.owner != planner {
			*state = listState{owner: planner}
		}
		if limits == nil {
			planner.Select(direction).SetListBytes(nil)
		}
		return nil
	})
	if err != nil || limits == nil {
		return nil, err
	}
	isFirst := state.plannedEpoch == 0
	state.plannedEpoch, state.repeats = epoch, map[traffic.EdgeID][][]byte{}
	if isFirst {
		p.takeOpenedEdges(direction) // Every edge opens a stream to a new leader.
	}
	stored := p.store.State()
	if epoch-1 < stored.Cutoff {
		return nil, nil
	}
	// An election can leave the last epoch without the summaries that include a list.
	if isFirst && epoch-2 >= stored.Cutoff {
		earlier, err := p.epochs.LoadAggregate(ctx, stored, epoch-2)
		if err != nil {
			return nil, err
		}
		state.AdoptLists(earlier.SelectDirection(direction))
	}
	merged, err := p.epochs.LoadAggregate(ctx, stored, epoch-1)
	if err != nil {
		return nil, err
	}
	result, err := state.Plan(merged.SelectDirection(direction), limits, epoch)
	if err != nil {
		return nil, err
	}
	return result.Updates, p.usePlanner(func(planner *allocator.Duplex, _ time.Time) error {
		planner.Select(direction).SetListBytes(result.ListBytes)
		return nil
	})
}
