package samplerow

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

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
	// RowLimit, unless 0, lowers the limit on the expected rows. It is a result of LimitUnplannedRows.
	RowLimit float64
}

// LimitUnplannedRows returns the Population.RowLimit under a plan that was not made for the edge's load. The edge keeps to
// an equal share of the plan's rows, or to about plannedRowCount, the rows of its last epoch under a plan that was.
func LimitUnplannedRows(plan *rowpb.Plan, plannedRowCount int) float64 {
	// The margin keeps the noise of a steady edge from doubling its weights.
	const margin, minRowLimit = 1.25, 64
	return max(margin*float64(plannedRowCount), float64(plan.GetWholeSampleCount())/wholeShare, minRowLimit)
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

	// classRowCount is the most rows that the class is expected to have. A pass raises its weight to keep to that.
	classRowCount float64
	// levelWeights and risenMask speed up selectWeight. Every level from 64 has the base weight.
	levelWeights [65]uint64
	risenMask    uint64

	candidates []candidate
	// These depend on the samples, and not on the random numbers of the pass.
	expectedCandidateCount float64
	sampleCount            int
}

// candidate is a sample that its random number selected at the weights of that moment. Weights only rise during a
// pass, so the candidates include every sample that the same number selects at the final weights.
type candidate struct {
	traffic.Sample
	uniform float64
}

// candidateBuffers holds *[]candidate.
var candidateBuffers = sync.Pool{New: func() any { return new([]candidate) }}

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
	d.RowLimit = min(cmp.Or(d.RowLimit, maxExpectedRowCount), maxExpectedRowCount)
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
	d.classRowCount = minClassRowCount + float64(population.Totals.PacketCount)/float64(t[maxBaseWeight])
	buffer := candidateBuffers.Get().(*[]candidate)
	d.candidates = *buffer
	plannedClassWeight := t[maxClassWeight]
	d.drawCandidates(random)
	if d.sampleCount <= int(min(plan.GetWholeSampleCount(), maxExpectedRowCount)) {
		clear(t[maxBaseWeight:])
		clear(d.risenWeights)
		scaleWeights(1)
		d.drawCandidates(random)
	} else if d.isOverfull() && t[maxClassWeight] > plannedClassWeight {
		d.drawCandidates(random) // The rows alone may fit.
	}
	for d.isOverfull() {
		d.riseID = 0
		scaleWeights(max(uint64(math.Ceil(d.expectedCandidateCount/d.RowLimit)), 2))
		d.drawCandidates(random)
	}
	block := d.buildBlock(d.selectRows(random))
	*buffer = d.candidates
	candidateBuffers.Put(buffer)
	return block
}

func (d *drawing) isOverfull() bool {
	return d.expectedCandidateCount > d.RowLimit || len(d.candidates) > MaxEpochRowCount
}

// selectWeight returns the present weight of sample. isCounted is set if the class's rows include it.
func (d *drawing) selectWeight(sample *traffic.Sample) (weight uint64, isProtected, isCounted bool) {
	weight = d.levelWeights[min(d.table.GetLevel(sample.Customer), 64)]
	if d.risenMask>>(sample.Customer%64)&1 != 0 {
		// A rise also replaces a lower weight, the class's too, so that a large flood costs a bounded number of rows.
		if index := slices.Index(d.risenCustomers, sample.Customer); index >= 0 {
			if d.risenWeights[index] > weight {
				return d.risenWeights[index], true, false
			}
			weight, isProtected = d.risenWeights[index], true
		}
	}
	if isInClass(uint64(sample.Protocol), uint64(sample.SrcPort)) {
		return min(weight, d.totals[maxClassWeight]), true, true
	}
	return weight, isProtected, false
}

// drawCandidates is one pass. It replaces d.candidates and the expectations.
func (d *drawing) drawCandidates(random *rand.Rand) {
	d.candidates, d.expectedCandidateCount, d.sampleCount = d.candidates[:0], 0, 0
	for _, customer := range d.risenCustomers {
		d.risenMask |= 1 << (customer % 64)
	}
	t := &d.totals
	for level := range d.levelWeights {
		d.levelWeights[level] = t.computeCustomerWeight(uint8(level))
	}
	packetsPerSample, generator := 1/d.RetainedProbability, sampler.Random(random.Uint64())
	// classWeight is the weight at which the class's packets so far give classRowCount rows.
	classWeight, weightPerPacket := 0.0, 1/d.classRowCount
	// Systematic sampling would correlate the rows of different keys, so each sample has its own random number.
	for sample := range d.Samples {
		d.sampleCount++
		packetCount := float64(sample.Count) * packetsPerSample
		weight, _, isCounted := d.selectWeight(sample)
		if isCounted {
			classWeight += packetCount * weightPerPacket
			t[maxClassWeight] = max(t[maxClassWeight], min(uint64(int64(classWeight)), t[maxBaseWeight]))
		}
		fraction := packetCount / float64(int64(weight))
		if fraction > 1 {
			fraction = 1
		}
		d.expectedCandidateCount += fraction
		var bits uint64
		bits, generator = generator.Next()
		if uniform := float64(int64(bits>>11)) / (1 << 53); uniform < fraction && len(d.candidates) <= MaxEpochRowCount {
			d.candidates = append(d.candidates, candidate{*sample, uniform})
		}
	}
}

// selectRows returns the rows of the candidates at the final weights.
func (d *drawing) selectRows(random *rand.Rand) Frame {
	countRows := func(c *candidate, weight uint64) uint64 {
		count, fraction := math.Modf(float64(c.Count) * (1 / d.RetainedProbability) / float64(int64(weight)))
		return uint64(count) + encodeBool(c.uniform < fraction)
	}
	d.candidates = slices.DeleteFunc(d.candidates, func(c candidate) bool {
		weight, _, _ := d.selectWeight(&c.Sample)
		return countRows(&c, weight) == 0
	})
	rows := RowLayout.ReserveFrame(len(d.candidates))
	for index := range d.candidates {
		c := &d.candidates[index]
		weight, isProtected, _ := d.selectWeight(&c.Sample)
		count := countRows(c, weight)
		appendRow(rows, &c.Sample, [...]uint64{
			RowEpochOffset: uint64(d.Epoch % MinuteEpochCount), RowWeight: weight, RowCount: count, RowIsProtected: encodeBool(isProtected),
			RowExtraBytes: roundRatio(c.Bytes%uint64(c.Count), count, uint64(c.Count), random),
		})
	}
	return rows
}

func (d *drawing) buildBlock(rows Frame) *Block {
	section := Section{Checksum: d.Checksum, Totals: d.totals, Attributes: Attributes{
		EpochOffset: int(d.Epoch % MinuteEpochCount), CustomerMapDigest: d.CustomerMapDigest, TableID: d.table.ID, RiseID: d.riseID,
	}}
	for _, c := range StoredFields {
		section.ObservedFields = section.ObservedFields.With(c.Field.ID) &^ d.Unobserved
	}
	switch {
	case d.Totals.IsLossUnbounded:
		section.Degradation = UnboundedLoss
	case d.Totals.IsTemplateUnconfirmed:
		section.Degradation = TemplateUnconfirmed
	case d.Totals.IsDelayExceeded:
		section.Degradation = DelayExceeded
	case d.Totals.IsDegraded():
		section.Degradation = CountedLoss
	}
	block := &Block{Minute: FindMinute(d.Epoch), Direction: d.Direction, Rows: rows}
	if t := &d.Totals; t.PacketCount == 0 && t.LostSamples == 0 && !t.IsPacketCountEstimated && d.sampleCount == 0 {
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
