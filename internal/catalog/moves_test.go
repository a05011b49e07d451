package catalog_test

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// TestEachEpochHasTheOwnerOfItsRegion compares the records with a table of owners, also after a snapshot and a merge.
func TestEachEpochHasTheOwnerOfItsRegion(t *testing.T) {
	const shardCount, epochCount = 3, 60
	regions := []string{"ams", "fra"}
	rapid.Check(t, func(t *rapid.T) {
		current, now := catalog.New(), traffic.Epoch(10)
		apply := func(target *catalog.Catalog, change catalog.Change) {
			change.Version, change.FirstEpoch, change.OpenEpoch = max(change.Version, target.Version()+1), max(change.FirstEpoch, now+1), now
			if err := target.Apply(change); err != nil {
				t.Fatal(err)
			}
		}
		var owners [2][epochCount]int
		type host struct {
			region     int
			first, end traffic.Epoch
			// excludedOwners has the epochs that a move has left to their shard.
			excludedOwners map[traffic.Epoch]int
		}
		var hosts []host
		enroll := func(region int, first traffic.Epoch) {
			hosts = append(hosts, host{region, first, epochCount, map[traffic.Epoch]int{}})
			shard, _ := current.RegionShard(regions[region])
			edge := traffic.Edge{ID: traffic.EdgeID(len(hosts)), Name: fmt.Sprint(len(hosts)), Region: regions[region]}
			apply(current, catalog.Change{AddedEdges: []catalog.Edge{{Edge: edge, Shard: shard, FirstEpoch: first}}})
		}
		apply(current, catalog.Change{Shards: []catalog.Shard{{Number: 0}, {Number: 1}, {Number: 2}}})
		enroll(0, 5)
		enroll(1, 5)
		for range rapid.IntRange(1, 12).Draw(t, "steps") {
			now += traffic.Epoch(rapid.IntRange(0, 2).Draw(t, "elapsed"))
			region, past := rapid.IntRange(0, 1).Draw(t, "region"), traffic.Epoch(rapid.Int64Range(1, int64(now)).Draw(t, "past"))
			index := rapid.IntRange(0, len(hosts)-1).Draw(t, "host")
			switch h := &hosts[index]; rapid.IntRange(0, 5).Draw(t, "step") {
			case 0:
				enroll(region, past)
			case 1:
				h.end = min(h.end, max(past, h.first))
				apply(current, catalog.Change{Departures: []catalog.Departure{{Edge: traffic.EdgeID(index + 1), EndEpoch: past}}})
			case 2:
				if past < h.end && h.first < h.end {
					h.first = past
					apply(current, catalog.Change{Arrivals: []catalog.Arrival{{Edge: traffic.EdgeID(index + 1), FirstEpoch: past}}})
				}
			default:
				fenced, err := current.PrepareFences(regions[region:region+1], rapid.IntRange(0, shardCount-1).Draw(t, "shard"), now+1)
				if err != nil {
					t.Fatal(err)
				}
				apply(current, fenced)
				for _, fence := range current.ListFences() {
					shouldCommit := rapid.IntRange(0, 3).Draw(t, "decision") > 0
					decision := catalog.MoveDecision{ShouldCommit: shouldCommit}
					if first := fence.FirstEpoch + traffic.Epoch(rapid.IntRange(-5, 10).Draw(t, "exclusion")); shouldCommit && first > fence.FirstEpoch && h.region == region {
						decision.Exclusion = &catalog.MoveExclusion{Edges: []traffic.EdgeID{traffic.EdgeID(index + 1)}, FirstEpoch: first, EndEpoch: first + 3}
						for epoch := first; epoch < first+3; epoch++ {
							if _, exists := h.excludedOwners[epoch]; !exists {
								h.excludedOwners[epoch] = fence.From
							}
						}
					}
					apply(current, current.PrepareDecision(map[catalog.Fence]catalog.MoveDecision{fence: decision}))
					for epoch := fence.FirstEpoch; shouldCommit && epoch < epochCount; epoch++ {
						owners[region][epoch] = fence.To
					}
				}
			}
		}
		expectedMoves := current.ListMoves()
		check := func(name string, actual *catalog.Catalog, first traffic.Epoch) {
			for index, h := range hosts {
				id := traffic.EdgeID(index + 1)
				for epoch := first; epoch < epochCount; epoch++ {
					isEnrolled := h.first <= epoch && epoch < h.end
					expectedOwner, isExcluded := h.excludedOwners[epoch]
					if !isExcluded {
						expectedOwner = owners[h.region][epoch]
					}
					if shard := actual.FindServingShard(id, epoch); isEnrolled && shard != owners[h.region][epoch] {
						t.Fatalf("%s: shard %d serves edge %d in epoch %d", name, shard, id, epoch)
					}
					for shard := range shardCount {
						if expected := isEnrolled && shard == expectedOwner; actual.IsExpected(shard, id, epoch) != expected {
							t.Fatalf("%s: shard %d expects edge %d in epoch %d: %t", name, shard, id, epoch, !expected)
						}
					}
					if owner, isFenced := actual.FindOwner(id, epoch); isEnrolled && (isFenced || owner != expectedOwner) {
						t.Fatalf("%s: edge %d has the owner %d in epoch %d, and a fence: %t", name, id, owner, epoch, isFenced)
					}
				}
			}
			if ids := actual.ListFutureDatedEdges(max(now+1, first)); len(ids) > 0 {
				t.Fatalf("%s: the moves of edges %v would be redated", name, ids)
			}
			if !reflect.DeepEqual(actual.ListMoves(), expectedMoves) {
				t.Fatalf("%s has the moves %v, expected %v", name, actual.ListMoves(), expectedMoves)
			}
		}
		check("the catalog", current, 0)

		parts, encodeErr := current.EncodeCheckpoint()
		restored, err := catalog.DecodeCheckpoint(parts)
		if err := errors.Join(encodeErr, err); err != nil {
			t.Fatal(err)
		}
		check("a checkpoint", restored, 0)

		copied := catalog.New()
		apply(copied, current.Snapshot(epochCount-5))
		check("a snapshot", copied, epochCount-5)
	})
}

func TestFenceHoldsUntilItsOwnDecision(t *testing.T) {
	current := catalog.New()
	apply := func(change catalog.Change, err error) {
		change.Version = current.Version() + 1
		if err == nil {
			err = current.Apply(change)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	apply(catalog.Change{Shards: []catalog.Shard{{Number: 0}, {Number: 1}}, AddedEdges: []catalog.Edge{{Edge: traffic.Edge{ID: 1, Name: "fra-1", Region: "fra"}}}}, nil)
	apply(current.PrepareFences([]string{"fra"}, 1, 10))
	aborted := current.ListFences()[0]
	apply(current.PrepareFences([]string{"fra"}, 0, 10))
	apply(current.PrepareFences([]string{"fra"}, 1, 10))
	if change := current.PrepareDecision(map[catalog.Fence]catalog.MoveDecision{aborted: {ShouldCommit: true}}); !change.IsEmpty() {
		t.Errorf("the confirmation of an aborted fence gives %+v", change)
	}
	for epoch, expected := range map[traffic.Epoch]bool{9: false, 10: true} {
		if _, actual := current.FindOwner(1, epoch); actual != expected {
			t.Errorf("epoch %d is fenced: %t", epoch, actual)
		}
	}
	if _, err := current.PrepareUpdate([]catalog.Update{{Name: "fra-1", Region: "ams"}}); err == nil {
		t.Error("an edge leaves a fenced region")
	}
}
