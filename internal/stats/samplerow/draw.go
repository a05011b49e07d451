package samplerow

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/sampler"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

const (
	// maxExpectedRowCount leaves 22 standard deviations to MaxEpochRowCount.
	maxExpectedRowCount = MaxEpochRowCount * 7 / 8
	// minClassRowCount is the rows that the class may have on any edge. A busy one may have as many as its base weight gives.
	minClassRowCount = 256
)

// Population is the retained samples of one edge in one epoch and direction.
type Population struct {
	Epoch     traffic.Epoch
	Direction traffic.Direction
	Totals    sketch.Totals
	// Probability is that of the edge's sampler. Samples has each packet with RetainedProbability, and can be read repeatedly.
	Probability, RetainedProbability float64
	Samples                          iter.Seq[*traffic.Sample]
	Unobserved                       traffic.FieldSet
	// CustomerMapDigest and Checksum are as in Section.
	CustomerMapDigest uint64
	Checksum          uint32
}

// drawing is one pass over a population.
type drawing struct {
	Population
	table *Table
	// totals has the weights, and risenWeights follows risenCustomers.
	totals         Totals
	risenCustomers []uint32
	risenWeights   []uint64

	riseID uint32

	rows Frame
	// These are expectations, which depend on the samples and not on the random numbers of the pass.
	expectedRowCount, classPacketCount float64
	sampleCount                        int
	// A pass draws no further row once classPacketCount exceeds maxClassPacketCount, since another pass must then follow.
	maxClassPacketCount float64
}

// Draw returns the block of one epoch. Each packet has the lowest weight of its strata, but at least that of
// the edge's own samples. Weights that would give too many rows are raised, whatever rows were drawn.
func Draw(population Population, plan *rowpb.Plan, table *Table, random *rand.Rand) *Block {
	ownWeight := uint64(math.Ceil(float64(max(population.Totals.ExporterRate, 1)) / population.RetainedProbability))
	limitWeight := func(weight uint64) uint64 { return min(max(weight, ownWeight), MaxWeight) }
	riseCount := min(len(plan.GetRisenCustomers()), len(plan.GetRisenWeights()), MaxRiseCount)
	d := drawing{
		Population: population, table: table, totals: newTotals(&population.Totals, population.Probability),
		risenCustomers: plan.GetRisenCustomers()[:riseCount], risenWeights: slices.Clone(plan.GetRisenWeights()[:riseCount]),
	}
	d.riseID, _ = ListRises(plan)
	t := &d.totals
	t[maxBaseWeight], t[maxFloorWeight], t[maxClassWeight], t[maxCustomerScale] = plan.GetBaseWeight(), plan.GetFloorWeight(), plan.GetClassWeight(), plan.GetCustomerScale()
	scaleWeights := func(factor uint64) {
		for index := maxBaseWeight; index <= maxClassWeight; index++ {
			t[index] = limitWeight(min(t[index], MaxWeight/factor) * factor)
		}
		t[maxCustomerScale] = min(t[maxCustomerScale], math.MaxUint64/factor) * factor
		for index, weight := range d.risenWeights {
			d.risenWeights[index] = limitWeight(min(weight, MaxWeight/factor) * factor)
		}
	}
	scaleWeights(1)
	classRowCount := minClassRowCount + float64(population.Totals.PacketCount)/float64(t[maxBaseWeight])
	if d.maxClassPacketCount = math.Inf(1); t[maxClassWeight] < t[maxBaseWeight] {
		d.maxClassPacketCount = float64(t[maxClassWeight]+2) * classRowCount // 1 would suffice without rounding errors.
	}
	d.drawRows(random)
	d.maxClassPacketCount = math.Inf(1)
	if d.sampleCount <= int(min(plan.GetWholeSampleCount(), maxExpectedRowCount)) {
		clear(t[maxBaseWeight:])
		clear(d.risenWeights)
		scaleWeights(1)
		d.drawRows(random)
		return d.buildBlock()
	}
	if classWeight := min(uint64(d.classPacketCount/classRowCount), t[maxBaseWeight]); classWeight > t[maxClassWeight] {
		t[maxClassWeight] = classWeight
		d.drawRows(random)
	}
	for d.expectedRowCount > maxExpectedRowCount || d.rows.Len() > MaxEpochRowCount {
		d.riseID = 0
		scaleWeights(max(uint64(math.Ceil(d.expectedRowCount/maxExpectedRowCount)), 2))
		d.drawRows(random)
	}
	return d.buildBlock()
}

// drawRows replaces d.rows and the expectations.
func (d *drawing) drawRows(random *rand.Rand) {
	d.rows, d.expectedRowCount, d.classPacketCount, d.sampleCount = RowLayout.NewFrame(), 0, 0, 0
	var risenMask uint64
	for _, customer := range d.risenCustomers {
		risenMask |= 1 << (customer % 64)
	}
	// Every level from 64 has the base weight.
	var levelWeights [65]uint64
	for level := range levelWeights {
		levelWeights[level] = d.totals.computeCustomerWeight(uint8(level))
	}
	packetsPerSample, generator := 1/d.RetainedProbability, sampler.Random(random.Uint64())
	// Systematic sampling would correlate the rows of different keys, so each sample has its own random number.
	for sample := range d.Samples {
		d.sampleCount++
		packetCount := float64(sample.Count) * packetsPerSample
		weight, isProtected := levelWeights[min(d.table.GetLevel(sample.Customer), 64)], false
		isRaised := false
		if risenMask>>(sample.Customer%64)&1 != 0 {
			// A rise also replaces a lower weight, the class's too, so that a large flood costs a bounded number of rows.
			if index := slices.Index(d.risenCustomers, sample.Customer); index >= 0 {
				weight, isProtected, isRaised = d.risenWeights[index], true, d.risenWeights[index] > weight
			}
		}
		if !isRaised && isInClass(uint64(sample.Protocol), uint64(sample.SrcPort)) {
			weight, isProtected = min(weight, d.totals[maxClassWeight]), true
			d.classPacketCount += packetCount
		}
		if d.classPacketCount > d.maxClassPacketCount {
			continue
		}
		var count float64
		fraction := packetCount / float64(int64(weight))
		if fraction < 1 {
			d.expectedRowCount += fraction
		} else {
			d.expectedRowCount++
			count, fraction = math.Modf(fraction)
		}
		var uniform uint64
		if uniform, generator = generator.Next(); float64(int64(uniform>>11)) < fraction*(1<<53) {
			count++
		}
		if count == 0 || d.rows.Len() > MaxEpochRowCount {
			continue
		}
		appendRow(d.rows, sample, [...]uint64{
			RowEpochOffset: uint64(d.Epoch % MinuteEpochCount), RowWeight: weight, RowCount: uint64(count), RowIsProtected: encodeBool(isProtected),
			RowExtraBytes: roundRatio(sample.Bytes%uint64(sample.Count), uint64(count), uint64(sample.Count), random),
		})
	}
}

func (d *drawing) buildBlock() *Block {
	section := Section{Checksum: d.Checksum, Totals: d.totals, Attributes: Attributes{
		EpochOffset: int(d.Epoch % MinuteEpochCount), CustomerMapDigest: d.CustomerMapDigest, TableID: d.table.ID, RiseID: d.riseID,
	}}
	for _, c := range StoredFields {
		section.ObservedFields = section.ObservedFields.With(c.Field.ID) &^ d.Unobserved
	}
	if d.Totals.IsDegraded() {
		section.Degradation = CountedLoss
	}
	block := &Block{Minute: FindMinute(d.Epoch), Direction: d.Direction, Rows: d.rows}
	if t := &d.Totals; t.PacketCount == 0 && t.LostSamples == 0 && !t.IsPacketCountEstimated && d.expectedRowCount == 0 {
		section.Totals[maxSampleWeight] = 0 // An exact total of 0 leaves no packet to bound.
		clear(section.Totals[maxBaseWeight:])
	} else {
		for index, customer := range d.risenCustomers {
			if weight := d.risenWeights[index]; weight > d.totals.computeCustomerWeight(d.table.GetLevel(customer)) {
				block.RaisedWeights = MergeWeights(block.RaisedWeights, map[uint32]uint64{customer: weight})
			}
		}
	}
	block.Sections = []Section{section}
	return block
}
