package allocator

import (
	"cmp"
	"slices"
)

// MaxSummarizedRegionCount limits the regions of each direction in a result of Summarize.
const MaxSummarizedRegionCount = 256

// Summarize returns e with at most MaxSummarizedRegionCount regions in each direction: first those whose target
// is unmet, and then those with the most load. They keep their order. The other fields still cover all regions.
func (e FleetExplanation) Summarize() FleetExplanation {
	if e.Egress != nil {
		e.Egress = new(e.Egress.Summarize())
	}
	omittedCount := len(e.Regions) - MaxSummarizedRegionCount
	if omittedCount <= 0 {
		return e
	}
	indexes := make([]int, len(e.Regions))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int {
		first, second := &e.Regions[a], &e.Regions[b]
		return cmp.Or(
			cmp.Compare(min(len(second.Accuracy.LimitedBy), 1), min(len(first.Accuracy.LimitedBy), 1)),
			cmp.Compare(second.Load.Expected, first.Load.Expected), cmp.Compare(a, b),
		)
	})
	var regions []RegionExplanation
	for _, index := range slices.Sorted(slices.Values(indexes[:MaxSummarizedRegionCount])) {
		regions = append(regions, e.Regions[index])
	}
	e.Regions, e.OmittedRegionCount = regions, e.OmittedRegionCount+omittedCount
	return e
}
