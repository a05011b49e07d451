package server

import (
	"context"
	"errors"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// minRowTimeShare is the share of its time that sample rows must reach to replace a refused pull.
const minRowTimeShare = 0.8

// compareWithRows returns the answer to request from the sample rows in place of first, if it covers more, or covers the same and is narrower.
// firstErr is the error in place of first. The rows' bounds allow for the choice. See journal/sample-rows.md.
func (s *server) compareWithRows(ctx context.Context, request query.Request, first *query.Answer, firstErr error) (*query.Answer, error) {
	if !request.MayReadRows || request.SplitByRegion || !s.mayGainFromRows(request, first, firstErr) || !s.optionalRowReads.TryAcquire(1) {
		return first, firstErr
	}
	defer s.optionalRowReads.Release(1)
	request.ShouldReadRows, request.IsAlternative = true, true
	if first != nil && first.Source == query.SourceHistory {
		request.Start, request.End = first.Start, first.End // History may have widened the range.
	}
	rows, err := s.Backend.Query(ctx, request)
	switch {
	case err != nil:
	case first == nil:
		return rows, nil
	case rows.Start.Equal(first.Start) && rows.End.Equal(first.End) && rows.Coverage.CoveredEdgeEpochCount == first.Coverage.CoveredEdgeEpochCount &&
		rows.Coverage.HasSameEdges(&first.Coverage):
		// An edge that is missing from both keeps the reason that the first source gives.
		if rows.Coverage.IsPartial() == first.Coverage.IsPartial() && len(rows.Results) >= len(first.Results) && isNarrower(rows.Results, first.Results) {
			rows.Uncovered, rows.Partial = first.Uncovered, first.Partial
			rows.Coverage.Missing, rows.Coverage.UnlistedMissing = first.Coverage.Missing, first.Coverage.UnlistedMissing
			return rows, nil
		}
	case first.Source == query.SourcePull && rows.ComputeCoveredSeconds() > first.ComputeCoveredSeconds():
		// An unconfirmed roster or an unmapped customer makes a share 0. Such rows replace only a pull whose share is 0 too.
		if rows.ComputeCoveredShare() > 0 || first.ComputeCoveredShare() == 0 {
			return rows, nil
		}
	}
	return first, firstErr
}

// mayGainFromRows reports whether a read of the sample rows can improve on first, or on firstErr.
func (s *server) mayGainFromRows(request query.Request, first *query.Answer, firstErr error) bool {
	start, end := request.Start, request.End
	if request.Epoch != nil {
		start, end = request.Epoch.Start(), request.Epoch.End()
	}
	if start.IsZero() {
		return false // The newest epoch has no rows yet.
	}
	newest := s.Backend.ChooseDefaultEpoch()
	rowsEnd := samplerow.FindLastEpoch(newest.End().Add(traffic.EpochDuration / 2)).End()
	if end.After(rowsEnd) && end.Before(newest.End()) {
		return false // Only a range until now may end early.
	}
	computeTimeShare := func(start, end time.Time) float64 {
		return min(rowsEnd.Sub(start).Seconds()/end.Sub(start).Seconds(), 1)
	}
	if firstErr != nil {
		if end.After(newest.End()) {
			end = newest.End()
		}
		return errors.Is(firstErr, query.ErrPullLimited) && computeTimeShare(start, end) >= minRowTimeShare
	}
	timeShare := computeTimeShare(first.Start, first.End)
	mayBeNarrower := timeShare == 1 && isWide(first.Results, len(request.Keys) == 0)
	switch first.Source {
	case query.SourcePull:
		// A pair that was pulled has had its one alternative, and must lack no edge whose summary is stored.
		return request.SelectSource(defaultSchema) == query.SourcePull && (mayBeNarrower || first.Partial && timeShare > first.ComputeCoveredShare())
	case query.SourceRows:
		return false
	default:
		// Edges count a single field more finely than they draw rows. An answer that a pull can replace has had its one alternative.
		isCoarse := first.IsRounded || request.Dimension.IsPair() || len(request.Filters) > 0
		return mayBeNarrower && isCoarse && (first.Source == query.SourceHistory || newest.End().Sub(first.End) > traffic.PullWindow)
	}
}
