package alert

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file evaluates the traffic that no rule has read in its epochs, in the minutes of history.
// A minute's mean over the threshold proves that one of its epochs, and one of its windows, was over it.
//
// A minute is due if its epochs are out of reach, and a shard's history has it at a higher revision than the rules have
// evaluated. The cause does not matter: a spool, an outage, a restore of the state or a refill. For example, after 59 of
// 60 summaries were evaluated in their epochs, the minute becomes due when history records the last. See journal/alert-feed.md.

const (
	minuteEpochCount = traffic.Epoch(time.Minute / traffic.EpochDuration)
	// ScanEpochCount is how far back minutes are evaluated. It exceeds the day for which an edge spools.
	ScanEpochCount = traffic.Epoch(25 * time.Hour / traffic.EpochDuration)
	// scanRetryDelay separates the attempts on minutes that lack a shard.
	scanRetryDelay = 30 * time.Second
)

// ShardMinutes is what one shard's history holds of the last ScanEpochCount epochs.
type ShardMinutes struct {
	// Cutoff is the first epoch whose summaries the shard retains.
	Cutoff traffic.Epoch
	// Minutes is indexed by a minute's first epoch. It omits those without a summary, and those with one that history lacks.
	Minutes map[traffic.Epoch]MinuteRevision
}

// MinuteRevision describes one minute of one shard.
type MinuteRevision struct {
	// Revision is the sum of the revisions of its epochs, and of their late summaries.
	Revision uint64
	// LateCount of those are known to have come too late for their epochs. LateEdges, unless empty, has sent them all.
	LateCount uint64
	LateEdges []uint32
}

// minuteCursor is how much of each minute the rules have evaluated.
type minuteCursor struct {
	// Offsets is indexed by shard and minute. Its sum with the ShardRevisions of a minute's epochs is the evaluated revision.
	Offsets map[int]map[traffic.Epoch]int64 `json:"offsets,omitempty"`
	// FirstEpoch is where the cursor has begun. A shard's first listing, which sets IsListed, gives the earlier minutes their offsets.
	FirstEpoch traffic.Epoch `json:"first_epoch,omitempty"`
	IsListed   map[int]bool  `json:"is_listed,omitempty"`

	// The due minutes are evaluated in ascending passes. The rules before RuleIndex have evaluated Minute,
	// which then had the revisions Listed. IsIncomplete is set if one of their answers lacked a shard.
	Minute       traffic.Epoch  `json:"minute,omitempty"`
	RuleIndex    int            `json:"rule_index,omitempty"`
	Listed       ShardRevisions `json:"listed,omitempty"`
	IsIncomplete bool           `json:"is_incomplete,omitempty"`
	// RetryAt is the earliest start of the next pass.
	RetryAt time.Time `json:"retry_at,omitzero"`
}

// minuteLimits restricts the minutes of one rule.
type minuteLimits struct {
	// LoweredEpoch is when the rule's Above was last lowered. Earlier traffic may have been under the threshold of its time.
	// It is at least the first epoch for which the state has the rule's alerts.
	LoweredEpoch traffic.Epoch `json:"lowered_epoch,omitempty"`
	// NextEpoch and LastEpoch are the epochs that an earlier release had yet to evaluate.
	NextEpoch traffic.Epoch `json:"next_epoch,omitempty"`
	LastEpoch traffic.Epoch `json:"last_epoch,omitempty"`
}

func findMinute(epoch traffic.Epoch) traffic.Epoch { return epoch - epoch%minuteEpochCount }

// addOffset changes the evaluated revision of the minute of epoch.
func (c *minuteCursor) addOffset(shard int, epoch traffic.Epoch, change int64) {
	if c.Offsets == nil {
		c.Offsets = map[int]map[traffic.Epoch]int64{}
	}
	if c.Offsets[shard] == nil {
		c.Offsets[shard] = map[traffic.Epoch]int64{}
	}
	c.Offsets[shard][findMinute(epoch)] += change
}

// startMinuteCursor begins the cursor at the first epoch of which the state shows whether it was evaluated.
func (s *storedState) startMinuteCursor(now time.Time) {
	if len(s.Rules) == 0 {
		s.Minutes = minuteCursor{}
		clear(s.Revisions)
		clear(s.ShardRevisions)
	}
	if len(s.Rules) == 0 || s.Minutes.FirstEpoch != 0 {
		return
	}
	first := traffic.EpochAt(now) - lateEpochCount
	for epoch := range s.ShardRevisions {
		first = min(first, epoch)
	}
	for name, progress := range s.Evaluations {
		if progress.Epoch == 0 {
			first = min(first, cmp.Or(progress.FirstEpoch, first))
		}
		if limits := progress.Minutes; limits.LastEpoch != 0 && limits.NextEpoch <= limits.LastEpoch {
			first = min(first, limits.NextEpoch)
		}
		progress.Minutes.NextEpoch, progress.Minutes.LastEpoch = 0, 0
		s.Evaluations[name] = progress
	}
	s.Minutes.FirstEpoch = findMinute(first + minuteEpochCount - 1)
}

// computeGain returns by how much revision exceeds the evaluated one of minute on shard.
func (s *storedState) computeGain(shard int, minute traffic.Epoch, revision uint64) int64 {
	gain := int64(revision) - s.Minutes.Offsets[shard][minute]
	for epoch := minute; epoch < minute+minuteEpochCount; epoch++ {
		gain -= int64(s.ShardRevisions[epoch][shard])
	}
	return gain
}

// listDueMinutes returns the due minutes in ascending order. It gives the cursor the listed revision
// of a minute that precedes every rule, and of one that has lost summaries, which may yet return with others.
func (s *storedState) listDueMinutes(listings map[int]ShardMinutes, now time.Time) (due []traffic.Epoch) {
	cursor, end := &s.Minutes, traffic.EpochAt(now)-lateEpochCount
	oldest, firstEpoch := traffic.EpochAt(now)-ScanEpochCount, s.findFirstEpoch(traffic.EpochAt(now))
	for _, offsets := range cursor.Offsets {
		maps.DeleteFunc(offsets, func(minute traffic.Epoch, _ int64) bool { return minute < oldest })
	}
	for _, listing := range listings {
		end = max(end, listing.Cutoff)
	}
	for shard, listing := range listings {
		for minute, listed := range listing.Minutes {
			if minute >= oldest && minute < cursor.FirstEpoch && !cursor.IsListed[shard] {
				cursor.addOffset(shard, minute, s.computeGain(shard, minute, listed.Revision)-int64(listed.LateCount))
			}
			switch gain := s.computeGain(shard, minute, listed.Revision); {
			case gain == 0 || minute < oldest || minute+minuteEpochCount > end:
			case gain < 0 || minute+minuteEpochCount <= firstEpoch:
				cursor.addOffset(shard, minute, gain)
			default:
				due = append(due, minute)
			}
		}
		if cursor.IsListed == nil {
			cursor.IsListed = map[int]bool{}
		}
		cursor.IsListed[shard] = true
	}
	slices.Sort(due)
	return slices.Compact(due)
}

// evaluateMinutes continues the pass over the due minutes, within the budget.
func (s *storedState) evaluateMinutes(ctx context.Context, evaluators []evaluator, inputs stepInputs) {
	cursor := &s.Minutes
	due, hasTime := s.listDueMinutes(inputs.minutes, inputs.now), inputs.startBudget()
	if cursor.Minute == 0 && inputs.now.Before(cursor.RetryAt) {
		return
	}
	next, _ := slices.BinarySearch(due, cursor.Minute)
	for _, minute := range due[next:] {
		if minute != cursor.Minute || cursor.RuleIndex == 0 {
			s.beginMinute(minute, evaluators, inputs)
		}
		for cursor.RuleIndex < len(evaluators) {
			cursor.IsIncomplete = !evaluators[cursor.RuleIndex].evaluateMinute(ctx, minute, inputs.now) || cursor.IsIncomplete
			if cursor.RuleIndex++; cursor.RuleIndex < len(evaluators) && !hasTime() {
				return
			}
		}
		if s.finishMinute(inputs.now); !hasTime() {
			return
		}
	}
	cursor.Minute, cursor.RuleIndex, cursor.Listed = 0, 0, nil
}

// beginMinute gives an error to each rule whose scope may have gained a summary, since a minute's mean can hide a flood.
func (s *storedState) beginMinute(minute traffic.Epoch, evaluators []evaluator, inputs stepInputs) {
	cursor, lastEpoch := &s.Minutes, minute+minuteEpochCount-1
	cursor.Minute, cursor.RuleIndex, cursor.Listed, cursor.IsIncomplete = minute, 0, ShardRevisions{}, false
	for shard, listing := range inputs.minutes {
		listed := listing.Minutes[minute]
		gain := s.computeGain(shard, minute, listed.Revision)
		if listed.Revision == 0 || gain <= 0 {
			continue
		}
		if cursor.Listed[shard] = listed.Revision; uint64(gain) > listed.LateCount {
			listed.LateEdges = nil
		}
		for _, e := range evaluators {
			if first := s.Evaluations[e.rule.Name].FirstEpoch; first != 0 && first <= lastEpoch && e.source.mayContainEdges(shard, listed.LateEdges, minute) {
				e.recordSkipped(lastEpoch, "", inputs.now)
			}
		}
	}
}

// finishMinute leaves a minute due if it lacked a shard. The pass goes on, since the other shards may have a flood.
func (s *storedState) finishMinute(now time.Time) {
	cursor := &s.Minutes
	if cursor.IsIncomplete {
		cursor.RetryAt, cursor.Listed = now.Add(scanRetryDelay), nil
	}
	for shard, revision := range cursor.Listed {
		cursor.addOffset(shard, cursor.Minute, s.computeGain(shard, cursor.Minute, revision))
	}
	cursor.Minute, cursor.RuleIndex, cursor.Listed, cursor.IsIncomplete = cursor.Minute+minuteEpochCount, 0, nil, false
}

// evaluateMinute fires the late alerts of a minute. It reports false if another attempt may find more.
func (e evaluator) evaluateMinute(ctx context.Context, minute traffic.Epoch, now time.Time) (isComplete bool) {
	progress := e.state.Evaluations[e.rule.Name]
	// History has only the pushed tables of the fleet and the regions, and a minute shows neither a For nor a fall.
	if progress.FirstEpoch == 0 || minute < max(progress.FirstEpoch, e.labelEpoch, progress.Minutes.LoweredEpoch) ||
		e.source.isPulling() || e.rule.Edge != "" || e.rule.For > 0 || e.rule.IsBelow() {
		return true
	}
	e.querier = e.source.selectMinuteMeans()
	candidates, err := e.findCandidates(ctx, &minute)
	if err != nil {
		return !errors.Is(err, query.ErrUnavailable) && ctx.Err() == nil
	}
	e.state.Evaluations[e.rule.Name] = progress.recordLateSplit(e.rule, candidates, now)
	alerts, _ := e.listPastThreshold(candidates) // The newest epoch shows the rule's other errors.
	for _, alert := range alerts {
		alert.IsMinuteMean, alert.IsRateUnknown = true, false
		e.fireLate(alert, now)
	}
	return !candidates.Coverage.LacksShard()
}

// minuteQuerier answers a request for an epoch with the means of the minute that begins with it.
type minuteQuerier struct {
	querier Querier
	// readsAnySource permits pulls and sample rows.
	readsAnySource bool
}

func (q minuteQuerier) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	epoch := *request.Epoch
	request.Epoch, request.Start, request.End = nil, epoch.Start(), epoch.Start().Add(time.Minute)
	request.IsPushedOnly, request.MayReadRows = !q.readsAnySource, q.readsAnySource
	sums, err := q.querier.Query(ctx, request)
	if err != nil {
		return nil, err
	}
	// An edge that has restarted or left has lost its samples, but has sent its rows.
	if sums.IsPulled && len(listUnreadGaps(sums, true)) > 0 {
		request.ShouldReadRows = true
		if fromRows, err := q.querier.Query(ctx, request); err == nil && fromRows.ComputeCoveredSeconds() > sums.ComputeCoveredSeconds() {
			sums = fromRows
		}
	}
	return computeMeans(sums, epoch, sums.End.Sub(sums.Start)), nil
}

// computeMeans returns a copy of sums, which are over duration, that has the counts of a mean epoch and the number epoch.
func computeMeans(sums *query.Answer, epoch traffic.Epoch, duration time.Duration) *query.Answer {
	means, scale := *sums, traffic.EpochDuration.Seconds()/duration.Seconds()
	means.Epoch, means.Results = epoch, slices.Clone(sums.Results)
	means.MaxOmittedEstimate *= scale
	means.CutOff *= scale
	means.Total *= scale
	means.Coverage.Degraded = slices.Clone(sums.Coverage.Degraded)
	for index := range means.Coverage.Degraded {
		gap := &means.Coverage.Degraded[index]
		for _, count := range []*uint64{&gap.LostPackets, &gap.LostSamples, &gap.UnsampledPackets, &gap.ExcessPackets} {
			*count = uint64(math.Ceil(float64(*count) * scale))
		}
	}
	for index := range means.Results {
		result := &means.Results[index]
		for _, count := range []*float64{&result.Estimate, &result.Lower, &result.Upper, &result.Uncounted, &result.SplitLoss, &result.SplitExcess} {
			*count *= scale
		}
	}
	return &means
}
