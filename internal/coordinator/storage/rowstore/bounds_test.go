package rowstore

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

var (
	runCount  = flag.Int("runs", 3, "runs of each test of bounds")
	firstSeed = flag.Uint64("seed", 1, "seed of the first run")
)

// flow is the packets of one key on one edge in each epoch. A fifth of them have longLength, and the others their sample's length.
type flow struct {
	traffic.Sample
	edge        int
	packetCount float64
}

const longLength = 1400

// sampleFlows returns what an edge samples of flows with probability, and adds their true counts to truths.
func (f *fixture) sampleFlows(epoch traffic.Epoch, flows []flow, probability float64, addTruth func(*traffic.Sample, float64)) samplerow.Population {
	var samples []traffic.Sample
	var packetCount, byteCount float64
	for _, each := range flows {
		long, longCount := each.Sample, math.Floor(each.packetCount/5)
		long.Bytes = longLength
		for _, part := range []flow{{Sample: each.Sample, packetCount: each.packetCount - longCount}, {Sample: long, packetCount: longCount}} {
			packetCount, byteCount = packetCount+part.packetCount, byteCount+part.packetCount*float64(part.Bytes)
			addTruth(&part.Sample, part.packetCount)
			sampleCount := part.packetCount
			if probability < 1 && sampleCount > 0 {
				sampleCount = distuv.Binomial{N: part.packetCount, P: probability, Src: f.random}.Rand()
			}
			for range int(sampleCount) {
				samples = append(samples, part.Sample)
			}
		}
	}
	return newPopulation(epoch, samples, probability, uint64(packetCount), uint64(byteCount))
}

// tally counts the intervals of each class, and those that have held.
type tally map[string][2]int

func (t tally) add(class string, bounds interval.Interval, trueCount float64) {
	counts := t[class]
	if counts[0]++; math.Round(bounds.Lower) <= trueCount && trueCount <= math.Round(bounds.Upper) {
		counts[1]++
	}
	t[class] = counts
}

// check fails for a class whose misses a true level of 95% gives with a probability below 1e-4.
func (t tally) check(test *testing.T) {
	for _, class := range slices.Sorted(maps.Keys(t)) {
		count, heldCount := float64(t[class][0]), float64(t[class][1])
		test.Logf("%-50s %8.0f intervals, %.2f%% held", class, count, 100*heldCount/count)
		if (distuv.Binomial{N: count, P: 0.95}).CDF(heldCount) < 1e-4 {
			test.Errorf("%s: %.0f of %.0f intervals hold the true count, expected 95%%", class, heldCount, count)
		}
	}
}

func newPacket(customer uint32, protocol uint8, srcPort uint16, length uint64) traffic.Sample {
	address := netip.AddrFrom4([4]byte{10, byte(customer >> 8), byte(customer), 1})
	return traffic.Sample{Customer: customer, Protocol: traffic.EncodeOctet(protocol), SrcPort: traffic.EncodePort(srcPort), DstAddr: traffic.AddressFrom(address), Count: 1, Bytes: length}
}

// TestBoundsHoldInEachStratum plans and draws a minute of a skewed fleet, in which a small customer rises, another is
// flooded, and one edge has a stale plan. It checks every key of a size from one packet on, before and after tier 0 expires.
func TestBoundsHoldInEachStratum(t *testing.T) {
	const edgeCount, customerCount, risenCustomer, floodedCustomer, rowCount = 8, 300, 250, 260, 4000
	dimension := newDimension(traffic.Customer, traffic.Protocol, traffic.SrcPort)
	held := tally{}
	for seed := *firstSeed; seed < *firstSeed+uint64(*runCount); seed++ {
		f := newFixture(t, seed)
		var flows []flow
		for customer := uint32(1); customer <= customerCount; customer++ {
			for rank := range 8 {
				packet := newPacket(customer, []uint8{traffic.ProtocolTCP, traffic.ProtocolUDP}[rank%2], uint16(700+100*rank), 60+f.random.Uint64N(200))
				flows = append(flows, flow{packet, f.random.IntN(edgeCount), math.Ceil(3e6 * f.random.ExpFloat64() / math.Pow(float64(customer), 1.7) / math.Pow(3, float64(rank)))})
			}
		}
		planner, blocks := samplerow.NewPlanner(samplerow.Table{}), map[traffic.EdgeID]*samplerow.Block{}
		var table samplerow.Table
		var stalePlan *rowpb.Plan
		truths := map[traffic.Key][2]float64{}
		for epoch := firstMinute; epoch < firstMinute+samplerow.MinuteEpochCount; epoch++ {
			for edge := 0; epoch == firstMinute+3 && edge < edgeCount; edge++ {
				flows = append(flows, flow{newPacket(risenCustomer, traffic.ProtocolTCP, 4444, 60), edge, 2000}, flow{newPacket(floodedCustomer, traffic.ProtocolUDP, 123, 480), edge, 60_000})
			}
			demand := samplerow.Demand{Loads: make([]samplerow.CustomerLoad, customerCount), EdgeCount: edgeCount, ClassPacketCount: 1e4}
			for _, each := range flows {
				demand.PacketCount += each.packetCount
				demand.Loads[each.Customer-1] = samplerow.CustomerLoad{Customer: each.Customer, PacketCount: demand.Loads[each.Customer-1].PacketCount + each.packetCount}
			}
			plan, err := planner.PlanEpoch(epoch, demand, rowCount, func(next samplerow.Table) error { table = next; return f.storeTable(next) })
			testkit.RequireNoError(t, err)
			if f.rememberPlan(plan); stalePlan == nil {
				stalePlan = plan
			}
			for edge := range edgeCount {
				own := slices.DeleteFunc(slices.Clone(flows), func(each flow) bool { return each.edge != edge })
				population := f.sampleFlows(epoch, own, 1/(10+7.3*float64(edge)), func(sample *traffic.Sample, packetCount float64) {
					truth := truths[sample.Key(dimension)]
					truths[sample.Key(dimension)] = [2]float64{truth[0] + packetCount, truth[1] + packetCount*float64(sample.Bytes)}
				})
				addBlock(blocks, traffic.EdgeID(edge+1), samplerow.Draw(population, map[bool]*rowpb.Plan{true: stalePlan, false: plan}[edge == 0], &table, f.random))
			}
		}
		testkit.RequireNoError(t, f.storeBlocks(firstMinute, blocks))
		for tier := range 2 {
			q := Query{Dimension: dimension}
			_, count := f.count(newScope(firstMinute, firstMinute+5, edgeCount, q), q)
			for index, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
				for key, truth := range truths {
					row := count.NarrowRows([]aggregate.Row{count.Table.Lookup(traffic.KeyRange{First: key, Last: key}, measure)}, dimension, measure)[0]
					tuple, _ := dimension.DecodeKey(key, nil)
					stratum := "customer"
					switch customer := tuple[0].Low; {
					case customer == risenCustomer || customer == floodedCustomer:
						stratum = "rise"
					case tuple[1].Low == traffic.ProtocolUDP+1 && tuple[2].Low <= 1024:
						stratum = "class"
					case customer <= 3:
						stratum = "base"
					}
					// The size is in multiples of the highest weight that the key can have.
					size := min(max(math.Floor(math.Log10(truth[index]/row.Scope.Weight)), -1), 2)
					held.add(fmt.Sprintf("tier %d, %s, %s, size 1e%.0f", tier, measure, stratum, size), row.Scope.Bound(row.Estimate), truth[index])
				}
				for _, limit := range []int{10, 100} {
					ranking := count.Table.Rank(aggregate.Selection{}, measure, limit, 0)
					for _, row := range count.NarrowRows(ranking.Rows, dimension, measure) {
						held.add(fmt.Sprintf("tier %d, %s, top %d", tier, measure, limit), row.Scope.BoundSelected(row.Estimate, len(ranking.Rows), ranking.Total), truths[row.Keys.First][index])
					}
				}
			}
			testkit.RequireNoError(t, f.apply(&rowpb.Command{Horizons: &rowpb.Horizons{FirstFineMinute: int64(firstMinute + 6)}}))
		}
		f.close()
	}
	held.check(t)
}
