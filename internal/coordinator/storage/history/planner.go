package history

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// This file turns the feed into jobs, and orders them. See journal/one-summary-path.md.

const (
	// settlingTime is how long a changed unit must be stable, so that it is not recorded again for every summary.
	settlingTime = 250 * time.Millisecond
	// A unit waits summarySettlingTime longer for each of its summaries, which is more than their record takes, and at most
	// maxSettlingTime. Stragglers then cannot keep a worker busy with one epoch: that of 16,000 edges waits 4.25 s.
	summarySettlingTime, maxSettlingTime = 250 * time.Microsecond, 5 * time.Second
	// maxWorkerEdgeCount limits the edges whose summaries the workers hold together, beside that of the newest epochs.
	maxWorkerEdgeCount = 48 << 10
	// backfillSettlingTime applies within Progress.Backfills. It is only reached if a backfill stalls.
	backfillSettlingTime = 15 * time.Second
	// recentEpochCount is the number of newest epochs that have a worker of their own, and precede all other work.
	recentEpochCount = 60
	// maxEmptyEpochCount limits the epochs without a summary that one job records.
	maxEmptyEpochCount = 60
	// lookaheadEpochCount limits how far past the index a job records epochs without a summary, or advances the index.
	lookaheadEpochCount = 8 * maxEmptyEpochCount
	// maxDueUnitCount keeps the cost of a plan independent of the length of a backlog.
	maxDueUnitCount = 256
	// horizonSlack keeps tables a little past the cutoff, for shards whose cutoffs differ.
	horizonSlack = 30
)

// job is work that a failure can interrupt at any command. Jobs whose locks overlap never run together.
type job struct {
	lock
	// changed has the epochs in whose periods the job can write or delete a marker that the planner remembers.
	changed []Range
	// timeout replaces jobTimeout if it is longer.
	timeout time.Duration
	// isRecent is set for a record of one of the recentEpochCount newest epochs.
	isRecent bool
	// isBudget is set for the job that enforces the budget.
	isBudget bool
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
	// changed joins job.changed of the jobs that have ended since the last plan. Only a job changes a marker.
	changed []Range
	// lackingPeriods has the own periods that lack their roll-up, of those that end by scannedEpoch. hasArchive is as at that scan.
	lackingPeriods map[period]bool
	scannedEpoch   traffic.Epoch
	hasArchive     bool
	// budgetTime is the Progress.Now of the last job that has enforced the budget.
	budgetTime time.Time
	overload   overloadController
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
	p.changed = append(p.changed, finished.changed...)
	// Only a job that precedes a change can have written an outdated record behind the scan for that change.
	if finished.kinds&ownTables != 0 && finished.epochs.First > math.MinInt64 && finished.amendedVersion != p.amendedVersion {
		p.amendedEpoch = min(p.amendedEpoch, finished.epochs.First)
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
	// rolledUpEpoch is at or after the end of no period that still needs its roll-up. summedEpoch ignores the archive.
	rolledUpEpoch, summedEpoch traffic.Epoch
	// jobs is in descending order of priority.
	jobs []*job
	// unsettled has the records that must change, but wait for more summaries, and those that the plan has not examined.
	unsettled []lock
	// unlisted has the entries that follow maxDueUnitCount due units.
	unlisted []feed.Feed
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
	if progress.IsReconnecting {
		p.overload = overloadController{} // That of an earlier term can be of any age.
	}
	if err := result.listJobs(); err != nil || progress.IsReconnecting {
		return result, err
	}
	jobCount, err := result.countWaitingJobs()
	p.overload.observePlan(jobCount, len(progress.Backfills) > 0, progress.Now)
	return result, err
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
		grown.lock, grown.isRecent = lock{Range{lacking.First, max(lacking.Last, p.Cutoff-1)}, ownTables | lateTables}, false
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
	if p.changed = nil; err == nil && lacking.EpochCount() <= 0 {
		err = p.addMaintenance()
	}
	p.jobs = slices.Concat(p.jobs, rollUps, slices.DeleteFunc(records, func(record *job) bool { return record.isRecent }))
	return err
}

// selectJobs returns the jobs that can start now. One that must wait for a lock keeps all later ones from that lock.
func (p *plan) selectJobs(workerCount int) (selected []*job) {
	workerCount = min(workerCount, max(maxWorkerEdgeCount/max(p.EdgeCount, 1), 1))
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
	isProvisional, coarsening := epochs.First > p.next, p.overload.coarsening
	return &job{
		lock: lock{epochs, ownTables}, changed: []Range{epochs}, isRecent: epochs.First > p.Last-recentEpochCount,
		run: func(u *update, ctx context.Context) error {
			u.setOverloadCoarsening(coarsening)
			return u.recordEpochs(ctx, epochs, isProvisional)
		},
	}
}

// listChangedUnits returns the jobs for the units of the feed that history lacks, in ascending order. The index has yet
// to grow back over lacking.
func (p *plan) listChangedUnits(lacking Range) (records, lateRecords []*job, err error) {
	if p.planCount++; p.cursors == nil {
		p.cursors = map[period]*unitCursor{}
	}
	late := p.Feed.Before(p.Cutoff)
	if lacking.EpochCount() > 0 {
		// Late tables fill the gaps of own tables, so those come first.
		late = late.From(findPeriod(minuteLevel, p.first-1).end())
	}
	own, firstRecent := p.Feed.From(max(p.Cutoff, p.first)).Before(max(p.next, p.Last+1)), p.Last-recentEpochCount+1
	var jobs [3][]*job
	for index, entries := range []feed.Feed{late, own.Before(firstRecent), own.From(firstRecent)} {
		if jobs[index], err = p.listDueUnits(entries); err != nil {
			return nil, nil, err
		}
	}
	maps.DeleteFunc(p.cursors, func(_ period, cursor *unitCursor) bool { return cursor.planCount != p.planCount })
	return append(jobs[1], jobs[2]...), jobs[0], nil
}

// listDueUnits returns the jobs for the first maxDueUnitCount units of entries that must be recorded now. entries are all late, or all not.
func (p *plan) listDueUnits(entries feed.Feed) (jobs []*job, _ error) {
	for unit := range ScanUnits(entries, p.Cutoff) {
		isLate := unit.period.isLate()
		if isLate && unit.Entries.From(p.next).Len() > 0 {
			break
		} else if len(jobs) == maxDueUnitCount {
			unlisted := lockPeriod(unit.period)
			unlisted.epochs.Last = entries.At(entries.Len() - 1).Epoch
			p.unsettled, p.unlisted = append(p.unsettled, unlisted), append(p.unlisted, entries.From(unit.First))
			break
		}
		switch isDue, err := p.checkUnit(unit); {
		case err != nil:
			return nil, err
		case isDue && isLate:
			jobs = append(jobs, &job{lock: lockPeriod(unit.period), changed: []Range{unit.Range}, run: func(u *update, ctx context.Context) error {
				return u.recordLateMinute(ctx, unit)
			}})
		case isDue:
			jobs = append(jobs, p.newRecordJob(unit.Range))
		}
	}
	return jobs, nil
}

// checkUnit reports whether unit must be recorded now. If that is only needed later, it adds the unit to p.unsettled.
func (p *plan) checkUnit(unit Unit) (isDue bool, err error) {
	cursor := p.cursors[unit.period]
	isUnread := cursor == nil
	if isUnread {
		cursor = &unitCursor{}
		p.cursors[unit.period] = cursor
	}
	if cursor.planCount = p.planCount; isUnread || slices.ContainsFunc(p.changed, unit.overlaps) {
		cursor.recordedRevision, err = unit.readRevision(p.db)
	}
	if err != nil || unit.hasReached(cursor.recordedRevision) {
		return false, err
	}
	if revision := unit.Revision(); cursor.seenRevision != revision {
		cursor.seenRevision, cursor.seenTime = revision, p.Now
	}
	delay := computeSettlingTime(unit.Revision())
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

// computeSettlingTime returns how long a changed unit with revision must be stable.
func computeSettlingTime(revision uint64) time.Duration {
	return min(settlingTime+(time.Duration(revision)*summarySettlingTime).Truncate(settlingTime), maxSettlingTime)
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
		amended := Range{epoch, max(epoch, p.findOutage(epoch, p.next).Last)}
		records, epoch = append(records, p.newRecordJob(amended)), amended.Last
	}
	return records, nil
}

// listEmptyEpochs returns jobs for the epochs that follow the index, and have neither a summary nor a record.
// It leaves out those that a backfill has yet to reach: each costs a third as much as a full epoch.
func (p *plan) listEmptyEpochs() (records []*job, _ error) {
	outage := p.findOutage(p.next, p.Last-recentEpochCount)
	for outage.EpochCount() > maxEmptyEpochCount && p.isBackfillExpected(outage.Last) {
		outage.Last--
	}
	if outage.EpochCount() > maxEmptyEpochCount {
		return []*job{p.newRecordJob(outage)}, nil
	}
	stored := p.Feed.From(p.Cutoff)
	var runs []Range
	for epoch := p.next; epoch <= min(p.Last, p.next+lookaheadEpochCount); epoch++ {
		isLocked := func(running *job) bool { return running.overlaps(lock{Range{epoch, epoch}, ownTables}) }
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
		p.jobs = append(p.jobs, &job{lock: lock{epochs, ownTables}, run: func(u *update, ctx context.Context) error {
			return u.advanceIndex(ctx, epochs)
		}})
	}
	return nil
}

// findLackingPeriods updates lackingPeriods, rolledUpEpoch and summedEpoch. It reads only the markers that may have changed since the last plan.
func (p *plan) findLackingPeriods() error {
	retained := readRetention(p.index)
	// A store from before one of the last two levels gains it for all the parts that it retains.
	oldest := map[level]traffic.Epoch{
		minuteLevel: p.horizon, hourLevel: p.horizon,
		reportLevel:  max(retained.findOldest(minuteLevel), retained.starts[reportLevel]),
		archiveLevel: max(retained.findOldest(hourLevel), retained.starts[archiveLevel]),
	}
	if hasArchive := p.index.GetUsage() != nil; p.lackingPeriods == nil || p.hasArchive != hasArchive {
		p.lackingPeriods, p.scannedEpoch, p.hasArchive = map[period]bool{}, 0, hasArchive
	}
	for _, epochs := range append(p.changed, Range{p.scannedEpoch, p.next - 1}) {
		for l, first := range oldest {
			if first = max(first, epochs.First, p.first); first > epochs.Last {
				continue
			}
			for scanned := findPeriod(l, first); scanned.first <= epochs.Last && scanned.end() <= p.next; scanned.first = scanned.end() {
				marker, err := readMarker(p.db, scanned)
				if p.lackingPeriods[scanned] = marker == nil; err != nil {
					return err
				}
			}
		}
	}
	p.scannedEpoch, p.rolledUpEpoch, p.summedEpoch = p.next, p.next, p.next
	maps.DeleteFunc(p.lackingPeriods, func(scanned period, isLacking bool) bool { return !isLacking || scanned.end() <= oldest[scanned.level] })
	for lacking := range p.lackingPeriods {
		if p.rolledUpEpoch = min(p.rolledUpEpoch, lacking.end()-1); lacking.level != archiveLevel {
			p.summedEpoch = min(p.summedEpoch, lacking.end()-1)
		}
	}
	return nil
}

// rollUpRanks orders the levels so that each follows that of its parts.
var rollUpRanks = [levelCount]int{minuteLevel: 0, reportLevel: 1, hourLevel: 2, archiveLevel: 3}

// listRollUps returns the jobs for the periods that lack their roll-up, and in which neither one of records nor a backfill
// is about to change a part. Each follows those of its parts, whose locks it overlaps.
func (p *plan) listRollUps(records []*job) (rollUps []*job, _ error) {
	if err := p.findLackingPeriods(); err != nil {
		return nil, err
	}
	periods := slices.SortedFunc(maps.Keys(p.lackingPeriods), func(a, b period) int {
		return cmp.Or(cmp.Compare(rollUpRanks[a.level], rollUpRanks[b.level]), cmp.Compare(a.first, b.first))
	})
	for _, stale := range p.index.GetStaleLatePeriods() {
		periods = append(periods, convertPeriod(stale))
	}
	pending := slices.Clone(p.unsettled)
	for _, record := range records {
		pending = append(pending, record.lock)
	}
	changing := newLockSet(pending)
	for _, rolledUp := range periods {
		needed := lockPeriod(rolledUp)
		// A backfill changes the late tables before the cutoff, and the own ones from there on.
		changeable := Range{max(rolledUp.first, p.Cutoff), rolledUp.end() - 1}
		if rolledUp.isLate() {
			changeable = Range{rolledUp.first, min(rolledUp.end(), p.Cutoff) - 1}
		}
		if changing.overlaps(needed) || p.isBackfilled(changeable) {
			continue
		}
		rollUp := &job{lock: needed, timeout: rollUpTimeout, run: func(u *update, ctx context.Context) error { return u.rollUp(ctx, rolledUp) }}
		if !rolledUp.isLate() {
			rollUp.changed = []Range{{rolledUp.end() - 1, rolledUp.end() - 1}}
		}
		rollUps = append(rollUps, rollUp)
	}
	return rollUps, nil
}

// addMaintenance adds the job that enforces the budget, records a day, or deletes what is past retention. It must follow listRollUps.
func (p *plan) addMaintenance() error {
	// No epoch before limit is recorded again, and the parts of a period must not expire before it is rolled up.
	minuteLimit := min(min(p.Cutoff, p.next)-horizonSlack, p.summedEpoch)
	limit := min(minuteLimit, p.rolledUpEpoch)
	addJob := func(run func(*update, context.Context) error) {
		p.jobs = append(p.jobs, &job{lock: lock{Range{math.MinInt64, p.Cutoff - horizonSlack - 1}, ownTables | lateTables}, timeout: rollUpTimeout, run: run})
	}
	if p.Policy != nil && (p.budgetTime.IsZero() || p.Now.Sub(p.budgetTime) >= budgetInterval) {
		addJob(func(u *update, _ context.Context) error { return u.enforceBudget(minuteLimit, limit) })
		p.jobs[len(p.jobs)-1].isBudget = true
		return nil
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
