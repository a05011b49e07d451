package history

import (
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// A region is idle in a period if none of its edges has a summary in it. It then has no tables and is not in
// Marker.regions, and the fleet's headers omit its gaps. One IdleRegion for each direction stands for all of those.
// The idle regions of a period are written by the same command as its marker.

// idleBlockLength is the number of regions in one stored value.
const idleBlockLength = 64

// idleRegions has the idle regions of one period by direction, in ascending order.
type idleRegions [traffic.DirectionCount][]*historypb.IdleRegion

// buildIdleKey is buildTableKey for the idle regions. No table has the dimension 0.
func (p period) buildIdleKey(direction traffic.Direction, part byte) []byte {
	return p.buildTableKey(traffic.TableID{Direction: direction}, part)
}

// separateIdleRegions removes the idle regions of source from marker, and returns them with their edges. Those that
// previous, the stored marker, lists keep their tables: the fleet's would otherwise lack their gaps until marker is written.
func separateIdleRegions(source Source, marker, previous *historypb.Marker) (idle idleRegions, edges *roaring.Bitmap) {
	edges = roaring.New()
	names := slices.DeleteFunc(source.ListSilentRegions(), func(region string) bool { return containsRegion(previous.GetRegions(), region) })
	if len(names) == 0 {
		return idle, edges
	}
	marker.Regions = slices.DeleteFunc(slices.Clone(marker.GetRegions()), func(region string) bool { return containsRegion(names, region) })
	for _, direction := range listDirections(marker) {
		for _, name := range names {
			region := &historypb.IdleRegion{Region: name}
			members := source.Roster().ListEdges(aggregate.Scope{Region: name})
			for index := range members {
				edge := &members[index]
				edges.Add(uint32(edge.ID))
				if status := source.ClassifyAbsent(edge, direction); status.IsExempt {
					region.ExemptIds, region.ExemptCount = append(region.ExemptIds, uint32(edge.ID)), region.ExemptCount+1
				} else {
					gap := &historypb.Gap{EdgeId: uint32(edge.ID), Edge: edge.Name, EpochCount: 1}
					setGapLoad(gap, status.Load)
					region.Missing = append(region.Missing, gap)
				}
			}
			idle[direction] = append(idle[direction], region)
		}
	}
	return idle, edges
}

func containsRegion(sorted []string, region string) bool {
	_, isFound := slices.BinarySearch(sorted, region)
	return isFound
}

// writeIdleRegions replaces the idle regions of p, whose stored marker is previous, and sets marker.HasIdleRegions.
func (c *commandBuffer) writeIdleRegions(p period, idle idleRegions, marker, previous *historypb.Marker) error {
	var lists [][]*historypb.Gap
	for _, region := range slices.Concat(idle[:]...) {
		lists = append(lists, region.GetMissing())
	}
	limitGapNames(lists...)
	for index, regions := range idle {
		direction := traffic.Direction(index)
		if previous.GetHasIdleRegions() {
			c.deleteRange(p.buildIdleKey(direction, headerPart), p.buildIdleKey(direction, partCount))
		}
		for block := range slices.Chunk(regions, idleBlockLength) {
			marker.HasIdleRegions = true
			key := append(p.buildIdleKey(direction, entriesPart), block[len(block)-1].GetRegion()...)
			if err := c.setMessage(key, &historypb.IdleBlock{Regions: block}); err != nil {
				return err
			}
		}
	}
	return nil
}

// scanIdleRegions visits the idle regions of p and direction in ascending order: all of them, or only name unless that is empty.
func scanIdleRegions(db pebble.Reader, p storedRecord, direction traffic.Direction, name string, visit func(*historypb.IdleRegion)) error {
	return scanEncodedRegions(db, p.period, direction, name, func(encoded []byte) error {
		region := &historypb.IdleRegion{}
		err := proto.Unmarshal(encoded, region)
		if err == nil {
			p.repeatRegion(region)
			visit(region)
		}
		return err
	})
}

// convertIdleRegion returns the table that an idle region has in any dimension.
func convertIdleRegion(region *historypb.IdleRegion) *table {
	t := &table{coverage: coverage.NewTally()}
	t.coverage.Covered.AddMany(region.GetExemptIds())
	t.coverage.ExemptCount = int(region.GetExemptCount())
	addIdleGaps(&t.coverage, region, false)
	return t
}

// addIdleGaps adds the gaps of region to tally. The table of an epoch can be newer than its marker, so
// with isEpoch an edge that the tally has already stays as it is.
func addIdleGaps(tally *coverage.Tally, region *historypb.IdleRegion, isEpoch bool) {
	for _, gap := range region.GetMissing() {
		id := traffic.EdgeID(gap.GetEdgeId())
		if isEpoch && (tally.Covered.Contains(uint32(id)) || tally.Missing[id].EpochCount > 0) {
			continue
		}
		tally.Missing.Add(id, coverage.Gap{Edge: gap.GetEdge(), Reason: traffic.ReasonNoSummary, EpochCount: int(gap.GetEpochCount())})
		tally.Loads[id] = tally.Loads[id].Add(decodeGapLoad(gap))
	}
}

// completeTable returns t, the stored table id of record, with what the idle regions add to it.
func completeTable(db pebble.Reader, record periodRecord, id traffic.TableID, t *table) (*table, error) {
	p := record.stored
	p.repeatTable(t)
	if !record.hasIdleRegions || containsRegion(record.regions, id.Region) {
		return t, nil
	}
	err := scanIdleRegions(db, p, id.Direction, id.Region, func(region *historypb.IdleRegion) {
		if id.Region == "" {
			addIdleGaps(&t.coverage, region, p.level == epochLevel)
		} else {
			t = convertIdleRegion(region)
		}
	})
	return t, err
}

// idleSum adds up the idle regions of one direction over the parts of a period.
type idleSum map[string]*historypb.IdleRegion

// add takes ownership of region.
func (s idleSum) add(region *historypb.IdleRegion) {
	sum := s[region.GetRegion()]
	if sum == nil {
		s[region.GetRegion()] = region
		return
	}
	sum.ExemptCount += region.GetExemptCount()
	sum.ExemptIds = append(sum.ExemptIds, region.GetExemptIds()...)
	slices.Sort(sum.ExemptIds)
	sum.ExemptIds = slices.Compact(sum.ExemptIds)
	for _, gap := range region.GetMissing() {
		index, isFound := slices.BinarySearchFunc(sum.Missing, gap, func(a, b *historypb.Gap) int { return int(a.GetEdgeId()) - int(b.GetEdgeId()) })
		if !isFound {
			sum.Missing = slices.Insert(sum.Missing, index, gap)
			continue
		}
		sum.Missing[index].EpochCount += gap.GetEpochCount()
		setGapLoad(sum.Missing[index], decodeGapLoad(sum.Missing[index]).Add(decodeGapLoad(gap)))
	}
}

// listRegions returns the sums in ascending order. If estimate is not nil, it gives the loads that no part had.
func (s idleSum) listRegions(estimate coverage.LoadEstimator, direction traffic.Direction) (regions []*historypb.IdleRegion) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		regions = append(regions, s[name])
		for _, gap := range s[name].GetMissing() {
			if load := decodeGapLoad(gap); estimate != nil && !load.IsKnown() {
				setGapLoad(gap, load.Complete(estimate(traffic.EdgeID(gap.GetEdgeId()), direction)))
			}
		}
	}
	return regions
}
