package aggregate

import (
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// listGroup holds the extra weights of the edges that rounded with the same key lists, or with none.
type listGroup struct {
	// listedValues lacks a list that no summary of the epoch includes. Its keys then get the wider, unlisted weight.
	listedValues     keylist.Selection
	listed, unlisted Scopes
}

// listWeights holds the weights of the covered edges by the digests of their key lists, which are 0 if they rounded all keys alike.
type listWeights map[listDigests]*listGroup

type listDigests = [keylist.ListCount]keylist.Digest

func (w listWeights) addTable(table *summary.Table) {
	weight, listedWeight := table.Weight(), table.ListedWeight()
	unlisted := computeScopes(table, weight)
	listed := unlisted
	if listedWeight != weight {
		listed = computeScopes(table, listedWeight)
	}
	var digests listDigests
	if weight > listedWeight {
		digests = table.Header.KeyList.Digests
		unlisted.Packets.UnlistedWeight, unlisted.Bytes.UnlistedWeight = unlisted.Packets.Weight, unlisted.Bytes.Weight
		// Such a table rounds every mean length, also that of a listed key whose packets are exact.
		listed.Bytes.Weight = max(listed.Bytes.Weight, float64(table.Header.MaxSampledBytes-table.Header.MinSampledBytes))
	}
	group := w[digests]
	if group == nil {
		group = new(listGroup)
		w[digests] = group
	}
	group.listed = group.listed.Add(listed)
	group.unlisted = group.unlisted.Add(unlisted)
}

// listGroups returns weights with the values of their lists, or nil if no edge used a list.
func (a *Aggregate) listGroups(weights listWeights, dimension traffic.Dimension) (groups []listGroup) {
	if _, hasPlainEdge := weights[listDigests{}]; hasPlainEdge && len(weights) == 1 {
		return nil
	}
	for digests, summed := range weights {
		group := *summed
		for index, digest := range digests {
			if list, isIncluded := a.keyLists.Load(digest); isIncluded {
				group.listedValues[index] = list.(*keylist.List).SelectValues(dimension)
			}
		}
		groups = append(groups, group)
	}
	return groups
}

func computeScopes(table *summary.Table, weight float64) Scopes {
	reassigned, isReassigned := table.EstimateReassigned()
	if isReassigned {
		weight = table.Weight() // Even a watched or listed key may own packets that were rounded as another's.
	}
	scopes := Scopes{table.Header.ComputeScope(traffic.Packets, table.Dimension, weight), table.Header.ComputeScope(traffic.Bytes, table.Dimension, table.LimitByteWeight(weight))}
	if isReassigned {
		return scopes.AddReassigned(reassigned)
	}
	return scopes
}

// AddReassigned returns s with counts, which were made under an earlier customer map, as loss.
func (s Scopes) AddReassigned(counts summary.Counts) Scopes {
	return s.Add(Scopes{
		interval.Scope{Loss: counts.Packets, Reassigned: counts.Packets}, interval.Scope{Loss: counts.Bytes, Reassigned: counts.Bytes},
	})
}

// applyLists returns scope with the weights of keys. Only a single key can be listed.
func (t *Table) applyLists(scope interval.Scope, keys traffic.KeyRange, measure traffic.Measure) interval.Scope {
	if t.listGroups == nil {
		return scope
	}
	scope.Weight = 0
	for i := range t.listGroups {
		group := &t.listGroups[i]
		weights := &group.unlisted
		if keys.First == keys.Last && group.listedValues.Contains(keys.First.Value) {
			weights = &group.listed
		}
		scope.Weight = max(scope.Weight, weights.Select(measure).Weight)
		scope.UnlistedWeight = max(scope.UnlistedWeight, weights.Select(measure).UnlistedWeight)
	}
	return scope
}

// recordKeyLists retains the lists that any direction of sealed includes.
func (a *Aggregate) recordKeyLists(sealed *summary.Summary) {
	for direction := range traffic.Direction(traffic.DirectionCount) {
		if part := sealed.SelectDirection(direction); part != nil {
			for _, list := range part.KeyList.Contents {
				if list != nil {
					a.keyLists.Store(list.Digest(), list)
				}
			}
		}
	}
}

// Direction returns the direction of the aggregate's views.
func (a *Aggregate) Direction() traffic.Direction { return a.direction }

// CollectSummaries returns the aggregate's direction of the summaries of scope that are not in conflict.
func (a *Aggregate) CollectSummaries(scope Scope) map[traffic.EdgeID]*summary.Summary {
	reports := a.listReports(scope)
	summaries := make(map[traffic.EdgeID]*summary.Summary, len(reports))
	for _, report := range reports {
		if sealed := report.Summary.SelectDirection(a.direction); sealed != nil && !report.IsConflicted {
			summaries[report.edge.ID] = sealed
		}
	}
	return summaries
}
