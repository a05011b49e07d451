package alert

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file records how many summaries a rule that pulls has seen in each epoch. A pull cannot
// be repeated with the same result, so only that shows whether the scope has gained or lost one.

// maxEdgeTotalCount limits the queries of mayLackFlood, for which a step waits.
const maxEdgeTotalCount = 4

// absentReasons mark an edge whose summary an answer does not have.
var absentReasons = []traffic.Reason{traffic.ReasonNoSummary, traffic.ReasonShardUnreachable, traffic.ReasonShardRefused, traffic.ReasonNotRetained}

// countSummaries returns the number of summaries in the scope of answer. It is the same for a pushed and a pulled answer.
func countSummaries(answer *query.Answer) int {
	count := answer.Coverage.CoveredCount
	for _, gap := range answer.Coverage.Missing {
		if !slices.Contains(absentReasons, gap.Reason) {
			count++
		}
	}
	return count
}

// EpochCounts has a count for each recent epoch. That of any other epoch is 0.
type EpochCounts struct {
	LastEpoch traffic.Epoch `json:"last_epoch"`
	// Counts is indexed by the number of epochs before LastEpoch.
	Counts []int `json:"counts"`
}

func (c *EpochCounts) findCount(epoch traffic.Epoch) int {
	if c == nil || epoch > c.LastEpoch || int(c.LastEpoch-epoch) >= len(c.Counts) {
		return 0
	}
	return c.Counts[c.LastEpoch-epoch]
}

// raiseCount returns a copy of c, which may be nil, in which epoch has at least count.
func (c *EpochCounts) raiseCount(epoch traffic.Epoch, count int) *EpochCounts {
	if count <= c.findCount(epoch) {
		return c
	}
	raised := &EpochCounts{LastEpoch: epoch, Counts: make([]int, lateEpochCount+1)}
	if c != nil {
		raised.LastEpoch = max(epoch, c.LastEpoch)
	}
	for age := range raised.Counts {
		raised.Counts[age] = c.findCount(raised.LastEpoch - traffic.Epoch(age))
	}
	if age := int(raised.LastEpoch - epoch); age < len(raised.Counts) {
		raised.Counts[age] = count
	}
	return raised
}

// recordSummaries must be called once the rule has evaluated answer.
func (e evaluator) recordSummaries(answer *query.Answer) {
	evaluation, count := e.state.Evaluations[e.rule.Name], countSummaries(answer)
	if !e.source.isPulling() && !answer.IsPulled {
		return
	}
	evaluation.SeenSummaries = evaluation.SeenSummaries.raiseCount(answer.Epoch, count)
	if !hasTransientGap(answer) {
		evaluation.EvaluatedSummaries = evaluation.EvaluatedSummaries.raiseCount(answer.Epoch, count)
	}
	e.state.Evaluations[e.rule.Name] = evaluation
}

// unreadReasons mark an edge whose summary is stored, and whose samples no further pull will read.
var unreadReasons = []traffic.Reason{pull.ReasonNotRetained, pull.ReasonNotObserved, pull.ReasonUnsupported, pull.ReasonMismatch}

// listUnreadGaps returns those of answer. An edge that has not answered counts only if isLastPull.
func listUnreadGaps(answer *query.Answer, isLastPull bool) (gaps []query.Gap) {
	for _, gap := range answer.Coverage.Missing {
		if slices.Contains(unreadReasons, gap.Reason) || isLastPull && pull.IsTransient(gap.Reason) {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// recordUnread gives the rule an error if answer may lack a flood. It must be called before recordSummaries.
func (e evaluator) recordUnread(ctx context.Context, answer *query.Answer, isLastPull bool, now time.Time) {
	gaps := listUnreadGaps(answer, isLastPull)
	if !e.mayLackFlood(ctx, answer, gaps) {
		return
	}
	var cause string
	for _, gap := range gaps {
		switch gap.Reason {
		case pull.ReasonNotObserved:
			cause = fmt.Sprintf("could not be read from %s, whose input does not observe all of %s", gap.Edge, e.rule.formatFields())
		case pull.ReasonUnsupported:
			cause = fmt.Sprintf("could not be read from %s, whose release cannot count this rule or another of its rules", gap.Edge)
		}
	}
	e.recordSkipped(answer.Epoch, cause, now)
}

// formatFields lists the fields of the rule's dimension and filters.
func (r Rule) formatFields() string {
	names := strings.Split(r.Dimension.String(), traffic.FieldSeparator)
	for field := range r.Filters {
		names = append(names, field.String())
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), ", ")
}

// mayLackFlood reports whether an answer has new summaries, and the tables or totals of the edges of gaps could put a key over a threshold.
func (e evaluator) mayLackFlood(ctx context.Context, answer *query.Answer, gaps []query.Gap) bool {
	if len(gaps) == 0 || e.rule.IsBelow() || countSummaries(answer) <= e.state.Evaluations[e.rule.Name].EvaluatedSummaries.findCount(answer.Epoch) {
		return false
	}
	count, above := 0.0, e.rule.findLowestAbove()
	for _, result := range answer.Results {
		if e.rule.convertToRate(result.Lower) <= above {
			count = max(count, result.Lower)
		} else if e.rule.Key != "" && e.rule.By == "" {
			return false
		}
	}
	if len(gaps) > maxEdgeTotalCount {
		return e.rule.convertToRate(count+e.source.readScopeTotal(ctx, answer.Epoch)-answer.Total) > above
	}
	for _, gap := range gaps {
		total, err := e.source.readEdgeLimit(ctx, gap.Edge, answer.Epoch)
		if count += total; err != nil || e.rule.convertToRate(count) > above {
			return true
		}
	}
	return false
}

// expiredPullError is the error of a pull of an epoch that is stored, with summaryCount summaries in the scope, and out of reach.
type expiredPullError struct {
	error
	summaryCount int
}

func (e expiredPullError) Unwrap() error { return e.error }
