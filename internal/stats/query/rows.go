package query

import (
	"context"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// RowQuery makes a shard count its sample rows in the dimension of a ShardRequest.
type RowQuery struct {
	Filter traffic.Filter
	// AddressMask applies to the dst_addr of each row that passes Filter.
	AddressMask traffic.AddressMask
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
	return CountPrefixes(request, func(mask traffic.AddressMask, request Request) (*Answer, error) {
		return e.countMaskedRows(ctx, mask, request)
	})
}

// countMaskedRows is queryRows for a request whose prefixes of dst_addr are in mask.
func (e *Engine) countMaskedRows(ctx context.Context, mask traffic.AddressMask, request Request) (*Answer, error) {
	filters := request.Filters
	sampled, p, filter, err := e.planSamples(&request)
	if err != nil {
		return nil, err
	}
	p.Rows = &RowQuery{Filter: filter, AddressMask: mask, CostShare: 1, IsTotalOnly: request.IsTotalOnly}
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
	return &querypb.RowQuery{
		Conditions: querypb.EncodeFilter(q.Filter), CostShare: q.CostShare, IsTotalOnly: q.IsTotalOnly,
		Ipv4HostBits: uint32(q.AddressMask.IPv4HostBits), Ipv6HostBits: uint32(q.AddressMask.IPv6HostBits),
	}
}

// decodeRowQuery sets r.Rows. A filter on a field of a later release makes r.Dimension invalid, so the shard refuses the request.
func (r *ShardRequest) decodeRowQuery(wire *querypb.RowQuery) {
	if wire == nil {
		return
	}
	filter, err := querypb.DecodeFilter(wire.GetConditions())
	mask := traffic.AddressMask{IPv4HostBits: uint8(wire.GetIpv4HostBits()), IPv6HostBits: uint8(wire.GetIpv6HostBits())}
	if r.Rows = (&RowQuery{Filter: filter, AddressMask: mask, CostShare: wire.GetCostShare(), IsTotalOnly: wire.GetIsTotalOnly()}); err != nil {
		r.Dimension = 0
	}
}
