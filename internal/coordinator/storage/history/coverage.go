package history

import (
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// convertCoverage returns the tally that records the coverage of one epoch, whose scope has edges.
// It omits the gaps of idleEdges, which may be nil.
func convertCoverage(counted coverage.Counted, edges []traffic.Edge, idleEdges *roaring.Bitmap) coverage.Tally {
	tally := coverage.NewTally()
	tally.Covered.Or(counted.Covered)
	// The lists ascend by ID. Two edges can have one name.
	missing, degraded := counted.Missing, counted.Degraded
	for index := 0; index < len(edges) && len(missing)+len(degraded) > 0; index++ {
		edge := &edges[index]
		isCovered := counted.Covered.Contains(uint32(edge.ID))
		if len(missing) > 0 && missing[0].Edge == edge.Name && !isCovered {
			if idleEdges == nil || !idleEdges.Contains(uint32(edge.ID)) {
				tally.Loads[edge.ID] = counted.MissingLoads[len(counted.Missing)-len(missing)]
				tally.AddMissing(edge, missing[0].Reason, 1)
			}
			missing = missing[1:]
		}
		if len(degraded) > 0 && degraded[0].Edge == edge.Name && isCovered {
			gap := degraded[0]
			gap.EpochCount = 1
			tally.Degraded[edge.ID], degraded = gap, degraded[1:]
		}
	}
	tally.LostVolume, tally.ExemptCount = counted.LostVolume, counted.ExemptCount
	for measure := range counted.Traffic {
		tally.CoveredVolume[measure], tally.ReassignedVolume[measure] = counted.Traffic[measure].Covered, counted.Traffic[measure].Reassigned
	}
	return tally
}

// rangeGap is consecutive epochs of which no table is read.
type rangeGap struct {
	roster *aggregate.Roster
	reason traffic.Reason
}

// addTo makes the edges of scope missing in tally. If no edge counted direction, those without such traffic are covered.
func (g rangeGap) addTo(tally *coverage.Tally, direction traffic.Direction, scope aggregate.Scope) {
	for _, edge := range g.roster.ListEdges(scope) {
		epochCount := g.roster.CountEpochs(scope, edge.ID)
		missingCount := epochCount
		if g.reason == traffic.ReasonDirectionNotCounted {
			missingCount = g.roster.CountTrafficEpochs(scope, &edge, direction)
		}
		if missingCount > 0 {
			tally.AddMissing(&edge, g.reason, missingCount)
		}
		if missingCount < epochCount {
			tally.AddExempt(&edge, epochCount-missingCount)
		}
	}
}

// amendment is the changes of a period's roster that its marker precedes.
type amendment struct {
	// entered has the epochs that edges have entered, and with a negative count those that they have left.
	entered []aggregate.Membership
	// movedIn has the new records of the edges that have entered a region from another.
	movedIn []aggregate.Membership
	// redirected has the new records of the edges that have gained or lost traffic in the requested direction.
	redirected []aggregate.Membership
	// current is the period's roster now.
	current *aggregate.Roster
}

// applyTo corrects the tally of one period. An edge is missing in the epochs that it has entered, and
// was missing in those that it has left. The tables of an epoch can be newer than its marker, so
// there an edge that they count stays covered. Those of a roll-up cannot.
func (a amendment) applyTo(tally *coverage.Tally, direction traffic.Direction, scope aggregate.Scope, isEpoch bool) {
	isOutside := func(late aggregate.Membership) bool { return scope.Region != "" && late.Region != scope.Region }
	recorded := tally.Covered.Clone()
	expected := a.current.Expect(scope)
	entered := slices.Clone(a.entered)
	if scope.Region != "" {
		entered = append(entered, a.movedIn...)
	}
	for _, late := range slices.DeleteFunc(entered, isOutside) {
		isRecorded := isEpoch && recorded.Contains(uint32(late.ID)) && expected.IDs.Contains(uint32(late.ID))
		if !isRecorded && !late.HasTraffic(direction) {
			tally.ExemptCount += late.EpochCount
		}
		switch {
		case !expected.IDs.Contains(uint32(late.ID)):
			tally.Covered.Remove(uint32(late.ID)) // An edge cannot leave an epoch that counts it, so it was exempt.
		case isRecorded:
		case late.HasTraffic(direction):
			tally.AddMissing(&late.Edge, traffic.ReasonNotRecorded, late.EpochCount)
		case late.EpochCount > 0:
			tally.Covered.Add(uint32(late.ID))
		}
	}
	for _, late := range slices.DeleteFunc(slices.Clone(a.redirected), isOutside) {
		if late.HasTraffic(direction) {
			tally.AddMissing(&late.Edge, traffic.ReasonDirectionNotCounted, late.EpochCount)
			tally.ExemptCount -= late.EpochCount
		} else if !recorded.Contains(uint32(late.ID)) {
			// Of any other edge, a roll-up does not show whether its gaps are in these epochs.
			tally.AddMissing(&late.Edge, traffic.ReasonDirectionNotCounted, -late.EpochCount)
			tally.AddExempt(&late.Edge, late.EpochCount)
		}
	}
	tally.ExemptCount = max(tally.ExemptCount, 0)
	maps.DeleteFunc(tally.Missing, func(id traffic.EdgeID, gap coverage.Gap) bool {
		return gap.EpochCount <= 0 || !expected.IDs.Contains(uint32(id))
	})
	for id, gap := range tally.Missing {
		tally.Missing[id] = gap.LimitEpochs(expected.CountEpochs(id))
	}
	// The egress table of a roll-up may hold only some of its epochs.
	if isEpoch {
		tally.AddUnproved(expected)
	}
}
