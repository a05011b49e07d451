package sim

import (
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/lab/policy"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/listplanner"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// tick divides every offset at which something happens.
	tick = 50 * time.Millisecond
	// scheduleOffset is when an edge chooses the next epoch's probability, as in package edge. It
	// observes its load then, at multiples of ObserveInterval earlier, and at the boundary.
	scheduleOffset = traffic.EpochDuration - 100*time.Millisecond
	// summaryDelay is the time from a boundary until the planner has the ended epoch's summaries.
	summaryDelay = 300 * time.Millisecond
	// allocatorEpochOffset renumbers epochs for the allocator, because epoch -1 would precede 1970.
	allocatorEpochOffset = 1000
)

// control is the coordinator's side of the rate allocation.
type control struct {
	// explainMutex serializes the API's use of planner, after the simulation.
	explainMutex sync.Mutex
	planner      *allocator.Duplex
	policies     [traffic.DirectionCount]policy.Policy
	lists        [traffic.DirectionCount]listplanner.Planner
	now          time.Time
	// current and next describe the plans of the open epoch and of the one after it, as they were just
	// before each began. Their Rates are nil if the edges' controllers chose.
	current, next decisions
	// inFlight holds the summaries of the epoch that ended last.
	inFlight []*summary.Summary
	// isReachable is false during an outage.
	isReachable bool
	// hintCount, planCount, planBytes and listBytes count the messages of the current epoch.
	hintCount, planCount, planBytes, listBytes uint64
}

// decisions is indexed by traffic.Direction.
type decisions [traffic.DirectionCount]policy.Decision

// explainDecisions describes the plan of all counted directions.
func (s *Simulation) explainDecisions(d decisions) allocator.FleetExplanation {
	explanation := d[traffic.Ingress].Explanation
	if s.config.Workload.Egress != nil {
		explanation.Egress = &d[traffic.Egress].Explanation
	}
	return explanation
}

// runControlLoop starts epoch, exchanges hints, summaries and plans in it, and chooses the next probabilities.
func (s *Simulation) runControlLoop(epoch int) error {
	c := &s.control
	allocatorEpoch := traffic.Epoch(epoch + allocatorEpochOffset)
	wasReachable := c.isReachable
	c.hintCount = 0
	c.planCount = 0
	c.planBytes = 0
	c.listBytes = 0
	c.isReachable = epoch < s.config.OutageStart || epoch >= s.config.OutageEnd
	c.current = c.next
	s.startEpochs(epoch + 1)
	for index := range s.edges {
		edge := &s.edges[index]
		if plan := c.planner.Select(edge.direction).CurrentPlan(edge.id); plan != nil && !wasReachable {
			if err := s.sendPlans([]allocator.Update{{Edge: edge.id, Direction: edge.direction, Plan: plan}}); err != nil {
				return err
			}
		}
	}
	for elapsed := tick; elapsed <= traffic.EpochDuration; elapsed += tick {
		c.now = allocatorEpoch.Start().Add(elapsed)
		if (scheduleOffset-elapsed)%controller.ObserveInterval == 0 || elapsed == traffic.EpochDuration {
			s.observeLoads(elapsed)
		}
		switch elapsed {
		case summaryDelay:
			s.observeSummaries()
		case listDelay:
			if err := s.sendLists(epoch); err != nil {
				return err
			}
		case scheduleOffset:
			s.chooseProbabilities(epoch + 1)
		}
		if elapsed%allocator.PlanInterval == 0 && elapsed < traffic.EpochDuration {
			if err := s.sendPlans(c.planner.Plan(c.now)); err != nil {
				return err
			}
		}
	}
	return nil
}

// chooseProbabilities fixes the rates of epoch, which is about to begin.
func (s *Simulation) chooseProbabilities(epoch int) {
	c := &s.control
	// Without coordinators, the last decision stays in force.
	for direction := 0; direction < len(s.workloads) && c.isReachable; direction++ {
		planner := c.planner.Select(traffic.Direction(direction))
		if decision := c.policies[direction].Decide(c.now, epoch); decision != nil {
			c.next[direction] = *decision
		} else {
			c.next[direction] = policy.Decision{Explanation: planner.Explain(c.now)}
		}
	}
	for index := range s.edges {
		edge := &s.edges[index]
		edge.nextProbability = edge.controller.ChooseProbability(traffic.Epoch(epoch + allocatorEpochOffset))
		edge.nextExemptKeys = edge.controller.ChooseExemptKeys(traffic.Epoch(epoch + allocatorEpochOffset))
		if rates, isDecided := c.next[edge.direction].Rates[edge.id]; isDecided {
			edge.nextProbability = 1 / rates.Weight
		}
	}
}

// newPacketCounter returns a function that gives the true packets of every edge in an epoch.
func newPacketCounter(w *workload.Workload) func(epoch int) map[traffic.EdgeID]float64 {
	const retainedEpochCount = 16
	cache := map[int]map[traffic.EdgeID]float64{}
	return func(epoch int) map[traffic.EdgeID]float64 {
		if cache[epoch] == nil {
			cache[epoch] = make(map[traffic.EdgeID]float64, len(w.Edges))
			for index, edge := range w.Edges {
				cache[epoch][edge.ID] = float64(w.Packets(index, epoch).Count())
			}
			delete(cache, epoch-retainedEpochCount)
		}
		return cache[epoch]
	}
}

func (s *Simulation) sendPlans(updates []allocator.Update) error {
	if !s.control.isReachable {
		return nil
	}
	for _, update := range updates {
		s.control.planCount++
		s.control.planBytes += uint64(len(update.Plan))
		if err := s.findEdge(int(update.Edge)-1, update.Direction).controller.ApplyPlan(update.Plan); err != nil {
			return err
		}
	}
	return nil
}

func (s *Simulation) observeLoads(elapsed time.Duration) {
	for index := range s.edges {
		edge := &s.edges[index]
		packetRate, shouldHint := edge.controller.Observe(s.control.now, edge.earlierPacketCount+edge.packets.CountBefore(elapsed))
		if shouldHint && s.control.isReachable {
			s.control.hintCount++
			s.control.planner.ObserveHint(edge.id, edge.direction, s.control.now, packetRate)
		}
	}
}

func (s *Simulation) observeSummaries() {
	if !s.control.isReachable {
		return
	}
	for _, sealed := range s.control.inFlight {
		s.control.planner.ObserveSummary(sealed, sealed.Epoch+allocatorEpochOffset)
	}
}
