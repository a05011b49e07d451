package catalog

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func applyChange(t *testing.T, c *Catalog, change Change) {
	t.Helper()
	change.Version = c.Version() + 1
	if err := c.Apply(change); err != nil {
		t.Fatal(err)
	}
}

func newEdge(name, region string, shard int) Edge {
	return Edge{Edge: traffic.Edge{Name: name, Region: region}, Shard: shard, TokenHash: []byte(name)}
}

func enroll(t *testing.T, c *Catalog, firstEpoch traffic.Epoch, requested ...Edge) {
	t.Helper()
	added, err := c.PrepareEnrollment(requested, firstEpoch-1)
	if err != nil {
		t.Fatal(err)
	}
	applyChange(t, c, Change{FirstEpoch: firstEpoch, AddedEdges: added})
}

func newShardedCatalog(t *testing.T) *Catalog {
	c := New()
	applyChange(t, c, Change{Shards: []Shard{{Members: []Member{{Name: "a"}}}, {Number: 1, Members: []Member{{Name: "b"}}}}})
	return c
}

func TestEnrollmentBalancesWholeRegions(t *testing.T) {
	c := newShardedCatalog(t)
	var requested []Edge
	for index, region := range []string{"large", "small", "other", "large", "large", "pinned"} {
		requested = append(requested, newEdge(fmt.Sprint(index), region, AnyShard))
	}
	requested[5].Shard = 1
	enroll(t, c, 1, requested...)
	enroll(t, c, 2, requested...) // a repeated call adds nothing
	var actual []int
	for _, edge := range c.Edges() {
		actual = append(actual, edge.Shard)
	}
	if expected := []int{0, 1, 1, 0, 0, 1}; !slices.Equal(actual, expected) {
		t.Errorf("the edges are on shards %v, expected %v", actual, expected)
	}

	otherToken := newEdge("0", "large", AnyShard)
	otherToken.TokenHash = nil
	for _, edge := range []Edge{otherToken, newEdge("0", "small", AnyShard), newEdge("new", "large", 1), newEdge("new", "new", 2)} {
		if _, err := c.PrepareEnrollment([]Edge{edge}, 2); !errors.Is(err, ErrConflict) {
			t.Errorf("enrolling %+v returned %v, expected ErrConflict", edge, err)
		}
	}
}

func TestRemovalsLowerTheCounts(t *testing.T) {
	c := newShardedCatalog(t)
	enroll(t, c, 1, newEdge("fra-1", "fra", 0), newEdge("ams-1", "ams", 0), newEdge("ams-2", "ams", 0), newEdge("sin-1", "sin", 1))
	before := c.Clone()
	applyChange(t, c, Change{FirstEpoch: 2, RemovedEdges: []traffic.EdgeID{1, 2, 2}})
	for catalog, expected := range map[*Catalog]string{before: "map[0:3 1:1] [ams fra]", c: "map[0:1 1:1] [ams]"} {
		if actual := fmt.Sprint(catalog.CountEdges(), catalog.ListRegions(0)); actual != expected {
			t.Errorf("version %d has the edge counts and regions %s, expected %s", catalog.Version(), actual, expected)
		}
	}
}

func TestReusedNameGetsNewIDAndLaterEpochs(t *testing.T) {
	c := newShardedCatalog(t)
	enroll(t, c, 10, newEdge("fra-1", "fra", AnyShard))
	before := c.Clone()
	applyChange(t, c, Change{FirstEpoch: 20, RemovedEdges: []traffic.EdgeID{1}})
	enroll(t, c, 19, newEdge("fra-1", "fra", AnyShard))
	for epoch, expected := range map[traffic.Epoch]string{9: "-1 []", 10: "10 [1]", 19: "10 [1]", 20: "20 [2]", 99: "20 [2]"} {
		var ids []traffic.EdgeID
		for _, edge := range c.ListEdges(AnyShard, epoch) {
			ids = append(ids, edge.ID)
		}
		if actual := fmt.Sprint(c.RosterEpoch(epoch), ids); actual != expected {
			t.Errorf("epoch %d has the roster epoch and edges %s, expected %s", epoch, actual, expected)
		}
	}
	if edge := before.FindEdge("fra-1"); edge.ID != 1 || edge.IsRemoved() {
		t.Errorf("a later change modified a clone's edge to %+v", edge)
	}
}

func TestSchemaSupersedesPendingOne(t *testing.T) {
	c := New()
	for index, firstEpoch := range []traffic.Epoch{10, 30, 20} {
		applyChange(t, c, Change{FirstEpoch: firstEpoch, Schema: &Schema{HashSecret: uint64(index + 1)}})
	}
	for epoch, expected := range map[traffic.Epoch]uint64{10: 1, 19: 1, 20: 3, 30: 3} {
		if actual := c.Schema(epoch).HashSecret; actual != expected {
			t.Errorf("epoch %d has schema %d, expected %d", epoch, actual, expected)
		}
	}
}

func TestRegistrationRefusesForeignGroup(t *testing.T) {
	c := newShardedCatalog(t)
	for _, test := range []struct {
		number     int
		name       string
		isConflict bool
	}{{1, "b", false}, {2, "c", false}, {1, "c", true}, {2, "a", true}} {
		shards, err := c.PrepareRegistration(Shard{Number: test.number, Members: []Member{{Name: test.name, PeerAddress: "moved:1"}}})
		if errors.Is(err, ErrConflict) != test.isConflict || (len(shards) == 0) != test.isConflict {
			t.Errorf("registering %+v returned %v, %v", test, shards, err)
		}
	}
}

// listRoster returns the ID and region of the edges of epoch.
func listRoster(c *Catalog, epoch traffic.Epoch) (text string) {
	for _, edge := range c.ListEdges(AnyShard, epoch) {
		text += fmt.Sprintf("%d@%s ", edge.ID, edge.Region)
	}
	return text
}

func expectRosters(t *testing.T, c *Catalog, expectedRosters map[traffic.Epoch]string) {
	t.Helper()
	for epoch, expected := range expectedRosters {
		if actual := listRoster(c, epoch); actual != expected {
			t.Errorf("epoch %d has the roster %q, expected %q", epoch, actual, expected)
		}
	}
}

func TestUpdateLeavesNoGapAndRetainsTheShard(t *testing.T) {
	c := newShardedCatalog(t)
	enroll(t, c, 10, newEdge("a", "fra", 0), newEdge("b", "sin", 1))
	update := []Update{{Name: "a", Region: "ams", PeakPacketRate: 5, TokenHash: []byte("new")}}
	updated, err := c.PrepareUpdate(update)
	if err != nil {
		t.Fatal(err)
	}
	applyChange(t, c, Change{FirstEpoch: 20, UpdatedEdges: updated})
	if edge := c.FindEdge("a"); edge.PeakPacketRate != 5 || string(edge.TokenHash) != "new" || !c.IsExpected(0, 1, 19) {
		t.Errorf("the edge is %+v, expected the new values and its earlier epochs", edge)
	}
	if repeated, err := c.PrepareUpdate(update); len(repeated) > 0 || err != nil {
		t.Errorf("a repeated update returned %v, %v, expected nothing", repeated, err)
	}
	if _, err := c.PrepareUpdate([]Update{{Name: "a", Region: "sin"}}); !errors.Is(err, ErrConflict) {
		t.Errorf("a move to another shard returned %v, expected ErrConflict", err)
	}
	applyChange(t, c, Change{FirstEpoch: 30, RemovedEdges: []traffic.EdgeID{1}})
	expectRosters(t, c, map[traffic.Epoch]string{19: "1@fra 2@sin ", 20: "1@ams 2@sin ", 30: "2@sin "})
	if actual := fmt.Sprint(c.CountEdges()); actual != "map[0:0 1:1]" {
		t.Errorf("the edge counts are %s, expected one edge on shard 1", actual)
	}
}

func TestReenrollmentFillsOnlyAShortGap(t *testing.T) {
	for firstEpoch, expected := range map[traffic.Epoch]string{25: "2@fra ", 25 + maxReenrollmentEpochCount: ""} {
		c := newShardedCatalog(t)
		enroll(t, c, 10, newEdge("a", "fra", 0))
		applyChange(t, c, Change{FirstEpoch: 20, RemovedEdges: []traffic.EdgeID{1}})
		enroll(t, c, firstEpoch, newEdge("a", "fra", 0))
		expectRosters(t, c, map[traffic.Epoch]string{19: "1@fra ", 20: expected})
	}
}

func TestChangeCorrectsDatesFromAClockThatWasAhead(t *testing.T) {
	c := newShardedCatalog(t)
	enroll(t, c, 10, newEdge("a", "fra", 0), newEdge("b", "fra", 0))
	applyChange(t, c, Change{FirstEpoch: 9000, RemovedEdges: []traffic.EdgeID{1}})
	enroll(t, c, 15, newEdge("a", "fra", 0))
	applyChange(t, c, Change{FirstEpoch: 20, RedatedEdges: c.ListFutureDatedEdges(20)})
	expectRosters(t, c, map[traffic.Epoch]string{19: "1@fra 2@fra ", 20: "2@fra 3@fra "})
	if ids := c.ListFutureDatedEdges(20); len(ids) > 0 || c.RosterEpoch(9000) != 20 {
		t.Errorf("edges %v remain to be redated, and the last roster epoch is %d; expected none and 20", ids, c.RosterEpoch(9000))
	}
}

func TestLateCopyOfCorrectedDatesAmendsClosedEpochs(t *testing.T) {
	c := newShardedCatalog(t)
	enroll(t, c, 10, newEdge("a", "fra", 0))
	applyChange(t, c, Change{FirstEpoch: 9000, FeatureVersion: FeatureVersion, RemovedEdges: []traffic.EdgeID{1}})
	enroll(t, c, 9000, newEdge("b", "fra", 0))
	applyChange(t, c, Change{FirstEpoch: 20, OpenEpoch: 23, RedatedEdges: c.ListFutureDatedEdges(20)})
	var actual [][3]int
	for _, edge := range c.ListLateEdges(0, 0, 9000, 0) {
		actual = append(actual, [3]int{int(edge.ID), int(edge.FirstEpoch), int(edge.EndEpoch)})
	}
	if expected := [][3]int{{1, 20, 23}, {2, 20, 23}}; !slices.Equal(actual, expected) || c.AmendmentVersion() != c.Version() {
		t.Errorf("the amended edges and epochs are %v at version %d, expected %v at %d", actual, c.AmendmentVersion(), expected, c.Version())
	}
}

func TestLostIDIsAcceptedOnlyUntilConfirmation(t *testing.T) {
	c := newShardedCatalog(t)
	enroll(t, c, 10, newEdge("a", "fra", 0))
	applyChange(t, c, prepareRecovery(t, c, 15, 15, 0))
	newLostEdge := func(name string, id traffic.EdgeID) Edge {
		edge := newEdge(name, "fra", AnyShard)
		edge.ID = id
		return edge
	}
	expectRefusal := func(requested ...Edge) {
		t.Helper()
		if _, err := c.PrepareEnrollment(requested, 30); !errors.Is(err, ErrConflict) {
			t.Errorf("enrolling %+v returned %v, expected ErrConflict", requested, err)
		}
	}
	enroll(t, c, 30, newEdge("new", "fra", 0), newLostEdge("lost", 2))
	expectRosters(t, c, map[traffic.Epoch]string{14: "1@fra ", 15: "1@fra 2@fra ", 30: "1@fra 2@fra 100002@fra "})
	expectRefusal(newLostEdge("other", 1))
	expectRefusal(newLostEdge("b", 3), newLostEdge("c", 3))
	applyChange(t, c, Change{Confirmation: &Confirmation{}})
	expectRefusal(newLostEdge("b", 3))
}

// BenchmarkReplaceEdges replaces 20 of 400 edges, after the given number of minutes at that rate.
func BenchmarkReplaceEdges(b *testing.B) {
	for _, minuteCount := range []int{60, 1440, 31 * 1440} {
		c := New()
		replaceEdges := func(c *Catalog) {
			change := Change{Version: c.Version() + 1, FirstEpoch: traffic.Epoch(6 * c.Version())}
			for id := c.nextEdgeID; id < c.nextEdgeID+20; id++ {
				change.AddedEdges = append(change.AddedEdges, Edge{Edge: traffic.Edge{ID: id, Name: fmt.Sprint(id)}})
				if id > 400 {
					change.RemovedEdges = append(change.RemovedEdges, id-400)
				}
			}
			if err := c.Apply(change); err != nil {
				b.Fatal(err)
			}
		}
		for range minuteCount {
			replaceEdges(c)
		}
		b.Run(fmt.Sprint("minutes=", minuteCount), func(b *testing.B) {
			for b.Loop() {
				replaceEdges(c.Clone())
			}
		})
	}
}
