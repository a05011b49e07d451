package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// sender is one process of an edge. Two with different instances are clones.
type sender struct {
	edge     traffic.EdgeID
	instance uint64
}

func (s sender) seal(epoch traffic.Epoch) (Summary, *sketch.Measurement) {
	measurement := &sketch.Measurement{Epoch: epoch, Probability: 1}
	options := summary.Options{Edge: s.edge, InstanceID: s.instance, Schema: sketch.Schema{Kind: traffic.SketchKeyed}}
	return Summary{epoch, s.edge, summary.Seal(options, *measurement, rand.New(rand.NewPCG(0, 0)))}, measurement
}

func (s *testStore) sealBundle(epoch traffic.Epoch, senders ...sender) (members []Summary) {
	random := rand.New(rand.NewPCG(0, 0))
	var feeds []*bundle.Feed
	for _, own := range senders {
		sealed, measurement := own.seal(epoch)
		feed, err := bundle.ParseFeed(bundle.EncodeFeed(sealed.Data, []bundle.Part{{RecordPart: summary.RecordPart{Measurement: measurement}}}, random))
		s.check(err)
		feeds = append(feeds, feed)
	}
	decoded, err := bundle.Decode(bundle.Seal(feeds, random))
	s.check(err)
	for _, member := range decoded {
		members = append(members, Summary{epoch, member.Edge, member.Stored})
	}
	return members
}

// newSiteStore enrolls, from epoch 1, edges 1 to 4 in one region, edge 5 in another, and edge 6 on another shard.
func newSiteStore(t fataler, featureVersion int) *testStore {
	s := newTestStore(t, 0)
	s.check(s.execute(EncodeFeatureVersion(featureVersion)).Err)
	change := catalog.Change{FirstEpoch: 1}
	for index, region := range []string{"site", "site", "site", "site", "other", "remote"} {
		id := traffic.EdgeID(index + 1)
		change.AddedEdges = append(change.AddedEdges, catalog.Edge{Edge: traffic.Edge{ID: id, Name: fmt.Sprint(id), Region: region}, Shard: index / 5})
	}
	s.change(change)
	return s
}

func TestBundleOutcomes(t *testing.T) {
	s := newSiteStore(t, catalog.FourthFeatureVersion)
	own, _ := sender{3, 0}.seal(5)
	s.execute(EncodeSummaries([]Summary{own}))
	for _, test := range []struct {
		name     string
		members  []Summary
		expected []Outcome
	}{
		{"a member is counted", s.sealBundle(5, sender{1, 0}, sender{3, 0}), []Outcome{BundleRefused, Duplicate}},
		{"a member's clone is counted", s.sealBundle(5, sender{3, 1}, sender{1, 0}), []Outcome{Unbundled, BundleRefused}},
		{"another region and shard", s.sealBundle(5, sender{1, 0}, sender{5, 0}, sender{6, 0}, sender{7, 0}), []Outcome{BundleRefused, Unbundled, Unbundled, Unbundled}},
		{"before the enrollment", s.sealBundle(0, sender{1, 0}, sender{2, 0}), []Outcome{Unbundled, Unbundled}},
		{"a whole bundle", s.sealBundle(5, sender{1, 0}, sender{2, 0}), []Outcome{Accepted, Accepted}},
		{"its retry", s.sealBundle(5, sender{1, 0}, sender{2, 0}), []Outcome{Duplicate, Duplicate}},
		{"a second relay's", s.sealBundle(5, sender{4, 0}, sender{2, 0}), []Outcome{BundleRefused, Duplicate}},
	} {
		found := s.FindBundleOutcomes(test.members)
		actual := s.execute(EncodeSummaries(test.members)).Outcomes
		if !slices.Equal(actual, test.expected) || (found == nil) != (actual[0] == Accepted) || found != nil && !slices.Equal(found, actual) {
			t.Errorf("%s: outcomes %v, and %v before the proposal, expected %v", test.name, actual, found, test.expected)
		}
	}
	truncated := s.sealBundle(6, sender{1, 0}, sender{2, 0}, sender{3, 0})
	for _, part := range [][]Summary{truncated[:2], truncated[1:]} {
		if actual := s.execute(EncodeSummaries(part)).Outcomes; !slices.Equal(actual, []Outcome{Unbundled, Unbundled}) {
			t.Errorf("a part of a bundle has the outcomes %v", actual)
		}
	}
	if index := s.State().Epoch(5); !slices.Equal(index.Stored.ToArray(), []uint32{1, 2, 3}) || !index.Conflicts.IsEmpty() || !s.State().Epoch(6).Stored.IsEmpty() {
		t.Errorf("epoch 5 has %v and the conflicts %v, and epoch 6 has %v", index.Stored, index.Conflicts, s.State().Epoch(6).Stored)
	}
}

func TestBundleNeedsFeatureVersionAndLiveEpoch(t *testing.T) {
	old, late := newSiteStore(t, catalog.ThirdFeatureVersion), newSiteStore(t, catalog.FourthFeatureVersion)
	late.check(late.execute(EncodeCutoff(6)).Err)
	for _, s := range []*testStore{old, late} {
		if actual := s.execute(EncodeSummaries(s.sealBundle(5, sender{1, 0}, sender{2, 0}))).Outcomes; !slices.Equal(actual, []Outcome{Unbundled, Unbundled}) {
			t.Errorf("feature version %d and cutoff %d: outcomes %v", s.State().FeatureVersion, s.State().Cutoff, actual)
		}
	}
}

func TestSummaryIsComparedWithItsDeletedMember(t *testing.T) {
	s := newSiteStore(t, catalog.FourthFeatureVersion)
	s.execute(EncodeSummaries(s.sealBundle(5, sender{1, 0}, sender{2, 0})))
	s.recordHistory()
	s.check(s.execute(EncodeCutoff(12)).Err)
	same, _ := sender{1, 0}.seal(5)
	cloned, _ := sender{2, 1}.seal(5)
	if actual := s.execute(EncodeSummaries([]Summary{same, cloned})).Outcomes; !slices.Equal(actual, []Outcome{Duplicate, RecordedConflict}) {
		t.Errorf("a member's own summary and a clone's have the outcomes %v after the retention", actual)
	}
}

// Commands mix summaries and bundles of four edges and their clones. Whatever is accepted first stays, in whole bundles.
func TestEachEdgeIsCountedOnceAmongBundlesAndSummaries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSiteStore(t, catalog.FourthFeatureVersion)
		drawSender := rapid.Custom(func(t *rapid.T) sender {
			return sender{traffic.EdgeID(rapid.IntRange(1, 4).Draw(t, "edge")), rapid.Uint64Range(0, 1).Draw(t, "instance")}
		})
		drawGroup := rapid.SliceOfNDistinct(drawSender, 1, 3, func(own sender) traffic.EdgeID { return own.edge })
		firsts, stored, conflicts := map[traffic.EdgeID]sender{}, map[traffic.EdgeID][]byte{}, roaring.New()
		for _, groups := range rapid.SliceOfN(rapid.SliceOfN(drawGroup, 1, 4), 1, 4).Draw(t, "commands") {
			var command []Summary
			var expected []Outcome
			for _, group := range groups {
				sent, differing, refused := s.sealBundle(5, group...), Unbundled, BundleRefused
				if len(group) == 1 {
					sent[0], _ = group[0].seal(5)
					differing = Conflict
				}
				isNew := !slices.ContainsFunc(group, func(own sender) bool { return stored[own.edge] != nil })
				for index, own := range group {
					switch first, exists := firsts[own.edge]; {
					case isNew:
						firsts[own.edge], stored[own.edge], expected = own, sent[index].Data, append(expected, Accepted)
					case !exists:
						expected = append(expected, refused)
					case first == own:
						expected = append(expected, Duplicate)
					default:
						if expected = append(expected, differing); differing == Conflict {
							conflicts.Add(uint32(own.edge))
						}
					}
				}
				command = append(command, sent...)
			}
			if actual := s.execute(EncodeSummaries(command)).Outcomes; !slices.Equal(actual, expected) {
				t.Fatalf("outcomes %v, expected %v", actual, expected)
			}
			if rapid.Bool().Draw(t, "restarts") {
				s.restart()
			}
		}
		index := s.State().Epoch(5)
		s.check(s.ReadSummaries(5, index.Stored, func(edge traffic.EdgeID, data []byte) error {
			if !slices.Equal(data, stored[edge]) {
				t.Errorf("edge %d has other bytes than its first", edge)
			}
			return nil
		}))
		if int(index.Stored.GetCardinality()) != len(stored) || !index.Conflicts.Equals(conflicts) {
			t.Errorf("the index has %v with the conflicts %v, expected %d edges and %v", index.Stored, index.Conflicts, len(stored), conflicts)
		}
	})
}
