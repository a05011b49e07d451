package alert

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A rule whose scope is labels, several regions or an interface is evaluated from the answers to whole epochs.
// Edges do not know their labels, so it has no standing query and no window.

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

// catalogVersions has the version of the catalog at the first Step in each of the last epochs.
type catalogVersions map[traffic.Epoch]uint64

func (v catalogVersions) recordVersion(version uint64, now time.Time) {
	if epoch := traffic.EpochAt(now); v[epoch] == 0 {
		v[epoch] = version
		maps.DeleteFunc(v, func(other traffic.Epoch, _ uint64) bool { return other < epoch-2*lateEpochCount })
	}
}

// findVersionBefore returns a version that precedes every change since the start of epoch, or 0.
func (v catalogVersions) findVersionBefore(epoch traffic.Epoch) (version uint64) {
	for other, otherVersion := range v {
		if other < epoch {
			version = max(version, otherVersion)
		}
	}
	return version
}

func (q ruleQuerier) hasRelabeledEdges(group string, epoch traffic.Epoch) bool {
	current, version := q.manager.Cluster.ReadCatalog(), q.manager.catalogVersions.findVersionBefore(epoch)
	isRelabeled := map[catalog.LabelTarget]bool{}
	for _, target := range current.ListRelabeledTargets(version) {
		if target.Edge != "" {
			target = catalog.LabelTarget{Edge: target.Edge}
		}
		isRelabeled[target] = true
	}
	for _, edge := range q.rule.selectGroup(group).scanEdges(current, epoch) {
		if isRelabeled[catalog.LabelTarget{Edge: edge.Name}] || isRelabeled[catalog.LabelTarget{Region: edge.Region}] {
			return true
		}
	}
	return version == 0
}

func (q ruleQuerier) hasEdgesOnlyOutside(shards ShardRevisions, epoch traffic.Epoch) (hasEdges bool) {
	for shard := range q.rule.scanEdges(q.manager.Cluster.ReadCatalog(), epoch) {
		if _, isListed := shards[shard]; isListed {
			return false
		}
		hasEdges = true
	}
	return hasEdges
}

// scanEdges yields the shard and the record of each edge that the scope had in epoch, under the present labels.
func (r Rule) scanEdges(current *catalog.Catalog, epoch traffic.Epoch) iter.Seq2[int, traffic.Edge] {
	return func(yield func(int, traffic.Edge) bool) {
		selector := aggregate.NewSelector(new(r.newRequest(nil)).Subset())
		current.VisitLabels(selector.SetLabels)
		for _, shard := range current.ShardNumbers() {
			if current.Shard(shard).Layer.Name != r.Layer {
				continue
			}
			for _, edge := range current.ListEdges(shard, epoch) {
				if r.containsEdge(edge) && selector.SelectsEdge(&edge) && !yield(shard, edge) {
					return
				}
			}
		}
	}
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
