package allocator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/optimize"
	"gonum.org/v1/gonum/stat/distuv"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// drawProblem returns up to three regions of up to three groups. In some, a budget binds.
func drawProblem(random *rand.Rand) problem {
	draw := func(low, high float64) float64 { return low * math.Pow(high/low, random.Float64()) }
	shard := new(loadStatistics)
	for range 1 + random.IntN(3) {
		var r regionStatistics
		for range 1 + random.IntN(3) {
			load := draw(1e4, 3e7)
			c := edgeGroup{
				Count: math.Ceil(draw(0.5, 300) * min(1, 1e6/load)), Load: forecast.NewExactRange(load),
				ByteScale: defaultByteScale, PeakPacketRate: 3e6, ExporterRate: 1,
			}
			r.Groups = append(r.Groups, c)
			r.EdgeCount += c.Count
			r.Load = r.Load.Add(c.Load.Scale(c.Count))
		}
		shard.Regions = append(shard.Regions, r)
		shard.Load = shard.Load.Add(r.Load)
	}
	fleetContract := contract.Default()
	fleetContract.Budgets.SummaryBytes, fleetContract.Budgets.MinFleetSampleRate = contract.MaxSummaryBytes, draw(3e6, 3e7)
	fleetContract.Budgets.SurgeGrowth = 1
	return problem{sketch: traffic.SketchKeyed, fleetContract: fleetContract, shards: []*loadStatistics{shard}}
}

// evaluate returns the cost of s, and the sum of the shares by which it breaks each constraint.
func evaluate(s *solution) (cost, violation float64) {
	exceed := func(actual, limit float64) { violation += max(actual/limit-1, 0) }
	w := s.computeWork()
	for i := range s.regions {
		r := &s.regions[i]
		for j := range r.strata {
			planned := &r.strata[j]
			cost += s.model.estimateCost(planned.rates, planned)
			exceed(s.explainEdgeAccuracy(planned).PlannedError, s.fleetContract.Edge.RelativeError)
			exceed(planned.ownMinWeight, planned.weight)
			exceed(max(planned.weight, planned.quantum), planned.Load.Expected/minSampleCount)
		}
		exceed(s.model.computeScopeError(r.strata, s.model.newScopeTarget(scopeGoal{Target: s.fleetContract.Region}, r.Load.Low).packets), s.fleetContract.Region.RelativeError)
	}
	exceed(w.computeMaxWork(), s.limits.Budget)
	exceed(s.model.computeScopeError(s.listStrata(), s.model.newScopeTarget(scopeGoal{Target: s.fleetContract.Fleet}, s.limits.Load.Low).packets), s.fleetContract.Fleet.RelativeError)
	return cost, violation
}

// TestSolverIsNearReferenceOptimum compares the solver with an evolution strategy that moves
// every edgeGroup's weight and quantum freely, and knows nothing of limits or their order.
func TestSolverIsNearReferenceOptimum(t *testing.T) {
	problemCount := uint64(24)
	if testing.Short() {
		problemCount = 3
	}
	for seed := range problemCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := drawProblem(rand.New(rand.NewPCG(seed, 1))).solveFleet(nil)
			cost, violation := evaluate(s)
			if violation > 0.002 {
				t.Fatalf("the solution breaks its constraints by %g", violation)
			}
			// The problem is convex, so the start matters only for speed. The first steps discard it.
			var start []float64
			for _, planned := range s.listStrata() {
				start = append(start, math.Log(planned.weight), math.Log(planned.quantum))
			}
			result, err := optimize.Minimize(optimize.Problem{Func: func(logRates []float64) float64 {
				for i := range s.regions {
					for j := range s.regions[i].strata {
						s.regions[i].strata[j].rates = rates{math.Exp(math.Abs(logRates[0])), math.Exp(logRates[1])}
						logRates = logRates[2:]
					}
				}
				cost, violation := evaluate(s)
				return math.Log(cost) + 10*violation
			}}, start, &optimize.Settings{FuncEvaluations: 25_000, Converger: optimize.NeverTerminate{}},
				&optimize.CmaEsChol{InitStepSize: 0.3, Population: 40, StopLogDet: math.NaN(), Src: rand.NewPCG(seed, 2)})
			if result == nil {
				t.Fatal(err)
			}
			ratio := cost / math.Exp(result.F)
			t.Logf("cost is %.4f times the reference's", ratio)
			if ratio > 1.02 || ratio < 0.98 {
				t.Errorf("cost is %.4f times the reference's, expected within 2%%", ratio)
			}
		})
	}
}

// TestModelBoundsStatedVariance seals many keys of one size, and compares the mean variance that
// the summary states with the bound that the solver plans with. The tolerance is 5 standard errors.
func TestModelBoundsStatedVariance(t *testing.T) {
	const keyCount = 20_000
	random := rand.New(rand.NewPCG(3, 4))
	for _, r := range []rates{{1, 20}, {3, 5}, {9, 18}, {9, 29}, {13, 64}, {9, 36}, {60, 450}, {3, 33}, {10, 130}, {10, 300}, {10, 1000}} {
		largestShare := 0.0
		for _, quantumShare := range []float64{0.1, 0.2, 0.25, 0.3, 0.35, 0.4, 0.5, 1, 3} {
			packets := math.Ceil(quantumShare * r.quantum)
			table := sketch.Table{Dimension: traffic.Customer, Weight: r.weight, Threshold: 1}
			measurement := meter.Measurement{Probability: 1 / r.weight, Totals: meter.Totals{PacketCount: uint64(packets * keyCount), ByteCount: uint64(packets * keyCount)}}
			for key := range uint64(keyCount) {
				count := uint64(packets)
				if r.weight > 1 {
					count = uint64(distuv.Binomial{N: packets, P: 1 / r.weight, Src: random}.Rand())
				}
				if count > 0 {
					table.Entries = append(table.Entries, sketch.Entry{Key: traffic.Key{Value: key}, Count: count, Bytes: count})
					measurement.SampledCount += count
				}
			}
			measurement.Tables = []sketch.Table{table}
			measurement.MinSampledBytes = 1
			measurement.MaxSampledBytes = 1
			options := summary.Options{Edge: 1, Schema: sketch.Schema{Kind: traffic.SketchKeyed}, Quantum: r.quantum}
			sealed, err := summary.Decode(summary.Seal(options, measurement, random))
			if err != nil {
				t.Fatal(err)
			}
			entries, _ := sealed.Tables[0].AppendEntries(nil)
			stated := 0.0
			for _, entry := range entries {
				stated += entry.Packets.Variance / keyCount
			}
			largestShare = max(largestShare, stated/(packets*model{}.computeSlope(r.weight)+r.computeExcess(r.weight)))
		}
		t.Logf("rates %v: %.3f", r, largestShare)
		if largestShare > 1.05 || largestShare < 0.85 {
			t.Errorf("rates %v: the largest stated variance is %.3f of the bound", r, largestShare)
		}
	}
}
