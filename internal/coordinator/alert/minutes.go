package alert

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file evaluates the traffic that was reported too late for its epochs, in the minutes of history.
// A minute's mean over the threshold proves that one of its epochs, and one of its windows, was over it.

const (
	minuteEpochCount = traffic.Epoch(time.Minute / traffic.EpochDuration)
	// scanEpochCount is how far back minutes are evaluated. It exceeds the day for which an edge spools.
	scanEpochCount = traffic.Epoch(25 * time.Hour / traffic.EpochDuration)
	// scanDelay lets history record the summaries, and separates the attempts on a scope that is unavailable.
	scanDelay = 30 * time.Second
	// recordingTimeout is how long a scan is repeated for history to catch up. Some minutes are never recorded.
	recordingTimeout = time.Hour
)

// MinuteScan is the epochs whose minutes a rule has yet to evaluate. There are none once NextEpoch exceeds LastEpoch.
type MinuteScan struct {
	NextEpoch traffic.Epoch `json:"next_epoch"`
	LastEpoch traffic.Epoch `json:"last_epoch"`
	DueAt     time.Time     `json:"due_at,omitzero"`
	// RecordingDeadline is recordingTimeout after the last of the summaries was stored.
	RecordingDeadline time.Time `json:"recording_deadline,omitzero"`
	// LoweredEpoch is when the rule's Above was last lowered. Earlier traffic may have been under the threshold of its time.
	// It is at least the first epoch for which the state has the rule's alerts, and 0 until this release has evaluated the rule.
	LoweredEpoch traffic.Epoch `json:"lowered_epoch,omitempty"`
	// ShardlessEpoch begins the first minute whose answer lacked a shard, or its record before RecordingDeadline, or is 0.
	ShardlessEpoch traffic.Epoch `json:"shardless_epoch,omitempty"`
	// Arrival is the last one that was added. The shards repeat it until it expires.
	Arrival LateArrival `json:"arrival,omitzero"`
}

func (s MinuteScan) isPending() bool { return s.LastEpoch != 0 && s.NextEpoch <= s.LastEpoch }

// addEpochs includes the epochs from first to last, whose summaries were stored by storedAt.
func (s *MinuteScan) addEpochs(first, last traffic.Epoch, storedAt time.Time) {
	if s.isPending() {
		first = min(first, s.NextEpoch)
	}
	if s.isPending() || s.ShardlessEpoch != 0 {
		last = max(last, s.LastEpoch)
	}
	s.NextEpoch, s.LastEpoch = first-first%minuteEpochCount, last
	if dueAt := storedAt.Add(scanDelay); dueAt.After(s.DueAt) {
		s.DueAt = dueAt
	}
	if deadline := storedAt.Add(recordingTimeout); deadline.After(s.RecordingDeadline) {
		s.RecordingDeadline = deadline
	}
}

// retryShardless repeats a finished scan from ShardlessEpoch. The scan does not wait for a shard, since the others may have a flood.
func (s *MinuteScan) retryShardless(now time.Time) {
	if s.ShardlessEpoch != 0 && !s.isPending() {
		s.NextEpoch, s.DueAt, s.ShardlessEpoch = s.ShardlessEpoch, now.Add(scanDelay), 0
	}
}

// addArrival includes the epochs of arrival, unless it is a repetition.
func (s *MinuteScan) addArrival(arrival LateArrival) {
	if arrival.FirstEpoch != s.Arrival.FirstEpoch || arrival.Epoch != s.Arrival.Epoch || !arrival.Time.Equal(s.Arrival.Time) {
		s.addEpochs(arrival.FirstEpoch, arrival.Epoch, arrival.Time)
		s.Arrival = arrival
	}
}

// minuteQuerier answers a request for an epoch with the means of the minute that begins with it.
type minuteQuerier struct{ querier Querier }

func (q minuteQuerier) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	epoch := *request.Epoch
	request.Epoch, request.Start, request.End, request.IsPushedOnly = nil, epoch.Start(), epoch.Start().Add(time.Minute), true
	sums, err := q.querier.Query(ctx, request)
	if err != nil {
		return nil, err
	}
	means, scale := *sums, traffic.EpochDuration.Seconds()/sums.End.Sub(sums.Start).Seconds()
	means.Epoch, means.Results = epoch, slices.Clone(sums.Results)
	means.MaxOmittedEstimate *= scale
	for index := range means.Results {
		result := &means.Results[index]
		for _, count := range []*float64{&result.Estimate, &result.Lower, &result.Upper, &result.Uncounted, &result.SplitLoss, &result.SplitExcess} {
			*count *= scale
		}
	}
	return &means, nil
}

// scanMinutes evaluates the due minutes of the rules in turn, within lateTimeBudget.
func scanMinutes(ctx context.Context, evaluators []evaluator, querier Querier, now time.Time) {
	deadline := time.Now().Add(lateTimeBudget)
	for hasMore := true; hasMore; {
		hasMore = false
		for _, e := range evaluators {
			e.querier = minuteQuerier{querier}
			if hasMore = e.scanNextMinute(ctx, now) || hasMore; time.Now().After(deadline) {
				return
			}
		}
	}
}

// scanNextMinute reports whether a minute was due.
func (e evaluator) scanNextMinute(ctx context.Context, now time.Time) bool {
	evaluation := e.state.Evaluations[e.rule.Name]
	scan := &evaluation.Scan
	// History has only the pushed tables of the fleet and the regions, and a minute shows neither a For nor a fall.
	if !scan.isPending() || scan.LoweredEpoch == 0 || now.Before(scan.DueAt) || e.isPulling || e.rule.Edge != "" || e.rule.For > 0 || e.rule.IsBelow() {
		return false
	}
	first := max(scan.NextEpoch, evaluation.FirstEpoch, e.labelEpoch, scan.LoweredEpoch, traffic.EpochAt(now)-scanEpochCount) + minuteEpochCount - 1
	if scan.NextEpoch = first - first%minuteEpochCount; scan.isPending() {
		candidates, err := e.findCandidates(ctx, new(scan.NextEpoch))
		if errors.Is(err, query.ErrUnavailable) || ctx.Err() != nil {
			scan.DueAt = now.Add(scanDelay)
		} else if scan.NextEpoch += minuteEpochCount; err == nil {
			isUnrecorded := slices.ContainsFunc(candidates.Coverage.Missing, func(gap query.Gap) bool { return gap.Reason == traffic.ReasonNotRecorded })
			if candidates.Coverage.LacksShard() || isUnrecorded && now.Before(scan.RecordingDeadline) {
				scan.ShardlessEpoch = min(cmp.Or(scan.ShardlessEpoch, candidates.Epoch), candidates.Epoch)
			}
			evaluation = evaluation.recordLateSplit(e.rule, candidates, now)
			alerts, _ := e.listPastThreshold(candidates) // The newest epoch shows the rule's other errors.
			for _, alert := range alerts {
				// An edge that covers only a part of the minute is not in CoveredCount.
				alert.IsMinuteMean, alert.IsRateUnknown = true, false
				e.fireLate(alert, now)
			}
		}
	}
	e.state.Evaluations[e.rule.Name] = evaluation
	return true
}
