package workload

const (
	positionBits = 62
	guideBits    = 12
	// tierGrowth is the ratio of a tier's first rank to its number of ranks. The ranks
	// of a tier share one weight, which is within 1.1% of each one's Zipf weight.
	tierGrowth = 48
)

// distribution assigns consecutive intervals of the positions [0, end) to flows, each
// as wide as the flow's share of the packets. It needs no table of flows, and its integer
// arithmetic inverts exactly, from a position to a flow and from a flow to its positions.
type distribution struct {
	tiers []tier
	end   uint64
	// guide holds the first tier that can contain a position with the given top bits.
	guide [1 << guideBits]uint16
}

// tier is a run of flows of equal width.
type tier struct {
	start, end   uint64
	flowWidth    uint64
	flowCount    uint64
	firstRank    uint64
	flowsPerRank uint64
	class        packetClass
}

// newZipf returns the Zipf(1.0) distribution over rankCount ranks. It splits each rank
// into flows that have about 1/flowCount of the packets, and at least one flow.
func newZipf(rankCount, flowCount int) *distribution {
	harmonicSum := 0.0
	for rank := range rankCount {
		harmonicSum += 1 / float64(rank+1)
	}
	d := new(distribution)
	for firstRank := 0; firstRank < rankCount; {
		tierRankCount := min(max(firstRank/tierGrowth, 1), rankCount-firstRank)
		rankShare := 1 / (float64(firstRank) + float64(tierRankCount+1)/2) / harmonicSum
		flowsPerRank := max(uint64(rankShare*float64(flowCount)), 1)
		d.appendTier(rankShare*float64(tierRankCount), tier{
			flowCount:    flowsPerRank * uint64(tierRankCount),
			firstRank:    uint64(firstRank),
			flowsPerRank: flowsPerRank,
			class:        packetClass(len(d.tiers) % packetClassCount),
		})
		firstRank += tierRankCount
	}
	return d.buildGuide()
}

// newUniform returns a distribution over tierCount * tierFlowCount equal flows, each with its own rank.
func newUniform(tierCount, tierFlowCount uint64, class packetClass) *distribution {
	d := new(distribution)
	for index := range tierCount {
		d.appendTier(1/float64(tierCount), tier{flowCount: tierFlowCount, firstRank: index * tierFlowCount, flowsPerRank: 1, class: class})
	}
	return d.buildGuide()
}

func (d *distribution) appendTier(share float64, t tier) {
	const roundingMargin = 0.999 // keeps d.end below 1<<positionBits
	t.flowWidth = uint64(share*roundingMargin*(1<<positionBits)) / t.flowCount
	t.start, t.end = d.end, d.end+t.flowWidth*t.flowCount
	d.tiers = append(d.tiers, t)
	d.end = t.end
}

func (d *distribution) buildGuide() *distribution {
	tierIndex := 0
	for slot := range d.guide {
		for tierIndex < len(d.tiers)-1 && d.tiers[tierIndex].end <= uint64(slot)<<(positionBits-guideBits) {
			tierIndex++
		}
		d.guide[slot] = uint16(tierIndex)
	}
	return d
}

// locate returns the tier that contains position, and the flow's index in it.
func (d *distribution) locate(position uint64) (t *tier, flow uint64) {
	tierIndex := int(d.guide[position>>(positionBits-guideBits)])
	for d.tiers[tierIndex].end <= position {
		tierIndex++
	}
	t = &d.tiers[tierIndex]
	return t, (position - t.start) / t.flowWidth
}

// rankTable holds the quantiles of a Zipf(1.0) distribution over its ranks.
type rankTable []uint32

func newRankTable(rankCount int) rankTable {
	const slotsPerRank = 20 // gives the last of 5,000 ranks two slots
	zipf := newZipf(rankCount, 0)
	table := make(rankTable, rankCount*slotsPerRank)
	for slot := range table {
		t, flow := zipf.locate(zipf.end / uint64(len(table)) * uint64(slot))
		table[slot] = uint32(t.firstRank + flow)
	}
	return table
}

// draw maps uniform bits to a rank.
func (t rankTable) draw(hash uint64) uint32 { return t[scaleHash(hash, uint64(len(t)))] }
