package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// coordinatorName is the name under which a simulation reports its status.
const coordinatorName = "simulation"

// Query implements api.Backend. It may be called during Run.
func (s *Simulation) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	switch request.SelectSource(s.schema) {
	case query.SourcePull:
		return s.pullRange(ctx, request)
	case query.SourceHistory:
		if request.End.Sub(request.Start) > traffic.EpochDuration || !traffic.EpochAt(request.Start).End().Equal(request.End) {
			// A simulation records no history, so a range is pulled.
			return s.pullRange(ctx, request)
		}
		request.Epoch = new(traffic.EpochAt(request.Start))
		return s.queryEpoch(ctx, request, nil)
	default:
		return s.queryEpoch(ctx, request, s.puller)
	}
}

// ChooseDefaultEpoch implements api.Backend.
func (s *Simulation) ChooseDefaultEpoch() traffic.Epoch {
	_, last := s.archive.getEpochRange()
	return last
}

// FindOrigin implements api.Backend.
func (*Simulation) FindOrigin(context.Context, time.Time) (time.Time, error) {
	return traffic.Epoch(0).Start(), nil
}

// queryEpoch answers from the summaries. refiner, unless nil, pulls the keys that a list rounded too coarsely.
func (s *Simulation) queryEpoch(ctx context.Context, request query.Request, refiner *puller) (*query.Answer, error) {
	epoch := s.ChooseDefaultEpoch()
	if request.Epoch != nil {
		epoch = *request.Epoch
	}
	merged, err := s.archive.findAggregate(epoch)
	if err != nil {
		return nil, err
	}
	engine := query.Engine{
		FindRegionLabels: s.findRegionLabels,
		Epoch:            epoch,
		Schema:           s.schema,
		Contract:         s.config.Contract,
		Customers:        s.customers,
		Databases:        s.config.Databases,
		Shards:           []query.Shard{refiningShard{query.LocalShard{Source: merged}, refiner}},
		CanRefine:        refiner != nil && epoch >= s.findTimeline().FindFirstPulledEpoch(),
	}
	return engine.Query(ctx, request)
}

// Series implements api.Backend.
func (s *Simulation) Series(ctx context.Context, request api.SeriesRequest) (api.Series, error) {
	// The archive has each edge's summaries, so only the fields, the filters and a step of several epochs call for a pull.
	count := request.BuildCountRequest()
	if count.Edge = ""; count.SelectSource(s.schema) == query.SourcePull || request.Step != traffic.EpochDuration {
		return api.PullSeries(ctx, request, s.findTimeline(), s.pullEpochs)
	}
	_, last := s.archive.getEpochRange()
	source := api.SeriesSource{
		Timeline: query.Timeline{Last: last},
		// The archive holds few merged epochs.
		Concurrency: 1,
		QueryStep: func(ctx context.Context, step query.Request) (*query.Answer, error) {
			step.Epoch = new(traffic.EpochAt(step.Start))
			return s.queryEpoch(ctx, step, nil)
		},
	}
	return source.BuildSeries(ctx, request)
}

// Status implements api.Backend.
func (s *Simulation) Status(_ context.Context, options api.StatusOptions) (api.Status, error) {
	allocation := s.allocation
	if !options.ListsAllRegions {
		allocation = allocation.Summarize()
	}
	return api.Status{
		Name:       coordinatorName,
		Leader:     coordinatorName,
		Ready:      true,
		Sketch:     s.schema.Kind,
		Dimensions: s.schema.Dimensions,
		Customers:  api.CustomerMap{PrefixCount: s.customers.PrefixCount(), CustomerCount: s.customers.NameCount()},
		Shards: []api.ShardStatus{{
			Leader:             coordinatorName,
			Term:               1,
			Regions:            s.archive.roster.Regions(),
			EdgeCount:          len(s.config.Workload.Edges),
			ConnectedEdgeCount: len(s.config.Workload.Edges),
			Coordinators:       []api.CoordinatorStatus{},
		}},
		Allocation:    &allocation,
		DerivedFields: slices.Sorted(maps.Keys(s.config.Databases)),
	}, nil
}

// RegionLoads implements api.Backend.
func (s *Simulation) RegionLoads(ctx context.Context, direction traffic.Direction, first, last traffic.Epoch) (rows []api.RegionLoad, err error) {
	firstRetained, lastRetained := s.archive.getEpochRange()
	for epoch := max(first, firstRetained); epoch <= min(last, lastRetained); epoch++ {
		loads, err := s.EdgeLoads(ctx, direction, epoch, "")
		if err != nil {
			return nil, err
		}
		rows = append(rows, api.SumRegionLoads(epoch, s.archive.roster, loads)...)
	}
	return rows, nil
}

// EdgeLoads implements api.Backend.
func (s *Simulation) EdgeLoads(_ context.Context, direction traffic.Direction, epoch traffic.Epoch, region string) (rows []api.EdgeLoad, err error) {
	summaries, err := s.archive.findSummaries(epoch)
	if err != nil {
		return nil, err
	}
	for _, edge := range s.archive.roster.ListEdges(aggregate.Scope{Region: region}) {
		rows = append(rows, api.NewEdgeLoad(&edge, aggregate.Report{Summary: summaries[edge.ID-1]}, direction, s.schema))
	}
	return rows, nil
}

// Explain implements api.Backend.
func (s *Simulation) Explain(_ context.Context, direction traffic.Direction, name string) (allocator.EdgeExplanation, error) {
	s.control.explainMutex.Lock()
	defer s.control.explainMutex.Unlock()
	for _, edge := range s.archive.roster.ListEdges(aggregate.Scope{Edge: name}) {
		if explanation, exists := s.control.planner.Select(direction).ExplainEdge(edge.ID, s.control.now); exists {
			if rates, isDecided := s.control.next[direction].Rates[edge.ID]; isDecided {
				explanation = explanation.ReplaceRates(rates)
			}
			return explanation, nil
		}
	}
	return allocator.EdgeExplanation{}, fmt.Errorf("%w: the simulation has no %s plan for edge %q", query.ErrNotFound, direction, name)
}

// Contract implements api.Backend.
func (s *Simulation) Contract(context.Context) (contract.Contract, error) {
	return s.config.Contract, nil
}

// FindContract implements api.Backend.
func (s *Simulation) FindContract(ctx context.Context, _ traffic.Epoch) (contract.Contract, error) {
	return s.Contract(ctx)
}

// ListCustomers implements api.Backend.
func (s *Simulation) ListCustomers(context.Context) ([]string, error) {
	return s.customers.ListNames(), nil
}

// ListBudgets implements api.Backend.
func (s *Simulation) ListBudgets(_ context.Context, first, last traffic.Epoch) ([]contract.Budgets, error) {
	return slices.Repeat([]contract.Budgets{s.config.Contract.Budgets}, int(last-first+1)), nil
}

// Roster implements api.Backend.
func (s *Simulation) Roster(context.Context) ([]traffic.Edge, error) {
	return slices.Clone(s.config.Workload.Edges), nil
}
