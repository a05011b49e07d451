package query

import (
	"context"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// RowQuery makes a shard count its sample rows in the dimension of a ShardRequest.
type RowQuery struct {
	Filter traffic.Filter
	// CostShare is the request's share of the rows that one query may read, in (0, 1]. The steps of a series divide them.
	CostShare float64
	// IsTotalOnly is as in Request. No row is then read.
	IsTotalOnly bool
}

// queryRows answers request from a table that has its dimension and only the sample rows that its filters select.
func (e *Engine) queryRows(ctx context.Context, request Request) (*Answer, error) {
	if request.SplitByRegion {
		return nil, NewBadRequest("an answer from sample rows cannot be split by region; query one region")
	}
	filters := request.Filters
	sampled, p, filter, err := e.planSamples(&request)
	if err != nil {
		return nil, err
	}
	p.Rows = &RowQuery{Filter: filter, CostShare: 1, IsTotalOnly: request.IsTotalOnly}
	if steps := request.Steps; steps.EpochCount > 0 {
		p.Rows.CostShare = min(float64(steps.EpochCount)/float64(steps.Last-steps.First+1), 1)
	}
	answer, err := sampled.answerPlan(ctx, p, &request)
	if err != nil {
		return nil, err
	}
	answer.Source, answer.Filters = SourceRows, NormalizeFilters(filters)
	return answer, nil
}

func encodeRowQuery(q *RowQuery) *querypb.RowQuery {
	if q == nil {
		return nil
	}
	return &querypb.RowQuery{Conditions: querypb.EncodeFilter(q.Filter), CostShare: q.CostShare, IsTotalOnly: q.IsTotalOnly}
}

// decodeRowQuery sets r.Rows. A filter on a field of a later release makes r.Dimension invalid, so the shard refuses the request.
func (r *ShardRequest) decodeRowQuery(wire *querypb.RowQuery) {
	if wire == nil {
		return
	}
	filter, err := querypb.DecodeFilter(wire.GetConditions())
	if r.Rows = (&RowQuery{Filter: filter, CostShare: wire.GetCostShare(), IsTotalOnly: wire.GetIsTotalOnly()}); err != nil {
		r.Dimension = 0
	}
}
