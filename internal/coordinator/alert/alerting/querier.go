package alerting

import (
	"context"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/panicguard"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// guardedQuerier returns the panic of a query as its error, also to the tasks that query beside the steps.
// It lets a rule count the known names of a list that also has an unknown one.
type guardedQuerier struct {
	querier alert.Querier
	panics  *panicguard.Guard
}

func (q guardedQuerier) Query(ctx context.Context, request query.Request) (_ *query.Answer, err error) {
	defer q.panics.Recover(&err)
	request.AcceptsUnknownNames = true
	return q.querier.Query(ctx, request)
}
