package alert

import (
	"context"
	"maps"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// answerVersion is equal in two answers of one scope only if they are from the same summaries, rules and labels.
type answerVersion struct {
	epoch                      traffic.Epoch
	revision, catalogVersion   uint64
	coveredCount, missingCount int
	isPartial, isUnconfirmed   bool
}

type answerName struct{ rule, name string }

type reusedAnswer struct {
	answer  *query.Answer
	version answerVersion
	usedAt  time.Time
}

// reusedAnswers spares the nine steps of an epoch that follow the first the large queries of rules with a key table.
type reusedAnswers map[answerName]reusedAnswer

func (a reusedAnswers) dropUnused(now time.Time) {
	maps.DeleteFunc(a, func(_ answerName, reused reusedAnswer) bool { return now.Sub(reused.usedAt).Abs() > unusedPullTimeout })
}

func (q ruleQuerier) reuseAnswer(ctx context.Context, name string, epoch *traffic.Epoch, compute func(*traffic.Epoch) (*query.Answer, error)) (*query.Answer, error) {
	if !q.rule.hasKeyTable() {
		return compute(epoch)
	}
	current, request := q.manager.Cluster.ReadCatalog(), q.rule.newRequest(nil)
	request.Epoch = epoch
	// The probe precedes the answer, so a summary between the two changes the next version.
	probe, err := q.pushed.Query(ctx, newCoverageRequest(request, current.NewestSchema().SketchSchema()))
	if err != nil {
		return nil, err
	}
	version := answerVersion{
		epoch: probe.Epoch, revision: probe.Revision, catalogVersion: current.Version(), coveredCount: probe.Coverage.CoveredCount,
		missingCount: len(probe.Coverage.Missing), isPartial: probe.Partial, isUnconfirmed: probe.Coverage.IsRosterUnconfirmed,
	}
	key := answerName{q.rule.Name, name}
	reused := q.manager.reused[key]
	if reused.version != version {
		// A pull has its own cache and retries. A shard can fail one query and answer the next.
		if reused.answer, err = compute(&probe.Epoch); err != nil || reused.answer.IsPulled || reused.answer.Coverage.LacksShard() && !probe.Coverage.LacksShard() {
			return reused.answer, err
		}
	}
	q.manager.reused[key] = reusedAnswer{answer: reused.answer, version: version, usedAt: q.now}
	return reused.answer, nil
}
