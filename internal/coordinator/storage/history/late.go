package history

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// A late summary arrives after the other summaries of its epoch are deleted, so the epoch cannot be
// recorded again. Each period has separate late tables instead, which a reader adds to its own. A late
// minute is always rebuilt from all its late summaries, so no retry or change of leader counts one twice.
// Those that the store has deleted for space are in a copy of the tables; see compacted.go.

// lateEpochCount is how long after the cutoff an epoch accepts summaries. Minutes are retained for longer.
const lateEpochCount = traffic.EpochsPerDay

// FindMinute returns the epochs of epoch's minute.
func FindMinute(epoch traffic.Epoch) Range { return findPeriod(minuteLevel, epoch).epochs() }

// FindFirstLateEpoch returns the first epoch whose late summaries history can count, at the store's cutoff.
func FindFirstLateEpoch(db pebble.Reader, cutoff traffic.Epoch) (traffic.Epoch, error) {
	index, err := readIndex(db)
	// History grows toward an earlier enrollment only as far as its horizon.
	first := traffic.Epoch(min(index.GetFirstEpoch(), index.GetHorizonEpoch()))
	return max(first, FindMinute(max(0, cutoff-lateEpochCount)).First), err
}

// markStale appends p, a late period, to Index.stale_late_periods unless it is there.
func (u *update) markStale(p period) {
	u.editIndex(func(index *historypb.Index) {
		if !slices.ContainsFunc(index.GetStaleLatePeriods(), func(stale *historypb.Period) bool { return convertPeriod(stale) == p }) {
			index.StaleLatePeriods = append(index.StaleLatePeriods,
				&historypb.Period{Level: uint32(p.level), FirstEpoch: int64(p.first), DayEpochCount: uint32(p.dayEpochCount)})
		}
	})
}

// unlistStale removes the periods that isSelected accepts from Index.stale_late_periods.
func (u *update) unlistStale(isSelected func(period) bool) {
	u.editIndex(func(index *historypb.Index) {
		index.StaleLatePeriods = slices.DeleteFunc(index.GetStaleLatePeriods(), func(stale *historypb.Period) bool {
			return isSelected(convertPeriod(stale))
		})
	})
}

func convertPeriod(p *historypb.Period) period {
	return period{level(p.GetLevel()), traffic.Epoch(p.GetFirstEpoch()), traffic.Epoch(p.GetDayEpochCount())}
}

// recordLateMinute replaces the tables of unit, and those of its epochs unless they have expired.
func (u *update) recordLateMinute(ctx context.Context, unit Unit) error {
	minute := unit.period
	revision, compactedRevision := unit.Entries.SumRevisions()
	if err := u.copyCompactedMinute(minute, compactedRevision); err != nil {
		return err
	}
	var markers []*historypb.Marker
	parts := map[traffic.TableID][]*table{}
	edges := map[traffic.EdgeID]bool{}
	// The minute's epochs from the cutoff on are not in unit: their summaries belong to their own tables.
	for entry := range unit.Entries.From(traffic.Epoch(u.index.GetFirstEpoch())).All() {
		epoch := entry.Epoch
		source, err := u.LoadEpoch(ctx, epoch, true)
		if err != nil {
			return err
		} else if source == nil {
			continue
		}
		for _, edge := range source.Roster().ListEdges(aggregate.Scope{}) {
			edges[edge.ID] = true
		}
		if err := u.recordInterfaceNames(source); err != nil {
			return err
		}
		marker := u.describeEpoch(epoch, source)
		tables := map[traffic.TableID][]*table{}
		builder := u.newEpochBuilder(source, marker)
		for _, id := range listTables(marker) {
			t, err := u.buildLateTable(ctx, builder, id, entry)
			if err != nil {
				return err
			}
			tables[id], parts[id] = []*table{t}, append(parts[id], t)
		}
		// An epoch can be kept past the horizon, and a reader then prefers it to its minute.
		if own, err := readMarker(u.db, period{level: epochLevel, first: epoch}); err != nil {
			return err
		} else if own != nil || epoch >= traffic.Epoch(u.index.GetHorizonEpoch()) {
			err = u.writeLatePeriod(ctx, period{level: epochLevel, first: epoch}.late(), marker, tables)
			if err != nil {
				return err
			}
		}
		markers = append(markers, marker)
	}
	marker := joinMarkers(markers)
	marker.Revision = revision
	err := u.writeLatePeriod(ctx, minute, marker, parts)
	if err == nil {
		err = u.recordLateLoads(edges)
	}
	if err != nil {
		return err
	}
	for _, l := range []level{reportLevel, hourLevel} {
		u.markStale(findPeriod(l, minute.first).late())
	}
	return u.commit()
}

// buildLateTable is buildTable for late summaries.
func (u *update) buildLateTable(ctx context.Context, builder *epochBuilder, id traffic.TableID, entry feed.Entry) (*table, error) {
	if err := u.waitUntilIdle(ctx); err != nil {
		return nil, err
	}
	source := builder.source
	clear(builder.tallies) // The tally of t is modified below.
	t, err := u.buildTable(&table{}, builder, id)
	if err != nil {
		return nil, err
	}
	t.coverage.ExemptCount = 0 // An edge is exempt without a summary, so the epoch's own table has it.
	t.lateEpochCounts = map[uint32]uint32{}
	volumes := map[traffic.EdgeID]summary.Volumes{}
	for _, other := range entry.Refused {
		volumes[other.Edge] = volumes[other.Edge].Add(other.Volumes)
	}
	for _, edge := range source.Roster().ListEdges(aggregate.Scope{Region: id.Region}) {
		switch {
		case !edge.HasTraffic(id.Direction): // The epoch's own table lacks only the edges that have such traffic.
		case source.FindSummary(edge.ID) == nil:
			load, err := u.readOwnLoad(entry.Epoch, edge, id.Direction)
			if err != nil {
				return nil, err
			}
			t.addLateConflict(id, edge.ID, volumes[edge.ID], load)
		default:
			t.lateEpochCounts[uint32(edge.ID)] = 1
		}
	}
	u.tagTotals(t, id, entry.Epoch, source)
	return t, nil
}

// readOwnLoad returns the load of edge in the own tables of epoch, or else its mean in those of the minute.
func (u *update) readOwnLoad(epoch traffic.Epoch, edge traffic.Edge, direction traffic.Direction) (coverage.Load, error) {
	selection := selectAllKeys()
	selection.ranges = aggregate.ListTotalKeys([]traffic.Edge{edge})
	periods := []period{findPeriod(epochLevel, epoch), findPeriod(minuteLevel, epoch)}
	tables, err := readTables(u.db, periods, traffic.TableID{Direction: direction, Dimension: traffic.Interface}, selection)
	for index := 0; err == nil && index < len(tables); index++ {
		t := tables[index]
		if epochCount := periods[index].epochs().EpochCount() - t.coverage.Missing[edge.ID].EpochCount; epochCount > 0 && t.coverage.Covered.Contains(uint32(edge.ID)) {
			sum := aggregate.SumTotals(t.entries)
			return coverage.NewLoad(sum.Packets.Value/float64(epochCount), sum.Bytes.Value/float64(epochCount)), nil
		}
	}
	return coverage.Load{}, err
}

// addLateConflict degrades an edge that t lacks because it is in conflict with a deleted summary, which the epoch's own table
// goes on counting. load is that of the deleted summary, and volumes the sum of the edge's others.
func (t *table) addLateConflict(tableID traffic.TableID, id traffic.EdgeID, volumes summary.Volumes, load coverage.Load) {
	refused := volumes[tableID.Direction]
	gap, lost := t.coverage.Missing[id], coverage.Volume{float64(refused.PacketCount), float64(refused.ByteCount)}
	delete(t.coverage.Missing, id)
	t.scopes.Packets.Loss.Value += lost[coverage.PacketsIndex]
	t.scopes.Bytes.Loss.Value += lost[coverage.BytesIndex]
	gap.LostPackets, gap.IsLossEstimated = refused.PacketCount, true
	if refused.PacketCount == 0 {
		lost, gap.IsLossEstimated = load.SumVolume(), load.IsKnown()
		gap.UnreportedPackets = uint64(lost[coverage.PacketsIndex])
	} else if tableID.Dimension == traffic.Interface {
		entry := aggregate.NewLossEntry(id, lost)
		index, _ := slices.BinarySearchFunc(t.entries, entry.Key, func(other summary.Entry, key traffic.Key) int { return other.Key.Compare(key) })
		if t.entries = slices.Insert(t.entries, index, entry); len(t.keyThresholds) > 0 {
			t.keyThresholds = slices.Insert(t.keyThresholds, index, threshold{})
		}
	}
	t.coverage.Degraded[id] = gap
	for measure := range lost {
		t.coverage.LostVolume[measure] += lost[measure]
	}
}

func (t *table) addLateEpochCounts(counts map[uint32]uint32) {
	if t.lateEpochCounts == nil && len(counts) > 0 {
		t.lateEpochCounts = map[uint32]uint32{}
	}
	for id, epochCount := range counts {
		t.lateEpochCounts[id] += epochCount
	}
}
