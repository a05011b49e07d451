package history

import (
	"cmp"
	"errors"
	"math"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// The leader keeps history within its budget in two ways, and replicates both as ordinary commands, so no replica's
// own disk decides what it stores. It coarsens new tables until all levels would fit for their whole retention, and
// it evicts the oldest periods while the stored ones do not fit. See journal/history-budget.md.

const (
	// budgetInterval is the time between two runs of enforceBudget.
	budgetInterval = 30 * time.Second
	// maxCoarsening is the last step of coarsening. Each step doubles the thresholds and halves the limits.
	maxCoarsening = 8
	// minVariableShare of the budget is left to the rounded tables, even if the others alone exceed it.
	minVariableShare = 0.25
	// initialShare of the budget is filled before any coarsening, so that a trial on a small disk has full precision.
	initialShare = 0.05
	// refinementShare of the budget must hold the finer tables before the coarsening falls, so that it does not oscillate.
	refinementShare = 0.8
)

// Policy is what the writer needs to keep a budget, and to choose its thresholds from the contract.
type Policy struct {
	// FindRegionTarget returns a region's target in the newest contract.
	FindRegionTarget func(region string) contract.Target
	// TargetBytes is the size for which new tables are coarsened. It evicts nothing.
	TargetBytes int64
	// TableBytes limits all levels. Beyond it, only minutes and hours are evicted.
	TableBytes int64
	// BillingBytes is at least TableBytes. Beyond it, the five-minute periods, the days and the archive are evicted too.
	BillingBytes int64
	// HasOneRoster reports whether all of epochs have one roster and one schema. It is nil while a member could not read templates.
	HasOneRoster func(epochs Range) bool
	// MeasureBytes is pebble.DB.EstimateDiskUsage.
	MeasureBytes func(start, end []byte) (uint64, error)
}

// evictionOrder lists the levels from the least valuable on. The archive still answers for evicted minutes and hours.
var evictionOrder = []level{minuteLevel, hourLevel, reportLevel, dayLevel, archiveLevel}

// enforceBudget chooses the coarsening, evicts periods, and records the usage. All roll-ups before limit must exist, and all
// but the archive before minuteLimit.
func (u *update) enforceBudget(minuteLimit, limit traffic.Epoch) error {
	usage := proto.CloneOf(u.index.GetUsage())
	if usage == nil {
		usage, limit = u.newUsage(), 0 // No hour has its archive yet.
	}
	usage.BudgetBytes = u.Policy.TargetBytes
	var storedBytes int64
	for l := range levelCount {
		if err := u.measureLevel(l, usage); err != nil {
			return err
		}
		storedBytes += usage.Levels[l].GetStoredBytes()
	}
	// The measurement lacks what Pebble has yet to flush.
	age := traffic.Epoch(u.index.GetNextEpoch() - u.index.GetFirstEpoch())
	fixedBytes, variableBytes := projectBytes(usage, u.listPeriodCounts(age), 0)
	if usage.GetCoarsening() > 0 || max(float64(storedBytes), fixedBytes+variableBytes) >= initialShare*float64(usage.GetBudgetBytes()) {
		usage.Coarsening = chooseCoarsening(usage, u.listPeriodCounts(math.MaxInt32))
	}
	for _, l := range evictionOrder {
		budgetBytes, levelLimit, stored := u.Policy.TableBytes, limit, usage.Levels[l]
		switch {
		case l == minuteLevel:
			levelLimit = minuteLimit
		case l == hourLevel:
		case limit < traffic.Epoch(u.index.GetHorizonEpoch()):
			continue // The hours that await their archive must be evicted before any bill.
		default:
			budgetBytes = u.Policy.BillingBytes
		}
		// An eviction frees less than it has measured if it spares the start of a day.
		for start := int64(-1); storedBytes > budgetBytes && stored.GetStartEpoch() > start; {
			excessBytes := storedBytes - budgetBytes
			start, storedBytes = stored.GetStartEpoch(), storedBytes-stored.GetStoredBytes()
			if err := errors.Join(u.evictPeriods(l, usage, excessBytes, levelLimit), u.measureLevel(l, usage)); err != nil {
				return err
			}
			storedBytes += stored.GetStoredBytes()
		}
	}
	u.editIndex(func(index *historypb.Index) {
		updated := proto.CloneOf(usage)
		// Other jobs may have recorded newer values of these.
		updated.OverloadCoarsening = index.GetUsage().GetOverloadCoarsening()
		for l, stored := range index.GetUsage().GetLevels() {
			updated.Levels[l].PeriodSize = stored.GetPeriodSize()
		}
		index.Usage = updated
	})
	return u.commit()
}

// newUsage returns the first usage of a store. Its archive starts with the hours that are retained.
func (u *update) newUsage() *historypb.Usage {
	usage := &historypb.Usage{}
	for range levelCount {
		usage.Levels = append(usage.Levels, &historypb.LevelUsage{})
	}
	if oldest := readRetention(u.index).findOldest(hourLevel); oldest > traffic.Epoch(u.index.GetFirstEpoch()) {
		usage.Levels[archiveLevel].StartEpoch = int64(oldest)
	}
	return usage
}

// listPeriodCounts returns the periods that each level has after maxEpochCount epochs.
func (p *Progress) listPeriodCounts(maxEpochCount traffic.Epoch) (counts [levelCount]float64) {
	return listPeriodCounts(min(max(p.Last-p.Cutoff, 0), cmp.Or(p.SummaryEpochCount, math.MaxInt32)), p.findReportRetention(), maxEpochCount)
}

func (p *Progress) findReportRetention() time.Duration {
	return cmp.Or(p.ReportRetention, DefaultReportRetention)
}

// listPeriodCounts is Progress.listPeriodCounts for a store that retains the summaries of summaryEpochCount epochs.
func listPeriodCounts(summaryEpochCount traffic.Epoch, reportRetention time.Duration, maxEpochCount traffic.Epoch) (counts [levelCount]float64) {
	for l := range levelCount {
		retained, length := levels[l].retention, cmp.Or(levels[l].epochCount, traffic.EpochsPerDay)
		switch {
		case l == epochLevel:
			retained = summaryEpochCount + horizonSlack
		case l.isCustomersOnly():
			retained = traffic.Epoch(reportRetention / traffic.EpochDuration)
		}
		counts[l] = float64(min(retained, maxEpochCount)) / float64(length)
	}
	return counts
}

// projectBytes returns the size of history if each level has periodCounts periods like its last one, at the given coarsening.
func projectBytes(usage *historypb.Usage, periodCounts [levelCount]float64, coarsening uint32) (fixedBytes, variableBytes float64) {
	for l, stored := range usage.GetLevels()[:min(len(usage.GetLevels()), int(levelCount))] {
		size := stored.GetPeriodSize()
		fixedBytes += periodCounts[l] * float64(size.GetFixedBytes())
		variableBytes += periodCounts[l] * math.Ldexp(float64(size.GetVariableBytes()), int(size.GetCoarsening())-int(coarsening))
	}
	return fixedBytes, variableBytes
}

// chooseCoarsening returns the first step at which history fits usage.BudgetBytes. It falls by at most one step.
func chooseCoarsening(usage *historypb.Usage, periodCounts [levelCount]float64) uint32 {
	fits := func(coarsening uint32, share float64) bool {
		fixedBytes, variableBytes := projectBytes(usage, periodCounts, coarsening)
		budgetBytes := float64(usage.GetBudgetBytes())
		return variableBytes <= share*max(budgetBytes-fixedBytes, minVariableShare*budgetBytes)
	}
	coarsening := usage.GetCoarsening()
	if coarsening > 0 && fits(coarsening-1, refinementShare) {
		return coarsening - 1
	}
	for coarsening < maxCoarsening && !fits(coarsening, 1) {
		coarsening++
	}
	return coarsening
}

// measureLevel sets the first epoch and the stored bytes of l in usage, and whether it is still shortened.
func (u *update) measureLevel(l level, usage *historypb.Usage) error {
	stored := usage.Levels[l]
	stored.StoredBytes = 0
	if traffic.Epoch(stored.GetStartEpoch()) <= u.findOldest(l, retention{horizon: traffic.Epoch(u.index.GetHorizonEpoch())}) {
		stored.IsShortened = false
	}
	for _, storedLevel := range []level{l, l | lateFlag, l | lateFlag | compactedFlag} {
		first, err := findFirstStored(u.db, storedLevel)
		if err != nil {
			return err
		}
		// Deleted periods take space until a compaction, so the range must start after them.
		if storedLevel == l {
			first = max(first, u.findOldest(l, newRetention(traffic.Epoch(u.index.GetHorizonEpoch()), usage)))
			stored.FirstEpoch = int64(first)
		}
		byteCount, err := u.measureEpochs(storedLevel, first, math.MaxInt64)
		if stored.StoredBytes += byteCount; err != nil {
			return err
		}
	}
	spared := u.findSparedEpochs(l)
	byteCount, err := u.measureEpochs(l, spared.First, min(spared.Last+1, traffic.Epoch(stored.GetFirstEpoch())))
	stored.StoredBytes += byteCount
	return err
}

// findSparedEpochs returns the periods of l that no eviction deletes: the minutes with which the next day starts, before its first hour.
func (u *update) findSparedEpochs(l level) Range {
	nextDay := traffic.Epoch(u.index.GetNextDayEpoch())
	if l != minuteLevel || nextDay == 0 {
		return Range{0, -1}
	}
	return Range{nextDay, findPeriod(hourLevel, nextDay-1).end() - 1}
}

// measureEpochs returns the disk space of the periods of l that start in [first, end).
func (u *update) measureEpochs(l level, first, end traffic.Epoch) (int64, error) {
	if first >= end {
		return 0, nil
	}
	byteCount, err := u.Policy.MeasureBytes(period{level: l, first: first}.buildMarkerKey(), period{level: l, first: end}.buildMarkerKey())
	return int64(byteCount), err
}

// evictPeriods deletes the fewest of the oldest hours of l that take excessBytes, and sets its start in usage. It spares
// what has yet to be rolled up: the epochs from limit on, and the parts of the day that is recorded next.
func (u *update) evictPeriods(l level, usage *historypb.Usage, excessBytes int64, limit traffic.Epoch) (err error) {
	stored, end := usage.Levels[l], min(limit, traffic.Epoch(u.index.GetHorizonEpoch()))
	if l != minuteLevel && l != reportLevel {
		end = min(end, traffic.Epoch(u.index.GetNextDayEpoch()))
	}
	hourLength := levels[hourLevel].epochCount
	first := findPeriod(hourLevel, traffic.Epoch(stored.GetFirstEpoch())).first
	maxHourCount := int((findPeriod(hourLevel, max(end, 0)).first - first) / hourLength)
	if maxHourCount <= 0 {
		return nil
	}
	hourCount := sort.Search(maxHourCount, func(hourCount int) bool {
		byteCount, measureErr := u.measureEpochs(l, first, first+traffic.Epoch(hourCount)*hourLength)
		err = cmp.Or(err, measureErr)
		return byteCount >= excessBytes
	})
	if err != nil {
		return err
	}
	stored.StartEpoch, stored.IsShortened = int64(first+traffic.Epoch(hourCount)*hourLength), true
	last, spared := traffic.Epoch(stored.GetStartEpoch())-1, u.findSparedEpochs(l)
	evicted := []Range{{0, min(spared.First-1, last)}, {spared.Last + 1, last}}
	if err := u.deletePeriods(l, evicted); err != nil || l == hourLevel {
		return err
	}
	// The markers of late minutes are the feed's cursors, and late roll-ups are rebuilt from their parts.
	firstNeeded, err := u.findFirstLateNeed(u.db, u.index)
	if err != nil {
		return err
	}
	if spared.EpochCount() > 0 {
		firstNeeded = min(firstNeeded, spared.First)
	}
	if l == archiveLevel {
		l = hourLevel // The archive reads the late hours.
	}
	evicted = []Range{{0, min(traffic.Epoch(stored.GetStartEpoch()), findPeriod(hourLevel, firstNeeded).first) - 1}}
	return errors.Join(u.deletePeriods(l|lateFlag, evicted), u.deletePeriods(l|lateFlag|compactedFlag, evicted))
}
