package workload

import (
	"math"
	"math/rand/v2"
)

// The scenario Global at its full size.
const (
	globalEdgeCount     = 100_000
	globalRegionCount   = 4000
	globalCustomerCount = 300_000
)

// The three classes of regions in a fleet with fleetShape.hasSkewedRegions.
const (
	smallRegionShare    = 0.8
	maxSmallRegionSize  = 4
	largeRegionShare    = 0.005
	minLargeRegionSize  = 1000
	meanLargeRegionSize = 1850
)

// chooseRegionCount keeps regionEdgeCount edges in a region above DefaultEdgeCount. Below it, the
// number and the size of the regions shrink alike. Skewed regions keep the mean size of Global.
func (s fleetShape) chooseRegionCount() int {
	scale := float64(s.edgeCount) / DefaultEdgeCount
	regionCount := max(scale, math.Sqrt(scale)) * DefaultEdgeCount / regionEdgeCount
	if s.hasSkewedRegions {
		regionCount = float64(s.edgeCount) * globalRegionCount / globalEdgeCount
	}
	return max(int(math.Round(regionCount)), min(regionsPerHotRegion, s.edgeCount))
}

func (s fleetShape) chooseCustomerCount() int {
	if !s.hasSkewedRegions {
		return defaultCustomerCount
	}
	return min(max(s.edgeCount*(globalCustomerCount/globalEdgeCount), defaultCustomerCount), globalCustomerCount)
}

// listRegionSizes returns regionCount sizes of at least 1, whose sum is edgeCount.
func (s fleetShape) listRegionSizes() []int {
	if s.hasSkewedRegions {
		return listSkewedSizes(s.edgeCount, s.regionCount)
	}
	sizes := make([]int, s.regionCount)
	for region := range sizes {
		sizes[region] = (region+1)*s.edgeCount/s.regionCount - region*s.edgeCount/s.regionCount
	}
	return sizes
}

// listSkewedSizes returns the large regions, the medium ones and then the small ones. Each region gets the
// minimum of its class, and a part of the other edges that is in proportion to its weight. At the size of
// Global, that part is about the weight itself. If edgeCount is below the sum of the minimums, they are 1.
func listSkewedSizes(edgeCount, regionCount int) []int {
	smallCount := min(int(math.Round(smallRegionShare*float64(regionCount))), regionCount-1)
	largeCount := int(math.Round(largeRegionShare * float64(regionCount)))
	mediumCount := regionCount - smallCount - largeCount
	var sizes []int
	var weights []float64
	remainingCount := edgeCount
	addRegion := func(minSize int, weight float64) {
		sizes, weights = append(sizes, minSize), append(weights, weight)
		remainingCount -= minSize
	}
	for index := range largeCount {
		addRegion(minLargeRegionSize, 2*(meanLargeRegionSize-minLargeRegionSize)*(1-computeQuantile(index, largeCount)))
	}
	for index := range mediumCount { // a bounded Pareto distribution with shape 0.5
		const minSize, maxSize = maxSmallRegionSize + 1, minLargeRegionSize - 1
		low, high := 1/math.Sqrt(maxSize), 1/math.Sqrt(minSize)
		addRegion(minSize, math.Pow(low+computeQuantile(index, mediumCount)*(high-low), -2)-minSize)
	}
	for index := range smallCount {
		addRegion(index%maxSmallRegionSize+1, 0)
	}
	if remainingCount < 0 {
		for index, size := range sizes {
			sizes[index], weights[index] = 1, weights[index]+float64(size-1)
		}
		remainingCount = edgeCount - regionCount
	}
	for index := 1; index < regionCount; index++ {
		weights[index] += weights[index-1]
	}
	assignedCount := 0
	for index, cumulativeWeight := range weights {
		cumulativeCount := int(math.Round(cumulativeWeight / weights[regionCount-1] * float64(remainingCount)))
		sizes[index] += cumulativeCount - assignedCount
		assignedCount = cumulativeCount
	}
	return sizes
}

// computeQuantile returns the middle of interval index, of count equal intervals of (0, 1).
func computeQuantile(index, count int) float64 { return (float64(index) + 0.5) / float64(count) }

// assignStratifiedRates replaces the edges' base rates with a permutation of the log-normal quantiles, separately
// in small regions and in the others. The small regions' share of the traffic then depends little on the seed.
// The mean is meanRate after the limit of hotPacketRate.
func (f *fleet) assignStratifiedRates() {
	const rescaleCount = 30
	var small, others []*fleetEdge
	for index := range f.edges {
		if edge := &f.edges[index]; f.regionSizes[edge.region] <= maxSmallRegionSize {
			small = append(small, edge)
		} else {
			others = append(others, edge)
		}
	}
	random := rand.New(rand.NewPCG(f.seed, uint64(saltBaseRate)))
	for _, stratum := range [][]*fleetEdge{small, others} {
		for rank, index := range random.Perm(len(stratum)) {
			stratum[index].baseRate = math.Exp(f.shape.rateSigma * math.Sqrt2 * math.Erfinv(2*computeQuantile(rank, len(stratum))-1))
		}
	}
	for range rescaleCount {
		f.scaleToMeanRate()
	}
}
