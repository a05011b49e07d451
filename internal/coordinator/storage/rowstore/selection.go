package rowstore

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// A selection is divided into at most maxSpanCount spans of at least minSpanEpochCount epochs, which are read in parallel.
const maxSpanCount, minSpanEpochCount = 32, 10 * samplerow.MinuteEpochCount

// Member is the epochs from First up to End in which an edge is in the scope of a read.
type Member struct {
	*traffic.Edge
	First, End traffic.Epoch
}

// Scope names the edge-epochs of a read, and what they must have counted.
type Scope struct {
	Direction   traffic.Direction
	First, Last traffic.Epoch
	// Members of one edge do not overlap.
	Members []Member
	// Selector, unless nil, selects and groups the rows of Members. InterfaceReaders has those whose interface it reads, or is nil.
	Selector         *aggregate.Selector
	InterfaceReaders *roaring.Bitmap
	// ExcludesInterfaces is set if Selector rejects an interface of one of Members.
	ExcludesInterfaces bool
	// Fields are those that the read uses.
	Fields traffic.FieldSet
	// AcceptsMap reports whether the read may count rows of epoch that have the customer map with digest. It is called only if Fields has the customer.
	AcceptsMap func(epoch traffic.Epoch, digest uint64) bool
	// ListsUnobserved fills Selection.Unobserved.
	ListsUnobserved bool
	// SumsEdges fills Selection.EdgeTotals for every counted edge.
	SumsEdges bool
	// SkipsSections lets Selection.Totals include edges outside Members, so that only the sections of degraded
	// edges are read. Those sums and maxima bound the scope's, so intervals stay valid. It needs a Selector.
	SkipsSections bool
}

// Gap is the epochs from First up to End in which an edge is missing, or is degraded if Reason.IsDegradation.
type Gap struct {
	Edge       traffic.EdgeID
	First, End traffic.Epoch
	Reason     traffic.Reason
}

// gapReasons are the reasons of a Gap.
var gapReasons = [...]traffic.Reason{
	pull.ReasonNotRetained, pull.ReasonNotObserved, traffic.ReasonConfigurationMismatch, traffic.ReasonIdentityConflict,
	traffic.ReasonCountedLoss, traffic.ReasonClockUnverified, traffic.ReasonDelayExceeded, traffic.ReasonTemplateUnconfirmed, traffic.ReasonUnboundedLoss,
}

// Selection is the edge-epochs of a Scope whose rows count, and the segments that hold those. It is immutable.
type Selection struct {
	// Totals is the sum over the counted edge-epochs.
	Totals samplerow.Totals
	// EdgeTotals has the sum of each edge under Scope.SumsEdges.
	EdgeTotals map[traffic.EdgeID]*samplerow.Totals
	// Gaps of one edge and reason may be adjacent.
	Gaps []Gap
	// Unobserved has the counted epochs in which an edge lacks stored fields, by the set of those.
	Unobserved map[traffic.FieldSet][]Gap
	// CountedCount is the number of counted edge-epochs.
	CountedCount int

	db       pebble.Reader
	scope    Scope
	segments []selectedSegment
	// membersByEdge is nil without Scope.Selector.
	membersByEdge map[traffic.EdgeID][]Member
	// covered has the edges that are counted or exempt in some epoch, and losses the totals of the degraded epochs of each.
	covered     *roaring.Bitmap
	exemptCount int
	losses      map[traffic.EdgeID]*samplerow.Totals
	// unreported has the totals of the epochs in which a second host of the edge has stated no counts.
	unreported map[traffic.EdgeID]*samplerow.Totals
	// unbounded has the edges whose conflict has replaced a reason without an estimate of its loss.
	unbounded *roaring.Bitmap
	limits    map[limitsKey]*samplerow.Limits
}

// limitsKey groups the edge-epochs whose weights one samplerow.Limits bounds.
type limitsKey struct {
	tableID uint64
	minTier int
}

type selectedSegment struct {
	id     segmentID
	chunks *rowpb.Chunks
	// minTier is the lowest that is retained.
	minTier int
	// edges has the counted edges by epoch offset. It is nil if all the segment's rows count.
	edges *epochEdges
}

func newSelection(db pebble.Reader, scope Scope) *Selection {
	return &Selection{
		db: db, scope: scope, covered: roaring.New(), limits: map[limitsKey]*samplerow.Limits{},
		Unobserved: map[traffic.FieldSet][]Gap{}, EdgeTotals: map[traffic.EdgeID]*samplerow.Totals{}, losses: map[traffic.EdgeID]*samplerow.Totals{},
		unreported: map[traffic.EdgeID]*samplerow.Totals{}, unbounded: roaring.New(),
	}
}

// Select reads the markers of scope. It can fail with ErrDeleted.
func Select(ctx context.Context, db pebble.Reader, scope Scope) (*Selection, error) {
	horizons, err := ReadHorizons(db)
	if err != nil {
		return nil, err
	}
	first, end := samplerow.FindMinute(scope.First), samplerow.FindMinute(scope.Last)+samplerow.MinuteEpochCount
	spanLength := max(samplerow.FindMinute((end-first)/maxSpanCount)+samplerow.MinuteEpochCount, minSpanEpochCount)
	spans := make([]*Selection, (end-first+spanLength-1)/spanLength)
	errs := make([]error, len(spans))
	parallel.Run(len(spans), func(index int) {
		start := first + traffic.Epoch(index)*spanLength
		spanScope := scope
		spanScope.First, spanScope.Last = max(start, scope.First), min(start+spanLength-1, scope.Last)
		reader := newSpanReader(newSelection(db, spanScope), horizons)
		spans[index], errs[index] = reader.Selection, reader.readMinutes(ctx)
	})
	selection := newSelection(db, scope)
	for _, span := range spans {
		selection.addSpan(span)
	}
	if scope.Selector != nil {
		selection.indexMembers()
	}
	return selection, cmp.Or(cmp.Or(errs...), selection.loadTables())
}

func (s *Selection) addSpan(span *Selection) {
	s.Totals.Add(&span.Totals)
	s.Gaps, s.segments = append(s.Gaps, span.Gaps...), append(s.segments, span.segments...)
	s.CountedCount, s.exemptCount = s.CountedCount+span.CountedCount, s.exemptCount+span.exemptCount
	s.covered = roaring.Or(s.covered, span.covered)
	for fields, gaps := range span.Unobserved {
		s.Unobserved[fields] = append(s.Unobserved[fields], gaps...)
	}
	for edge, totals := range span.EdgeTotals {
		addEdgeTotals(s.EdgeTotals, edge, totals)
	}
	for edge, totals := range span.losses {
		addEdgeTotals(s.losses, edge, totals)
	}
	for edge, totals := range span.unreported {
		addEdgeTotals(s.unreported, edge, totals)
	}
	s.unbounded.Or(span.unbounded)
	for key, limits := range span.limits {
		s.addLimits(key, limits)
	}
}

func addEdgeTotals(sums map[traffic.EdgeID]*samplerow.Totals, edge traffic.EdgeID, totals *samplerow.Totals) {
	if sums[edge] == nil {
		sums[edge] = new(samplerow.Totals)
	}
	sums[edge].Add(totals)
}

func (s *Selection) addLimits(key limitsKey, limits *samplerow.Limits) {
	if s.limits[key] == nil {
		s.limits[key] = &samplerow.Limits{}
	}
	s.limits[key].Include(limits)
}

// loadTables gives each of s.limits its table, if a key can name a customer. Another shard's table stays unknown.
func (s *Selection) loadTables() error {
	if !s.scope.Fields.Contains(traffic.Customer) {
		return nil
	}
	for key, limits := range s.limits {
		var err error
		if limits.Table, err = loadTable(s.db, s.scope.Direction, key.tableID); err != nil {
			return err
		}
	}
	return nil
}

// BoundWeight returns the most packets that one row of stratum can stand for, if the rows are read in tier.
func (s *Selection) BoundWeight(stratum samplerow.Stratum, tier int) (weight uint64) {
	for key, limits := range s.limits {
		weight = max(weight, limits.BoundWeight(stratum, max(tier, key.minTier)))
	}
	return weight
}

// FindCoarsestTier returns the highest tier in which a segment is read, if the rows are read in tier.
func (s *Selection) FindCoarsestTier(tier int) int {
	if len(s.segments) == 0 {
		return tier
	}
	return max(tier, s.segments[0].minTier)
}

// ProveCoverage returns the coverage of the selection. expected lists the edges of Scope.Members, and count is a result of s.
// gapLoads is the result of ReadGapLoads, or nil.
func (s *Selection) ProveCoverage(expected coverage.Expected, count *Count, gapLoads map[traffic.EdgeID]coverage.Load) coverage.Counted {
	tally := coverage.NewTally()
	maps.Copy(tally.Loads, gapLoads)
	tally.Covered, tally.ExemptCount = s.covered.Clone(), s.exemptCount
	tally.CoveredVolume = coverage.Volume{float64(s.Totals[samplerow.TotalPackets]), float64(s.Totals[samplerow.TotalBytes])}
	// Totals then include other edges, beside which the loss of a small scope would vanish.
	if s.scope.SkipsSections {
		tally.CoveredVolume = coverage.Volume{count.SelectedTotal.Packets.Value, count.SelectedTotal.Bytes.Value}
	}
	findEdge := func(id traffic.EdgeID) *traffic.Edge {
		index, isListed := slices.BinarySearchFunc(expected.Edges, id, func(edge traffic.Edge, id traffic.EdgeID) int { return cmp.Compare(edge.ID, id) })
		if !isListed {
			return &traffic.Edge{ID: id}
		}
		return &expected.Edges[index]
	}
	hasLoss := roaring.New()
	for _, gap := range s.Gaps {
		edge, epochCount := findEdge(gap.Edge), int(gap.End-gap.First)
		if !gap.Reason.IsDegradation() {
			tally.AddMissing(edge, gap.Reason, epochCount)
			continue
		}
		loss := coverage.Loss{Reason: gap.Reason, IsLossEstimated: gap.Reason == traffic.ReasonIdentityConflict && !s.unbounded.Contains(uint32(gap.Edge))}
		if t := s.losses[gap.Edge]; hasLoss.CheckedAdd(uint32(gap.Edge)) && t != nil {
			loss.LostPackets, loss.LostSamples, loss.ExcessPackets = t[samplerow.TotalLostPackets], t[samplerow.TotalLostSamples], t[samplerow.TotalExcessPackets]
			loss.UnsampledPackets = float64(min(t[samplerow.TotalUnsampledPackets], t[samplerow.TotalPackets]))
			loss.MeanPacketBytes = t.EstimatePacketBytes()
			if s.scope.SkipsSections { // AddLoss subtracts the unsampled packets, which no row has.
				tally.CoveredVolume[coverage.PacketsIndex] += loss.UnsampledPackets
				tally.CoveredVolume[coverage.BytesIndex] += loss.UnsampledPackets * loss.MeanPacketBytes
			}
		}
		tally.AddLoss(edge, loss, epochCount, 1)
	}
	for _, edge := range slices.Sorted(maps.Keys(s.unreported)) {
		tally.LostVolume[coverage.PacketsIndex] += float64(s.unreported[edge][samplerow.TotalPackets])
		tally.LostVolume[coverage.BytesIndex] += float64(s.unreported[edge][samplerow.TotalBytes])
	}
	return tally.Prove(expected, s.scope.Last > s.scope.First)
}
