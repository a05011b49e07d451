package loadgen

import (
	"context"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// retryTimeout limits the repeats of a refused query of the audit.
	retryTimeout = time.Minute
	// maxViolationCount limits the violations that are listed for one epoch.
	maxViolationCount = 10
)

// AnswerStatistics describes a fleet-wide answer in packets.
type AnswerStatistics struct {
	Partial         bool                   `json:"partial"`
	CoveredCount    int                    `json:"covered_count"`
	DegradedCount   int                    `json:"degraded_count"`
	MissingByReason map[traffic.Reason]int `json:"missing_by_reason"`
	Total           float64                `json:"total"`
	// TrueTotal is over exactly the covered edges.
	TrueTotal uint64 `json:"true_total"`
}

// auditor checks successive fleet-wide answers for one epoch, and writes the epoch's statistics.
type auditor struct {
	*audit.Auditor
	// wasCovered marks the edges that any answer has covered.
	wasCovered []bool
	statistics *EpochStatistics
	// livePartial is a partial answer that backfill may later replace, with its covered edges.
	livePartial        *query.Answer
	livePartialIndexes []int
	// egress is nil unless this audits the ingress of a workload with both directions.
	egress *auditor
}

func (o *observer) newAuditor(statistics *EpochStatistics) *auditor {
	a := o.newDirectionAuditor(o.workload, statistics)
	if o.workload.Egress != nil {
		a.egress = o.newDirectionAuditor(o.workload.Egress, statistics)
	}
	for _, total := range a.LoadTotals(o.FirstEpoch + traffic.Epoch(statistics.Epoch)) {
		statistics.TruePackets += total.Packets
	}
	return a
}

func (o *observer) newDirectionAuditor(w *workload.Workload, statistics *EpochStatistics) *auditor {
	a := &auditor{wasCovered: make([]bool, len(w.Edges)), statistics: statistics}
	a.Auditor = audit.NewAuditor(w, o.FirstEpoch, a.addViolation)
	a.EdgeIndexes = o.edgeIndexes
	return a
}

func (a *auditor) addViolation(_ audit.Promise, format string, arguments ...any) {
	if len(a.statistics.Violations) < maxViolationCount {
		a.statistics.Violations = append(a.statistics.Violations, fmt.Sprintf(format, arguments...))
	}
}

// needsExpansion reports whether inspect needs answers with ExpandMissing, which release 94e35a2e refuses.
func (a *auditor) needsExpansion() bool { return len(a.wasCovered) > coverage.MaxUnabridgedEdgeCount }

// inspect checks answer, and that it has not lost an edge. Each answer must follow the previous one in time.
func (a *auditor) inspect(answer *query.Answer) (statistics *AnswerStatistics, coveredIndexes []int) {
	coverage := answer.Coverage
	statistics = &AnswerStatistics{
		Partial:         answer.Partial,
		CoveredCount:    coverage.CoveredCount,
		DegradedCount:   len(coverage.Degraded),
		MissingByReason: map[traffic.Reason]int{},
		Total:           answer.Total,
	}
	isMissing := make([]bool, len(a.wasCovered))
	for _, gap := range coverage.Missing {
		statistics.MissingByReason[gap.Reason]++
		if index, exists := a.EdgeIndexes[gap.Edge]; exists {
			isMissing[index] = true
			if a.wasCovered[index] && gap.Reason == traffic.ReasonNoSummary {
				a.addViolation(audit.Durable, "revision %d has no summary of edge %s, which an earlier answer covered", answer.Revision, gap.Edge)
			}
		}
	}
	for index, total := range a.LoadTotals(answer.Epoch) {
		if !isMissing[index] {
			coveredIndexes = append(coveredIndexes, index)
			a.wasCovered[index] = true
			statistics.TrueTotal += total.In(answer.Measure)
		}
	}
	a.CheckAnswer(audit.Claim{Answer: answer, CoveredIndexes: coveredIndexes, Subject: fmt.Sprint("revision ", answer.Revision)})
	return statistics, coveredIndexes
}

// auditTotals inspects the epoch's present answer in each measure, and the packets of any egress.
func (a *auditor) auditTotals(ctx context.Context, querier audit.Querier, epoch traffic.Epoch) error {
	for _, measure := range []traffic.Measure{traffic.Bytes, traffic.Packets} {
		answer, err := querier.Query(ctx, query.Request{Epoch: &epoch, Dimension: traffic.DstPort, Measure: measure, Limit: 1, ExpandMissing: a.needsExpansion()})
		if err != nil {
			return fmt.Errorf("audit epoch %d: %w", epoch, err)
		}
		if statistics, _ := a.inspect(answer); measure == traffic.Packets {
			a.statistics.Final = statistics
		}
	}
	if a.egress == nil {
		return nil
	}
	answer, err := querier.Query(ctx, query.Request{Epoch: &epoch, Dimension: traffic.DstPort, Direction: traffic.Egress, Limit: 1, ExpandMissing: a.needsExpansion()})
	if err != nil {
		return fmt.Errorf("audit the egress of epoch %d: %w", epoch, err)
	}
	a.egress.inspect(answer)
	return nil
}

// auditIntervals adds the epoch's present answers, and its live partial one, to tally.
func (a *auditor) auditIntervals(ctx context.Context, checker *audit.Checker, tally *audit.Tally) error {
	epochTally, err := checker.CheckEpoch(ctx, a.statistics.Epoch)
	if err != nil {
		return err
	}
	if a.livePartial != nil {
		err = checker.CheckPartialTop(&epochTally, a.livePartial, a.livePartialIndexes)
	}
	a.statistics.IntervalCoverage = new(epochTally.Report().IntervalCoverage)
	tally.Merge(epochTally)
	return err
}
