package query

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// narrowCutOff limits each customer's allowance for cut-off ports to its count of the port none, which includes
// those packets. reply is that to e.Request in scope, and has the dimension traffic.CustomerDstPort.
func (e MergedEpoch) narrowCutOff(reply *ShardReply, scope aggregate.Scope) error {
	selectNone := func(customer uint32) traffic.KeyRange {
		return traffic.KeyRange{First: traffic.Key{Group: customer}, Last: traffic.Key{Group: customer}}
	}
	request := *e.Request
	request.Keys = []traffic.KeyRange{selectNone(request.Selection.Group)}
	for _, row := range reply.Ranking.Rows {
		request.Keys = append(request.Keys, selectNone(row.Keys.First.Group))
	}
	slices.SortFunc(request.Keys, func(a, b traffic.KeyRange) int { return a.First.Compare(b.First) })
	request.Keys, e.Request = slices.Compact(request.Keys), &request
	view, err := e.ViewDirection(request.Direction, scope, request.Dimension)
	if err != nil || view.Revision != reply.Revision {
		return err
	}
	if request.Selection.HasGroup {
		reply.CutOff = min(reply.CutOff, view.Lookup(selectNone(request.Selection.Group), request.Measure).Estimate.Value)
	}
	reply.Ranking.Rows = slices.Clone(reply.Ranking.Rows) // A table caches its ranking.
	for index := range reply.Ranking.Rows {
		if row := &reply.Ranking.Rows[index]; row.Keys.First.Group == row.Keys.Last.Group {
			var holder aggregate.Row // A row that includes none has counted those packets already.
			if row.Keys.First.Value != traffic.None {
				holder = view.Lookup(selectNone(row.Keys.First.Group), request.Measure)
			}
			row.Scope = row.Scope.LimitCutOff(holder.Estimate, holder.Scope)
		}
	}
	return nil
}
