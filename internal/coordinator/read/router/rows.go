package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/rowstore"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// findRowTimeline returns the epochs that the sample rows of layer can answer for in a read from start on, which are those from FirstStored to Last.
func (r *Router) findRowTimeline(state *store.State, layer traffic.Layer, start time.Time) (query.Timeline, error) {
	timeline := query.Timeline{Last: samplerow.FindLastEpoch(r.clock.ReadClock())}
	// A shard of an earlier release would read the request as one for its history.
	if state.Catalog.FeatureVersion() < catalog.FourthFeatureVersion {
		return timeline, fmt.Errorf("%w: sample rows are stored once every coordinator has been upgraded", query.ErrNotFound)
	}
	prunedEpoch, err := r.findPrunedEpoch(state)
	if err != nil {
		return timeline, err
	}
	timeline.First = findLayerOrigin(state.Catalog, prunedEpoch, layer, start)
	timeline.FirstStored = max(timeline.First, prunedEpoch, timeline.Last+1-samplerow.Retention)
	if !r.isInLayer(state.Catalog, layer) {
		return timeline, nil
	}
	horizons, err := rowstore.ReadHorizons(r.store.HistoryDB())
	r.replica.ReportReadError(err)
	timeline.FirstStored = max(timeline.FirstStored, traffic.Epoch(horizons.GetFirstMinute()))
	return timeline, err
}

// findRequestedTime returns the time of a request that has an Epoch, or a Start and an End.
func findRequestedTime(request *query.Request) (start, end time.Time) {
	if request.IsRange() {
		return request.Start, request.End
	}
	return request.Epoch.Start(), request.Epoch.End()
}

// mayPullCoverMore reports whether a pull reaches more than coveredSeconds of the time from start up to end.
// That is so if the rows lack most edges, as they do soon after an upgrade.
func (r *Router) mayPullCoverMore(state *store.State, layer traffic.Layer, start, end time.Time, coveredSeconds float64) bool {
	_, epochCount, _ := newPullTimeline(state, layer, r.ChooseDefaultEpoch()).ResolvePull(start, end) // The count is 0 after an error.
	return float64(epochCount)*traffic.EpochDuration.Seconds() > coveredSeconds
}

// prefersRows reports whether sample rows answer request, which would be pulled: they reach further back into its time than a pull.
func (r *Router) prefersRows(request *query.Request) bool {
	if !request.MayReadRows || request.ShouldPull {
		return false
	}
	state := r.store.State()
	pulled := newPullTimeline(state, request.Layer, r.ChooseDefaultEpoch())
	start, end := findRequestedTime(request)
	if traffic.EpochAt(start) >= pulled.FindFirstPulledEpoch() {
		return false
	}
	timeline, err := r.findRowTimeline(state, request.Layer, start)
	first := max(traffic.EpochAt(start), timeline.FirstStored)
	// A time that has expired for both gets the error of the rows, which states the longer retention.
	return err == nil && (first < pulled.FindFirstPulledEpoch() && first <= timeline.Last || !end.After(timeline.FirstStored.Start()) && timeline.FirstStored <= timeline.Last)
}

// resolveRows returns a state, its timeline of sample rows, and the epochs of that which overlap the time from start up to end.
func (r *Router) resolveRows(ctx context.Context, layer traffic.Layer, start, end time.Time, isEndExact bool) (_ *store.State, timeline query.Timeline, first, last traffic.Epoch, _ error) {
	state, err := r.log.ReadState(ctx)
	if err == nil {
		timeline, err = r.findRowTimeline(state, layer, start)
	}
	first, last = max(traffic.EpochAt(start), timeline.FirstStored), traffic.EpochAt(end.Add(-time.Nanosecond))
	switch {
	case err != nil:
	case first <= min(last, timeline.Last):
		// Only a range until now may end early. In one with a past end, the edges are missing from the epochs whose rows are not due.
		if end.Before(r.ChooseDefaultEpoch().End()) || isEndExact && !end.After(r.clock.ReadClock()) {
			timeline.Last = max(timeline.Last, min(last, traffic.EpochAt(r.clock.ReadClock())-1))
		}
	case timeline.FirstStored > timeline.Last:
		err = fmt.Errorf("%w: no sample rows are stored yet; those of a minute are stored 20 s after it", query.ErrNotFound)
	default:
		err = fmt.Errorf("%w: this query is answered from sample rows, which cover %s to %s",
			query.ErrNotFound, timeline.FirstStored.Start().Format(time.RFC3339), timeline.Last.End().Format(time.RFC3339))
	}
	return state, timeline, first, min(last, timeline.Last), err
}

// queryRows answers a request that has an Epoch, or a Start and an End, from the sample rows.
func (r *Router) queryRows(ctx context.Context, request query.Request) (*query.Answer, error) {
	start, end := findRequestedTime(&request)
	state, timeline, first, last, err := r.resolveRows(ctx, request.Layer, start, end, request.IsEndExact)
	if err != nil {
		return nil, err
	}
	fromRows := request
	fromRows.ShouldReadRows = true
	answer, err := r.queryShards(ctx, newConfirmedRead(state), last, int(last-first)+1, fromRows)
	// The time may precede the upgrade to a release with sample rows, or the scope may be newer than those. A pull then answers a part of it, or refuses it.
	isEmpty := errors.Is(err, query.ErrEmptyScope) ||
		err == nil && answer.Coverage.CoveredEdgeEpochCount == 0 && answer.Coverage.ExpectedCount > 0 && !answer.Coverage.LacksShard()
	if isEmpty && !request.ShouldReadRows {
		request.MayReadRows = false
		if answer, err = r.querySource(ctx, request); errors.Is(err, query.ErrNotFound) {
			err = fmt.Errorf("%w, and no sample rows of that time are stored", err)
		}
		return answer, err
	}
	if err != nil {
		return nil, err
	}
	timeline.MarkUncovered(answer, start, end)
	lacksEdges := answer.Coverage.EdgeEpochShare < 1 && !answer.Coverage.LacksShard()
	if !request.ShouldReadRows && lacksEdges && r.mayPullCoverMore(state, request.Layer, start, end, answer.ComputeCoveredSeconds()) {
		request.MayReadRows = false
		if pulled, err := r.querySource(ctx, request); err == nil && pulled.ComputeCoveredSeconds() > answer.ComputeCoveredSeconds() {
			return pulled, nil
		}
	}
	return answer, nil
}

// buildRowSeries is Series from the sample rows, which have every step for their whole retention.
func (r *Router) buildRowSeries(ctx context.Context, request api.SeriesRequest) (api.Series, error) {
	state, timeline, _, _, err := r.resolveRows(ctx, request.Layer, request.Start, request.End, request.IsEndExact)
	if err != nil {
		return api.Series{}, err
	}
	isRequested := request.ShouldReadRows
	request.ShouldReadRows = true
	source := api.SeriesSource{
		Timeline:      timeline,
		FirstRetained: timeline.FirstStored,
		Concurrency:   seriesConcurrency,
		QueryStep: func(ctx context.Context, step query.Request) (*query.Answer, error) {
			last := traffic.EpochAt(step.End) - 1
			return r.queryShards(ctx, newConfirmedRead(state), last, int(last-traffic.EpochAt(step.Start))+1, step)
		},
	}
	series, err := source.BuildSeries(ctx, request)
	request.ShouldReadRows, request.MayReadRows = false, false
	lacksEdges := slices.ContainsFunc(series.Points, func(point api.Point) bool { return point.CoveredCount < point.ExpectedCount })
	switch {
	case isRequested:
	case errors.Is(err, query.ErrEmptyScope) || err == nil && len(series.Points) == 0: // The scope may be newer than the rows.
		if pulled, pullErr := r.Series(ctx, request); !errors.Is(pullErr, query.ErrNotFound) {
			return pulled, pullErr
		}
	case lacksEdges && r.mayPullCoverMore(state, request.Layer, request.Start, request.End, series.ComputeCoveredSeconds()):
		if pulled, pullErr := r.Series(ctx, request); pullErr == nil && pulled.ComputeCoveredSeconds() > series.ComputeCoveredSeconds() {
			return pulled, nil
		}
	}
	return series, err
}

// queryOwnRows answers a request that has Rows.
func (r *Router) queryOwnRows(ctx context.Context, state *store.State, request *query.ShardRequest) (*query.ShardReply, error) {
	epochs := history.NewRange(request.Epoch, request.EpochCount)
	roster := r.epochs.LoadRangeRoster(state.Catalog, r.shard, epochs)
	reply, err := r.rows.Query(ctx, state, roster, request)
	r.replica.ReportReadError(err)
	if err == nil {
		// An outage can have begun long before the range, so that no rows near it have the edge's load.
		r.epochs.ApplyRecordedLoads(&reply.Coverage, epochs, request.Direction)
		r.explainAbsentRows(ctx, state, epochs, request.Direction, &reply.Coverage)
	}
	return reply, err
}

// explainAbsentRows gives the edges of counted that lack rows in whole the reasons for which history lacks them. It
// omits the epochs at both ends that history stores only within a longer period. After an error, the reasons stay.
func (r *Router) explainAbsentRows(ctx context.Context, state *store.State, whole history.Range, direction traffic.Direction, counted *coverage.Counted) {
	if !slices.ContainsFunc(counted.Missing, func(gap coverage.Gap) bool { return gap.HasReason(pull.ReasonNotRetained) }) {
		return
	}
	reader := totalsReader{r, state, direction, []traffic.Edge{{}}} // No edge has the ID 0, so only the coverage is read.
	for _, length := range cutEpochCounts {
		part := history.Range{First: (whole.First + length - 1) / length * length, Last: (whole.Last+1)/length*length - 1}
		if part.EpochCount() < 1 {
			return
		}
		period, _, err := reader.readTotals(ctx, part)
		if err == nil {
			counted.ReplaceReason(pull.ReasonNotRetained, &period.View.Coverage)
		}
		if !errors.Is(err, history.ErrExpired) {
			return
		}
	}
}
