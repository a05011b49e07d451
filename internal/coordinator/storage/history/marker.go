package history

import (
	"math/bits"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// maskBitCount is the first dimension that Marker.dimension_mask cannot hold.
const maskBitCount = 32

// listRecordedDimensions returns the dimensions of which an epoch with schema has tables.
// hasTotals adds the totals table of package aggregate, which only the fleet has.
func listRecordedDimensions(schema sketch.Schema, hasTotals bool) []traffic.Dimension {
	if !schema.ListsKeys() {
		return nil
	}
	if hasTotals {
		return append(slices.Clip(schema.Dimensions), traffic.Interface)
	}
	return schema.Dimensions
}

// listDimensions returns the dimensions of marker's tables in ascending order.
func listDimensions(marker *historypb.Marker) (dimensions []traffic.Dimension) {
	for mask := marker.GetDimensionMask(); mask != 0; mask &= mask - 1 {
		dimensions = append(dimensions, traffic.Dimension(bits.TrailingZeros32(mask)))
	}
	for _, dimension := range marker.GetOtherDimensions() {
		dimensions = append(dimensions, traffic.Dimension(dimension))
	}
	return dimensions
}

// setDimensions is the inverse of listDimensions, for any order. It returns marker.
func setDimensions(marker *historypb.Marker, dimensions []traffic.Dimension) *historypb.Marker {
	marker.DimensionMask, marker.OtherDimensions = 0, nil
	for _, dimension := range slices.Sorted(slices.Values(dimensions)) {
		if dimension < maskBitCount {
			marker.DimensionMask |= 1 << dimension
		} else {
			marker.OtherDimensions = append(marker.OtherDimensions, uint32(dimension))
		}
	}
	return marker
}

func hasDimension(marker *historypb.Marker, dimension traffic.Dimension) bool {
	return marker.GetDimensionMask()&(1<<dimension) != 0 || slices.Contains(marker.GetOtherDimensions(), uint32(dimension))
}

// retainDimensions removes from marker the dimensions that isRetained rejects.
func retainDimensions(marker *historypb.Marker, isRetained func(traffic.Dimension) bool) {
	setDimensions(marker, slices.DeleteFunc(listDimensions(marker), func(dimension traffic.Dimension) bool { return !isRetained(dimension) }))
}

func listDirections(marker *historypb.Marker) []traffic.Direction {
	if slices.ContainsFunc(marker.GetRuns(), (*historypb.EpochRun).GetHasEgress) {
		return traffic.BothDirections.List()
	}
	return traffic.IngressOnly.List()
}

// listTables returns the tables of marker's period.
func listTables(marker *historypb.Marker) (ids []traffic.TableID) {
	// In the order of their keys, a roll-up reads each part without seeking back.
	regions := append(slices.SortedStableFunc(slices.Values(marker.GetRegions()), func(a, b string) int { return len(a) - len(b) }), "")
	for _, direction := range listDirections(marker) {
		for _, dimension := range listDimensions(marker) {
			for _, region := range regions {
				if region == "" || dimension != traffic.Interface {
					ids = append(ids, traffic.TableID{Region: region, Direction: direction, Dimension: dimension})
				}
			}
		}
	}
	return ids
}

// joinMarkers returns the marker of a period with the given parts, whose runs it takes. It has only the dimensions that every part has.
func joinMarkers(parts []*historypb.Marker) *historypb.Marker {
	marker := setDimensions(&historypb.Marker{}, traffic.PushableDimensions())
	for index, part := range parts {
		if index == 0 {
			setDimensions(marker, listDimensions(part))
		}
		retainDimensions(marker, func(dimension traffic.Dimension) bool { return hasDimension(part, dimension) })
		marker.Revision += part.GetRevision()
		marker.Regions = append(marker.Regions, part.GetRegions()...)
		marker.Runs = appendRuns(marker.Runs, part.GetRuns())
	}
	slices.Sort(marker.Regions)
	marker.Regions = slices.Compact(marker.Regions)
	return marker
}

// appendRuns joins adjacent runs that have one configuration. It takes ownership of later.
func appendRuns(runs, later []*historypb.EpochRun) []*historypb.EpochRun {
	for _, run := range later {
		if last := len(runs) - 1; last >= 0 && runs[last].GetLastEpoch()+1 == run.GetFirstEpoch() &&
			runs[last].GetCustomerMapDigest() == run.GetCustomerMapDigest() && runs[last].GetAmendmentVersion() == run.GetAmendmentVersion() &&
			runs[last].GetHasEgress() == run.GetHasEgress() && runs[last].GetHasRecordTags() == run.GetHasRecordTags() {
			runs[last].LastEpoch = run.GetLastEpoch()
		} else {
			runs = append(runs, run)
		}
	}
	return runs
}
