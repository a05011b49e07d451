package allocator_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
)

const (
	// Each fault begins in faultEpoch, counted from firstEpoch, and each run has runEpochCount epochs.
	faultEpoch, runEpochCount = 6, 10
	// maxCoarsening limits the ratio of an edge's weight to its weight without the fault.
	maxCoarsening = 4
)

// faultyFleet runs a testFleet in steps of allocator.PlanInterval, as the coordinators do. Shard 0 has no edges at first.
type faultyFleet struct {
	*testFleet
	now time.Time
	// elapsed is the seconds since the fault began. It is negative before.
	elapsed float64
	// movedShare is the part of the traffic of fra that a flash crowd has moved to ams.
	movedShare float64
	// planningShard gets the statistics of the others.
	planningShard int
	// isPaused stops a shard's planner, and isCutOff its exchange with the others.
	isPaused, isCutOff [4]bool
	// inboxes holds what each shard's edges have reported since its planner last ran.
	inboxes [4][]func(*allocator.Planner)
	// hasRelay is as in fleetSetup.
	hasRelay bool
	// isDisconnected loses the plans and reports of the edges of a region. wasDisconnected is its value in the last step.
	isDisconnected, wasDisconnected map[string]bool
	// directCount is the number of edges of fra, from the first, that bypass the relay. bundleCount bundles have the others.
	directCount, bundleCount int
	// term is that of the newest planner, and backup the checkpoint that recoverShard restores.
	term   uint64
	backup []byte
}

// fault changes f before each step.
type fault func(f *faultyFleet)

// fleetSetup describes a faultyFleet. Its region fra has nearly all the traffic.
type fleetSetup struct {
	fleetContract contract.Contract
	hotEdgeCount  int
	// hotRates has the packets per second of each edge of fra in consecutive epochs.
	hotRates []float64
	// hasRelay puts the summaries of fra into bundles.
	hasRelay bool
}

func listFleetSetups() map[string]fleetSetup {
	wide := contract.Default()
	wide.Fleet.RelativeError, wide.Region.RelativeError, wide.Edge.RelativeError = 0.12, 0.25, 0.6
	return map[string]fleetSetup{
		"varying load":   {contract.Default(), 20, []float64{5e4, 1e5, 7e4}, false},
		"relay":          {contract.Default(), 12, []float64{5e4, 1e5, 7e4}, true},
		"uneven load":    {wide, 3, []float64{35e6}, false},
		"ample budget":   {newBudgetContract(4e6, 3), 3, []float64{1e6, 2e6, 1.4e6}, false},
		"binding budget": {newBudgetContract(150_000, 3), 3, []float64{1e6, 2e6, 1.4e6}, false},
	}
}

func newFaultyFleet(t *testing.T, setup fleetSetup) *faultyFleet {
	edges := appendEdge(appendEdge(appendEdge(nil, "nyc", 1e4), "ams", 1e5), "lon", 3e4)
	for range setup.hotEdgeCount {
		edges = appendEdge(edges, "fra", 0)
	}
	f := &faultyFleet{testFleet: newTestFleet(t, setup.fleetContract, edges, 4), hasRelay: setup.hasRelay, bundleCount: 1, term: 1}
	f.isDisconnected, f.wasDisconnected = map[string]bool{}, map[string]bool{}
	f.shardOf = map[string]int{"fra": 1, "ams": 2, "lon": 2, "nyc": 3}
	f.rate = func(edge *testEdge, seconds float64) float64 {
		hotRate := setup.hotRates[int(seconds/epochSeconds)%len(setup.hotRates)]
		switch edge.Region {
		case "fra":
			return (1 - f.movedShare) * hotRate
		case "ams":
			return edge.baseRate + f.movedShare*hotRate*float64(setup.hotEdgeCount)
		default:
			return edge.baseRate
		}
	}
	for shard := range f.planners {
		f.configureShard(shard)
	}
	return f
}

func (f *faultyFleet) buildShardConfig(shard int) allocator.Config {
	config := f.buildConfig(shard)
	config.NeedsLimits = shard != f.planningShard
	return config
}

func (f *faultyFleet) configureShard(shard int) {
	f.planners[shard].Configure(f.buildShardConfig(shard))
}

// isDuring reports whether the fault has lasted from start to less than end seconds.
func (f *faultyFleet) isDuring(start, end float64) bool { return f.elapsed >= start && f.elapsed < end }

// runStep ends at f.now.
func (f *faultyFleet) runStep() {
	isObserved := f.now.Sub(f.epoch.Start())%controller.ObserveInterval == 0
	for _, edge := range f.edges {
		packets := f.rate(edge, (f.now.Sub(firstEpoch.Start())-allocator.PlanInterval/2).Seconds()) * allocator.PlanInterval.Seconds()
		edge.packetCount += packets
		edge.epochPackets += packets
		if now := f.now.Add(-100 * time.Millisecond); isObserved {
			if rate, shouldHint := edge.controller.Observe(now, uint64(edge.packetCount)); shouldHint {
				f.report(edge, func(p *allocator.Planner) { p.ObserveHint(edge.ID, now, rate) })
			}
		}
	}
	now := f.now.Add(-50 * time.Millisecond)
	for shard, planner := range f.planners {
		if f.isPaused[shard] {
			continue
		}
		for _, observe := range f.inboxes[shard] {
			observe(planner)
		}
		f.inboxes[shard] = nil
		for _, update := range planner.Plan(now) {
			if edge := f.edges[update.Edge-1]; !f.isDisconnected[edge.Region] {
				f.check(edge.controller.ApplyPlan(update.Plan))
			}
		}
	}
	// An edge gets its current plan when its stream opens.
	for _, edge := range f.edges {
		if plan := f.findPlanner(edge).CurrentPlan(edge.ID); plan != nil && f.wasDisconnected[edge.Region] && !f.isDisconnected[edge.Region] {
			f.check(edge.controller.ApplyPlan(plan))
		}
	}
	maps.Copy(f.wasDisconnected, f.isDisconnected)
	isReachable := func(shard int) bool { return !f.isPaused[shard] && !f.isCutOff[shard] }
	for shard, planner := range f.planners {
		if first, name := f.planners[f.planningShard], strconv.Itoa(shard); shard != f.planningShard && isReachable(shard) && isReachable(f.planningShard) {
			f.check(first.ImportStatistics(name, now, planner.ExportStatistics(now)))
			f.check(planner.ImportLimits(now, first.ExportLimits(name)))
		}
	}
}

func (f *faultyFleet) report(edge *testEdge, observe func(*allocator.Planner)) {
	if shard := f.shardOf[edge.Region]; !f.isDisconnected[edge.Region] {
		f.inboxes[shard] = append(f.inboxes[shard], observe)
	}
}

// sealBundles follows sealEpoch. It gives each bundle's quantum to its first member, and none to the others.
func (f *faultyFleet) sealBundles() {
	if !f.hasRelay || f.isDisconnected["fra"] {
		return
	}
	members := f.selectRegion("fra").edges[f.directCount:]
	for bundled := range slices.Chunk(members, max(len(members)/f.bundleCount, 1)) {
		ownQuantum, siteQuantum, share := 0.0, math.Inf(1), 0.0
		for _, edge := range bundled {
			observation := &f.observations[edge.ID-1]
			observation.Replaced = &summary.ReplacedSize{ByteCount: observation.SummaryBytes, Quantum: observation.Quantum}
			site := edge.controller.ChooseRounding(f.epoch-1, uint64(edge.packets), edge.probability, edge.exporterRate).Site
			if ownQuantum, edge.Quantum = max(ownQuantum, site.Quantum), 0; site.SiteShare > 0 {
				siteQuantum, share = min(siteQuantum, site.SiteQuantum), share+site.SiteShare
			}
		}
		if bundled[0].Quantum = ownQuantum; share > 0 {
			bundled[0].Quantum += math.Dim(siteQuantum, ownQuantum) * math.Sqrt(min(share, 1))
		}
	}
}

func (f *faultyFleet) selectRegion(region string) *testFleet {
	return &testFleet{fleetContract: f.fleetContract, edges: slices.DeleteFunc(slices.Clone(f.edges), func(edge *testEdge) bool { return edge.Region != region })}
}

// epochResult is what an epoch of a faultyFleet took and achieved.
type epochResult struct {
	weights    []float64
	sampleRate float64
	// misses has the regions that missed their targets. The value is set if their shard's plan named a shortfall.
	misses map[string]bool
}

// run returns the results from faultEpoch on. The fault begins offset seconds into that epoch.
func (f *faultyFleet) run(inject fault, offset float64) (results []epochResult) {
	for f.now = firstEpoch.Start(); f.epoch < firstEpoch+runEpochCount; {
		for _, observation := range f.observations {
			f.report(f.edges[observation.Edge-1], func(p *allocator.Planner) { p.ObserveSummary(observation) })
		}
		hasShortfall := make([]bool, len(f.planners))
		for shard, planner := range f.planners {
			hasShortfall[shard] = f.epoch >= firstEpoch+faultEpoch && len(planner.Explain(f.now).Shortfalls) > 0
		}
		for _, edge := range f.edges {
			edge.probability, edge.epochPackets = edge.controller.ChooseProbability(f.epoch), 0
		}
		for f.now.Before(f.epoch.End()) {
			f.elapsed = f.now.Sub((firstEpoch + faultEpoch).Start()).Seconds() - offset
			inject(f)
			f.now = f.now.Add(allocator.PlanInterval)
			f.runStep()
		}
		f.sealEpoch()
		if f.sealBundles(); f.epoch <= firstEpoch+faultEpoch {
			continue
		}
		result := epochResult{sampleRate: f.measureSampleRate(), misses: map[string]bool{}}
		for _, edge := range f.edges {
			result.weights = append(result.weights, edge.Weight)
		}
		for region, shard := range f.shardOf {
			if f.selectRegion(region).measureErrors()[allocator.ScopeRegion] > 1.01 {
				result.misses[region] = hasShortfall[shard]
			}
		}
		results = append(results, result)
	}
	return results
}

func pauseShard(shard int, seconds float64) fault {
	return func(f *faultyFleet) { f.isPaused[shard] = f.isDuring(0, seconds) }
}

func cutOffShard(shard int, seconds float64) fault {
	return func(f *faultyFleet) { f.isCutOff[shard] = f.isDuring(0, seconds) }
}

// flapLink restores the link of a shard that is cut off for one exchange, or for two.
func flapLink(shard int, seconds float64) fault {
	return func(f *faultyFleet) { f.isCutOff[shard] = f.elapsed >= -8 && !f.isDuring(0, seconds) }
}

// electLeader replaces the planner of shard with one that has its checkpoint and the last epoch's summaries.
func electLeader(shard int, isCutOff bool) fault {
	return func(f *faultyFleet) {
		if f.isCutOff[shard] = isCutOff && f.elapsed >= 0; f.elapsed != 0 {
			return
		}
		f.replacePlanner(shard, f.planners[shard].ExportCheckpoint())
		for _, observation := range f.observations {
			f.planners[shard].ObserveSummary(observation)
		}
	}
}

func (f *faultyFleet) replacePlanner(shard int, checkpoint []byte) {
	f.term++
	f.planners[shard] = allocator.NewPlanner(f.term, f.buildShardConfig(shard))
	f.check(f.planners[shard].RestoreCheckpoint(checkpoint))
}

// recoverShard ends an outage of 15 s with a planner that has no loads, and either the checkpoint of
// a backup from before the outage or none. The shard's edges connect 1 s later.
func recoverShard(shard int, hasBackup bool) fault {
	return func(f *faultyFleet) {
		f.isPaused[shard] = f.isDuring(-15, 0)
		for region, owner := range f.shardOf {
			f.isDisconnected[region] = owner == shard && f.isDuring(-15, 1)
		}
		if f.elapsed == -50 && hasBackup {
			f.backup = f.planners[shard].ExportCheckpoint()
		} else if f.elapsed == 0 {
			f.inboxes[shard] = nil
			f.replacePlanner(shard, f.backup)
		}
	}
}

// stopRelay disconnects the edges of fra for 6 s, after which they send their own summaries until a relay returns.
func stopRelay(f *faultyFleet) {
	f.isDisconnected["fra"] = f.isDuring(0, 6)
	if f.directCount = 0; f.isDuring(0, 20) {
		f.directCount = len(f.selectRegion("fra").edges)
	}
}

// splitSite divides the edges of fra into bundleCount bundles, apart from directCount that bypass the relay.
func splitSite(directCount, bundleCount int) fault {
	return func(f *faultyFleet) {
		if f.elapsed == 0 {
			f.directCount, f.bundleCount = directCount, bundleCount
		}
	}
}

// startPlanningShardLate lets shard 2 plan for the layer until 20 s before shard 0, which has taken over, stops.
func startPlanningShardLate(f *faultyFleet) {
	planningShard := 0
	if f.elapsed < -20 {
		planningShard = 2
	}
	if f.isPaused[0] = !f.isDuring(-20, 0); planningShard != f.planningShard {
		f.planningShard = planningShard
		for shard := range f.planners {
			f.configureShard(shard)
		}
	}
}

// moveRegion gives the target shard the region's last summaries 1 s after the move.
func moveRegion(region string, target int) fault {
	return func(f *faultyFleet) {
		switch f.elapsed {
		case 0:
			f.shardOf[region] = target
			for shard := range f.planners {
				f.configureShard(shard)
			}
		case 1:
			for _, observation := range f.observations {
				f.planners[target].ObserveSummary(observation)
			}
		}
	}
}

// moveCrowd moves 60% of the traffic of fra to ams for 15 s, with or without a partition of the shard of ams.
func moveCrowd(isCutOff bool) fault {
	return func(f *faultyFleet) {
		f.isCutOff[2] = isCutOff && f.elapsed >= -10
		if f.movedShare = 0; f.isDuring(0, 15) {
			f.movedShare = 0.6
		}
	}
}

// floodRegion multiplies the load of nyc by 100, with or without a partition of the busiest shard.
func floodRegion(isCutOff bool) fault {
	return func(f *faultyFleet) {
		f.isCutOff[1] = isCutOff && f.elapsed >= -10
		if f.elapsed == 0 {
			f.edges[0].baseRate *= 100
		}
	}
}

// Each fault slides across an epoch. A run is compared with one that has the same loads and no fault.
func TestNoFaultDestroysAnEpoch(t *testing.T) {
	type scenario struct{ inject, control fault }
	relayScenarios := map[string]scenario{
		"relay that stops":          {inject: stopRelay},
		"edges that bypass a relay": {inject: splitSite(6, 1)},
		"site in several bundles":   {inject: splitSite(0, 3)},
	}
	scenarios := map[string]scenario{
		"outage of the busy shards": {inject: func(f *faultyFleet) { f.isPaused[1], f.isPaused[2] = f.elapsed >= 0, f.elapsed >= 0 }},
		"late planning shard":       {inject: startPlanningShardLate},
		"move to an empty shard":    {inject: moveRegion("fra", 0)},
		"move to a quiet shard":     {inject: moveRegion("fra", 3)},
		"crowd on a cut-off shard":  {moveCrowd(true), moveCrowd(false)},
		"flood beside a partition":  {floodRegion(true), floodRegion(false)},
	}
	for shard := range 2 {
		for _, seconds := range []float64{1.25, 60} {
			scenarios[fmt.Sprintf("pause of shard %d for %g s", shard, seconds)] = scenario{inject: pauseShard(shard, seconds)}
			scenarios[fmt.Sprintf("partition of shard %d for %g s", shard, seconds)] = scenario{inject: cutOffShard(shard, seconds)}
		}
		for _, seconds := range []float64{0.25, 0.5} {
			scenarios[fmt.Sprintf("link of shard %d for %g s", shard, seconds)] = scenario{inject: flapLink(shard, seconds)}
		}
		for _, isCutOff := range []bool{false, true} {
			scenarios[fmt.Sprintf("election in shard %d, cut off %t", shard, isCutOff)] = scenario{inject: electLeader(shard, isCutOff)}
		}
		for _, hasBackup := range []bool{false, true} {
			scenarios[fmt.Sprintf("recovery of shard %d, backup %t", shard, hasBackup)] = scenario{inject: recoverShard(shard, hasBackup)}
		}
	}
	maps.Copy(scenarios, relayScenarios)
	for name, test := range scenarios {
		for setupName, setup := range listFleetSetups() {
			if _, needsRelay := relayScenarios[name]; needsRelay && !setup.hasRelay {
				continue
			}
			t.Run(name+"/"+setupName, func(t *testing.T) {
				t.Parallel()
				var expected []epochResult
				for _, offset := range listFaultOffsets() {
					if test.control != nil {
						expected = newFaultyFleet(t, setup).run(test.control, offset)
					} else if expected == nil {
						expected = newFaultyFleet(t, setup).run(func(*faultyFleet) {}, 0)
					}
					for epoch, actual := range newFaultyFleet(t, setup).run(test.inject, offset) {
						if err := actual.compare(expected[epoch], setup.fleetContract.Budgets); err != nil {
							t.Fatalf("offset %g s, epoch %d: %v; the weights are %.1f, and %.1f without the fault", offset, epoch, err, actual.weights, expected[epoch].weights)
						}
					}
				}
			})
		}
	}
}

// listFaultOffsets returns seconds into an epoch: every step in the slow tier, and otherwise one in its middle and two near its end.
func listFaultOffsets() (offsets []float64) {
	if !testkit.IsSlowTier() {
		return []float64{4, 8.25, 9.25}
	}
	for offset := 0.0; offset < epochSeconds; offset += allocator.PlanInterval.Seconds() {
		offsets = append(offsets, offset)
	}
	return offsets
}

// compare names the first way in which r is worse than control, the same epoch without the fault.
func (r epochResult) compare(control epochResult, budgets contract.Budgets) error {
	for index, weight := range r.weights {
		if weight > maxCoarsening*control.weights[index] {
			return fmt.Errorf("edge %d is over %d times coarser", index+1, maxCoarsening)
		}
	}
	if !budgets.FollowsLoad() && r.sampleRate > max(budgets.MinFleetSampleRate, control.sampleRate) {
		return fmt.Errorf("%.0f samples/s exceed the budget", r.sampleRate)
	}
	for region, isReported := range r.misses {
		if _, isUsual := control.misses[region]; !isUsual && (!isReported || budgets.FollowsLoad()) {
			return fmt.Errorf("region %s misses its target, reported: %t", region, isReported)
		}
	}
	return nil
}
