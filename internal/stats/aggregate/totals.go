package aggregate

import (
	"math"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The *totals table* is built from the summaries' headers, and has the dimension traffic.Interface. A key's Group
// is an edge's ID. Its Value is that of an interface, or else one of the markers below. Every entry is a sum, so
// history adds such tables as it does any other. The numbers are part of its format.
const (
	// unobservedMarker has the totals of the epochs without interfaces, and unobservedCountMarker counts those epochs.
	unobservedMarker = traffic.MaxInterfaceValue + 1 + iota
	unobservedCountMarker
	lossMarker
	excessMarker
	// These count the epochs whose packets, or whose bytes, are estimated.
	estimatedPacketsMarker
	estimatedBytesMarker
)

// collidingBit is set in the Value of an interface whose listed name has traffic.CollisionSuffix. Only that name tells whether it is selected.
const collidingBit = 1 << 33

// reasonNotObserved is pull.ReasonNotObserved.
const reasonNotObserved traffic.Reason = "field_not_observed"

// isTotals reports whether dimension names the totals table, and not a table of the summaries, as it can in a pull.
func (a *Aggregate) isTotals(dimension traffic.Dimension) bool {
	return dimension == traffic.Interface && !a.config.Schema.IsCounted(dimension)
}

// viewTotals returns the totals table of scope.
func (a *Aggregate) viewTotals(scope Scope) *View {
	a.mutex.Lock()
	reports, revision := a.listReportsLocked(scope), a.Revision()
	a.mutex.Unlock()
	table, tally := new(Table), coverage.NewTally()
	entries := make([]summary.Entry, 0, len(reports))
	for index := range reports {
		report := &reports[index]
		status := coverage.Classify(report.edge, a.direction, report.Describe(a.direction), true)
		status.EstimateLoad(a.config.EstimateLoad, report.edge.ID, a.direction)
		if tally.AddStatus(report.edge, status); status.IsCounted() {
			var scopes Scopes
			entries, scopes = appendTotals(entries, &report.Summary.SelectDirection(a.direction).Header)
			table.Scopes = table.Scopes.Add(scopes)
		}
	}
	table.Entries = NewEntries(entries)
	// The tally states every edge, so no status is asked for.
	return &View{Table: table, Coverage: tally.ProveEpoch(a.config.Roster.Expect(scope), nil), Revision: revision}
}

// appendTotals appends the entries of one edge, in the order of their keys, and returns its parameters.
func appendTotals(entries []summary.Entry, h *summary.Header) ([]summary.Entry, Scopes) {
	scopes := Scopes{h.ComputeScope(traffic.Packets, traffic.Interface, 0), h.ComputeScope(traffic.Bytes, traffic.Interface, 0)}
	// A lost sample is in an exact total. Packets are estimated from an exporter's samples, and bytes from the edge's.
	if h.IsPacketCountEstimated {
		scopes.Packets.Weight = float64(h.ExporterRate)
	} else {
		scopes.Packets.Loss = interval.Estimate{Value: float64(h.BoundLostPackets())}
	}
	if h.IsByteCountEstimated {
		scopes.Bytes.Weight = float64(h.ExporterRate) / h.Probability * float64(h.MaxPacketBytes)
	} else {
		scopes.Bytes.Loss = interval.Estimate{Value: h.BoundLostBytes()}
	}
	start := len(entries)
	addEntry := func(value uint64, packets, bytes interval.Estimate) {
		entries = append(entries, summary.Entry{Key: traffic.Key{Group: uint32(h.Edge), Value: value}, Counts: summary.Counts{Packets: packets, Bytes: bytes}})
	}
	addTotal := func(value, packetCount, byteCount uint64) {
		packets, bytes := float64(packetCount), float64(byteCount)
		// A sample's length is at most MaxSampledBytes, which can be far below the longest that the input admits.
		byteWeight := scopes.Bytes.Weight * float64(h.MaxSampledBytes) / float64(max(h.MaxPacketBytes, 1))
		addEntry(value, interval.Estimate{Value: packets, Variance: packets * scopes.Packets.Weight}, interval.Estimate{Value: bytes, Variance: bytes * byteWeight})
	}
	addMarker := func(value uint64, isSet bool) {
		if one := (interval.Estimate{Value: 1}); isSet {
			addEntry(value, one, one)
		}
	}
	totals, isObserved := h.ListInterfaces()
	for _, total := range totals {
		value := uint64(traffic.EncodeInterface(total.Name))
		if _, isColliding := traffic.CutCollisionSuffix(total.Name); isColliding {
			value |= collidingBit
		}
		addTotal(value, total.PacketCount, total.ByteCount)
	}
	if !isObserved {
		addTotal(unobservedMarker, h.PacketCount, h.ByteCount)
	}
	addMarker(unobservedCountMarker, !isObserved)
	if scopes.Packets.Loss.Value+scopes.Bytes.Loss.Value > 0 {
		// An entry needs a packet, and lost samples can add only bytes.
		addEntry(lossMarker, interval.Estimate{Value: max(scopes.Packets.Loss.Value, 1), Variance: scopes.Packets.Loss.Variance}, scopes.Bytes.Loss)
	}
	if h.ExcessPackets > 0 {
		addEntry(excessMarker, interval.Estimate{Value: scopes.Packets.Excess}, interval.Estimate{Value: scopes.Bytes.Excess})
	}
	addMarker(estimatedPacketsMarker, h.IsPacketCountEstimated)
	addMarker(estimatedBytesMarker, h.IsByteCountEstimated)
	slices.SortFunc(entries[start:], func(a, b summary.Entry) int { return a.Key.Compare(b.Key) })
	return entries, scopes
}

// SumTotals returns the counted traffic in entries, which are of a totals table.
func SumTotals(entries []summary.Entry) (sum summary.Counts) {
	for index := range entries {
		if _, value := splitRecordTag(entries[index].Key.Value); value <= unobservedMarker || value&collidingBit != 0 {
			sum.Accumulate(&entries[index].Counts)
		}
	}
	return sum
}

// NewLossEntry returns the entry of a totals table that raises the upper bounds of an edge by lost.
func NewLossEntry(id traffic.EdgeID, lost coverage.Volume) summary.Entry {
	counts := summary.Counts{Packets: interval.Estimate{Value: lost[coverage.PacketsIndex]}, Bytes: interval.Estimate{Value: lost[coverage.BytesIndex]}}
	return summary.Entry{Key: traffic.Key{Group: uint32(id), Value: lossMarker}, Counts: counts}
}

// ScanInterfaceNames calls visit for each named interface in the summaries, in both directions.
func (a *Aggregate) ScanInterfaceNames(visit func(edge traffic.EdgeID, name string)) {
	for _, report := range a.listReports(Scope{}) {
		for direction := range traffic.Direction(traffic.DirectionCount) {
			if sealed := report.Summary.SelectDirection(direction); sealed != nil {
				totals, _ := sealed.ListInterfaces()
				for _, total := range totals {
					if total.Name != "" {
						visit(report.edge.ID, total.Name)
					}
				}
			}
		}
	}
}

// ListTotalKeys returns ranges of the totals table that hold only the keys of edges, and all of those. edges ascend by ID.
func ListTotalKeys(edges []traffic.Edge) (ranges []traffic.KeyRange) {
	for _, edge := range edges {
		lastKey := traffic.Key{Group: uint32(edge.ID), Value: math.MaxUint64}
		if last := len(ranges) - 1; last >= 0 && lastKey.Group <= ranges[last].Last.Group+1 {
			ranges[last].Last = lastKey
		} else {
			ranges = append(ranges, traffic.KeyRange{First: traffic.Key{Group: lastKey.Group}, Last: lastKey})
		}
	}
	return ranges
}

// edgeTotals is the entries of one edge in the totals table.
type edgeTotals struct {
	// counts has the interfaces and any unobserved total, once for each RecordTag.
	counts          []summary.Entry
	scopes          Scopes
	unobservedCount int
}

// readTotals reuses the memory of t.
func (t *edgeTotals) readTotals(table *Table, id traffic.EdgeID) {
	*t = edgeTotals{counts: t.counts[:0]}
	for entry := range table.Entries.SelectRange(traffic.KeyRange{First: traffic.Key{Group: uint32(id)}, Last: traffic.Key{Group: uint32(id), Value: math.MaxUint64}}) {
		switch _, entry.Key.Value = splitRecordTag(entry.Key.Value); entry.Key.Value {
		case taggedCountMarker:
		case unobservedCountMarker:
			t.unobservedCount += int(entry.Packets.Value)
		case lossMarker:
			t.scopes.Packets.Loss, t.scopes.Bytes.Loss = t.scopes.Packets.Loss.Add(entry.Packets), t.scopes.Bytes.Loss.Add(entry.Bytes)
		case excessMarker:
			t.scopes.Packets.Excess += entry.Packets.Value
			t.scopes.Bytes.Excess += entry.Bytes.Value
		case estimatedPacketsMarker:
			t.scopes.Packets.Weight, t.scopes.Packets.IsTotalInexact = table.Scopes.Packets.Weight, true
		case estimatedBytesMarker:
			t.scopes.Bytes.Weight, t.scopes.Bytes.IsTotalInexact = table.Scopes.Bytes.Weight, true
		default:
			t.counts = append(t.counts, entry)
		}
	}
}

// TotalsPeriod is the totals table of some epochs, and the roster of those.
type TotalsPeriod struct {
	View   *View
	Roster *Roster
}

// GroupTotals divides view, a totals table that has at least the edges of scope, among the groups of
// scope's Selector. Each table of the result has the total of its group under the zero key.
// Unless groups is nil, only those have a table. The scopes and the coverage are those of the whole scope.
//
// An edge for which roster.IsAmbiguous is counted from periods instead, which are disjoint parts of the range. Its other epochs are missing.
func GroupTotals(view *View, roster *Roster, scope Scope, groups []string, isRange bool, periods ...TotalsPeriod) *GroupedView {
	selector, expected := scope.Selector, roster.Expect(scope)
	builder, tally := NewGroupBuilder(selector), coverage.NewTally()
	tally.Covered = roaring.And(view.Coverage.Covered, expected.IDs)
	findGroup := selector.newGroupFinder(groups)
	// readCounts has the epochs that periods have of each ambiguous edge.
	readCounts := map[traffic.EdgeID]int{}
	var totals edgeTotals
	for position, period := range append([]TotalsPeriod{{view, roster}}, periods...) {
		view, edges := period.View, period.Roster.ListEdges(scope)
		missing, degraded := indexGaps(view.Coverage.Missing, view.Coverage.MissingIDs, edges), indexGaps(view.Coverage.Degraded, view.Coverage.DegradedIDs, edges)
		for index := range edges {
			edge := &edges[index]
			if period.Roster.IsAmbiguous(scope, edge.ID) || position > 0 && !roster.IsAmbiguous(scope, edge.ID) {
				continue
			}
			epochCount, earlierMissingCount := period.Roster.CountEpochs(scope, edge.ID), tally.Missing[edge.ID].EpochCount
			if position > 0 {
				readCounts[edge.ID] += epochCount
				tally.Covered.Add(uint32(edge.ID))
			}
			if gap, isMissing := missing[edge.ID]; isMissing && !view.Coverage.Covered.Contains(uint32(edge.ID)) {
				tally.Covered.Add(uint32(edge.ID)) // Prove then takes the gap as it is.
				gap.EpochCount = max(gap.EpochCount, 1)
				tally.Missing.Add(edge.ID, gap.LimitEpochs(epochCount))
			}
			if gap, isDegraded := degraded[edge.ID]; isDegraded {
				tally.Degraded.Add(edge.ID, gap)
			}
			totals.readTotals(view.Table, edge.ID)
			if selector.ReadsInterface(edge) && totals.unobservedCount > 0 {
				tally.AddMissing(edge, reasonNotObserved, totals.unobservedCount)
				totals.counts = slices.DeleteFunc(totals.counts, func(entry summary.Entry) bool { return entry.Key.Value == unobservedMarker })
			}
			for _, entry := range totals.counts {
				value := uint32(entry.Key.Value)
				group, isFound := "", false
				switch {
				case entry.Key.Value&collidingBit != 0:
					var isNamed bool
					if group, isFound, isNamed = selector.findCollidingGroup(edge, value); !isNamed && tally.Missing[edge.ID].EpochCount == 0 {
						tally.AddMissing(edge, reasonNotObserved, epochCount)
					}
					if !isFound {
						continue
					}
					isFound = groups == nil || slices.Contains(groups, group)
				case selector.selectsInterface(edge, value):
					group, isFound = findGroup(edge, value)
				default:
					continue
				}
				totals.scopes.Packets.Total += entry.Packets.Value
				totals.scopes.Bytes.Total += entry.Bytes.Value
				if isFound {
					builder.AddEntry(group, summary.Entry{Counts: entry.Counts}, traffic.Tuple{})
				}
			}
			builder.AddScopes(edge, totals.scopes)
			packets, bytes := totals.scopes.Packets.Total, totals.scopes.Bytes.Total
			tally.CoveredVolume[coverage.PacketsIndex] += packets
			tally.CoveredVolume[coverage.BytesIndex] += bytes
			unreportedPackets := float64(degraded[edge.ID].UnreportedPackets)
			if gap := degraded[edge.ID]; gap.IsUnbounded() { // Its estimate of the loss is in no scope.
				unreportedPackets += max(float64(gap.LostPackets)-totals.scopes.Packets.Loss.Value, 0)
			}
			tally.LostVolume[coverage.PacketsIndex] += totals.scopes.Packets.Loss.Value + unreportedPackets
			tally.LostVolume[coverage.BytesIndex] += totals.scopes.Bytes.Loss.Value + unreportedPackets*max(bytes/max(packets, 1), 1)
			// The mean of an edge's counted epochs stands for its others.
			missingCount := tally.Missing[edge.ID].EpochCount - earlierMissingCount
			if countedCount := epochCount - missingCount; countedCount > 0 && (missingCount > 0 || position > 0) {
				tally.Loads[edge.ID] = tally.Loads[edge.ID].Add(coverage.Load{{Sum: packets, EpochCount: countedCount}, {Sum: bytes, EpochCount: countedCount}})
			}
		}
	}
	for index := range expected.Edges {
		if edge := &expected.Edges[index]; roster.IsAmbiguous(scope, edge.ID) && expected.CountEpochs(edge.ID) > readCounts[edge.ID] {
			tally.AddMissing(edge, traffic.ReasonNotRecorded, expected.CountEpochs(edge.ID)-readCounts[edge.ID])
		}
	}
	grouped := builder.Build()
	grouped.Coverage, grouped.Revision = tally.Prove(expected, isRange), view.Revision
	return grouped
}

// indexGaps returns gaps by their ids. Without those, gaps are of one epoch, in which each of edges has its own name.
func indexGaps(gaps []coverage.Gap, ids []traffic.EdgeID, edges []traffic.Edge) coverage.GapSet {
	gapsByID := make(coverage.GapSet, len(gaps))
	if len(ids) == len(gaps) {
		for index, id := range ids {
			gapsByID[id] = gaps[index]
		}
		return gapsByID
	}
	gapsByName := make(map[string]coverage.Gap, len(gaps))
	for _, gap := range gaps {
		gapsByName[gap.Edge] = gap
	}
	for index := range edges {
		if gap, exists := gapsByName[edges[index].Name]; exists {
			gapsByID[edges[index].ID] = gap
		}
	}
	return gapsByID
}

// newGroupFinder returns FindGroup restricted to groups, unless that is nil. It reads the name of an interface, which takes a
// lookup in the store, only if one of groups has its value.
func (s *Selector) newGroupFinder(groups []string) func(edge *traffic.Edge, value uint32) (group string, isFound bool) {
	if groups == nil {
		return s.FindGroup
	}
	isGroup, isValue := map[string]bool{}, map[uint32]bool{}
	index := slices.Index(s.attributes, traffic.InterfaceAttribute)
	for _, group := range groups {
		isGroup[group] = true
		if names := strings.Split(group, traffic.FieldSeparator); 0 <= index && index < len(names) {
			values, _ := traffic.Interface.Fields()[0].Parse(names[index], nil) // No interface has an invalid name.
			isValue[uint32(values.First.Low)] = true
		}
	}
	return func(edge *traffic.Edge, value uint32) (string, bool) {
		if index >= 0 && !isValue[value] {
			return "", false
		}
		group, isSelected := s.FindGroup(edge, value)
		return group, isSelected && isGroup[group]
	}
}
