package history

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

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
	// overloadCoarsening is Usage.overload_coarsening in a job that records epochs, and otherwise 0.
	overloadCoarsening int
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
	ctx, cancel := context.WithTimeout(ctx, max(jobTimeout, started.timeout))
	defer cancel()
	return started.run(u, ctx)
}

// An epoch that does not adjoin the index is recorded provisionally: with a Marker.revision of 0. Only ranges read such
// a record. It is not rolled up and lets no summary expire until advanceIndex reaches it, so the index has no holes.

// recordEpochs writes or replaces the own tables of epochs, of which only a sole one has summaries in the job's feed. They share a command as far as they fit.
func (u *update) recordEpochs(ctx context.Context, epochs Range, isProvisional bool) error {
	// recordEnds has the last epoch of each distinct record.
	var recordEnds []traffic.Epoch
	for rest := epochs; rest.EpochCount() > 0; {
		last, err := u.recordFirstEpochs(ctx, rest, isProvisional)
		if err != nil {
			return err
		}
		recordEnds, rest.First = append(recordEnds, last), last+1
	}
	if err := u.recordFirstLoads(epochs.First - 1); err != nil {
		return err
	}
	if err := u.commit(); err != nil || isProvisional {
		return err
	}
	// recordFirstLoads could not read these records before their commit.
	for _, epoch := range recordEnds[:len(recordEnds)-1] {
		if err := errors.Join(u.recordFirstLoads(epoch), u.submitIfFull()); err != nil {
			return err
		}
	}
	return u.commit()
}

// recordFirstEpochs records the first of epochs, and the following ones up to last that share its template.
func (u *update) recordFirstEpochs(ctx context.Context, epochs Range, isProvisional bool) (last traffic.Epoch, _ error) {
	epoch := epochs.First
	source, err := u.LoadEpoch(ctx, epoch, false)
	if err != nil {
		return epoch, err
	}
	if source.Revision() == 0 && u.hasTemplates() {
		outage := u.limitToOneRoster(epochs)
		if isOutage, err := u.isOutage(outage); err != nil {
			return epoch, err
		} else if isOutage {
			if err := u.recordOutage(ctx, outage, source, isProvisional); err != nil {
				return epoch, err
			}
			return outage.Last, u.submitIfFull()
		}
	}
	marker := u.describeEpoch(epoch, source)
	if isProvisional {
		marker.Revision, marker.ProvisionalRevision = 0, marker.GetRevision()
	} else if err := u.deleteRollUps(Range{epoch, epoch}); err != nil {
		return epoch, err
	}
	if err := u.writeEpoch(ctx, period{level: epochLevel, first: epoch}, marker, source); err != nil {
		return epoch, err
	}
	if !isProvisional {
		u.includeEpoch(epoch)
	}
	return epoch, nil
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
			HasEgress:     source.Directions() != traffic.IngressOnly,
			HasRecordTags: u.ListRecordTags != nil,
		}},
	}, listRecordedDimensions(source.Schema(), u.Policy != nil))
}

// writeEpoch is writePeriod for source, whose marker is from describeEpoch.
func (u *update) writeEpoch(ctx context.Context, p period, marker *historypb.Marker, source Source) error {
	var idle idleRegions
	var idleEdges *roaring.Bitmap
	previous, err := readMarker(u.db, p)
	if err != nil {
		return err
	}
	if u.Policy != nil {
		idle, idleEdges = separateIdleRegions(source, marker, previous)
	}
	marker.RegionRevisions = source.ListRegionRevisions(marker.GetRegions())
	isUnchanged := findUnchangedRegions(marker, previous)
	if err := u.recordInterfaceNames(source); err != nil {
		return err
	}
	builder := u.newEpochBuilder(source, marker)
	builder.idleEdges = idleEdges
	err = u.writePeriod(ctx, p, marker, idle, func(id traffic.TableID) (*table, error) {
		if isUnchanged[id.Region] {
			return nil, nil
		}
		t, err := u.buildTable(&u.rounded, builder, id)
		if err == nil {
			u.tagTotals(t, id, p.first, source)
		}
		return t, err
	})
	if err == nil && source.Revision() > 0 && len(isUnchanged) == 0 {
		u.writer.hasManyCustomers.Store(slices.Max(builder.customerCounts[:]) > maxWholeEntryCount)
	}
	return err
}

// findUnchangedRegions returns the regions whose stored tables need not be written again for marker. previous is the stored
// marker of the same epoch, or nil. A revision never falls, so an interrupted job has left no other content in those tables.
func findUnchangedRegions(marker, previous *historypb.Marker) map[string]bool {
	if len(previous.GetRegionRevisions()) != len(previous.GetRegions()) || !slices.Equal(listDimensions(marker), listDimensions(previous)) ||
		!slices.EqualFunc(marker.GetRuns(), previous.GetRuns(), func(a, b *historypb.EpochRun) bool { return proto.Equal(a, b) }) {
		return nil
	}
	isUnchanged := map[string]bool{}
	for index, region := range marker.GetRegions() {
		// The roster of a region without summaries can change without an amendment, if wrong clocks recorded its epoch early.
		previousIndex, isListed := slices.BinarySearch(previous.GetRegions(), region)
		if revision := marker.GetRegionRevisions()[index]; isListed && revision > 0 && revision == previous.GetRegionRevisions()[previousIndex] {
			isUnchanged[region] = true
		}
	}
	return isUnchanged
}

// describePrecision returns the precision of the period that has marker.
func (u *update) describePrecision(marker *historypb.Marker) precision {
	if u.Policy == nil {
		return precision{}
	}
	return precision{u.Policy.FindRegionTarget, int(u.index.GetUsage().GetCoarsening()) + u.overloadCoarsening, len(marker.GetRegions())}
}

// deleteRollUps deletes the periods that enclose any of epochs, which are then read from their parts and rolled up again.
func (u *update) deleteRollUps(epochs Range) error {
	for _, l := range []level{minuteLevel, hourLevel, reportLevel, archiveLevel} {
		starts := Range{findPeriod(l, epochs.First).first, epochs.Last}
		if hasNone, err := hasNoPeriod(u.db, l, starts); err != nil {
			return err
		} else if !hasNone {
			u.command.deletePeriods(l, starts)
		}
	}
	return u.deleteEnclosingDay(epochs.First)
}

// deleteUnlistedTables deletes the tables of previous, the stored marker of p, that marker lacks.
func (u *update) deleteUnlistedTables(p period, marker, previous *historypb.Marker) {
	directions := listDirections(marker)
	for _, id := range listTables(previous) {
		if !slices.Contains(directions, id.Direction) || !hasDimension(marker, id.Dimension) || id.Region != "" && !containsRegion(marker.GetRegions(), id.Region) {
			u.command.deleteRange(p.buildTableKey(id, headerPart), p.buildTableKey(id, partCount))
		}
	}
}

// writePeriod commits the tables, and leaves the idle regions and the marker in the command. loadTable rounds to the limit of p.
// If it returns nil, the stored table stays.
func (u *update) writePeriod(ctx context.Context, p period, marker *historypb.Marker, idle idleRegions, loadTable func(traffic.TableID) (*table, error)) error {
	previous, err := readMarker(u.db, p)
	if err != nil {
		return err
	}
	isNew, err := hasNoPeriod(u.db, p.level, Range{p.first, p.first})
	if err != nil {
		return err
	}
	var sizes periodSizes
	precision, isMeasured := u.describePrecision(marker), true
	for _, id := range listTables(marker) {
		if err := u.waitUntilIdle(ctx); err != nil {
			return err
		}
		t, err := loadTable(id)
		if err == nil && t == nil {
			isMeasured = false
			continue
		} else if err == nil && !isNew {
			err = u.deleteTable(p, id)
		}
		if err != nil {
			return err
		}
		headerBytes, entryBytes, err := u.writeTable(p, id, t, precision.selectPacking(p, id, t), u.random)
		if err == nil {
			err = u.submitIfFull()
		}
		if err != nil {
			return err
		}
		if p.level < levelCount {
			sizes.addTable(p, precision, id, t, headerBytes, entryBytes)
		}
	}
	u.deleteUnlistedTables(p, marker, previous)
	start := len(u.command.data)
	err = errors.Join(u.command.writeIdleRegions(p, idle, marker, previous), u.command.setMessage(p.buildMarkerKey(), marker))
	// The size of a period without summaries, or of one that history began within, says little about the next.
	if u.Policy != nil && isMeasured && !p.isLate() && p.first >= traffic.Epoch(u.index.GetFirstEpoch()) && max(marker.GetRevision(), marker.GetProvisionalRevision()) > 0 {
		for l := range sizes {
			sizes[l].fixedBytes += float64(len(u.command.data) - start)
		}
		u.recordSizes(p, sizes, precision.coarsening)
	}
	return err
}

// deleteTable deletes only a table that exists, because range deletions slow reads down.
func (u *update) deleteTable(p period, id traffic.TableID) error {
	isAbsent, err := hasNoKey(u.db, p.buildTableKey(id, headerPart), p.buildTableKey(id, partCount))
	if !isAbsent {
		u.command.deleteRange(p.buildTableKey(id, headerPart), p.buildTableKey(id, partCount))
	}
	return err
}

func (u *update) waitUntilIdle(ctx context.Context) error {
	if u.writer.WaitForIdleTime == nil {
		return ctx.Err()
	}
	return u.writer.WaitForIdleTime(ctx)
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
