package history

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// This file turns the feed into jobs, and orders them. See journal/one-summary-path.md.

const (
	// settlingTime is how long a changed unit must be stable, so that it is not recorded again for every summary.
	settlingTime = 250 * time.Millisecond
	// backfillSettlingTime replaces it within Progress.Backfills. It is only reached if a backfill stalls.
	backfillSettlingTime = 15 * time.Second
	// recentEpochCount is the number of newest epochs that have a worker of their own, and precede all other work.
	recentEpochCount = 60
	// maxEmptyEpochCount limits the epochs without a summary that one job records.
	maxEmptyEpochCount = 60
	// lookaheadEpochCount limits how far past the index a job records epochs without a summary, or advances the index.
	lookaheadEpochCount = 8 * maxEmptyEpochCount
	// horizonSlack keeps tables a little past the cutoff, for shards whose cutoffs differ.
	horizonSlack = 30
)

// layerSet is a set of the two kinds of table that a period can have.
type layerSet uint8

const (
	ownLayer layerSet = 1 << iota
	lateLayer
)

// lock is the tables that a job reads or writes: those of layers, in the periods within epochs.
type lock struct {
	epochs Range
	layers layerSet
}

func lockPeriod(p period) lock {
	if p.isLate() {
		return lock{p.epochs(), lateLayer}
	}
	return lock{p.epochs(), ownLayer}
}

func (l lock) overlaps(other lock) bool {
	return l.layers&other.layers != 0 && l.epochs.overlaps(other.epochs)
}

// job is work that a failure can interrupt at any command. Jobs whose locks overlap never run together.
type job struct {
	lock
	// isRecent is set for a record of one of the recentEpochCount newest epochs.
	isRecent bool
	// amendedVersion is that of the catalog under which the job started, as in planner.
	amendedVersion uint64
	run            func(*update, context.Context) error
}

// planner holds the jobs that run, and what keeps the cost of a plan independent of the length of history.
type planner struct {
	active []*job
	// cursors has an element for each unit of the last plan.
	cursors   map[period]*unitCursor
	planCount uint64
	// rolledUpEpoch is at or after the end of no period that still needs its roll-up.
	rolledUpEpoch traffic.Epoch
	// No epoch before amendedEpoch must be recorded again for the changes up to amendedVersion.
	amendedEpoch   traffic.Epoch
	amendedVersion uint64
}

// unitCursor is what a planner knows of one unit.
type unitCursor struct {
	// recordedRevision was last read from the unit's marker. The unit has had seenRevision since seenTime.
	recordedRevision, seenRevision uint64
	seenTime                       time.Time
	// planCount is that of the last plan that had the unit.
	planCount uint64
}

func (p *planner) finishJob(finished *job) {
	p.active = slices.DeleteFunc(p.active, func(other *job) bool { return other == finished })
	if finished.layers&ownLayer != 0 && finished.epochs.First > math.MinInt64 {
		p.rolledUpEpoch = min(p.rolledUpEpoch, finished.epochs.First)
		// Only a job that precedes a change can have written an outdated record behind the scan for that change.
		if finished.amendedVersion != p.amendedVersion {
			p.amendedEpoch = min(p.amendedEpoch, finished.epochs.First)
		}
	}
}

// plan is the work that one state needs.
type plan struct {
	*planner
	Progress
	db    pebble.Reader
	index *historypb.Index
	// The index has the epochs in [first, next).
	first, next, horizon traffic.Epoch
	// jobs is in descending order of priority.
	jobs []*job
	// unsettled has the records that must change, but wait for more summaries.
	unsettled []lock
}

func (p *planner) makePlan(db pebble.Reader, progress Progress) (*plan, error) {
	index, err := readIndex(db)
	if err != nil {
		return nil, err
	}
	result := &plan{
		planner: p, Progress: progress, db: db, index: index, first: traffic.Epoch(index.GetFirstEpoch()),
		next: traffic.Epoch(index.GetNextEpoch()), horizon: traffic.Epoch(index.GetHorizonEpoch()),
	}
	return result, result.listJobs()
}

func (p *plan) listJobs() error {
	if p.first == p.next {
		// Progress.First can change until the index has an epoch, so that one is recorded alone.
		if len(p.active) == 0 && p.First <= p.Last {
			p.first, p.next = p.First, p.First
			p.jobs = []*job{p.newRecordJob(Range{p.First, p.First})}
		}
		return nil
	}
	// A later enrollment can have an earlier first epoch. Its summaries block retention until they are recorded.
	lacking := Range{max(p.findFirstNeededEpoch(), p.horizon), p.first - 1}
	records, lateRecords, err := p.listChangedUnits(lacking)
	if err != nil {
		return err
	}
	amended, err := p.listAmendedEpochs()
	if err != nil {
		return err
	}
	empty, err := p.listEmptyEpochs()
	if err != nil {
		return err
	}
	records = slices.Concat(records, amended, empty)
	if lacking.EpochCount() > 0 {
		// The new epoch can replace days, and change which parts any roll-up has.
		grown := p.newRecordJob(Range{lacking.Last, lacking.Last})
		grown.lock, grown.isRecent = lock{Range{lacking.First, max(lacking.Last, p.Cutoff-1)}, ownLayer | lateLayer}, false
		records = append(records, grown)
	}
	for _, record := range slices.Backward(records) {
		if record.isRecent {
			p.jobs = append(p.jobs, record)
		}
	}
	records = slices.Concat(records, lateRecords)
	if err := p.addAdvance(); err != nil {
		return err
	}
	rollUps, err := p.listRollUps(records)
	if err == nil && lacking.EpochCount() <= 0 {
		err = p.addMaintenance()
	}
	p.jobs = slices.Concat(p.jobs, rollUps, slices.DeleteFunc(records, func(record *job) bool { return record.isRecent }))
	return err
}

// selectJobs returns the jobs that can start now. One that must wait for a lock keeps all later ones from that lock.
func (p *plan) selectJobs(workerCount int) (selected []*job) {
	var locks []lock
	hasRecentWorker := true
	takeWorker := func(started *job) bool {
		if started.isRecent && hasRecentWorker {
			hasRecentWorker = false
			return true
		}
		workerCount--
		return workerCount >= 0
	}
	for _, running := range p.active {
		locks = append(locks, running.lock)
		takeWorker(running)
	}
	for _, candidate := range p.jobs {
		if workerCount <= 0 && !candidate.isRecent {
			break
		}
		if !slices.ContainsFunc(locks, candidate.overlaps) && takeWorker(candidate) {
			selected = append(selected, candidate)
		}
		locks = append(locks, candidate.lock)
	}
	return selected
}

// newRecordJob returns the job that writes or replaces the own tables of epochs.
func (p *plan) newRecordJob(epochs Range) *job {
	isProvisional := epochs.First > p.next
	return &job{lock: lock{epochs, ownLayer}, isRecent: epochs.First > p.Last-recentEpochCount, run: func(u *update, ctx context.Context) error {
		return u.recordEpochs(ctx, epochs, isProvisional)
	}}
}

// listChangedUnits returns the jobs for the units of the feed that history lacks, in ascending order. The index has yet
// to grow back over lacking.
func (p *plan) listChangedUnits(lacking Range) (records, lateRecords []*job, _ error) {
	if p.planCount++; p.cursors == nil {
		p.cursors = map[period]*unitCursor{}
	}
	for unit := range ScanUnits(p.Feed, p.Cutoff) {
		isLate := unit.period.isLate()
		// Late tables fill the gaps of own tables, so those come first.
		isReached := unit.Entries.From(p.next).Len() == 0 && (lacking.EpochCount() <= 0 || unit.First >= p.first)
		if isLate && !isReached || !isLate && (unit.First < p.first || unit.First >= max(p.next, p.Last+1)) {
			continue
		}
		switch isDue, err := p.checkUnit(unit); {
		case err != nil:
			return nil, nil, err
		case isDue && isLate:
			lateRecords = append(lateRecords, &job{lock: lockPeriod(unit.period), run: func(u *update, ctx context.Context) error {
				return u.recordLateMinute(ctx, unit)
			}})
		case isDue:
			records = append(records, p.newRecordJob(unit.Range))
		}
	}
	maps.DeleteFunc(p.cursors, func(_ period, cursor *unitCursor) bool { return cursor.planCount != p.planCount })
	return records, lateRecords, nil
}

// checkUnit reports whether unit must be recorded now. If that is only needed later, it adds the unit to p.unsettled.
func (p *plan) checkUnit(unit Unit) (isDue bool, err error) {
	cursor := p.cursors[unit.period]
	if cursor == nil {
		cursor = &unitCursor{}
		p.cursors[unit.period] = cursor
	}
	if cursor.planCount = p.planCount; !unit.hasReached(cursor.recordedRevision) {
		cursor.recordedRevision, err = unit.readRevision(p.db)
	}
	if err != nil || unit.hasReached(cursor.recordedRevision) {
		return false, err
	}
	if revision := unit.Revision(); cursor.seenRevision != revision {
		cursor.seenRevision, cursor.seenTime = revision, p.Now
	}
	delay := settlingTime
	switch isNew := !unit.period.isLate() && unit.First >= p.next && cursor.recordedRevision == 0; {
	case isNew && unit.First > p.Last-maxLiveEpochCount:
		delay = 0
	case p.isBackfilled(unit.Range):
		delay = backfillSettlingTime
	case isNew:
		delay = 0
	}
	if isDue = p.Now.Sub(cursor.seenTime) >= delay; !isDue {
		p.unsettled = append(p.unsettled, lockPeriod(unit.period))
	}
	return isDue, nil
}

// isBackfilled reports whether edges are delivering some of epochs now.
func (p *plan) isBackfilled(epochs Range) bool {
	return slices.ContainsFunc(p.Backfills, epochs.overlaps)
}

// listAmendedEpochs returns jobs for the first recorded epochs, from the cutoff on, whose roster or customer map has changed since.
func (p *plan) listAmendedEpochs() (records []*job, _ error) {
	const maxJobCount = 16
	if version := max(p.AmendmentVersion, p.ClosedEpochVersion); p.amendedVersion != version {
		p.amendedVersion, p.amendedEpoch = version, 0
	}
	for epoch := max(p.amendedEpoch, p.first, p.Cutoff); len(records) < maxJobCount; epoch++ {
		var err error
		if epoch, err = p.FindOutdatedEpoch(p.db, epoch, p.next); len(records) == 0 {
			p.amendedEpoch = epoch
		}
		if err != nil || epoch >= p.next {
			return records, err
		}
		records = append(records, p.newRecordJob(Range{epoch, epoch}))
	}
	return records, nil
}

// listEmptyEpochs returns jobs for the epochs that follow the index, and have neither a summary nor a record.
// It leaves out those that a backfill has yet to reach: each costs a third as much as a full epoch.
func (p *plan) listEmptyEpochs() (records []*job, _ error) {
	stored := p.Feed.From(p.Cutoff)
	var runs []Range
	for epoch := p.next; epoch <= min(p.Last, p.next+lookaheadEpochCount); epoch++ {
		isLocked := func(running *job) bool { return running.overlaps(lock{Range{epoch, epoch}, ownLayer}) }
		if stored.Find(epoch).Revision() > 0 || slices.ContainsFunc(p.active, isLocked) {
			continue
		}
		if p.isBackfillExpected(epoch) {
			break
		}
		if marker, err := readMarker(p.db, period{level: epochLevel, first: epoch}); err != nil {
			return nil, err
		} else if marker != nil {
			continue
		}
		if last := len(runs) - 1; last >= 0 && runs[last].Last == epoch-1 && runs[last].EpochCount() < maxEmptyEpochCount {
			runs[last].Last = epoch
		} else {
			runs = append(runs, Range{epoch, epoch})
		}
	}
	for _, run := range runs {
		record := p.newRecordJob(run)
		// A long job must not take the worker of the newest epochs.
		record.isRecent = run.First > p.Last-maxLiveEpochCount
		records = append(records, record)
	}
	return records, nil
}

// isBackfillExpected reports whether epoch, which has no summary, will probably get some before the cutoff passes it.
func (p *plan) isBackfillExpected(epoch traffic.Epoch) bool {
	if epoch < p.Cutoff || epoch > p.Last-maxLiveEpochCount {
		return false
	}
	return p.IsReconnecting && epoch <= p.Last-maxEmptyEpochCount ||
		slices.ContainsFunc(p.Backfills, func(backfill Range) bool { return backfill.First <= epoch })
}

// addAdvance adds the job that moves the index over the provisional records that follow it.
func (p *plan) addAdvance() error {
	epochs := Range{p.next, p.next - 1}
	for ; epochs.EpochCount() < lookaheadEpochCount; epochs.Last++ {
		following := period{level: epochLevel, first: epochs.Last + 1}
		marker, err := readMarker(p.db, following)
		if err != nil {
			return err
		}
		// A job that is writing the epoch would hold up the earlier ones.
		if marker == nil || slices.ContainsFunc(p.active, func(running *job) bool { return running.overlaps(lockPeriod(following)) }) {
			break
		}
	}
	if epochs.EpochCount() > 0 {
		p.jobs = append(p.jobs, &job{lock: lock{epochs, ownLayer}, run: func(u *update, ctx context.Context) error {
			return u.advanceIndex(ctx, epochs)
		}})
	}
	return nil
}

// listRollUps returns the jobs for the periods that lack their roll-up, and in which neither one of records nor a backfill
// is about to change a part. Each follows those of its parts, whose locks it overlaps.
func (p *plan) listRollUps(records []*job) (rollUps []*job, _ error) {
	var periods []period
	scannedEpoch := max(p.first, p.rolledUpEpoch)
	p.rolledUpEpoch = p.next
	for _, l := range []level{minuteLevel, reportLevel, hourLevel} {
		oldest := p.horizon
		if l == reportLevel {
			// A store from before this level gains it for all the minutes that it retains.
			oldest = findOldestPeriod(minuteLevel, p.horizon).first
		}
		for lacking := findPeriod(l, max(scannedEpoch, oldest)); lacking.end() <= p.next; lacking.first = lacking.end() {
			if marker, err := readMarker(p.db, lacking); err != nil {
				return nil, err
			} else if marker == nil {
				periods, p.rolledUpEpoch = append(periods, lacking), min(p.rolledUpEpoch, lacking.end()-1)
			}
		}
	}
	for _, stale := range p.index.GetStaleLatePeriods() {
		periods = append(periods, convertPeriod(stale))
	}
	for _, rolledUp := range periods {
		needed := lockPeriod(rolledUp)
		// A backfill changes the late tables before the cutoff, and the own ones from there on.
		changeable := Range{max(rolledUp.first, p.Cutoff), rolledUp.end() - 1}
		if rolledUp.isLate() {
			changeable = Range{rolledUp.first, min(rolledUp.end(), p.Cutoff) - 1}
		}
		isChanging := slices.ContainsFunc(records, func(record *job) bool { return record.overlaps(needed) })
		if !isChanging && !slices.ContainsFunc(p.unsettled, needed.overlaps) && !p.isBackfilled(changeable) {
			rollUps = append(rollUps, &job{lock: needed, run: func(u *update, ctx context.Context) error { return u.rollUp(ctx, rolledUp) }})
		}
	}
	return rollUps, nil
}

// addMaintenance adds the job that records a day or deletes what is past retention. It must follow listRollUps.
func (p *plan) addMaintenance() error {
	// No epoch before limit is recorded again, and the parts of a period must not expire before it is rolled up.
	limit := min(min(p.Cutoff, p.next)-horizonSlack, p.rolledUpEpoch)
	addJob := func(run func(*update, context.Context) error) {
		p.jobs = append(p.jobs, &job{lock: lock{Range{math.MinInt64, p.Cutoff - horizonSlack - 1}, ownLayer | lateLayer}, run: run})
	}
	if zone := p.BillingZone; zone != nil && p.index.GetDayZone() != zone.String() {
		addJob(func(u *update, _ context.Context) error { return u.changeDayZone() })
		return nil
	} else if zone != nil {
		if day := findNextDay(p.index, zone); day.end() <= limit {
			addJob(func(u *update, ctx context.Context) error { return u.recordDay(ctx, day) })
			return nil
		}
	}
	if findPeriod(minuteLevel, max(0, limit)).first <= p.horizon {
		return nil
	}
	limit, err := p.limitHorizon(p.db, p.index, limit)
	if horizon := findPeriod(minuteLevel, max(0, limit)).first; err == nil && horizon > p.horizon {
		addJob(func(u *update, _ context.Context) error { return u.deleteExpired(horizon) })
	}
	return err
}
