package catalog

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newLabeledCatalog(t *testing.T, requested ...LabelSet) *Catalog {
	t.Helper()
	c := newShardedCatalog(t)
	applyChange(t, c, Change{FeatureVersion: FourthFeatureVersion})
	enroll(t, c, 1, newEdge("fra-1", "fra", 0), newEdge("fra-2", "fra", 0))
	setLabels(t, c, requested...)
	return c
}

func setLabels(t *testing.T, c *Catalog, requested ...LabelSet) {
	t.Helper()
	sets, err := c.PrepareLabels(requested)
	if err != nil {
		t.Fatal(err)
	}
	applyChange(t, c, Change{Labels: sets})
}

// findEdgeLabel returns the value of the label name that a query sees for edge, or "".
func findEdgeLabel(c *Catalog, edge *traffic.Edge, name string) string {
	selector := aggregate.NewSelector(aggregate.Subset{Grouping: traffic.Grouping(traffic.LabelAttributePrefix + name)})
	c.VisitLabels(selector.SetLabels)
	group, _ := selector.FindGroup(edge, traffic.None)
	return strings.TrimSuffix(group, traffic.NoneName)
}

func TestEdgeInheritsLabels(t *testing.T) {
	c := newLabeledCatalog(t,
		LabelSet{LabelTarget{Region: "fra"}, traffic.Labels{"role": "region"}},
		LabelSet{LabelTarget{Edge: "fra-1", IsDeclared: true}, traffic.Labels{"role": "declared"}},
		LabelSet{LabelTarget{Edge: "fra-1"}, traffic.Labels{"role": "own"}})
	original := c.Clone()
	edge := &c.FindEdge("fra-1").Edge
	for _, step := range []struct {
		expected string
		removal  LabelSet
	}{
		{"own", LabelSet{LabelTarget{Edge: "fra-1"}, traffic.Labels{"role": ""}}},
		{"declared", LabelSet{LabelTarget{Edge: "fra-1", IsDeclared: true}, nil}},
		{"region", LabelSet{LabelTarget{Region: "fra"}, traffic.Labels{"role": ""}}},
		{"", LabelSet{LabelTarget{Region: "fra"}, nil}},
	} {
		if actual := findEdgeLabel(c, edge, "role"); actual != step.expected {
			t.Errorf("the role is %q, expected %q", actual, step.expected)
		}
		setLabels(t, c, step.removal)
	}
	if actual := findEdgeLabel(original, edge, "role"); actual != "own" {
		t.Errorf("the clone has the role %q, expected own", actual)
	}
}

func TestLabelsSurviveRemovalAndSnapshot(t *testing.T) {
	target := LabelTarget{Edge: "fra-1", Interface: "eth0"}
	c := newLabeledCatalog(t, LabelSet{target, traffic.Labels{"provider": "lumen"}})
	applyChange(t, c, Change{FirstEpoch: 5, RemovedEdges: []traffic.EdgeID{1}})
	c.Prune(4)
	copied := New()
	if err := copied.Apply(c.Snapshot(4)); err != nil {
		t.Fatal(err)
	}
	if actual := copied.FindLabels(target).String(); actual != "provider=lumen" {
		t.Errorf("the copy has the labels %q, expected provider=lumen", actual)
	}
	if c.Prune(5); c.labels.Len() != 0 {
		t.Errorf("%d label records outlive their edge's record", c.labels.Len())
	}
}

func TestJoinTakesLabelsOfToken(t *testing.T) {
	c := newLabeledCatalog(t)
	now := traffic.Epoch(1000).Start()
	token := JoinToken{Name: "auto", Region: "fra", TokenHash: []byte("t"), MaxJoinCount: 1, ExpiresAt: now.AddDate(0, 0, 1), Labels: traffic.Labels{"role": "cache"}}
	applyChange(t, c, Change{JoinTokens: []JoinToken{token}})
	change, err := c.PrepareJoin(Join{JoinTokenHash: token.TokenHash, Name: "fra-3", TokenHash: []byte("3"), FirstEpoch: 1000}, now)
	if err != nil {
		t.Fatal(err)
	}
	applyChange(t, c, change)
	applyChange(t, c, c.PrepareRefusal(Join{Name: "fra-4", TokenHash: []byte("4"), FirstEpoch: 1000}, token, "exhausted"))
	for _, edge := range []*Edge{c.FindEdge("fra-3"), c.ListRefusedHosts()[0]} {
		if actual := findEdgeLabel(c, &edge.Edge, "role"); actual != "cache" {
			t.Errorf("%s has the role %q, expected cache", edge.Name, actual)
		}
	}
}

func TestRepeatedJoinChangesOnlyLabelsOfTokens(t *testing.T) {
	c := newLabeledCatalog(t)
	target := LabelTarget{Edge: "fra-3"}
	for index, step := range []struct {
		tokenLabels, operatorLabels traffic.Labels
		expected                    string
	}{
		{traffic.Labels{"role": "cache", "tier": "x"}, traffic.Labels{"rack": "7", "tier": "y"}, "role=cache,tier=x"},
		{traffic.Labels{"role": "cache", "tier": "x"}, nil, "rack=7,role=cache,tier=y"},
		{traffic.Labels{"role": "origin"}, nil, "rack=7,role=origin"},
		{nil, nil, "rack=7"},
	} {
		epoch, name := traffic.Epoch(1000*(index+1)), strconv.Itoa(index)
		token := JoinToken{Name: name, Region: "fra", TokenHash: []byte(name), MaxJoinCount: 1, ExpiresAt: (epoch + 1).Start(), Labels: step.tokenLabels}
		applyChange(t, c, Change{JoinTokens: []JoinToken{token}})
		change, err := c.PrepareJoin(Join{JoinTokenHash: token.TokenHash, Name: target.Edge, TokenHash: []byte("edge" + name), FirstEpoch: epoch}, epoch.Start())
		if err != nil {
			t.Fatal(err)
		}
		applyChange(t, c, change)
		if actual := c.FindLabels(target).String(); actual != step.expected || len(slices.Collect(c.ScanLabels())) != 1 {
			t.Errorf("after join %d the labels are %v, expected only %s", index, slices.Collect(c.ScanLabels()), step.expected)
		}
		setLabels(t, c, LabelSet{target, step.operatorLabels})
		applyChange(t, c, Change{FirstEpoch: epoch + 1, RemovedEdges: []traffic.EdgeID{c.FindEdge(target.Edge).ID}})
		snapshot := c.Snapshot(epoch + 1)
		if c = New(); c.Apply(snapshot) != nil {
			t.Fatal("the snapshot is refused")
		}
	}
}

func TestPrepareLabelsRefusals(t *testing.T) {
	c, previousRelease := newLabeledCatalog(t), newShardedCatalog(t)
	enroll(t, previousRelease, 1, newEdge("fra-1", "fra", 0))
	valid := traffic.Labels{"tier": "core"}
	for _, test := range []struct {
		catalog  *Catalog
		set      LabelSet
		expected error
	}{
		{c, LabelSet{LabelTarget{Region: "ams"}, valid}, ErrUnknownRegion},
		{c, LabelSet{LabelTarget{Edge: "ams-1"}, valid}, ErrUnknownEdge},
		{c, LabelSet{LabelTarget{Edge: "fra-1"}, traffic.Labels{"tier": "none"}}, ErrConflict},
		{previousRelease, LabelSet{LabelTarget{Region: "fra"}, valid}, ErrConflict},
	} {
		if _, err := test.catalog.PrepareLabels([]LabelSet{test.set}); !errors.Is(err, test.expected) {
			t.Errorf("PrepareLabels(%v) returned %v, expected %v", test.set, err, test.expected)
		}
	}
}

func TestLateLabelChangeIsRefused(t *testing.T) {
	set := LabelSet{LabelTarget{Region: "fra"}, traffic.Labels{"tier": "core"}}
	c := newLabeledCatalog(t, set)
	baseVersion := c.Version()
	setLabels(t, c, LabelSet{set.LabelTarget, traffic.Labels{"tier": ""}})
	if err := c.CheckOverwrite(Change{Labels: []LabelSet{set}}, baseVersion); !errors.Is(err, ErrConflict) {
		t.Errorf("CheckOverwrite returned %v, expected ErrConflict", err)
	}
}

func TestJoinKeepsTheLimitOfLabels(t *testing.T) {
	newLabels := func(prefix string, count int) traffic.Labels {
		labels := traffic.Labels{}
		for index := range count {
			labels[prefix+strconv.Itoa(index)] = "x"
		}
		return labels
	}
	target := LabelTarget{Edge: "fra-1"}
	c := newLabeledCatalog(t, LabelSet{target, newLabels("own", 13)})
	token := JoinToken{Name: "hosts", Region: "fra", TokenHash: []byte("token"), MaxJoinCount: 1, ExpiresAt: traffic.Epoch(2000).Start(), Labels: newLabels("token", 20)}
	applyChange(t, c, Change{FirstEpoch: 500, RemovedEdges: []traffic.EdgeID{c.FindEdge(target.Edge).ID}, JoinTokens: []JoinToken{token}})
	request := Join{JoinTokenHash: token.TokenHash, Name: target.Edge, TokenHash: []byte("edge"), FirstEpoch: 1000}
	if _, err := c.PrepareJoin(request, request.FirstEpoch.Start()); !errors.Is(err, ErrJoinRefused) {
		t.Errorf("a join with 33 labels returns %v, expected a refusal", err)
	}
	setLabels(t, c, LabelSet{target, traffic.Labels{"own0": ""}})
	if _, err := c.PrepareJoin(request, request.FirstEpoch.Start()); err != nil {
		t.Errorf("a join with 32 labels returns %v", err)
	}
	applyChange(t, c, Change{Labels: []LabelSet{{target, newLabels("own", 40)}}})
	if setLabels(t, c, LabelSet{target, traffic.Labels{"own0": ""}}); len(c.FindLabels(target)) != 39 {
		t.Errorf("the edge has %d labels, expected that one of 40 is removed", len(c.FindLabels(target)))
	}
}
