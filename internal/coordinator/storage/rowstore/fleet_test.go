package rowstore

import (
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

var (
	scenario     = flag.String("scenario", "", "run TestFleetGoals and BenchmarkCount on 4,000 edges of this scenario")
	summaryBytes = flag.Float64("summary-bytes", 5e6, "the scenario's summaries in an epoch")
)

// fleet plans and draws the rows of a workload, as a leader and its edges do.
type fleet struct {
	*fixture
	workload *workload.Workload
	planner  *samplerow.Planner
	table    samplerow.Table
	cost     samplerow.Cost
	// demand and rowCount are those of the last epoch. classPacketCount is from the last minute.
	demand                     samplerow.Demand
	rowCount, classPacketCount float64
	epoch                      traffic.Epoch
}

// findProbability is about what the default contract gives: 1 in 58 on the hottest edges, and 1 in 16 on most.
func findProbability(packetCount uint64) float64 {
	return 1 / min(max(float64(packetCount)/513_000, 16), 58)
}

func newFleet(t testing.TB) *fleet {
	if *scenario == "" {
		t.Skip("it needs -scenario")
	}
	loaded, err := workload.Load(workload.Spec{Scenario: *scenario, Seed: *firstSeed})
	testkit.RequireNoError(t, err)
	return &fleet{fixture: newFixture(t, *firstSeed), workload: loaded, planner: samplerow.NewPlanner(samplerow.Table{}), epoch: firstMinute}
}

// drawMinute returns the segment of the next minute, and its cost.
func (f *fleet) drawMinute() (*rowpb.Segment, samplerow.Cost) {
	minute, blocks := f.epoch, map[traffic.EdgeID]*samplerow.Block{}
	for ; f.epoch < minute+samplerow.MinuteEpochCount; f.epoch++ {
		populations := make([]samplerow.Population, len(f.workload.Edges))
		parallel.Run(len(populations), func(index int) {
			packets, random := f.workload.Packets(index, int(f.epoch-firstMinute)), rand.New(rand.NewPCG(uint64(f.epoch), uint64(index)))
			probability := findProbability(packets.Count())
			var samples []traffic.Sample
			for position := -1.0; ; {
				if position += math.Floor(random.ExpFloat64()/-math.Log1p(-probability)) + 1; position >= float64(packets.Count()) {
					break
				}
				samples = append(samples, packets.At(uint64(position)))
			}
			populations[index] = newPopulation(f.epoch, samples, probability, packets.Count(), packets.ByteCount())
		})
		f.demand = samplerow.Demand{EdgeCount: len(populations), ClassPacketCount: f.classPacketCount, Loads: make([]samplerow.CustomerLoad, len(f.workload.Customers)+1)}
		for _, population := range populations {
			f.demand.PacketCount += float64(population.Totals.PacketCount)
			for sample := range population.Samples {
				f.demand.Loads[sample.Customer].PacketCount += 1 / population.Probability
			}
		}
		for customer := range f.demand.Loads {
			f.demand.Loads[customer].Customer = uint32(customer)
		}
		f.cost = f.cost.Decay()
		f.rowCount = f.cost.ChooseRowCount(*summaryBytes, 40e9, 1)
		plan, err := f.planner.PlanEpoch(f.epoch, f.demand, f.rowCount, func(next samplerow.Table) error { f.table = next; return f.storeTable(next) })
		testkit.RequireNoError(f.t, err)
		f.rememberPlan(plan)
		drawn := make([]*samplerow.Block, len(populations))
		parallel.Run(len(drawn), func(index int) {
			drawn[index] = samplerow.Draw(populations[index], plan, &f.table, rand.New(rand.NewPCG(uint64(index), uint64(f.epoch))))
		})
		for index, block := range drawn {
			addBlock(blocks, traffic.EdgeID(index+1), block)
		}
	}
	f.classPacketCount = 0
	for _, block := range blocks {
		f.classPacketCount += samplerow.CountClassPackets(block.Rows) / samplerow.MinuteEpochCount
	}
	segment, cost := f.buildSegment(minute, blocks)
	f.cost = f.cost.Add(cost)
	return segment, cost
}

// findCustomer returns the customer with the given rank by its packets in the last epoch, from 0 for the largest.
func (f *fleet) findCustomer(rank int) samplerow.CustomerLoad {
	return slices.SortedFunc(slices.Values(f.demand.Loads), func(a, b samplerow.CustomerLoad) int { return int(b.PacketCount - a.PacketCount) })[rank]
}

// TestFleetGoals logs the costs of three minutes. It then adds 30 s of an attack on a small customer to the last epoch's
// traffic, many times, and ranks the customer's keys after tier 0 has expired. Only that customer's packets are drawn.
func TestFleetGoals(t *testing.T) {
	f := newFleet(t)
	defer f.close()
	for range 3 {
		_, cost := f.drawMinute()
		t.Logf("%.0f rows and %.0f bytes sent in an epoch; %.1f stored bytes for each row; %.1f GB for 30 days", cost.RowCount/6, cost.SentBytes/6,
			(cost.FineBytes+cost.CoarseBytes)/cost.RowCount, cost.ComputeRetainedBytes()/6e9)
	}
	dimension, held := newDimension(traffic.Protocol, traffic.SrcPort, traffic.DstAddr), tally{}
	shares := map[string][]float64{}
	for _, attack := range []struct {
		name       string
		protocol   uint8
		srcPort    uint16
		packetRate float64
	}{{"reflection", traffic.ProtocolUDP, 123, 5000}, {"other flood", traffic.ProtocolTCP, 40000, 30_000}} {
		for run := range *runCount {
			victim := f.findCustomer(len(f.demand.Loads)/4 + f.random.IntN(len(f.demand.Loads)/2))
			packet := newPacket(victim.Customer, attack.protocol, attack.srcPort, 480)
			// The attack starts within an epoch, and reaches 1 to 4,000 edges.
			start, edgeCount := 10+10*f.random.Float64(), []int{1, 40, 4000}[run%3]
			own, planner, blocks := newFixture(t, *firstSeed+uint64(run)), samplerow.NewPlanner(f.table), map[traffic.EdgeID]*samplerow.Block{}
			testkit.RequireNoError(t, own.storeTable(f.table))
			table, trueCount := f.table, 0.0
			for offset := range samplerow.MinuteEpochCount {
				packetCount := math.Round(attack.packetRate * max(min(start+30, 10*float64(offset+1))-max(start, 10*float64(offset)), 0))
				demand := f.demand
				demand.Loads = slices.Clone(demand.Loads)
				demand.Loads[victim.Customer].PacketCount += packetCount
				epoch := f.epoch + traffic.Epoch(offset)
				plan, err := planner.PlanEpoch(epoch, demand, f.rowCount, func(next samplerow.Table) error { table = next; return own.storeTable(next) })
				testkit.RequireNoError(t, err)
				own.rememberPlan(plan)
				for edge, remainingCount := 0, packetCount; edge < edgeCount; edge++ {
					flows := []flow{{packet, edge, remainingCount}, {newPacket(victim.Customer, traffic.ProtocolTCP, 50000, 100), edge, math.Ceil(victim.PacketCount / float64(edgeCount))}}
					if edge < edgeCount-1 && remainingCount > 0 {
						flows[0].packetCount = distuv.Binomial{N: remainingCount, P: 1 / float64(edgeCount-edge), Src: own.random}.Rand()
					}
					remainingCount -= flows[0].packetCount
					population := own.sampleFlows(epoch, flows, findProbability([]uint64{3e7, 3e4}[min(edge%100, 1)]), func(*traffic.Sample, float64) {})
					population.Totals.PacketCount += 3e4
					plan.WholeSampleCount = 0 // The edge has other customers' samples too.
					addBlock(blocks, traffic.EdgeID(edge+1), samplerow.Draw(population, plan, &table, own.random))
				}
				trueCount += packetCount
			}
			testkit.RequireNoError(t, own.storeBlocks(f.epoch, blocks))
			testkit.RequireNoError(t, own.apply(&rowpb.Command{Horizons: &rowpb.Horizons{FirstFineMinute: int64(f.epoch + 6)}}))
			q := Query{Dimension: dimension, Filter: filterCustomer(victim.Customer)}
			for window, epochs := range map[string][2]traffic.Epoch{"its epochs": {1, 4}, "its minute": {0, 5}} {
				_, count := own.count(newScope(f.epoch+epochs[0], f.epoch+epochs[1], edgeCount, q), q)
				ranking := count.Table.Rank(aggregate.Selection{HasValues: true, LastValue: math.MaxUint64}, traffic.Packets, 10, 0)
				rows := count.NarrowRows(ranking.Rows, dimension, traffic.Packets)
				row := rows[slices.IndexFunc(rows, func(row aggregate.Row) bool { return row.Keys.First == packet.Key(dimension) })]
				bounds, name := row.Scope.BoundSelected(row.Estimate, len(rows), ranking.Total), attack.name+" in "+window
				held.add(name, bounds, trueCount)
				shares[name+", the wider side"] = append(shares[name+", the wider side"], max(bounds.Upper-row.Estimate.Value, row.Estimate.Value-bounds.Lower)/row.Estimate.Value)
				shares[name+", the error"] = append(shares[name+", the error"], math.Abs(row.Estimate.Value/trueCount-1))
			}
			own.close()
		}
	}
	for _, name := range slices.Sorted(maps.Keys(shares)) {
		sorted := slices.Sorted(slices.Values(shares[name]))
		t.Logf("%s: %.1f%% in the median run, and %.1f%% at the 95th percentile; %.0f%% of the runs are within 15%%",
			name, 100*sorted[len(sorted)/2], 100*sorted[len(sorted)*95/100], 100*float64(sort.SearchFloat64s(sorted, 0.15))/float64(len(sorted)))
	}
	held.check(t)
}
