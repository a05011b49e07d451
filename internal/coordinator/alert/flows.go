package alert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A flow of a minute is counted in one epoch, at six times its rate, and in none of the other five. A rule
// of a layer of flows therefore compares the mean over its For, and not each epoch. See journal/netflow.md.

// maxFlowFor limits the epochs that each evaluation sums.
const maxFlowFor = 15 * time.Minute

// findMaxDelay returns that of the rule's layer, which is 0 unless it counts flows.
func (q ruleQuerier) findMaxDelay() time.Duration {
	layer, _ := q.manager.Cluster.ReadCatalog().FindLayer(q.rule.Layer) // A query of an unknown layer fails.
	return layer.MaxDelay
}

// checkFlowRules refuses what the layers of flows cannot evaluate.
func (m *Manager) checkFlowRules(config Config) error {
	for index, rule := range config.Rules {
		q := ruleQuerier{manager: m, rule: rule}
		delay := q.findMaxDelay()
		if delay == 0 {
			continue
		}
		err := new(rule.newRequest(nil)).CheckFlowFields()
		switch hold := time.Duration(rule.For); {
		case rule.Window > 0 || rule.Announce:
			err = errors.New("window and announce need single packets")
		case hold < delay || hold > maxFlowFor:
			err = fmt.Errorf("for is %s, outside [%s, %s]; the rule compares the mean over that time", hold, delay, maxFlowFor)
		case q.isPulling():
			err = cmp.Or(err, errors.New("the rule needs a dimension that the contract pushes"))
		}
		if err != nil {
			return query.NewBadRequest("rules[%d] (%q) is in layer %s, which counts flows: %v", index, rule.Name, rule.Layer, err)
		}
	}
	return nil
}

// queryFlowMean answers a request for an epoch with the means over the rule's For, or over delay if that is longer, up to the epoch's end.
func (q ruleQuerier) queryFlowMean(ctx context.Context, request query.Request, delay time.Duration) (*query.Answer, error) {
	request.IsPushedOnly = true
	last, err := q.pushed.Query(ctx, newCoverageRequest(request, q.manager.Cluster.ReadCatalog().NewestSchema().SketchSchema()))
	if err != nil {
		return nil, err
	}
	request.Epoch, request.Start, request.End = nil, last.End.Add(-max(time.Duration(q.rule.For), delay)).Truncate(traffic.EpochDuration), last.End
	sums, err := q.pushed.Query(ctx, request)
	if err != nil {
		return nil, err
	}
	// The time before the first edge counts as no traffic, so that it fires no rule, and as partial, so that it fires none with Below either.
	start := sums.Start
	if request.Start.Before(start) {
		start = request.Start
	}
	means := computeMeans(sums, last.Epoch, sums.End.Sub(start))
	means.Revision, means.Partial = last.Revision, sums.Partial || !start.Equal(sums.Start)
	return means, nil
}
