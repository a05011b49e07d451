package catalog

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// A label applies by its current value to all epochs, so no change of labels is dated. An interface inherits the
// labels of its edge, and an edge those of its region. Labels need feature version 4. See journal/labels.md.

// LabelTarget names a region, an edge, or one interface of an edge. Exactly one of Region and Edge is set.
type LabelTarget struct {
	Region    string `json:"region,omitempty"`
	Edge      string `json:"edge,omitempty"`
	Interface string `json:"interface,omitempty"`
	// IsDeclared selects the labels of Edge's own configuration. Those that an operator sets override them.
	IsDeclared bool `json:"declared,omitempty"`
	// IsJoinBase selects the labels of the token with which Edge last joined. They apply to no traffic, and only applyTokenLabels reads them.
	IsJoinBase bool `json:"join_base,omitempty"`
}

func (t LabelTarget) String() string {
	switch {
	case t.Edge == "":
		return fmt.Sprintf("region %q", t.Region)
	case t.Interface == "":
		return fmt.Sprintf("edge %q", t.Edge)
	default:
		return fmt.Sprintf("interface %q of edge %q", t.Interface, t.Edge)
	}
}

// encodeKey orders the regions first, and keeps the targets of one edge together. No name has a zero byte.
func (t LabelTarget) encodeKey() string {
	switch {
	case t.Edge == "":
		return "\x00" + t.Region
	case t.IsDeclared:
		return t.Edge
	case t.IsJoinBase:
		return t.Edge + "\x00\x00"
	default:
		return t.Edge + "\x00" + t.Interface
	}
}

// LabelSet is labels of one target. In a Change they replace all that the target has.
type LabelSet struct {
	LabelTarget
	Labels traffic.Labels `json:"labels"`
}

// labelRecord outlives the target's last label until Prune, so that CheckOverwrite finds its Version.
type labelRecord struct {
	LabelSet
	Version uint64 `json:"version"`
}

// LabelVersion returns the version of the last change of any label, or 0.
func (c *Catalog) LabelVersion() uint64 { return c.labelVersion }

// FindLabels returns the labels of target itself, without inherited ones.
func (c *Catalog) FindLabels(target LabelTarget) traffic.Labels {
	record, _ := c.labels.Get(target.encodeKey())
	return record.Labels
}

// RegionLabels returns the labels of region.
func (c *Catalog) RegionLabels(region string) traffic.Labels {
	return c.FindLabels(LabelTarget{Region: region})
}

// ScanLabels yields each target that has a label: the regions by name, and then each edge with its interfaces.
func (c *Catalog) ScanLabels() iter.Seq[LabelSet] {
	return func(yield func(LabelSet) bool) {
		c.labels.Scan(func(_ string, record labelRecord) bool {
			return len(record.Labels) == 0 || record.IsJoinBase || yield(record.LabelSet)
		})
	}
}

// ListRelabeledTargets returns the targets whose labels were set or removed after the catalog had version.
func (c *Catalog) ListRelabeledTargets(version uint64) (targets []LabelTarget) {
	for _, record := range c.labels.Scan {
		if record.Version > version {
			targets = append(targets, record.LabelTarget)
		}
	}
	return targets
}

// listSnapshotLabels returns the results of ScanLabels, and the sets with IsJoinBase.
func (c *Catalog) listSnapshotLabels() (sets []LabelSet) {
	for _, record := range c.labels.Scan {
		if len(record.Labels) > 0 {
			sets = append(sets, record.LabelSet)
		}
	}
	return sets
}

// VisitLabels calls visit for each result of ScanLabels. The declared labels of an edge precede those that override them.
func (c *Catalog) VisitLabels(visit func(region, edge, interfaceName string, labels traffic.Labels)) {
	for set := range c.ScanLabels() {
		visit(set.Region, set.Edge, set.Interface, set.Labels)
	}
}

// FindLabelEpoch returns the first epoch after the last change of the label name on any target, or 0. A join is no change.
func (c *Catalog) FindLabelEpoch(name string) traffic.Epoch { return c.labelEpochs[name] }

// PrepareLabels returns the Labels of the change that merges requested, in its order, into the labels of its targets.
// Declared labels replace the earlier ones instead.
func (c *Catalog) PrepareLabels(requested []LabelSet) ([]LabelSet, error) {
	merged := map[LabelTarget]traffic.Labels{}
	for _, set := range requested {
		if _, exists := c.regionShards[set.Region]; set.Edge == "" && !exists {
			return nil, fmt.Errorf("label region %q: %w", set.Region, ErrUnknownRegion)
		}
		if set.Edge != "" && c.FindEdge(set.Edge) == nil {
			return nil, fmt.Errorf("label %q: %w", set.Edge, ErrUnknownEdge)
		}
		previous, isRepeated := merged[set.LabelTarget]
		if !isRepeated && !set.IsDeclared {
			previous = c.FindLabels(set.LabelTarget)
		}
		merged[set.LabelTarget] = previous.Merge(set.Labels)
		// A join under an earlier release can have left too many labels, which must stay removable.
		isRemoval := !slices.ContainsFunc(slices.Collect(maps.Values(set.Labels)), func(value string) bool { return value != "" })
		if err := merged[set.LabelTarget].Validate(); err != nil && !isRemoval {
			return nil, fmt.Errorf("%w: %s: %w", ErrConflict, set.LabelTarget, err)
		}
	}
	var changed []LabelSet
	for _, set := range requested {
		if labels, isPending := merged[set.LabelTarget]; isPending && !maps.Equal(labels, c.FindLabels(set.LabelTarget)) {
			changed = append(changed, LabelSet{set.LabelTarget, labels})
		}
		delete(merged, set.LabelTarget)
	}
	if len(changed) > 0 {
		return changed, c.checkHoldsLabels()
	}
	return nil, nil
}

func (c *Catalog) checkHoldsLabels() error {
	if c.FeatureVersion() < FourthFeatureVersion {
		return fmt.Errorf("%w: labels need feature version %d, and the cluster has %d; upgrade every coordinator", ErrConflict, FourthFeatureVersion, c.FeatureVersion())
	}
	return nil
}

// applyTokenLabels gives the edge with edgeName the labels in which token differs from that of the name's previous join.
// For example, after role=cache,tier=x and an operator's rack=7, a token with role=origin leaves rack=7,role=origin.
func (c *Catalog) applyTokenLabels(edgeName string, token JoinToken) {
	if labels, isChanged := c.mergeTokenLabels(edgeName, token); isChanged {
		c.setLabels(LabelSet{LabelTarget{Edge: edgeName}, labels})
		c.setLabels(LabelSet{LabelTarget{Edge: edgeName, IsJoinBase: true}, token.Labels})
	}
}

// mergeTokenLabels returns the labels that applyTokenLabels would set, and whether token differs from that of the previous join.
func (c *Catalog) mergeTokenLabels(edgeName string, token JoinToken) (_ traffic.Labels, isChanged bool) {
	base, differences := c.FindLabels(LabelTarget{Edge: edgeName, IsJoinBase: true}), traffic.Labels{}
	for name := range base.Merge(token.Labels) {
		if base[name] != token.Labels[name] {
			differences[name] = token.Labels[name]
		}
	}
	return c.FindLabels(LabelTarget{Edge: edgeName}).Merge(differences), len(differences) > 0
}

// listEnrolledLabels returns the nonempty sets of the names that change enrolls, including those of their interfaces.
func (c *Catalog) listEnrolledLabels(change Change) (sets []LabelSet) {
	for _, edge := range change.AddedEdges {
		c.labels.Ascend(edge.Name, func(_ string, record labelRecord) bool {
			if record.Edge == edge.Name && len(record.Labels) > 0 {
				sets = append(sets, record.LabelSet)
			}
			return record.Edge == edge.Name
		})
	}
	return sets
}

// AddInheritedLabels returns change with the labels that c has for the names that it enrolls. Shards call Prune
// independently, so only some of them may still have the labels of a name's earlier edge. The change decides for all.
func (c *Catalog) AddInheritedLabels(change Change) Change {
	if len(change.AddedEdges) > 0 && c.FeatureVersion() >= FourthFeatureVersion {
		change.HasInheritedLabels, change.InheritedLabels = true, c.listEnrolledLabels(change)
	}
	return change
}

// applyInheritedLabels modifies no record in the catalog that has prepared change.
func (c *Catalog) applyInheritedLabels(change Change) {
	isInherited := map[LabelTarget]bool{}
	for _, set := range change.InheritedLabels {
		if isInherited[set.LabelTarget] = true; !maps.Equal(set.Labels, c.FindLabels(set.LabelTarget)) {
			c.setLabels(set)
		}
	}
	for _, set := range c.listEnrolledLabels(change) {
		if !isInherited[set.LabelTarget] {
			c.setLabels(LabelSet{LabelTarget: set.LabelTarget})
		}
	}
}

// applyLabels must follow applyJoinTokens.
func (c *Catalog) applyLabels(change Change) {
	if change.HasInheritedLabels {
		c.applyInheritedLabels(change)
	}
	for _, edge := range change.AddedEdges {
		if change.UsedJoinToken != "" {
			c.applyTokenLabels(edge.Name, c.joinTokens[change.UsedJoinToken])
		}
		// A refused host is missing from the scopes that it would have joined.
		if edge.Refusal != nil && !change.IsSnapshot {
			c.applyTokenLabels(edge.Name, c.joinTokens[edge.Refusal.JoinToken])
		}
	}
	if len(change.Labels) > 0 {
		c.labelEpochs = maps.Collect(maps.All(c.labelEpochs))
	}
	for _, set := range change.Labels {
		previous := c.FindLabels(set.LabelTarget)
		for name := range previous.Merge(set.Labels) {
			if previous[name] != set.Labels[name] {
				c.labelEpochs[name] = change.FirstEpoch
			}
		}
		c.setLabels(set)
	}
}

func (c *Catalog) setLabels(set LabelSet) {
	c.labels.Set(set.encodeKey(), labelRecord{set, c.version})
	c.labelVersion = c.version
}

// findLabelOverwrite returns a target of change whose labels have changed after baseVersion.
func (c *Catalog) findLabelOverwrite(change Change, baseVersion uint64) (target LabelTarget, exists bool) {
	for _, set := range change.Labels {
		if record, _ := c.labels.Get(set.encodeKey()); record.Version > baseVersion {
			return set.LabelTarget, true
		}
	}
	return LabelTarget{}, false
}

// IsLabelOrphan reports whether set is of an edge that has no record.
func (c *Catalog) IsLabelOrphan(set LabelSet) bool {
	return set.Edge != "" && c.FindEdge(set.Edge) == nil
}

// pruneLabels deletes the records without a label, and those of edges without a record.
func (c *Catalog) pruneLabels() {
	for key, record := range c.labels.Copy().Scan {
		if len(record.Labels) == 0 || c.IsLabelOrphan(record.LabelSet) {
			c.labels.Delete(key)
			// A cached selector would otherwise apply the deleted labels to the name's next edge.
			if len(record.Labels) > 0 {
				c.labelVersion = c.version
			}
		}
	}
}
