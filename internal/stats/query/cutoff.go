package query

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// replacePortByNone returns the keys that have counted the packets of keys whose ports were cut off. dimension is
// pushable and has the field traffic.DstPort. keys must be within one group.
func replacePortByNone(dimension traffic.Dimension, keys traffic.KeyRange) traffic.KeyRange {
	if dimension == traffic.DstPortSrcPrefix {
		keys.First.Group, keys.Last.Group = traffic.None, traffic.None
	} else {
		keys.First.Value, keys.Last.Value = traffic.None, traffic.None
	}
	return keys
}

// narrowCutOff limits each row's allowance for cut-off ports to its count with the port none, which includes
// those packets at their true weights and lengths. reply is that to e.Request in scope.
func (e MergedEpoch) narrowCutOff(reply *ShardReply, scope aggregate.Scope) error {
	request := *e.Request
	// The view of running sums has only the requested keys.
	viewKeys := func(dimension traffic.Dimension, keys ...traffic.KeyRange) (*aggregate.View, error) {
		slices.SortFunc(keys, func(a, b traffic.KeyRange) int { return a.First.Compare(b.First) })
		e.Request = &ShardRequest{Scope: request.Scope, SplitByRegion: request.SplitByRegion, Selection: request.Selection, Dimension: dimension, Keys: slices.Compact(keys)}
		return e.ViewDirection(request.Direction, scope, dimension)
	}
	totalDimension, totalKeys := traffic.DstPort, traffic.KeyRange{}
	if request.Dimension == traffic.CustomerDstPort && request.Selection.HasGroup {
		totalDimension, totalKeys.First.Group, totalKeys.Last.Group = request.Dimension, request.Selection.Group, request.Selection.Group
	}
	if e.Schema().IsCounted(totalDimension) {
		view, err := viewKeys(totalDimension, totalKeys)
		if err != nil {
			return err
		}
		reply.CutOff = min(reply.CutOff, max(view.Lookup(totalKeys, request.Measure).Estimate.Value, 0))
	}
	if request.Derivation.isSet() || len(reply.Ranking.Rows) == 0 {
		return nil
	}
	holderKeys := make([]traffic.KeyRange, len(reply.Ranking.Rows))
	for index, row := range reply.Ranking.Rows {
		holderKeys[index] = replacePortByNone(request.Dimension, row.Keys)
	}
	view, err := viewKeys(request.Dimension, slices.Clone(holderKeys)...)
	if err != nil || view.Revision != reply.Revision {
		return err
	}
	reply.Ranking.Rows = slices.Clone(reply.Ranking.Rows) // A table caches its ranking.
	for index, keys := range holderKeys {
		if row := &reply.Ranking.Rows[index]; row.Keys.First.Group == row.Keys.Last.Group {
			var holder aggregate.Row // A row that includes none has counted those packets already.
			if row.Keys.First != keys.First {
				holder = view.Lookup(keys, request.Measure)
			}
			row.Scope = row.Scope.LimitCutOff(holder.Estimate, holder.Scope)
		}
	}
	return nil
}
