package rowstore

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

const (
	// loadLookback is how far before a gap's minute its load is searched for. It exceeds the 80 s of rows that a stopped edge lacks.
	loadLookback = 2 * samplerow.MinuteEpochCount
	// maxLoadSectionCount limits the sections that a search reads. A minute of 100,000 edges has 600,000.
	// minLoadSectionCount is the limit for the smallest share of a query, and minuteCost what the markers of a minute count as.
	maxLoadSectionCount, minLoadSectionCount, minuteCost = 2 << 20, 4 * maxPageSectionCount, 256
)

// minuteLoads has an edge's load by epoch offset.
type minuteLoads [samplerow.MinuteEpochCount]coverage.Load

// ReadGapLoads returns coverage.Tally.Loads for the missing edges. Each gap has the load of its edge's last section up to
// Gap.First, even if that precedes the scope. A gap has none if no section is within loadLookback, or if later gaps have
// used the limit, which isTruncated reports. costShare is as in Query. ReadGapLoads can fail with ErrDeleted.
func (s *Selection) ReadGapLoads(ctx context.Context, costShare float64) (_ map[traffic.EdgeID]coverage.Load, isTruncated bool, _ error) {
	gapsByMinute := map[traffic.Epoch][]Gap{}
	for _, gap := range s.Gaps {
		if minute := samplerow.FindMinute(gap.First); !gap.Reason.IsDegradation() {
			gapsByMinute[minute] = append(gapsByMinute[minute], gap)
		}
	}
	loads := map[traffic.EdgeID]coverage.Load{}
	budget := max(int(costShare*maxLoadSectionCount), minLoadSectionCount)
	for _, start := range slices.Backward(slices.Sorted(maps.Keys(gapsByMinute))) {
		// The gaps that are left join those of the previous minute, so that each minute is read once.
		for minute := start; len(gapsByMinute[minute]) > 0 && budget > 0; minute -= samplerow.MinuteEpochCount {
			gaps := gapsByMinute[minute]
			delete(gapsByMinute, minute)
			stored, cost, err := s.readMinuteLoads(ctx, minute, gaps)
			if err != nil {
				return nil, false, err
			}
			budget -= cost
			previous := minute - samplerow.MinuteEpochCount
			for _, gap := range gaps {
				if load := stored[gap.Edge].findLast(gap.First - minute); load.IsKnown() {
					epochCount := int(gap.End - gap.First)
					for measure, amount := range load {
						load[measure] = coverage.Amount{Sum: amount.Sum * float64(epochCount), EpochCount: epochCount}
					}
					loads[gap.Edge] = loads[gap.Edge].Add(load)
				} else if previous >= max(samplerow.FindMinute(gap.First)-loadLookback, 0) {
					gapsByMinute[previous] = append(gapsByMinute[previous], gap)
				}
			}
		}
	}
	return loads, len(gapsByMinute) > 0, nil
}

// findLast returns the last known load up to maxOffset, which may exceed the minute. l may be nil.
func (l *minuteLoads) findLast(maxOffset traffic.Epoch) coverage.Load {
	for offset := min(maxOffset, samplerow.MinuteEpochCount-1); l != nil && offset >= 0; offset-- {
		if l[offset].IsKnown() {
			return l[offset]
		}
	}
	return coverage.Load{}
}

// readMinuteLoads returns the loads of the edges of gaps in minute, and its cost in sections. It reads only the pages that have such an edge.
func (s *Selection) readMinuteLoads(ctx context.Context, minute traffic.Epoch, gaps []Gap) (map[traffic.EdgeID]*minuteLoads, int, error) {
	horizons, err := ReadHorizons(s.db)
	if err != nil || minute < traffic.Epoch(horizons.GetFirstMinute()) {
		return nil, minuteCost, err
	}
	missing := roaring.New()
	for _, gap := range gaps {
		missing.Add(uint32(gap.Edge))
	}
	pages := partReader{db: s.db}
	loads, cost := map[traffic.EdgeID]*minuteLoads{}, minuteCost
	err = scanMarkers(s.db, s.scope.Direction, minute, minute+samplerow.MinuteEpochCount, func(id segmentID, marker *rowpb.Marker) error {
		var edges epochEdges
		for _, group := range marker.GetGroups() {
			stored, err := decodeEdges(group)
			if err != nil {
				return err
			}
			edges[group.GetEpochOffset()] = unite(edges[group.GetEpochOffset()], roaring.And(stored, missing))
		}
		decodedCount, err := visitSections(&pages, storedSegment{id, marker}, &edges, func(section *samplerow.Section) {
			if loads[section.Edge] == nil {
				loads[section.Edge] = new(minuteLoads)
			}
			loads[section.Edge][section.EpochOffset] = coverage.NewLoad(float64(section.Totals[samplerow.TotalPackets]), float64(section.Totals[samplerow.TotalBytes]))
		})
		if cost += decodedCount; err != nil {
			return err
		}
		return ctx.Err()
	})
	return loads, cost, cmp.Or(err, pages.close())
}
