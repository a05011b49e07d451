package rowservice

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/rowstore"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

const (
	// planPhase is when the leader plans the epoch that has just ended. It has all live summaries by then, and
	// the plan reaches each edge with the acknowledgement of its next one, before the edge draws that epoch's rows.
	planPhase = 4 * time.Second
	// maxDirectionBytes is the disk that the rows of one direction take if the budget allows more.
	maxDirectionBytes = 40e9
)

// planning is the state of one term of leadership.
type planning struct {
	planners [traffic.DirectionCount]*samplerow.Planner
	// summaryBytes is the moving mean of an epoch's summaries, or 0.
	summaryBytes float64
	lastEpoch    traffic.Epoch
}

// epochPlans has the plans of one epoch for reportedEdges, whose summaries they rest on, and for any other edge. It is immutable.
type epochPlans struct {
	reportedEdges        *roaring.Bitmap
	reported, unreported *rowpb.Plans
}

func (s *Service) runPlanner(ctx context.Context) {
	state := &planning{}
	for wasFailing := false; ctx.Err() == nil; {
		watch := s.tasks.NewWatch().IgnoreStore()
		epoch := traffic.EpochAt(s.clock.ReadClock().Add(-planPhase)) - 1
		var err error
		if !s.isActive() {
			s.plans.Store(nil)
			state = &planning{}
		} else if epoch != state.lastEpoch {
			state.lastEpoch = epoch
			taskContext, cancel := context.WithTimeout(ctx, traffic.EpochDuration)
			err = s.planEpoch(taskContext, state, epoch)
			cancel()
		}
		if err != nil && !wasFailing && ctx.Err() == nil {
			s.logger.Warn("plan the weights of sample rows", "error", err)
		}
		wasFailing = err != nil
		watch.Wait(ctx, planPhase)
	}
}

// planEpoch publishes the plans of epoch, unless that has no summary.
func (s *Service) planEpoch(ctx context.Context, state *planning, epoch traffic.Epoch) error {
	stored := s.store.State()
	if stored.Epoch(epoch).Stored.IsEmpty() {
		return nil
	}
	merged, err := s.epochs.LoadAggregate(ctx, stored, epoch)
	if err != nil {
		return err
	}
	// A mean of a minute or two keeps a flood's summaries from making its rows finer.
	const summaryGain = 0.1
	if summaryBytes := float64(merged.CountSummaryBytes()); state.summaryBytes == 0 {
		state.summaryBytes = summaryBytes
	} else {
		state.summaryBytes += summaryGain * (summaryBytes - state.summaryBytes)
	}
	var directions []traffic.Direction
	for direction := range traffic.Direction(traffic.DirectionCount) {
		if merged.Directions().Contains(direction) {
			directions = append(directions, direction)
		}
	}
	s.mutex.Lock()
	s.cost = s.cost.Decay()
	cost, classCounts := s.cost, s.classPacketCounts
	s.mutex.Unlock()
	rowCount := cost.ChooseRowCount(state.summaryBytes, min(float64(s.limits.FindHistoryBudget().RowTargetBytes), maxDirectionBytes*float64(len(directions))), len(directions))
	plans := &rowpb.Plans{Epoch: int64(epoch), Directions: []*rowpb.Plan{{}, {}}}
	for _, direction := range directions {
		demand, err := readDemand(merged.SelectDirection(direction))
		if err != nil {
			return err
		}
		demand.ClassPacketCount = min(classCounts[direction].count/samplerow.MinuteEpochCount, demand.PacketCount)
		if plans.Directions[direction], err = s.planDirection(ctx, state, direction, epoch, demand, rowCount); err != nil {
			return err
		}
		s.rememberRises(plans.Directions[direction])
		s.metrics.baseWeights.WithLabelValues(direction.String()).Set(float64(plans.Directions[direction].GetBaseWeight()))
	}
	s.plans.Store(&epochPlans{stored.Epoch(epoch).Stored, plans, &rowpb.Plans{Epoch: plans.Epoch, Directions: plans.Directions, LacksEdge: true}})
	return nil
}

func (s *Service) planDirection(ctx context.Context, state *planning, direction traffic.Direction, epoch traffic.Epoch, demand samplerow.Demand, rowCount float64) (*rowpb.Plan, error) {
	if state.planners[direction] == nil {
		table, err := rowstore.ReadNewestTable(s.store.HistoryDB(), direction)
		if err != nil {
			return nil, err
		}
		state.planners[direction] = samplerow.NewPlanner(table)
	}
	return state.planners[direction].PlanEpoch(epoch, demand, rowCount, func(table samplerow.Table) error {
		return s.proposeCommand(ctx, &rowpb.Command{Table: table.Encode(), TableDirection: uint32(direction)})
	})
}

// rememberRises keeps the risen customers of plan for 10 minutes or more, until the edges have sent the rows that it applies to.
func (s *Service) rememberRises(plan *rowpb.Plan) {
	const maxListCount = 60 * traffic.DirectionCount
	id, weights := samplerow.ListRises(plan)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rises = append(s.rises[max(len(s.rises)+1-maxListCount, 0):], riseList{id, weights})
}

// findRises is rowstore.Builder.FindRises.
func (s *Service) findRises(id uint32) map[uint32]uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.rises, func(list riseList) bool { return list.id == id }); index >= 0 {
		return s.rises[index].weights
	}
	return nil
}

// readDemand returns the traffic of merged's direction.
func readDemand(merged *aggregate.Aggregate) (demand samplerow.Demand, _ error) {
	schema, dimension := merged.Schema(), traffic.Customer
	if !schema.IsCounted(dimension) {
		dimension = schema.Dimensions[0]
	}
	view, err := merged.View(aggregate.Scope{}, dimension)
	if err != nil {
		return demand, err
	}
	// An edge that is missing now may yet send its rows.
	packets := &view.Coverage.Traffic[coverage.PacketsIndex]
	demand.PacketCount, demand.EdgeCount = packets.Covered+packets.SumUncounted(), view.Coverage.EdgeEpochCount
	if dimension == traffic.Customer && schema.ListsKeys() && packets.Covered > 0 {
		for entry := range view.Entries.SelectRange(traffic.KeyRange{Last: traffic.Key{Value: math.MaxUint32}}) {
			demand.Loads = append(demand.Loads, samplerow.CustomerLoad{Customer: uint32(entry.Key.Value), PacketCount: entry.Packets.Value * demand.PacketCount / packets.Covered})
		}
	}
	return demand, nil
}

// observeSegment gives the planner the cost of a segment, and the packets of the class in it.
func (s *Service) observeSegment(segment *rowpb.Segment, cost samplerow.Cost, classPacketCount float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cost = s.cost.Add(cost)
	switch newest, minute := &s.classPacketCounts[segment.GetDirection()], traffic.Epoch(segment.GetMinute()); {
	case minute > newest.minute:
		*newest = minuteCount{minute, classPacketCount}
	case minute == newest.minute:
		newest.count += classPacketCount
	}
}
