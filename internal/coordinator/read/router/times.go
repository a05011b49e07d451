package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// FindOrigin implements api.Backend.
func (r *Router) FindOrigin(ctx context.Context, start time.Time) (time.Time, error) {
	state, err := r.log.ReadState(ctx)
	if err == nil {
		err = cmp.Or(state.Catalog.CheckCopied(r.shard), r.checkScope(ctx, query.FindLayer(ctx), nil, ""))
	}
	if err != nil {
		return time.Time{}, err
	}
	state, _ = r.syncer.RefreshCatalog(ctx, state, traffic.EpochAt(start))
	prunedEpoch, err := r.findPrunedEpoch(state)
	return findLayerOrigin(state.Catalog, prunedEpoch, query.FindLayer(ctx), start).Start(), err
}

// waitForExactEnd reports whether request has an exact end that has passed, and then waits until the default epoch reaches that.
// An end within an epoch, such as the current time, cannot be reached exactly, so the wait ends with the epoch before.
func (r *Router) waitForExactEnd(ctx context.Context, request *query.Request) (isEndDue bool) {
	// The margin is for a client that calls at the end by its own clock.
	isEndDue = request.IsEndExact && !request.End.After(r.clock.ReadClock().Add(traffic.EpochDuration))
	for epoch := r.ChooseDefaultEpoch(); isEndDue && epoch+1 < traffic.EpochAt(request.End) && ctx.Err() == nil; {
		epoch = r.WaitForDefaultEpoch(ctx, epoch)
	}
	return isEndDue
}

// queryWholeRange is querySource for a range. No part of its time that has passed is left out of an exact
// end, and none that has expired reads as a time without edges.
func (r *Router) queryWholeRange(ctx context.Context, request query.Request) (*query.Answer, error) {
	isEndDue := r.waitForExactEnd(ctx, &request)
	answer, err := r.querySource(ctx, request)
	switch {
	case err == nil && isEndDue && answer.End.Before(traffic.EpochAt(request.End).Start()):
		return nil, fmt.Errorf("%w: end %s has not been counted yet, and this export reaches %s; repeat it",
			query.ErrUnavailable, request.End.Format(time.RFC3339), answer.End.Format(time.RFC3339))
	case errors.Is(err, query.ErrEmptyScope) && r.hasEndedEdgeEpochs(request):
		return nil, errortype.Errorf(query.ErrNotFound, "not found: the scope has had edges only in a part of the range that the source of this query does not retain: %v", err)
	}
	return answer, err
}
