package history

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/pebbleread"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// update is one job in progress.
type update struct {
	*buffers
	Progress
	writer    *Writer
	committer *committer
	db        pebble.Reader
	random    *rand.Rand
	// index is that of the job's plan, with the job's own edits. Other jobs change only what this one has not locked.
	index *historypb.Index
	// edits of the index belong to the records in command.
	edits []func(*historypb.Index)
	// isSubmitted is set while earlier records may be uncommitted.
	isSubmitted bool
}

func (w *Writer) newUpdate(db pebble.Reader, progress Progress, index *historypb.Index) *update {
	u := &update{
		Progress: progress, writer: w, committer: w.committer, db: db, index: proto.CloneOf(index),
		random: rand.New(rand.NewPCG(w.Random.Uint64(), w.Random.Uint64())),
	}
	if last := len(w.idleBuffers) - 1; last >= 0 {
		u.buffers = w.idleBuffers[last]
		w.idleBuffers = slices.Delete(w.idleBuffers, last, last+1)
	} else {
		u.buffers = &buffers{}
	}
	u.command.reset(nil)
	return u
}

func (u *update) runJob(ctx context.Context, started *job) error {
	ctx, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	return started.run(u, ctx)
}

// An epoch that does not adjoin the index is recorded provisionally: with a Marker.revision of 0. Only ranges read such
// a record. It is not rolled up and lets no summary expire until advanceIndex reaches it, so the index has no holes.

// recordEpochs writes or replaces the own tables of epochs. They share a command as far as they fit.
func (u *update) recordEpochs(ctx context.Context, epochs Range, isProvisional bool) error {
	for epoch := epochs.First; epoch <= epochs.Last; epoch++ {
		source, err := u.LoadEpoch(ctx, epoch, false)
		if err != nil {
			return err
		}
		marker := u.describeEpoch(epoch, source)
		if isProvisional {
			marker.Revision, marker.ProvisionalRevision = 0, marker.GetRevision()
		} else if err := u.deleteRollUps(epoch); err != nil {
			return err
		}
		err = u.writePeriod(ctx, period{level: epochLevel, first: epoch}, marker, func(id traffic.TableID) (*table, error) {
			return u.buildTable(&u.rounded, source, id)
		})
		if err != nil {
			return err
		}
		if !isProvisional {
			u.includeEpoch(epoch)
		}
	}
	if err := u.recordFirstLoads(epochs.First - 1); err != nil {
		return err
	}
	if err := u.commit(); err != nil || isProvisional {
		return err
	}
	// recordFirstLoads could not read these records before their commit.
	for epoch := epochs.First; epoch < epochs.Last; epoch++ {
		if err := errors.Join(u.recordFirstLoads(epoch), u.submitIfFull()); err != nil {
			return err
		}
	}
	return u.commit()
}

// advanceIndex makes the provisional records of epochs final. epochs must start with the index's next one.
// A record that has since become outdated is then replaced as any other is.
func (u *update) advanceIndex(ctx context.Context, epochs Range) error {
	for epoch := epochs.First; epoch <= epochs.Last; epoch++ {
		p := period{level: epochLevel, first: epoch}
		marker, err := readMarker(u.db, p)
		if err = errors.Join(err, u.waitUntilIdle(ctx)); err != nil {
			return err
		}
		marker.Revision, marker.ProvisionalRevision = marker.GetProvisionalRevision(), 0
		u.includeEpoch(epoch)
		if err := errors.Join(u.command.setMessage(p.buildMarkerKey(), marker), u.recordFirstLoads(epoch-1)); err != nil {
			return err
		}
		if err := u.submitIfFull(); err != nil {
			return err
		}
	}
	return u.commit()
}

// includeEpoch extends the index to epoch, which is within it or adjoins it, unless the index is empty.
func (u *update) includeEpoch(epoch traffic.Epoch) {
	u.editIndex(func(index *historypb.Index) {
		if index.GetFirstEpoch() == index.GetNextEpoch() {
			index.FirstEpoch, index.NextEpoch = int64(epoch), int64(epoch)
		}
		index.FirstEpoch, index.NextEpoch = min(index.GetFirstEpoch(), int64(epoch)), max(index.GetNextEpoch(), int64(epoch)+1)
	})
}

// describeEpoch returns the marker of source. It must precede buildTable, so that the tables hold at least what it states.
func (u *update) describeEpoch(epoch traffic.Epoch, source Source) *historypb.Marker {
	return setDimensions(&historypb.Marker{
		Revision: source.Revision(),
		Regions:  source.Roster().Regions(),
		Runs: []*historypb.EpochRun{{
			FirstEpoch: int64(epoch), LastEpoch: int64(epoch),
			CustomerMapDigest: source.Schema().CustomerMapDigest, AmendmentVersion: u.AmendmentVersion,
			// An epoch without any summary needs egress tables too, or its edges would read as not counting egress.
			HasEgress: source.Directions() != traffic.IngressOnly,
		}},
	}, listRecordedDimensions(source.Schema()))
}

// buildTable returns a table of one epoch, in the memory of output.
func (u *update) buildTable(output *table, source Source, id traffic.TableID) (*table, error) {
	scope := aggregate.Scope{Region: id.Region}
	return output, source.ScanTable(id.Direction, scope, id.Dimension, &u.merge, func(view *aggregate.View, blocks [][]summary.Entry) {
		parameters := convertParameters(view, source.Roster().ListEdges(scope))
		u.roundEntries(output, parameters, blocks, computeLimit(id, epochLevel), randomSequence(u.random.Uint64()))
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
	listed := map[traffic.TableID]bool{}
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

// rollUp writes the tables of p from its parts, which must all be recorded unless p is late.
func (u *update) rollUp(ctx context.Context, p period) error {
	if err := u.writeRollUp(ctx, p); err != nil {
		return err
	}
	if p.isLate() {
		// A roll-up can take several commands, so its period is unlisted in the last.
		u.unlistStale(func(stale period) bool { return stale == p })
	}
	if p.level == hourLevel|lateFlag {
		if err := u.markLateDaysStale(p); err != nil {
			return err
		}
	}
	return u.commit()
}

// writeRollUp is rollUp, but leaves the marker in the command.
func (u *update) writeRollUp(ctx context.Context, p period) error {
	parts, markers, err := u.readParts(p)
	if err != nil {
		return err
	}
	marker := joinMarkers(markers)
	if p.level.isCustomersOnly() {
		retainDimensions(marker, func(dimension traffic.Dimension) bool { return dimension == traffic.Customer })
	}
	switch p.level.base() {
	case reportLevel:
		marker.Regions = nil
	case dayLevel:
		marker.EndEpoch = int64(p.end())
	}
	return u.writePeriod(ctx, p, marker, func(id traffic.TableID) (*table, error) {
		sum, err := u.sumRecords(u.db, parts, id, computeLimit(id, p.level), u.random)
		if err == nil && u.writer.EstimateLoad != nil {
			sum.coverage.EstimateUnknownLoads(u.writer.EstimateLoad, id.Direction)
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
		if marker != nil || !p.isLate() {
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

// writePeriod commits each table whole, and leaves the marker in the command. loadTable rounds to the limit of p.
func (u *update) writePeriod(ctx context.Context, p period, marker *historypb.Marker, loadTable func(traffic.TableID) (*table, error)) error {
	for _, id := range listTables(marker) {
		if err := u.waitUntilIdle(ctx); err != nil {
			return err
		}
		t, err := loadTable(id)
		if err == nil {
			err = u.replaceTable(p, id, t)
		}
		if err == nil {
			err = u.submitIfFull()
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(u.deleteUnlistedTables(p, marker), u.command.setMessage(p.buildMarkerKey(), marker))
}

func (u *update) waitUntilIdle(ctx context.Context) error {
	if u.writer.WaitForIdleTime == nil {
		return ctx.Err()
	}
	return u.writer.WaitForIdleTime(ctx)
}

// replaceTable deletes only a table that exists, because range deletions slow reads down.
func (u *update) replaceTable(p period, id traffic.TableID, t *table) error {
	exists, err := pebbleread.ReadMessage(u.db, p.buildTableKey(id, headerPart), &historypb.Header{})
	if exists {
		u.command.deleteRange(p.buildTableKey(id, headerPart), p.buildTableKey(id, partCount))
	}
	return errors.Join(err, u.writeTable(p, id, t, u.random))
}

// editIndex applies edit now to u.index, and to the stored index together with the records that are in the command.
func (u *update) editIndex(edit func(*historypb.Index)) {
	edit(u.index)
	u.edits = append(u.edits, edit)
}

// commit returns once everything that the job has written is applied, and starts another command.
func (u *update) commit() error {
	if u.command.recordCount == 0 && len(u.edits) == 0 && !u.isSubmitted {
		return nil
	}
	return u.submit(true)
}

// submitIfFull starts another command if this one has reached commandBytes. It does not wait for the commit.
func (u *update) submitIfFull() error {
	if len(u.command.data) <= commandBytes {
		return nil
	}
	return u.submit(false)
}

func (u *update) submit(waits bool) error {
	err := u.committer.add(&u.command, u.edits, waits)
	u.command.reset(nil)
	u.edits, u.isSubmitted = nil, !waits
	return err
}
