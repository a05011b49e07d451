// Package sim runs a fleet in virtual time through the production sampler, sketch,
// summary, allocator and query code, and checks its answers against the truth.
package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/policy"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Config describes a simulation.
type Config struct {
	Workload   *workload.Workload
	EpochCount int
	Contract   contract.Contract
	// RegionLabels selects among the contract's overrides. It replaces the labels of Workload.LabelRegions that it names.
	RegionLabels map[string]traffic.Labels
	Policy       policy.Name
	Sketch       traffic.SketchKind
	// Seed determines rounding, hashing and the keys that are checked. Sampling follows the workload's seed.
	Seed uint64
	// The coordinators are unreachable from the start of epoch OutageStart to the start of
	// OutageEnd: no hint, summary or plan passes. Answers still include the backfilled summaries.
	OutageStart, OutageEnd int
	// MinRelayEdgeCount gives relays to each region with that many edges or more. 0 gives none.
	MinRelayEdgeCount int
	// SkipsRelay, if set, selects by their index the edges that send their summaries although their region has relays.
	SkipsRelay func(index int) bool
	// SkipsCheck omits the comparison of answers with the truth.
	SkipsCheck bool
	// RetainedBytes limits the summaries that are kept for queries, but the newest epoch is always kept.
	RetainedBytes int
	// Samples limits each edge's sample memory, from which pulls are answered.
	Samples samples.Config
	// Databases give the derived fields of queries.
	Databases geo.Databases
	// OnEpoch, if set, is called after each epoch.
	OnEpoch func()
	// OnSummary, if set, receives each encoded summary with its edge's index. Calls are concurrent.
	OnSummary func(epoch, index int, encoded []byte)
	// OnSeal, if set, receives the wall time that sealing one direction of such a summary took.
	OnSeal func(epoch, index int, duration time.Duration)
	// OnBundle, if set, receives each bundle, its members' indexes, and the wall time of its seal. Calls are concurrent.
	OnBundle func(epoch int, edgeIndexes []int, sealed bundle.Bundle, duration time.Duration)
}

// Simulation is a fleet and its coordinator. After Run, it is a read-only api.Backend.
type Simulation struct {
	config    Config
	schema    sketch.Schema
	customers *customer.Map
	// workloads is indexed by traffic.Direction. edges has the edges of each in turn.
	workloads []*workload.Workload
	edges     []simulatedEdge
	// recorders has one element for each worker, whatever the number of edges.
	recorders []meter.Recorder
	archive   *archive
	// The pulls of auditPuller are the check's own, and no report counts them.
	puller, auditPuller *puller
	control             control
	relays              relays
	// allocation describes the last plan, once Run has returned.
	allocation allocator.FleetExplanation
}

// New returns a simulation whose edges have no plan yet.
func New(config Config) (*Simulation, error) {
	customers, err := config.Workload.BuildCustomerMap()
	if err != nil {
		return nil, err
	}
	s := &Simulation{
		config:    config,
		customers: customers,
		workloads: config.Workload.ListDirections(),
		recorders: make([]meter.Recorder, runtime.GOMAXPROCS(0)),
		schema: sketch.Schema{
			Kind: config.Sketch, Dimensions: traffic.DefaultDimensions(),
			CustomerMapDigest: customers.Digest(), HashSecret: rand.NewPCG(config.Seed, 0).Uint64(),
		},
	}
	if s.config.RegionLabels, err = config.Workload.LabelRegions(config.RegionLabels); err != nil {
		return nil, err
	}
	s.puller = &puller{simulation: s, records: map[traffic.Epoch][]epochRecord{}}
	s.auditPuller = &puller{simulation: s, records: map[traffic.Epoch][]epochRecord{}}
	s.archive = &archive{schema: s.schema, roster: aggregate.NewRoster(config.Workload.Edges), byteLimit: config.RetainedBytes}
	s.relays = newRelays(s.archive.roster, &config)
	config.Contract.Watches = slices.Clone(config.Contract.Watches)
	s.config.Contract.Watches = config.Contract.Watches
	for index, watch := range config.Contract.Watches {
		config.Contract.Watches[index].Key = query.NormalizeKey(watch.Dimension, watch.Key)
		if _, err := query.ParseKey(watch.Dimension, watch.Key, customers); err != nil {
			return nil, fmt.Errorf("watches[%d] of the contract: %w", index, err)
		}
	}
	plannerConfig := allocator.Config{
		Contract:         config.Contract,
		Edges:            config.Workload.Edges,
		FindRegionLabels: s.findRegionLabels,
		Sketch:           config.Sketch,
		ParseKey: func(dimension traffic.Dimension, text string) (traffic.Key, error) {
			return query.ParseKey(dimension, text, customers)
		},
	}
	s.control.planner = allocator.NewDuplex(1, plannerConfig)
	for direction := range traffic.Direction(len(s.workloads)) {
		w := s.workloads[direction]
		plannerConfig.Contract = allocator.SelectWatches(config.Contract, direction)
		s.control.policies[direction] = policy.Policy{
			Name:         config.Policy,
			Planner:      s.control.planner.Select(direction),
			Config:       plannerConfig,
			CountPackets: newPacketCounter(w),
		}
		for _, edge := range w.Edges {
			s.edges = append(s.edges, simulatedEdge{
				id:         edge.ID,
				direction:  direction,
				controller: controller.New(),
			})
		}
	}
	s.startEpochs(-1)
	return s, nil
}

func (s *Simulation) findRegionLabels(region string) traffic.Labels {
	return s.config.RegionLabels[region]
}

// directionQuerier puts every request of the check to one direction.
type directionQuerier struct {
	simulation *Simulation
	direction  traffic.Direction
}

func (q directionQuerier) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	request.Direction = q.direction
	// A pull would replace the bounds of a cut table, and so leave them unchecked.
	request.IsPushedOnly = request.IsPushedOnly || request.Edge != "" && q.simulation.config.MinRelayEdgeCount > 0
	return q.simulation.queryEpoch(ctx, request, q.simulation.auditPuller)
}

// Run simulates the configured epochs. Call it once.
func (s *Simulation) Run(ctx context.Context) (*Report, error) {
	var checkers []*audit.Checker
	for direction := range traffic.Direction(len(s.workloads)) {
		checker, err := audit.NewChecker(audit.Config{
			Workload:     s.workloads[direction],
			Querier:      directionQuerier{s, direction},
			Schema:       s.schema,
			Contract:     allocator.SelectWatches(s.config.Contract, direction),
			Seed:         s.config.Seed,
			RegionLabels: s.config.RegionLabels,
		})
		if err != nil {
			return nil, err
		}
		checkers = append(checkers, checker)
	}
	report := &Report{
		Policy:    s.config.Policy,
		Sketch:    s.config.Sketch,
		Seed:      s.config.Seed,
		EdgeCount: len(s.config.Workload.Edges),
		Contract:  s.config.Contract,
	}
	var tally audit.Tally
	// An epoch is checked while the next one is simulated.
	var check errgroup.Group
	defer func() { _ = check.Wait() }() // an earlier error is being returned

	// As in a deployment, edges run before their first whole epoch, and send hints but no summary.
	if err := s.runControlLoop(-1); err != nil {
		return nil, err
	}
	for epoch := range s.config.EpochCount {
		if err := s.runControlLoop(epoch); err != nil {
			return nil, err
		}
		summaries, err := s.sealEdges(ctx, epoch)
		if err != nil {
			return nil, err
		}
		if err := check.Wait(); err != nil {
			return nil, err
		}
		s.control.inFlight = summaries
		s.archive.append(summaries)
		report.Epochs = append(report.Epochs, s.reportEpoch(epoch, summaries))
		if !s.config.SkipsCheck {
			check.Go(func() error {
				var epochTally audit.Tally
				for _, checker := range checkers {
					own, err := checker.CheckEpoch(ctx, epoch)
					if err != nil {
						return err
					}
					epochTally.Merge(own)
				}
				report.Epochs[epoch].setValidity(epochTally.Report())
				tally.Merge(epochTally)
				return nil
			})
		}
		if s.config.OnEpoch != nil {
			s.config.OnEpoch()
		}
	}
	if err := check.Wait(); err != nil {
		return nil, err
	}
	if !s.config.SkipsCheck {
		report.Report = new(tally.Report())
	}
	s.allocation = s.explainDecisions(s.control.next)
	report.Allocation = s.allocation
	return report, nil
}
