package server

import (
	"context"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

const (
	// maxUnpulledWidth is the widest interval of a pushed pair, over its estimate, that is not compared with a pull.
	maxUnpulledWidth = 0.2
	// minComparedShare of the largest row is where a ranking's rows stop mattering. Its last ones are wide from any source.
	minComparedShare = 0.1
)

// queryNarrowerSource answers request. Edges round their pair tables coarsely, so a wide answer from one is
// replaced by a pull, if that is admitted, covers the same edges and is narrower. See journal/default-source.md.
func (s *server) queryNarrowerSource(ctx context.Context, request query.Request) (*query.Answer, error) {
	pushed, err := s.Backend.Query(ctx, request)
	if err != nil || !pushed.IsReplaceable || !isWide(pushed.Results, len(request.Keys) == 0) || !s.optionalPulls.TryAcquire(1) {
		return pushed, err
	}
	defer s.optionalPulls.Release(1)
	leaveQueue(ctx) // Its few slots are for queries that use a processor.
	request.Epoch, request.ShouldPull, request.IsAlternative = &pushed.Epoch, true, true
	pulled, err := s.Backend.Query(pull.WithCaller(ctx, pull.OptionalCaller), request)
	if err == nil && hasSameCoverage(pulled, pushed) && isNarrower(pulled.Results, pushed.Results) {
		pulled.Revision = pushed.Revision // That of a pull is its number of edges.
		return pulled, nil
	}
	return pushed, nil
}

// hasSameCoverage also compares the reasons of the missing edges: a caller that asked for no pull must not be told that one failed.
func hasSameCoverage(pulled, pushed *query.Answer) bool {
	return pulled.Coverage.HasSameEdges(&pushed.Coverage) && pulled.Partial == pushed.Partial &&
		slices.Equal(pulled.Coverage.UnlistedMissing, pushed.Coverage.UnlistedMissing) &&
		slices.EqualFunc(pulled.Coverage.Missing, pushed.Coverage.Missing, func(a, b query.Gap) bool { return a.Reason == b.Reason })
}

// isWide reports whether results call for a pull. A ranking is empty if rounding has dropped all its keys.
func isWide(results []query.Result, isRanking bool) bool {
	return len(results) == 0 || slices.ContainsFunc(results, func(result query.Result) bool {
		isCompared := !result.IsUnknown && (!isRanking || result.Estimate >= minComparedShare*results[0].Estimate)
		return isCompared && result.Upper-result.Lower > maxUnpulledWidth*result.Estimate
	})
}

// isNarrower compares the summed widths of the rows that both have. If that is none, pulled is narrower if it has any.
func isNarrower(pulled, pushed []query.Result) bool {
	var gain float64
	for index := range min(len(pulled), len(pushed)) {
		gain += (pushed[index].Upper - pushed[index].Lower) - (pulled[index].Upper - pulled[index].Lower)
	}
	return gain > 0 || len(pushed) == 0 && len(pulled) > 0
}
