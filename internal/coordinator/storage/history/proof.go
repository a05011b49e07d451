package history

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// The sum of a range names an edge as covered if any one period covers it, so each period's table is also
// compared with the roster. In an autoscaled fleet, a period's roster takes milliseconds to build. It is
// therefore loaded only for a table that fails a cheaper check, or that a recovery may have outdated.

// periodRecord is what a marker states about the tables of its period in one direction.
type periodRecord struct {
	stored storedRecord
	// runs are the epochs that the tables hold.
	runs           []Range
	regions        []string
	hasIdleRegions bool
	// precedesRecovery is set if a recovery may have replaced the roster under which the tables were summed.
	precedesRecovery bool
}

// describePeriod returns the record, in direction, of p, which has marker and the epochs held.
func (r *Reader) describePeriod(p period, held Range, marker *historypb.Marker, direction traffic.Direction) periodRecord {
	record := periodRecord{
		stored:  locateRecord(p, marker),
		regions: marker.GetRegions(), hasIdleRegions: marker.GetHasIdleRegions(), precedesRecovery: r.RecoveryVersion > 0 && len(marker.GetRuns()) == 0,
	}
	if direction == traffic.Ingress {
		record.runs = []Range{held}
	}
	for _, run := range marker.GetRuns() {
		record.precedesRecovery = record.precedesRecovery || run.GetAmendmentVersion() < r.RecoveryVersion
		if direction == traffic.Egress && run.GetHasEgress() {
			record.runs = append(record.runs, convertRun(run))
		}
	}
	return record
}

// listPermanentEdges returns the edges that are in scope in every epoch of the snapshot.
func (s *Snapshot) listPermanentEdges(scope aggregate.Scope) *roaring.Bitmap {
	expected := s.roster.Expect(scope)
	if expected.EdgeEpochCount == len(expected.Edges)*s.request.EpochCount() {
		return expected.IDs
	}
	permanent := roaring.New()
	for _, edge := range expected.Edges {
		if expected.CountEpochs(edge.ID) == s.request.EpochCount() {
			permanent.Add(uint32(edge.ID))
		}
	}
	return permanent
}

// provePeriod amends t, the stored table of p in scope, and makes each edge of which it states nothing missing in
// p's epochs. It empties a region's table that counts an edge of another region. permanent is from listPermanentEdges.
func (s *Snapshot) provePeriod(t *table, p period, scope aggregate.Scope, permanent *roaring.Bitmap) {
	record, tally := s.records[p], &t.coverage
	isSuspect := record.precedesRecovery ||
		(t.isAbsent || tally.Covered.IsEmpty() && len(tally.Missing) == 0) && (scope.Region == "" || containsRegion(record.regions, scope.Region))
	if amended, exists := s.amendments[p]; exists {
		amended.applyTo(tally, s.request.Direction, scope, p.level == epochLevel)
	}
	for id := range roaring.Values(coverage.SubtractEdges(permanent, tally.Covered)) {
		isSuspect = isSuspect || tally.Missing[traffic.EdgeID(id)].EpochCount == 0
	}
	if !isSuspect {
		return
	}
	expectedGaps := coverage.GapSet{}
	inScope, inFleet := roaring.New(), roaring.New()
	for _, run := range record.runs {
		roster := s.loadRoster(run)
		expected := roster.Expect(scope)
		inScope, inFleet = roaring.Or(inScope, expected.IDs), roaring.Or(inFleet, roster.Expect(aggregate.Scope{}).IDs)
		for _, edge := range expected.Edges {
			if scope.Region != "" || !tally.Covered.Contains(uint32(edge.ID)) {
				expectedGaps.Add(edge.ID, coverage.Gap{Edge: edge.Name, Reason: traffic.ReasonNotRecorded, EpochCount: expected.CountEpochs(edge.ID)})
			}
		}
	}
	if tally.Covered.Intersects(coverage.SubtractEdges(inFleet, inScope)) {
		*t = table{coverage: coverage.NewTally()}
	}
	for id, gap := range expectedGaps {
		if gap.EpochCount -= tally.Missing[id].EpochCount; gap.EpochCount > 0 && !tally.Covered.Contains(uint32(id)) {
			tally.Missing.Add(id, gap)
		}
	}
}
