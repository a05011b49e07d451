package history

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/pebbleread"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// update is one unit of work in progress.
type update struct {
	*Writer
	db    pebble.Reader
	index *historypb.Index
	// amendmentVersion is from Progress.
	amendmentVersion uint64
}

// recordEpoch writes or replaces the tables of epoch. Epochs are recorded without holes, so
// epoch must be within the index or adjacent to it.
func (u *update) recordEpoch(ctx context.Context, epoch traffic.Epoch) error {
	if err := u.writeEpoch(ctx, epoch); err != nil {
		return err
	}
	return u.commit(ctx)
}

// recordNewEpochs is recordEpoch for first, the index's next epoch. If that has no summary, the following epochs without
// any share its command, since all must be recorded before a range can count the first epoch after an outage.
func (u *update) recordNewEpochs(ctx context.Context, first traffic.Epoch, progress Progress) error {
	end := first + 1
	for progress.Revisions[first] == 0 && progress.Revisions[end] == 0 && end <= progress.Last && end-first < maxEmptyEpochCount {
		end++
	}
	for epoch := first; epoch < end; epoch++ {
		if err := u.writeEpoch(ctx, epoch); err != nil {
			return err
		}
	}
	err := u.commit(ctx)
	// writeEpoch could not read the records of its own command.
	for epoch := first; epoch < end-1 && err == nil; epoch++ {
		if err = u.recordFirstLoads(epoch); err == nil && len(u.command.data) > commandBytes {
			err = u.commit(ctx)
		}
	}
	if err != nil || u.command.recordCount == 0 {
		return err
	}
	return u.commit(ctx)
}

// writeEpoch is recordEpoch, but leaves the marker in the command.
func (u *update) writeEpoch(ctx context.Context, epoch traffic.Epoch) error {
	source, err := u.LoadEpoch(ctx, epoch)
	if err != nil {
		return err
	}
	marker := u.describeEpoch(epoch, source)
	if err := u.deleteRollUps(epoch); err != nil {
		return err
	}
	if err = u.writeEpochTables(ctx, epoch, marker, source); err == nil {
		err = u.recordFirstLoads(epoch - 1)
	}
	if err != nil {
		return err
	}
	delete(u.recordedRevisions, epoch)
	u.rolledUpEpoch = min(u.rolledUpEpoch, epoch)
	u.index.FirstEpoch = min(u.index.GetFirstEpoch(), int64(epoch))
	u.index.NextEpoch = max(u.index.GetNextEpoch(), int64(epoch)+1)
	return nil
}

// writeEpochTables is writePeriod for an epoch and its source.
func (u *update) writeEpochTables(ctx context.Context, epoch traffic.Epoch, marker *historypb.Marker, source Source) error {
	return u.writePeriod(ctx, period{level: epochLevel, first: epoch}, marker, func(id tableID) (*table, error) {
		return u.buildTable(&u.rounded, source, id)
	})
}

// describeEpoch returns the marker of source. It must precede buildTable, so that the tables hold at least what it states.
func (u *update) describeEpoch(epoch traffic.Epoch, source Source) *historypb.Marker {
	return &historypb.Marker{
		Revision:      source.Revision(),
		Regions:       source.Roster().Regions(),
		DimensionMask: computeDimensionMask(source.Schema()),
		Runs: []*historypb.EpochRun{{
			FirstEpoch: int64(epoch), LastEpoch: int64(epoch),
			CustomerMapDigest: source.Schema().CustomerMapDigest, AmendmentVersion: u.amendmentVersion,
			// An epoch without any summary needs egress tables too, or its edges would read as not counting egress.
			HasEgress: source.Directions() != traffic.IngressOnly,
		}},
	}
}

// buildTable returns a table of one epoch, in the memory of output.
func (u *update) buildTable(output *table, source Source, id tableID) (*table, error) {
	scope := aggregate.Scope{Region: id.region}
	return output, source.ScanTable(id.direction, scope, id.dimension, &u.merge, func(view *aggregate.View, blocks [][]summary.Entry) {
		parameters := convertParameters(view, source.Roster().ListEdges(scope))
		u.roundEntries(output, parameters, blocks, id.computeLimit(epochLevel), randomSequence(u.Random.Uint64()))
	})
}

// deleteRollUps deletes the periods that enclose epoch, which are then read from their parts and rolled up again.
func (u *update) deleteRollUps(epoch traffic.Epoch) error {
	for l := minuteLevel; l < dayLevel; l++ {
		p := findPeriod(l, epoch)
		marker, err := readMarker(u.db, p)
		if err != nil {
			return err
		} else if marker != nil {
			u.command.deleteRange(p.buildMarkerKey(), period{level: l, first: p.end()}.buildMarkerKey())
		}
	}
	return u.deleteEnclosingDay(epoch)
}

// deleteUnlistedTables deletes the tables of p's stored marker that marker, its replacement, lacks.
func (u *update) deleteUnlistedTables(p period, marker *historypb.Marker) error {
	previous, err := readMarker(u.db, p)
	listed := map[tableID]bool{}
	for _, id := range listTables(marker) {
		listed[id] = true
	}
	for _, id := range listTables(previous) {
		if !listed[id] {
			u.command.deleteRange(p.buildTableKey(id, headerPart), p.buildTableKey(id, partCount))
		}
	}
	return err
}

// computeDimensionMask returns the Marker.dimension_mask of an epoch that has schema.
func computeDimensionMask(schema sketch.Schema) (mask uint32) {
	if schema.ListsKeys() {
		for _, dimension := range schema.Dimensions {
			mask |= 1 << dimension
		}
	}
	return mask
}

// rollUp writes the tables of p from its parts, which must all be recorded unless p is late.
func (u *update) rollUp(ctx context.Context, p period) error {
	if err := u.writeRollUp(ctx, p); err != nil {
		return err
	}
	return u.commit(ctx)
}

// writeRollUp is rollUp, but leaves the marker in the command.
func (u *update) writeRollUp(ctx context.Context, p period) error {
	parts, markers, err := u.readParts(p)
	if err != nil {
		return err
	}
	marker := joinMarkers(markers)
	if p.level.isCustomersOnly() {
		marker.DimensionMask &= 1 << traffic.Customer
	}
	switch p.level.base() {
	case reportLevel:
		marker.Regions = nil
	case dayLevel:
		marker.EndEpoch = int64(p.end())
	}
	return u.writePeriod(ctx, p, marker, func(id tableID) (*table, error) {
		sum, err := u.sumRecords(u.db, parts, id, id.computeLimit(p.level), u.Random)
		if err == nil && u.EstimateLoad != nil {
			sum.coverage.EstimateUnknownLoads(u.EstimateLoad, id.direction)
		}
		return sum, err
	})
}

// readParts returns the periods from which p is rolled up, and their markers. If p is late, those are only the stored ones.
func (u *update) readParts(p period) (parts []period, markers []*historypb.Marker, _ error) {
	for _, part := range listParts(p, traffic.Epoch(u.index.GetFirstEpoch())) {
		marker, err := readMarker(u.db, part)
		if err != nil {
			return nil, nil, err
		}
		if marker != nil || p != p.late() {
			parts, markers = append(parts, part), append(markers, marker)
		}
	}
	return parts, markers, nil
}

// listParts returns the shorter periods that make up p, from the one that holds firstEpoch on.
func listParts(p period, firstEpoch traffic.Epoch) (parts []period) {
	partLevel := p.level - 1
	switch p.level.base() {
	case reportLevel:
		partLevel = minuteLevel | p.level&lateFlag
	case dayLevel:
		return listDayParts(p, firstEpoch)
	}
	for part := findPeriod(partLevel, max(p.first, firstEpoch)); part.first < p.end(); part.first = part.end() {
		parts = append(parts, part)
	}
	return parts
}

// joinMarkers returns the marker of a period with the given parts, whose runs it takes. It has only the dimensions that every part has.
func joinMarkers(parts []*historypb.Marker) *historypb.Marker {
	marker := &historypb.Marker{DimensionMask: math.MaxUint32}
	for _, part := range parts {
		marker.Revision += part.GetRevision()
		marker.DimensionMask &= part.GetDimensionMask()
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
			runs[last].GetHasEgress() == run.GetHasEgress() {
			runs[last].LastEpoch = run.GetLastEpoch()
		} else {
			runs = append(runs, run)
		}
	}
	return runs
}

// writePeriod commits each table whole, and leaves the marker in the command. loadTable rounds to the limit of p.
func (u *update) writePeriod(ctx context.Context, p period, marker *historypb.Marker, loadTable func(tableID) (*table, error)) error {
	for _, id := range listTables(marker) {
		if err := u.waitUntilIdle(ctx); err != nil {
			return err
		}
		t, err := loadTable(id)
		if err == nil {
			err = u.replaceTable(p, id, t)
		}
		if err == nil && len(u.command.data) > commandBytes {
			err = u.commit(ctx)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(u.deleteUnlistedTables(p, marker), u.command.setMessage(p.buildMarkerKey(), marker))
}

func (u *update) waitUntilIdle(ctx context.Context) error {
	if u.WaitForIdleTime == nil {
		return nil
	}
	return u.WaitForIdleTime(ctx)
}

// listTables returns the tables of marker's period.
func listTables(marker *historypb.Marker) (ids []tableID) {
	directions := traffic.IngressOnly
	if slices.ContainsFunc(marker.GetRuns(), (*historypb.EpochRun).GetHasEgress) {
		directions = traffic.BothDirections
	}
	for _, direction := range directions.List() {
		for _, dimension := range traffic.PushableDimensions() {
			if marker.GetDimensionMask()&(1<<dimension) == 0 {
				continue
			}
			for _, region := range append([]string{""}, marker.GetRegions()...) {
				ids = append(ids, tableID{direction, region, dimension})
			}
		}
	}
	return ids
}

// replaceTable deletes only a table that exists, because range deletions slow reads down.
func (u *update) replaceTable(p period, id tableID, t *table) error {
	exists, err := pebbleread.ReadMessage(u.db, p.buildTableKey(id, headerPart), &historypb.Header{})
	if exists {
		u.command.deleteRange(p.buildTableKey(id, headerPart), p.buildTableKey(id, partCount))
	}
	return errors.Join(err, u.writeTable(p, id, t, u.Random))
}

// commit proposes the command with the index, and starts another.
func (u *update) commit(ctx context.Context) error {
	sequence := u.index.GetSequence()
	u.index.Sequence++
	if err := u.command.setMessage(indexKey, u.index); err != nil {
		return err
	}
	err := u.Propose(ctx, u.command.finish(sequence))
	u.command.reset(u.CommandPrefix)
	if err == nil {
		u.sequence = u.index.GetSequence()
	}
	return err
}
