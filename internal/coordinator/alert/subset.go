package alert

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A rule whose scope is labels, several regions or an interface is evaluated from the answers to whole epochs.
// Edges do not know their labels, so it has no standing query, no window and no evidence.

// HasSubset reports whether the scope of r is one of those.
func (r Rule) HasSubset() bool { return new(r.newRequest(nil)).HasSubset() }

// SoleRegion returns Region, or "" if that lists several.
func (r Rule) SoleRegion() string { return r.newRequest(nil).Region }

// FormatLabelFilter returns MatchLabels as text such as "provider=lumen+role=transit".
func (r Rule) FormatLabelFilter() string {
	return strings.Join(r.MatchLabels.ListConditions(), traffic.FieldSeparator)
}

func (r Rule) validateSubset() error {
	switch {
	case traffic.Filter{}.ListFields(r.Dimension).Contains(traffic.Interface):
		return errors.New("the dimension of a rule cannot have interface; name one in filters, or its labels in match_labels")
	case len(r.FormatLabelFilter()) > maxLabelFilterBytes:
		return fmt.Errorf("match_labels has %d bytes, over the limit of %d; give the edges one label in common", len(r.FormatLabelFilter()), maxLabelFilterBytes)
	case r.HasSubset() && r.Window > 0:
		return errors.New("a rule with match_labels, several regions or a filter on interface has no window")
	}
	_, err := r.newRequest(nil).ResolveSubset(sketch.Schema{})
	return cmp.Or(r.MatchLabels.Validate(), err)
}

// selectSource returns the source of request under the labels of current.
func selectSource(current *catalog.Catalog, request query.Request, schema sketch.Schema) query.SourceKind {
	if len(request.Labels) > 0 {
		request.Selector = aggregate.NewSelector(request.Subset())
		current.VisitLabels(request.Selector.SetLabels)
	}
	return request.SelectSource(schema)
}

func (q ruleQuerier) findLabelEpoch() (epoch traffic.Epoch) {
	for name := range q.rule.selectGroup(wildcard).MatchLabels {
		epoch = max(epoch, q.manager.Cluster.ReadCatalog().FindLabelEpoch(name))
	}
	return epoch
}

func (q ruleQuerier) hasEdgesOnlyOutside(shards ShardRevisions, epoch traffic.Epoch) (hasEdges bool) {
	current, request := q.manager.Cluster.ReadCatalog(), q.rule.newRequest(nil)
	selector := aggregate.NewSelector(request.Subset())
	current.VisitLabels(selector.SetLabels)
	isInScope := func(edge traffic.Edge) bool { return q.rule.containsEdge(edge) && selector.SelectsEdge(&edge) }
	for _, shard := range current.ShardNumbers() {
		if current.Shard(shard).Layer.Name == q.rule.Layer && slices.ContainsFunc(current.ListEdges(shard, epoch), isInScope) {
			if _, isListed := shards[shard]; isListed {
				return false
			}
			hasEdges = true
		}
	}
	return hasEdges
}

// copySubset gives pushed, which counts only for its coverage or its total, the subset of request.
func copySubset(pushed, request query.Request) query.Request {
	if request.HasSubset() {
		pushed.Regions, pushed.Labels, pushed.IsTotalOnly = request.Regions, request.Labels, true
	}
	if names, exists := request.Filters[traffic.Interface]; exists {
		pushed.Filters = map[traffic.Dimension]string{traffic.Interface: names}
	}
	return pushed
}
