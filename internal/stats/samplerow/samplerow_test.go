package samplerow

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

func TestFrameSurvivesItsEncodingAndOtherLayouts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.IntRange(0, 300).Draw(t, "length")
		var frame Frame
		for range 3 {
			frame = append(frame, rapid.SliceOfN(rapid.Uint64Max(rapid.SampledFrom([]uint64{0, 3, math.MaxUint64}).Draw(t, "limit")), length, length).Draw(t, "column"))
		}
		encoded := Layout{5, 900, 0}.Encode(frame)
		actual, err := Layout{0, 7, 5}.Decode(encoded, length)
		if expected := (Frame{frame[2], make([]uint64, length), frame[0]}); err != nil || !slices.EqualFunc(actual, expected, slices.Equal) {
			t.Fatalf("decoded %v with error %v, expected %v", actual, err, expected)
		}
	})
}

// newPopulation returns sampleCount copies of each of samples, which were taken with probability.
func newPopulation(probability float64, sampleCount int, samples ...traffic.Sample) Population {
	population := Population{Probability: probability, RetainedProbability: probability, Totals: sketch.Totals{ExporterRate: 1, MaxPacketBytes: 1514}}
	for _, sample := range samples {
		population.Totals.PacketCount += uint64(float64(sampleCount) * float64(sample.Count) / probability)
	}
	population.Samples = func(yield func(*traffic.Sample) bool) {
		for index := range sampleCount * len(samples) {
			if !yield(&samples[index%len(samples)]) {
				return
			}
		}
	}
	return population
}

func TestDamagedBlockIsRefusedOrValid(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	valid := Draw(newPopulation(0.5, 100, traffic.Sample{Count: 3, Bytes: 200, Customer: 9}, traffic.Sample{Count: 1, Bytes: 60, DstPort: 81}), &rowpb.Plan{BaseWeight: 4}, &Table{}, random).Encode()
	refusedCount := 0
	for range 3000 {
		damaged := &rowpb.Block{Sections: slices.Clone(valid.Sections), Rows: slices.Clone(valid.Rows)}
		part := []*[]byte{&damaged.Sections, &damaged.Rows}[random.IntN(2)]
		if index := random.IntN(len(*part)); random.IntN(4) == 0 {
			*part = (*part)[:index]
		} else {
			(*part)[index] = byte(random.Uint32())
		}
		if block, err := DecodeBlock(damaged); err != nil {
			refusedCount++
		} else {
			AssignTiers(block.Rows, random)
		}
	}
	if _, err := DecodeBlock(valid); err != nil || refusedCount < 1000 {
		t.Errorf("the valid block has the error %v, and %d damaged ones were refused, expected most", err, refusedCount)
	}
}

// TestDrawIsUnbiasedWithinItsLimits allows 5 standard deviations, for each case in each tier.
func TestDrawIsUnbiasedWithinItsLimits(t *testing.T) {
	ordinary := traffic.Sample{Count: 1, Bytes: 100, Customer: 1}
	reflected := traffic.Sample{Count: 1, Bytes: 400, Customer: 2, Protocol: traffic.EncodeOctet(traffic.ProtocolUDP), SrcPort: traffic.EncodePort(123)}
	buffer := traffic.Sample{Count: 45, Bytes: 45*1400 + 44, Customer: 3}
	plan := &rowpb.Plan{BaseWeight: 100, FloorWeight: 2, ClassWeight: 2, CustomerScale: 1 << scaleBits, RisenCustomers: []uint32{3}, RisenWeights: []uint64{16}}
	table := NewTable(1, []byte{0, 0, 20, 0}) // Only the customer of the reflection is large.
	for name, population := range map[string]Population{
		"a stale plan in a flood": newPopulation(0.5, 400_000, ordinary),
		"a large reflection":      newPopulation(0.5, 400_000, reflected),
		"offloaded buffers":       newPopulation(0.3, 5000, buffer),
	} {
		random := rand.New(rand.NewPCG(2, 2))
		block, err := DecodeBlock(Draw(population, plan, &table, random).Encode())
		testkit.RequireNoError(t, err)
		limits := Limits{Totals: block.Sections[0].Totals, Table: &table, RaisedWeights: block.RaisedWeights}
		var example traffic.Sample
		for sample := range population.Samples {
			example = *sample
			break
		}
		var stratum Stratum
		for _, c := range StoredFields {
			stratum = stratum.Restrict(c.Field.ID, traffic.ValueRange{First: c.Field.Read(&example), Last: c.Field.Read(&example)})
		}
		if rowCount := block.Rows.Len(); rowCount > MaxEpochRowCount || example == reflected && rowCount > 10_000 {
			t.Errorf("%s has %d rows", name, rowCount)
		}
		indexes, expected := AssignTiers(block.Rows, random), float64(population.Totals.PacketCount)*float64(example.Bytes)/float64(example.Count)
		for tier := range 3 {
			var actual float64
			for _, index := range slices.Concat(indexes[tier:]...) {
				weight := block.Rows[RowWeight][index] * ComputeTierFactor(tier, block.Rows[RowIsProtected][index] != 0)
				if actual += float64(weight * ComputeRowBytes(block.Rows, int(index))); weight > limits.BoundWeight(stratum, tier) {
					t.Fatalf("%s has the weight %d in tier %d, above the bound %d", name, weight, tier, limits.BoundWeight(stratum, tier))
				}
			}
			if deviation := expected * math.Sqrt(float64(limits.BoundWeight(stratum, tier))/float64(population.Totals.PacketCount)); math.Abs(actual-expected) > 5*deviation {
				t.Errorf("%s has %g bytes in tier %d, expected %g", name, actual, tier, expected)
			}
		}
	}
}

func TestPlanKeepsItsRowsInAFlood(t *testing.T) {
	const rowCount, victim = 50_000, 250_000
	planner, demand := NewPlanner(Table{}), Demand{EdgeCount: 4000}
	for customer := range uint32(300_000) {
		demand.Loads = append(demand.Loads, CustomerLoad{customer, 1e8 / float64(customer+1)})
		demand.PacketCount += demand.Loads[customer].PacketCount
	}
	var table Table
	for epoch, floodPackets := range []float64{0, 0, 3e5, 1e11} {
		flooded := demand
		flooded.Loads, flooded.PacketCount = slices.Clone(demand.Loads), demand.PacketCount+floodPackets
		flooded.Loads[victim].PacketCount += floodPackets
		plan, err := planner.PlanEpoch(traffic.Epoch(epoch+1), flooded, rowCount, func(next Table) (err error) {
			table, err = DecodeTable(next.Encode())
			return err
		})
		testkit.RequireNoError(t, err)
		weights := Totals{maxBaseWeight: plan.BaseWeight, maxFloorWeight: plan.FloorWeight, maxCustomerScale: plan.CustomerScale}
		var actual float64
		for _, load := range flooded.Loads {
			weight := weights.computeCustomerWeight(table.GetLevel(load.Customer))
			if index := slices.Index(plan.RisenCustomers, load.Customer); index >= 0 {
				weight = plan.RisenWeights[index]
			}
			actual += load.PacketCount / float64(weight)
		}
		if actual > rowCount || actual < 0.8*rowCount && floodPackets < 1e9 || slices.Contains(plan.RisenCustomers, victim) != (floodPackets > 0) {
			t.Errorf("with a flood of %g packets, %v gives %.0f rows, expected nearly %d", floodPackets, plan, actual, rowCount)
		}
	}
}

func TestRowCountConvergesOnTheLowerBudget(t *testing.T) {
	for _, budgets := range [][2]float64{{5e6, 40e9}, {15e6, 40e9}, {15e6, 8e9}, {1e3, 40e9}} {
		var sum, last Cost
		for range 600 {
			rowCount := sum.ChooseRowCount(budgets[0], budgets[1], 1)
			last = Cost{RowCount: rowCount, SentBytes: 50e3 + 14*rowCount, FineBytes: 9 * rowCount, CoarseBytes: 20e3 + 2*rowCount}
			sum = sum.Decay().Add(last)
		}
		if use := max(last.SentBytes/max(budgets[0]/5, minUplinkBytes), last.ComputeRetainedBytes()/budgets[1]); use > 1.001 || use < 0.9 {
			t.Errorf("the budgets %v give %+v, which uses %.2f of the lower one", budgets, last, use)
		}
	}
}
