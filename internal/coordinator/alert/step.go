package alert

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/panicguard"
	"github.com/rivermark/sketchmon/internal/stats/baseline"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxPullLag is how long after the end of its last epoch a rule that waits for a pull has an error.
const maxPullLag = 25 * time.Second

// stepInputs is all that an evaluation reads beside the state. It reads no clock and no Manager, and writes only the state and attempts.
type stepInputs struct {
	now time.Time
	// rulesChangedAt is when the edges were last given other rules.
	rulesChangedAt time.Time
	// sources follows the rules.
	sources   []source
	revisions map[traffic.Epoch]ShardRevisions
	minutes   map[int]ShardMinutes
	// activations has the last recovery of each shard.
	activations []catalog.ShardActivation
	// attempts only orders the late epochs, so a new leader begins without any.
	attempts lateAttempts
	// startBudget returns a function that reports whether there is time for a further late epoch or minute.
	startBudget func() (hasTime func() bool)
	panics      *panicguard.Guard
}

// source has the answers of one rule in one step. Which are needed depends on earlier ones, so the evaluation asks for each.
type source interface {
	// Querier answers for an epoch, and never repeats a pull.
	Querier
	// selectRenewedPulls returns a Querier that repeats a pull after pullRenewalEpochCount epochs.
	selectRenewedPulls() Querier
	// selectMinuteMeans returns a Querier for the means of the minute that begins with a request's epoch.
	selectMinuteMeans() Querier
	// selectRows returns a Querier of the sample rows.
	selectRows() Querier
	// reuseAnswer returns the result of compute for epoch, or an earlier one with the same name if the epoch has not changed since.
	reuseAnswer(ctx context.Context, name string, epoch *traffic.Epoch, compute func(*traffic.Epoch) (*query.Answer, error)) (*query.Answer, error)
	// readBaselines returns one for each of subjects, also with an error. mayLackShard is as in loadBaselines.
	readBaselines(ctx context.Context, subjects []string, epoch traffic.Epoch, mayLackShard bool) ([]baseline.Baseline, error)
	// isPulling reports whether no pushed table can answer the rule.
	isPulling() bool
	// isInterrupted reports whether the windows show a break in the epoch of an alert.
	isInterrupted(Alert) bool
	// readEdgeLimit returns the most that an edge adds to a key: the largest count in its table, or without one its pushed total.
	readEdgeLimit(ctx context.Context, edge string, epoch traffic.Epoch) (float64, error)
	// readScopeTotal returns the total count of the scope's summaries of epoch, or infinity if that is unknown.
	readScopeTotal(ctx context.Context, epoch traffic.Epoch) float64
	// readEdgeLoad returns the total count of edge in epoch or, if it has no summary of that, its last one. It returns infinity if that is unknown.
	readEdgeLoad(ctx context.Context, edge string, epoch traffic.Epoch) float64
	// queryEdgeTotal returns an answer with the coverage and the total of edge, in measure.
	queryEdgeTotal(ctx context.Context, edge string, epoch traffic.Epoch, measure traffic.Measure) (*query.Answer, error)
	// isEdgeCovered reports whether edge is covered in epoch itself, which a mean of flows does not show.
	isEdgeCovered(ctx context.Context, edge string, epoch traffic.Epoch) bool
	// readEvidence returns the stored evidence of alerts, by ID.
	readEvidence(ctx context.Context, alerts []Alert) (map[string]*evidence.Evidence, error)
	// findLabelEpoch returns the first epoch from which the rule's labels have had their present values, or 0.
	findLabelEpoch() traffic.Epoch
	// hasRelabeledEdges reports whether the labels of an edge that group now has may have changed since epoch.
	hasRelabeledEdges(group string, epoch traffic.Epoch) bool
	// mayContainEdges reports whether the scope may have had one of the edges of shard in epoch. No edges stand for all of them.
	mayContainEdges(shard int, edges []uint32, epoch traffic.Epoch) bool
	// hasEdgesOnlyOutside reports whether the scope, under the present labels, had edges in epoch, and none on one of shards.
	hasEdgesOnlyOutside(shards ShardRevisions, epoch traffic.Epoch) bool
	// checkReports returns why a flood could pass although the answers are right.
	checkReports() error
}

// evaluate applies the newest epoch, and then earlier ones unless the newest has just changed.
func (s *storedState) evaluate(ctx context.Context, inputs stepInputs) {
	now, evaluatedCounts := inputs.now, map[traffic.Epoch]int{}
	previousEpoch, hasEdges := s.findNewestEpoch(), false
	s.startMinuteCursor(now)
	evaluators, errs := make([]evaluator, len(s.Rules)), make([]error, len(s.Rules))
	for index, rule := range s.Rules {
		evaluators[index] = newEvaluator(s, rule, inputs.sources[index])
		var epoch traffic.Epoch
		errs[index] = inputs.panics.Run(func() (err error) { epoch, err = evaluators[index].evaluateRule(ctx, now); return err })
		evaluatedCounts[epoch]++
		hasEdges = hasEdges || !errors.Is(errs[index], query.ErrEmptyScope)
	}
	s.dropRuns(now)
	newest := s.findNewestEpoch()
	if len(s.Rules) > 0 {
		s.forgetReplacedShards(inputs.activations)
	}
	s.lowerRevisions(inputs.revisions, traffic.EpochAt(now)-lateEpochCount)
	if sum := inputs.revisions[newest].sumRevisions(); evaluatedCounts[newest] == len(s.Rules) && sum > s.Revisions[newest] {
		s.raiseRevision(newest, inputs.revisions[newest], sum)
	}
	var lateErr error
	if newest == previousEpoch {
		// While no rule has an edge, none evaluates a newer epoch, but the last edges may have left some unevaluated.
		if !hasEdges {
			newest = max(newest, traffic.EpochAt(now.Add(-emptyFleetTimeout)))
		}
		lateErr = inputs.panics.Run(func() error {
			s.evaluateLate(ctx, evaluators, newest, inputs)
			s.evaluateMinutes(ctx, evaluators, inputs)
			return nil
		})
	}
	for index, e := range evaluators {
		e.recordError(cmp.Or(errs[index], lateErr), inputs)
	}
}

// recordError stores err, which is from the newest epoch, or else any other reason for which the rule may miss a flood.
func (e evaluator) recordError(err error, inputs stepInputs) {
	progress := e.state.Evaluations[e.rule.Name]
	if errors.Is(err, errPullPending) && min(inputs.now.Sub(progress.Epoch.End()), inputs.now.Sub(inputs.rulesChangedAt)) < maxPullLag {
		return
	}
	if err = cmp.Or(err, e.source.checkReports(), errors.Join(progress.checkSkipped(), progress.checkLateSplit())); err != nil {
		progress.Error = strings.ReplaceAll(err.Error(), "\n", "; ")
		e.state.Evaluations[e.rule.Name] = progress
	}
}
