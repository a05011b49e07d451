package samplerow

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// The shares of an epoch's rows. Customers get what these leave. See journal/sample-rows.md.
const (
	baseShare  = 0.55
	classShare = 1.0 / 64
	// wholeShare is what the quietest edges, which keep all their samples, can add at most.
	wholeShare = 1.0 / 8
	// floorRatio is the base weight over the lowest weight of any stratum.
	floorRatio = 128

	// MaxRiseCount limits the risen customers of a plan.
	MaxRiseCount = 12
	// A customer has risen if it has riseFactor times its usual packets, and at least minRiseRowCount rows at the floor weight.
	riseFactor, minRiseRowCount = 3, 16
	// A risen customer gets riseRowCount rows. It keeps the weight of its level while that gives up to maxRiseRowCount.
	riseRowCount, maxRiseRowCount = 250, 1000

	// usualEpochCount is the time constant of a customer's usual traffic, and the longest life of a table.
	usualEpochCount = 360
	// tableAgeFactor limits a table's age, in multiples of the epochs that it was made from.
	tableAgeFactor = 5
	// restoredEpochCount is the number of epochs that the levels of a stored table count as.
	restoredEpochCount = 36
	levelCount         = 65
)

// CustomerLoad is the packets of one customer in one epoch.
type CustomerLoad struct {
	Customer    uint32
	PacketCount float64
}

// Planner chooses the weights of one shard and direction. Its zero value has seen no epoch.
type Planner struct {
	// table is the one that plans name.
	table Table
	// usual is the moving mean of each customer's packets over epochCount epochs.
	usual      []float32
	epochCount int
	// tableLife is the number of epochs after which table is replaced.
	tableLife traffic.Epoch
}

// NewPlanner returns a planner that continues from a stored table, which may be the zero value.
func NewPlanner(table Table) *Planner {
	p := &Planner{table: table, usual: make([]float32, len(table.levels))}
	for customer := range p.usual {
		if level := table.levels[customer]; level > 0 {
			p.usual[customer] = float32(math.Ldexp(0.75, int(level)))
		}
	}
	if table.ID != 0 {
		p.epochCount, p.tableLife = restoredEpochCount, tableAgeFactor*restoredEpochCount
	}
	return p
}

// PlanEpoch returns weights that give about rowCount rows for demand, which is that of epoch. It first calls storeTable if a new table is due.
func (p *Planner) PlanEpoch(epoch traffic.Epoch, demand Demand, rowCount float64, storeTable func(Table) error) (*rowpb.Plan, error) {
	// A rise is measured against the earlier epochs, so the first one has none.
	if p.epochCount == 0 {
		p.observeLoads(demand.Loads)
	} else {
		defer p.observeLoads(demand.Loads)
	}
	if age := epoch - FindTableEpoch(p.table.ID); len(p.usual) > 0 && (p.table.ID == 0 || age < 0 || age >= p.tableLife) {
		levels := make([]byte, len(p.usual))
		for customer, packetCount := range p.usual {
			levels[customer] = byte(bits.Len64(uint64(packetCount)))
		}
		table := NewTable(epoch, levels)
		if err := storeTable(table); err != nil {
			return nil, err
		}
		p.table, p.tableLife = table, traffic.Epoch(min(tableAgeFactor*p.epochCount, usualEpochCount))
	}
	return p.choosePlan(demand, rowCount), nil
}

// observeLoads adds an epoch to the customers' usual traffic.
func (p *Planner) observeLoads(loads []CustomerLoad) {
	if len(loads) == 0 {
		return
	}
	p.epochCount = min(p.epochCount+1, usualEpochCount)
	gain := 1 / float32(p.epochCount)
	for customer := range p.usual {
		p.usual[customer] *= 1 - gain
	}
	for _, load := range loads {
		if missingCount := int(load.Customer) + 1 - len(p.usual); missingCount > 0 {
			p.usual = append(p.usual, make([]float32, missingCount)...)
		}
		p.usual[load.Customer] += gain * float32(load.PacketCount)
	}
}

// Demand describes the epoch that a plan is for.
type Demand struct {
	// PacketCount is the shard's total. Loads has its customers, unless the schema lists none.
	PacketCount float64
	Loads       []CustomerLoad
	EdgeCount   int
	// ClassPacketCount is from an earlier epoch.
	ClassPacketCount float64
}

func (p *Planner) choosePlan(demand Demand, rowCount float64) *rowpb.Plan {
	var weights Totals
	share := baseShare
	if len(demand.Loads) == 0 {
		share = 1 - classShare
	}
	weights[maxBaseWeight] = roundWeight(demand.PacketCount / (share * rowCount))
	weights[maxFloorWeight] = max(weights[maxBaseWeight]/floorRatio, 1)
	plan := &rowpb.Plan{BaseWeight: weights[maxBaseWeight], FloorWeight: weights[maxFloorWeight], TableId: p.table.ID}
	plan.WholeSampleCount = uint32(wholeShare * rowCount / float64(max(demand.EdgeCount, 1)))
	plan.ClassWeight = min(max(roundWeight(demand.ClassPacketCount/(classShare*rowCount)), plan.FloorWeight), plan.BaseWeight)
	if len(demand.Loads) == 0 {
		plan.FloorWeight = plan.BaseWeight
		return plan
	}
	rises := p.selectRises(demand.Loads, float64(minRiseRowCount*plan.FloorWeight))
	var levelPackets [levelCount]float64
	for _, load := range demand.Loads {
		levelPackets[min(p.table.GetLevel(load.Customer), levelCount-1)] += load.PacketCount
	}
	for _, rise := range rises {
		levelPackets[min(p.table.GetLevel(rise.Customer), levelCount-1)] -= rise.PacketCount
	}
	// Rises get at most a quarter of a small budget.
	riseScale := min(rowCount/(4*MaxRiseCount*riseRowCount), 1)
	chooseRiseWeight := func(rise CustomerLoad) uint64 {
		weight := min(weights.computeCustomerWeight(p.table.GetLevel(rise.Customer)), roundWeight(rise.PacketCount/(riseScale*riseRowCount)))
		return max(weight, roundWeight(rise.PacketCount/(riseScale*maxRiseRowCount)), plan.FloorWeight)
	}
	// The scales are 2^(step/4). The highest gives every customer the base weight.
	const stepCount = 4 * (40 + scaleBits)
	setScale := func(step int) { weights[maxCustomerScale] = uint64(math.Exp2(float64(step) / 4)) }
	setScale(sort.Search(stepCount, func(step int) bool {
		setScale(step)
		expectedCount := demand.ClassPacketCount / float64(plan.ClassWeight)
		for level, packetCount := range levelPackets {
			expectedCount += packetCount / float64(weights.computeCustomerWeight(uint8(level)))
		}
		for _, rise := range rises {
			expectedCount += rise.PacketCount / float64(chooseRiseWeight(rise))
		}
		return expectedCount <= rowCount
	}))
	plan.CustomerScale = weights[maxCustomerScale]
	for _, rise := range rises {
		plan.RisenCustomers, plan.RisenWeights = append(plan.RisenCustomers, rise.Customer), append(plan.RisenWeights, chooseRiseWeight(rise))
	}
	return plan
}

// roundWeight rounds up to 4 significant bits, so that a steady fleet has few distinct weights.
func roundWeight(weight float64) uint64 {
	rounded := uint64(math.Ceil(min(max(weight, 1), MaxWeight)))
	shift := max(bits.Len64(rounded)-4, 0)
	return (rounded + 1<<shift - 1) >> shift << shift
}

// selectRises returns the risen customers that have at least minPacketCount, by descending likelihood ratio of a Poisson count.
func (p *Planner) selectRises(loads []CustomerLoad, minPacketCount float64) (rises []CustomerLoad) {
	readUsual := func(load CustomerLoad) float64 {
		if int(load.Customer) < len(p.usual) {
			return float64(p.usual[load.Customer]) + 1
		}
		return 1
	}
	for _, load := range loads {
		if load.PacketCount >= max(minPacketCount, riseFactor*readUsual(load)) {
			rises = append(rises, load)
		}
	}
	computeScore := func(load CustomerLoad) float64 {
		return load.PacketCount * (math.Log(load.PacketCount/readUsual(load)) - 1)
	}
	slices.SortStableFunc(rises, func(a, b CustomerLoad) int { return cmp.Compare(computeScore(b), computeScore(a)) })
	return rises[:min(len(rises), MaxRiseCount)]
}
