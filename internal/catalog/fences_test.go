package catalog

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newFencedCatalog has edge 1, named own, on the first shard, and edge 2, named far, on shard 1. Both start in epoch 10.
func newFencedCatalog(t *testing.T, featureVersion int) *Catalog {
	c := newShardedCatalog(t)
	applyChange(t, c, Change{FeatureVersion: featureVersion})
	enroll(t, c, 10, newEdge("own", "fra", 0), newEdge("far", "syd", 1))
	return c
}

func confirmSummaries(c *Catalog, stored Span) FenceConfirmation {
	return FenceConfirmation{Version: c.Version(), Summaries: map[traffic.EdgeID]Span{2: stored}}
}

func listFencedEpochs(c *Catalog, id traffic.EdgeID, epochs ...traffic.Epoch) []traffic.Epoch {
	return slices.DeleteFunc(epochs, func(epoch traffic.Epoch) bool {
		_, isFenced := c.FindOwner(id, epoch)
		return !isFenced
	})
}

func TestRemovalEndsAfterTheLastSummaryOfTheOwner(t *testing.T) {
	for stored, expectedEnd := range map[Span]traffic.Epoch{{}: 20, {10, 15}: 20, {10, 27}: 27} {
		c := newFencedCatalog(t, FeatureVersion)
		early := confirmSummaries(c, stored)
		applyChange(t, c, c.FenceRemovals(Change{FirstEpoch: 20, RemovedEdges: []traffic.EdgeID{1, 2}}))
		if c.IsExpected(0, 1, 20) || !c.IsExpected(1, 2, 99) || !c.IsRevoked(c.Edge(2)) {
			t.Fatalf("the records are %+v and %+v, expected an ended one and one that is only revoked", c.Edge(1), c.Edge(2))
		}
		if actual := listFencedEpochs(c, 2, 19, 20, 99); !slices.Equal(actual, []traffic.Epoch{20, 99}) {
			t.Errorf("the fenced epochs are %v, expected 20 and 99", actual)
		}
		if repeated := c.FenceRemovals(Change{FirstEpoch: 25, RemovedEdges: []traffic.EdgeID{2}}); !repeated.IsEmpty() {
			t.Errorf("a repeated removal gives %+v, expected no change", repeated)
		}
		if !c.PrepareEnds(early).IsEmpty() || !c.PrepareAbort(c.ListEdgeFences()).IsEmpty() {
			t.Error("a reply from before the fence, or an abort, has ended the pending removal")
		}
		applyChange(t, c, c.FenceRemovals(c.PrepareEnds(confirmSummaries(c, stored))))
		if _, end := c.FindEnrollment(2); end != expectedEnd || len(c.ListEdgeFences()) > 0 {
			t.Errorf("with the summaries %v, the end is %d and the fences are %v, expected %d and none", stored, end, c.ListEdgeFences(), expectedEnd)
		}
	}
}

func TestChangeHasNoFenceBeforeTheFourthFeatureVersion(t *testing.T) {
	c := newFencedCatalog(t, ThirdFeatureVersion)
	change := c.FenceRemovals(Change{FirstEpoch: 20, RemovedEdges: []traffic.EdgeID{2}, Arrivals: []Arrival{{2, 15}}})
	if change.Fencing != nil || len(change.RemovedEdges) != 1 || !c.IsFenced(change) {
		t.Errorf("the change is %+v, expected one that release 94e35a2e can apply", change)
	}
}

func TestPendingRemovalFreesTheNameAndRefusesOtherChanges(t *testing.T) {
	c := newFencedCatalog(t, FeatureVersion)
	baseVersion := c.Version()
	applyChange(t, c, c.FenceRemovals(Change{Departures: []Departure{{2, 20}}}))
	if _, err := c.PrepareUpdate([]Update{{Name: "far", TokenHash: []byte("new")}}); !errors.Is(err, ErrUnknownEdge) {
		t.Errorf("a rotation returns %v, expected ErrUnknownEdge", err)
	}
	if _, err := c.PrepareEdgeFences([]EdgeFence{{Edge: 2, EndEpoch: 15}}); !errors.Is(err, ErrConflict) {
		t.Errorf("the fence of a later start returns %v, expected ErrConflict", err)
	}
	token := JoinToken{Name: "syd", Region: "syd", TokenHash: []byte("token"), MaxJoinCount: 1, ExpiresAt: time.Unix(9999, 0)}
	applyChange(t, c, Change{JoinTokens: []JoinToken{token}})
	join := Join{JoinTokenHash: token.TokenHash, Name: "far", TokenHash: []byte("far"), FirstEpoch: 10}
	if _, err := c.PrepareJoin(join, time.Unix(250, 0)); !errors.Is(err, ErrEdgeRemoved) {
		t.Errorf("the repeated join returns %v, expected ErrEdgeRemoved", err)
	}
	added, err := c.PrepareEnrollment([]Edge{newEdge("far", "syd", AnyShard)}, 25)
	if err != nil || len(added) != 1 || added[0].FirstEpoch != 20 {
		t.Fatalf("the enrollment is %+v with the error %v, expected one from epoch 20", added, err)
	}
	if err := c.CheckOverwrite(Change{AddedEdges: added}, baseVersion); !errors.Is(err, ErrConflict) {
		t.Errorf("an enrollment that began before the removal returns %v, expected ErrConflict", err)
	}
}

func TestNarrowingChangeNeedsAConfirmedFence(t *testing.T) {
	for name, test := range map[string]struct {
		change             Change
		stored             Span
		expectedFenced     []traffic.Epoch
		expectedFirstEpoch traffic.Epoch
		expectedErr        error
	}{
		"a region":                {Change{UpdatedEdges: []Edge{{Edge: traffic.Edge{ID: 2, Region: "mel"}, Shard: 1}}}, Span{10, 20}, []traffic.Epoch{20, 99}, 20, nil},
		"a region, with a race":   {Change{UpdatedEdges: []Edge{{Edge: traffic.Edge{ID: 2, Region: "mel"}, Shard: 1}}}, Span{10, 22}, []traffic.Epoch{20, 99}, 22, nil},
		"a later start":           {Change{Arrivals: []Arrival{{2, 15}}}, Span{15, 20}, []traffic.Epoch{14}, 20, nil},
		"a later start, too late": {Change{Arrivals: []Arrival{{2, 15}}}, Span{14, 20}, []traffic.Epoch{14}, 0, ErrConflict},
	} {
		t.Run(name, func(t *testing.T) {
			c := newFencedCatalog(t, FeatureVersion)
			test.change.FirstEpoch = 20
			early := confirmSummaries(c, Span{})
			fencing, err := c.PrepareEdgeFences(c.ListRequiredFences(test.change))
			testkit.RequireNoError(t, err)
			applyChange(t, c, fencing)
			if actual := listFencedEpochs(c, 2, 14, 15, 19, 20, 99); !slices.Equal(actual, test.expectedFenced) || c.IsRevoked(c.Edge(2)) {
				t.Errorf("the fenced epochs are %v, expected %v and no revocation", actual, test.expectedFenced)
			}
			if change, _ := c.PrepareConfirmed(test.change, early); c.IsFenced(change) {
				t.Error("a reply from before the fence has confirmed it")
			}
			change, err := c.PrepareConfirmed(test.change, confirmSummaries(c, test.stored))
			if !errors.Is(err, test.expectedErr) || change.FirstEpoch != test.expectedFirstEpoch || !c.IsFenced(change) {
				t.Errorf("the change is %+v with the error %v, expected %+v", change, err, test)
			}
			if err != nil {
				change = c.PrepareAbort(c.ListEdgeFences())
			}
			if applyChange(t, c, change); len(c.ListEdgeFences()) > 0 {
				t.Errorf("the fences %v remain", c.ListEdgeFences())
			}
		})
	}
}

func TestOnlyANarrowingRedateNeedsAFence(t *testing.T) {
	c := newFencedCatalog(t, FeatureVersion)
	redate := Change{FirstEpoch: 5, RedatedEdges: []traffic.EdgeID{2}}
	if !c.IsFenced(redate) {
		t.Error("an earlier start needs a fence, expected none")
	}
	applyChange(t, c, Change{Departures: []Departure{{2, 90}}})
	redate.FirstEpoch = 20
	if change, err := c.PrepareConfirmed(redate, confirmSummaries(c, Span{10, 90})); c.IsFenced(redate) || err != nil || !change.IsEmpty() {
		t.Errorf("an earlier end before the summaries gives %+v and the error %v, expected no change", change, err)
	}
}

func TestSnapshotAndCheckpointRetainFencesAndAlertRules(t *testing.T) {
	c := newFencedCatalog(t, FeatureVersion)
	applyChange(t, c, c.FenceRemovals(Change{FirstEpoch: 20, RemovedEdges: []traffic.EdgeID{2}}))
	applyChange(t, c, c.PrepareAlertRules(AlertRules{Version: 3, Config: []byte(`{"rules":[]}`)}))
	compacted := New()
	parts, err := c.EncodeCheckpoint()
	testkit.RequireNoError(t, errors.Join(err, compacted.Apply(c.Snapshot(30))))
	decoded, err := DecodeCheckpoint(parts)
	testkit.RequireNoError(t, err)
	for _, restored := range []*Catalog{compacted, decoded} {
		if actual := restored.ListEdgeFences(); len(actual) != 1 || !slices.Equal(actual, c.ListEdgeFences()) {
			t.Errorf("the fences are %+v, expected %+v", actual, c.ListEdgeFences())
		}
		if actual := restored.AlertRules(); actual.Version != 3 || !reflect.DeepEqual(actual, c.AlertRules()) {
			t.Errorf("the alert rules are %+v, expected %+v", actual, c.AlertRules())
		}
	}
}
