package query

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// acme has nearly all the traffic, and its count is sampled, so the total limits an operator's upper bound.
func TestUpperBoundOfACustomerTokenIsNotTheTotal(t *testing.T) {
	own := newPrefixFlow(1, 10_500, 100)
	own.sample.Customer = 1
	engine := newFleet(traffic.SketchKeyed, testEdge{flows: []flow{own, newPrefixFlow(2, 77, 100)}, weight: 100}).buildEngine(t, 1, 1)
	request := Request{Dimension: traffic.Customer, Keys: []string{"acme"}, IncludesRows: true}
	operator := mustQuery(t, engine, request)
	request.IsRestricted = true
	restricted := mustQuery(t, engine, request)
	row := restricted.Rows[0]
	if total := operator.Total; operator.Results[0].Upper != total || restricted.Results[0].Upper <= total || row.Scope.Bound(row.Estimate).Upper <= total {
		t.Errorf("an operator gets %+v and the token %+v, expected the total %g only as the operator's upper bound", operator.Results, restricted.Results, total)
	}
}
