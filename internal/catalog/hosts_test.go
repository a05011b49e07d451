package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// hostCatalog has two shards, and the token "hosts" of region fra, which was created in epoch 100.
type hostCatalog struct {
	*Catalog
	t *testing.T
}

func newHostCatalog(t *testing.T, featureVersion int) hostCatalog {
	c := hostCatalog{newShardedCatalog(t), t}
	c.apply(Change{FeatureVersion: featureVersion})
	c.createToken("hosts", "fra")
	return c
}

func (c hostCatalog) apply(change Change) {
	c.t.Helper()
	applyChange(c.t, c.Catalog, change)
}

func (c hostCatalog) createToken(name, region string) {
	now := traffic.Epoch(100).Start()
	tokens, err := c.PrepareJoinToken(JoinToken{Name: name, Region: region, TokenHash: []byte(name), MaxJoinCount: 10, ExpiresAt: now.Add(time.Hour)}, now)
	if err != nil {
		c.t.Fatal(err)
	}
	c.apply(Change{JoinTokens: tokens})
}

func newJoin(name, host string, firstEpoch, endEpoch traffic.Epoch) Join {
	return Join{JoinTokenHash: []byte("hosts"), Name: name, TokenHash: []byte(host), FirstEpoch: firstEpoch, EndEpoch: endEpoch}
}

// join applies request, or else its refusal, in epoch 200.
func (c hostCatalog) join(request Join) {
	c.t.Helper()
	change, err := c.PrepareJoin(request, traffic.Epoch(200).Start())
	if err != nil {
		change = c.PrepareRefusal(request, c.joinTokens["hosts"], err.Error())
	}
	c.apply(change)
	if c.LacksJoin(request) {
		c.t.Errorf("the catalog lacks %+v after its change", request)
	}
}

func (c hostCatalog) expectEdges(expected map[traffic.Epoch][]traffic.EdgeID) {
	c.t.Helper()
	for epoch, expectedIDs := range expected {
		var ids []traffic.EdgeID
		for _, edge := range c.ListEdges(AnyShard, epoch) {
			ids = append(ids, edge.ID)
		}
		if !slices.Equal(ids, expectedIDs) {
			c.t.Errorf("epoch %d expects the edges %v, expected %v", epoch, ids, expectedIDs)
		}
	}
}

// The changes of feature version 2 must replay with their old effect.
func TestHostWithTakenNameStaysExpectedAfterItsJoin(t *testing.T) {
	for featureVersion, overlap := range map[int][]traffic.EdgeID{SecondFeatureVersion: {1}, ThirdFeatureVersion: {1, 3}} {
		c := newHostCatalog(t, featureVersion)
		c.join(newJoin("web", "old", 110, 0))
		c.join(newJoin("web", "new", 120, 0))
		c.apply(Change{Departures: []Departure{{Edge: 1, EndEpoch: 130}}})
		c.join(newJoin("web", "new", 120, 0))
		c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{119: {1}, 120: overlap, 129: overlap, 130: {3}})
	}
}

func TestEndedJoinOverlapsThePreviousEdgeOfItsName(t *testing.T) {
	c := newHostCatalog(t, FeatureVersion)
	c.join(newJoin("web", "old", 110, 130))
	c.join(newJoin("web", "new", 120, 125))
	c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{120: {1, 2}, 125: {1}, 130: nil})
}

func TestDelayedRemovalDoesNotDelayTheNextEdgeOfItsName(t *testing.T) {
	c := newHostCatalog(t, FeatureVersion)
	enroll(t, c.Catalog, 110, newEdge("web", "sin", 1))
	delay := &Delay{Shard: 1, FirstEpoch: 125}
	c.apply(Change{FirstEpoch: 120, OpenEpoch: 125, Delay: delay, RemovedEdges: []traffic.EdgeID{1}})
	c.apply(Change{FirstEpoch: 120, OpenEpoch: 125, Delay: delay, AddedEdges: []Edge{{Edge: traffic.Edge{ID: 2, Name: "web", Region: "sin"}, Shard: 1, FirstEpoch: 120}}})
	c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{119: {1}, 120: {1, 2}, 125: {2}})
	if late := c.ListLateEdges(1, 0, 200, c.Version()-1); len(late) != 1 || late[0].FirstEpoch != 120 {
		t.Errorf("history is amended by %+v, expected the new edge from epoch 120", late)
	}
}

func TestRepeatedJoinLowersTheFirstEpoch(t *testing.T) {
	for name, request := range map[string]Join{
		"enrolled": newJoin("web", "host", 120, 0), "ended": newJoin("web", "host", 120, 130), "refused": newJoin("/", "host", 120, 0),
	} {
		t.Run(name, func(t *testing.T) {
			c := newHostCatalog(t, FeatureVersion)
			c.join(request)
			if request.FirstEpoch = 115; !c.LacksJoin(request) {
				t.Error("the catalog has the earlier start, expected that it lacks it")
			}
			c.join(request)
			request.FirstEpoch = 118
			c.join(request)
			c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{114: nil, 115: {1}})
		})
	}
}

func TestHostIsExpectedBeforeItsTokenWasCreated(t *testing.T) {
	c := newHostCatalog(t, FeatureVersion)
	c.join(newJoin("web", "enrolled", 50, 0))
	c.join(newJoin("web", "refused", 50, 0))
	c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{49: nil, 50: {1, 2}})
	if !c.MayHaveUnknownHosts(0, "fra", 50) {
		t.Error("shard 0 cannot have a host of epoch 50, expected that it can")
	}
}

func TestOneRightClockConfirmsTheEpochOfAHost(t *testing.T) {
	const epoch = traffic.Epoch(180_000_000)
	wrongTime := epoch.Start().Add(time.Hour)
	token := JoinToken{FirstEpoch: traffic.EpochAt(wrongTime)}
	if actual := token.DateJoin(JoinStart{Epoch: epoch, IsAgeExact: true}, wrongTime, epoch.Start()); actual != epoch {
		t.Errorf("the join has epoch %+d, expected that of the host", actual-epoch)
	}
}

func TestHostWithoutCredentialIsMissingUntilItsJoinEpochHasEnded(t *testing.T) {
	c := newHostCatalog(t, FeatureVersion)
	for _, request := range []Join{newJoin("web", "boot", 110, 0), newJoin("web", "boot", 111, 0), newJoin("web", "host", 120, 0)} {
		request.HostID = []byte("boot")
		c.join(request)
	}
	c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{109: nil, 110: {1}, 120: {1, 2}, 121: {1, 2}, 122: {2}})
	if token := c.joinTokens["hosts"]; c.Edge(1).TokenHash != nil || token.JoinCount != 1 || token.RefusalCount != 0 {
		t.Errorf("the first record is %+v and the token %+v, expected no credential, one join and no refusal", c.Edge(1), token)
	}
}

func TestRepeatedRemovalDoesNotSelectARefusedHost(t *testing.T) {
	c := newHostCatalog(t, FeatureVersion)
	expectSelection := func(epoch traffic.Epoch, expected traffic.EdgeID) {
		t.Helper()
		if edges, err := c.ResolveNames([]string{"web"}, epoch); err != nil || len(edges) != 1 || edges[0].ID != expected {
			t.Errorf("from epoch %d the name selects %v, %v, expected edge %d", epoch, edges, err, expected)
		}
	}
	c.join(newJoin("web", "crashed", 110, 0))
	c.join(newJoin("web", "replacement", 120, 0))
	c.apply(Change{FirstEpoch: 130, RemovedEdges: []traffic.EdgeID{1}})
	expectSelection(noEndEpoch, 1)
	c.apply(Change{Departures: []Departure{{Edge: 1, EndEpoch: 115}}})
	expectSelection(noEndEpoch, 1)
	c.apply(c.PrepareRevocation(c.joinTokens["hosts"], false))
	c.join(newJoin("web", "later", 140, 0))
	expectSelection(noEndEpoch, 3)
	expectSelection(112, 1)
}

func TestOnlyALeakErasesTheHostsOfARevokedToken(t *testing.T) {
	c := newHostCatalog(t, FeatureVersion)
	c.join(newJoin("/", "before", 110, 0))
	c.apply(c.PrepareRevocation(c.joinTokens["hosts"], false))
	c.Prune(100_000)
	c.join(newJoin("web", "after", 120, 0))
	c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{110: {1}, 120: {1, 2}})
	for _, isLeaked := range []bool{true, false} {
		c.apply(c.PrepareRevocation(c.joinTokens["hosts"], isLeaked))
		c.join(newJoin("web", "ignored", 120, 0))
		c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{110: nil, 120: nil})
	}
}

func TestRemovalOfFurtherHostsDoesNotHideLaterOnes(t *testing.T) {
	c := newHostCatalog(t, FeatureVersion)
	token := c.joinTokens["hosts"]
	token.RefusalCount = maxRefusalCount
	c.apply(Change{JoinTokens: []JoinToken{token}})
	c.join(newJoin("/", "first", 110, 0))
	c.apply(Change{FirstEpoch: 120, RemovedEdges: []traffic.EdgeID{1}})
	c.join(newJoin("/", "first", 110, 0))
	c.join(newJoin("/", "second", 130, 0))
	c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{110: {1}, 120: nil, 130: {2}})
}

func TestTokenPlacesItsRegion(t *testing.T) {
	c := newHostCatalog(t, FeatureVersion)
	c.createToken("second", "sin")
	enroll(t, c.Catalog, 110, newEdge("a", "other", 1), newEdge("b", "other", 1), newEdge("c", "sin", AnyShard))
	restored := New()
	if err := restored.Apply(c.Snapshot(110)); err != nil {
		t.Fatal(err)
	}
	for _, current := range []*Catalog{c.Catalog, restored} {
		for region, expected := range map[string]int{"fra": 0, "sin": 1} {
			if actual, exists := current.RegionShard(region); !exists || actual != expected || current.MayHaveUnknownHosts(1-expected, region, 110) {
				t.Errorf("region %s is on shard %d, placed: %t; expected it and its hosts on shard %d alone", region, actual, exists, expected)
			}
		}
	}
}

func TestTokenOfEarlierReleaseMayListTheFirstShard(t *testing.T) {
	c := hostCatalog{newShardedCatalog(t), t}
	c.apply(Change{JoinTokens: []JoinToken{{Name: "scaling", Region: "fra"}}})
	enroll(t, c.Catalog, 110, newEdge("a", "fra", 1))
	if !c.MayHaveUnknownHosts(FirstShard, "fra", 110) {
		t.Error("the first shard cannot have a host of fra, expected that it can")
	}
}

func TestUpdateAfterTwoMovesIsNotRedated(t *testing.T) {
	for _, update := range []Update{{Name: "still", Region: "moved"}, {Name: "moved", Region: "still"}} {
		c := newHostCatalog(t, FeatureVersion)
		enroll(t, c.Catalog, 110, newEdge("moved", "moved", 0), newEdge("still", "still", 0))
		for _, shard := range []int{1, 0} {
			fenced, _ := c.PrepareFences([]string{"moved"}, shard, 121)
			c.apply(fenced)
			c.apply(c.PrepareDecision(map[Fence]MoveDecision{c.ListFences()[0]: {ShouldCommit: true}}))
		}
		updated, _ := c.PrepareUpdate([]Update{update})
		c.apply(Change{FirstEpoch: 121, UpdatedEdges: updated})
		if ids := c.ListFutureDatedEdges(121); len(ids) > 0 {
			t.Errorf("after %+v the edges %v are to be redated, expected none", update, ids)
		}
		// A wrong clock has the edge redated for another reason.
		c.apply(Change{FirstEpoch: 9000, RemovedEdges: []traffic.EdgeID{updated[0].ID}})
		c.apply(Change{FirstEpoch: 121, RedatedEdges: c.ListFutureDatedEdges(121)})
		c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{120: {1, 2}, 121: {1, 2}})
	}
}

func TestHostThatLacksACredentialAgainGetsAnotherRecord(t *testing.T) {
	c := newHostCatalog(t, FeatureVersion)
	for _, request := range []Join{
		newJoin("web", "boot", 110, 0), newJoin("web", "first", 120, 130), newJoin("web", "boot", 120, 0),
		newJoin("web", "boot", 140, 0), newJoin("web", "boot", 141, 0),
	} {
		request.HostID = []byte("boot")
		c.join(request)
	}
	c.apply(Change{Departures: []Departure{{Edge: 1, EndEpoch: 115}}})
	request := newJoin("web", "second", 150, 0)
	request.HostID = []byte("boot")
	c.join(request)
	c.expectEdges(map[traffic.Epoch][]traffic.EdgeID{110: {1}, 121: {2}, 139: nil, 140: {3}, 151: {3, 4}, 152: {4}})
}
