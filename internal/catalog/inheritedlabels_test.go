package catalog

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestEnrollmentDecidesLabelsOnEveryShard(t *testing.T) {
	labels := traffic.Labels{"role": "cache"}
	for isFirstPruned, expectedSetCount := range map[bool]int{false: 5, true: 1} {
		first := newLabeledCatalog(t, LabelSet{LabelTarget{Edge: "fra-2"}, labels}, LabelSet{LabelTarget{Edge: "fra-1"}, labels},
			LabelSet{LabelTarget{Edge: "fra-1", Interface: "eth0"}, labels}, LabelSet{LabelTarget{Edge: "fra-1", IsDeclared: true}, labels},
			LabelSet{LabelTarget{Edge: "fra-1", IsJoinBase: true}, labels})
		applyChange(t, first, Change{FirstEpoch: 5, RemovedEdges: []traffic.EdgeID{1}})
		second, labelVersion := first.Clone(), first.LabelVersion()
		pruned := map[bool]*Catalog{true: first, false: second}[isFirstPruned]
		if pruned.Prune(5); pruned.LabelVersion() == labelVersion {
			t.Errorf("Prune has deleted labels, and LabelVersion is still %d", labelVersion)
		}

		added, err := first.PrepareEnrollment([]Edge{newEdge("fra-1", "fra", 0)}, 1000)
		testkit.RequireNoError(t, err)
		encoded, err := json.Marshal(first.AddInheritedLabels(Change{FirstEpoch: 1001, AddedEdges: added}))
		testkit.RequireNoError(t, err)
		var change Change
		testkit.RequireNoError(t, json.Unmarshal(encoded, &change))
		applyChange(t, first, change)
		applyChange(t, second, change)
		actual, expected := second.listSnapshotLabels(), first.listSnapshotLabels()
		if fmt.Sprintf("%#v", actual) != fmt.Sprintf("%#v", expected) || len(expected) != expectedSetCount {
			t.Errorf("isFirstPruned=%t: the shards have the labels %v and %v, expected %d equal sets", isFirstPruned, expected, actual, expectedSetCount)
		}
	}
}

func TestInheritedLabelsNeedFourthFeatureVersion(t *testing.T) {
	if change := newShardedCatalog(t).AddInheritedLabels(Change{AddedEdges: []Edge{newEdge("fra-1", "fra", 0)}}); change.HasInheritedLabels {
		t.Errorf("the change is %+v, expected one without HasInheritedLabels", change)
	}
}
