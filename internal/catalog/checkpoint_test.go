package catalog

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newFullCatalog returns a catalog in which no field is empty, after joinCount joins.
func newFullCatalog(tb testing.TB, joinCount traffic.EdgeID) *Catalog {
	c, epoch := New(), traffic.Epoch(1000)
	apply := func(change Change) {
		change.Version, change.FirstEpoch, change.OpenEpoch = max(change.Version, c.Version()+1), epoch+1, epoch
		testkit.RequireNoError(tb, c.Apply(change))
	}
	apply(Change{
		FeatureVersion: FeatureVersion, Shards: []Shard{{Members: []Member{{"a", "a:1", "a:2"}}}, {Number: 1}},
		JoinTokens: []JoinToken{{Name: "fra", Region: "fra", TokenHash: []byte{0xff}, ExpiresAt: time.Unix(1e9, 0).UTC(), MaxJoinCount: 1 << 20}},
		Contract:   new(contract.Default()), Schema: &Schema{Dimensions: traffic.DefaultDimensions(), HashSecret: 1<<63 + 1},
	})
	for id := traffic.EdgeID(1); id <= joinCount; id++ {
		epoch++
		edge := Edge{Edge: traffic.Edge{ID: id, Name: fmt.Sprint("host-", id%3000), Region: "fra", PeakPacketRate: 0.1, Directions: 1}, TokenHash: []byte{0xfe}, FirstEpoch: epoch - 1}
		if id%7 == 0 {
			edge.TokenHash, edge.Refusal = nil, &Refusal{Host: "host", TokenHash: []byte{0xff, byte(id)}, JoinToken: "fra", Cause: "expired"}
		}
		apply(Change{AddedEdges: []Edge{edge}, UsedJoinToken: "fra"})
		if id > 10 {
			apply(Change{Departures: []Departure{{Edge: id - 10, EndEpoch: epoch}}})
		}
	}
	apply(Change{Moves: []Move{{Region: "fra", To: 1, FirstEpoch: epoch + 1, Number: 1}}, Fences: []Move{{Region: "fra", From: 1, FirstEpoch: epoch + 2}}})
	c.Prune(1)
	apply(prepareRecovery(tb, c, 0, 0, 1<<50))
	updated := *c.Edge(joinCount)
	updated.Directions = 2
	replayed := ReplayedFields{LostJoins: &LostJoins{1, 2, 3, []string{"fra"}}, ReplacedMaps: &[]ReplacedMap{{1, 2, 3}}}
	apply(Change{UpdatedEdges: []Edge{updated}, AnnouncedEpoch: 1, ReplayedFields: replayed})
	merged := MergedDates{Edges: []EdgeDates{c.describeDates(joinCount)}, UndatedUpdates: []undatedUpdate{{EndEpoch: 2}}}
	apply(Change{ReplayedFields: ReplayedFields{MergedDates: &merged}})
	apply(Change{RemovedEdges: []traffic.EdgeID{joinCount}, Delay: &Delay{Shard: 1, FirstEpoch: epoch + 3}})
	apply(Change{Fencing: &Fencing{Set: []EdgeFence{{Edge: 1, EndEpoch: 2}}}, AlertRules: &AlertRules{Version: 1, Config: []byte("{}")}})
	apply(Change{Labels: []LabelSet{{LabelTarget{Region: "fra"}, traffic.Labels{"tier": "core"}}}})
	apply(Change{AddedRelays: []Relay{{Name: "fra-a", Region: "fra", Address: "fra-a:7703", TokenHash: []byte{1}, PublicKey: []byte{2}}}})
	apply(Change{Amendments: Amendments{1: {{First: 2, End: 3}}}})
	apply(Change{APITokens: []APIToken{{Name: "grafana", TokenHash: []byte{0xfd}, CreatedAt: time.Unix(1e9, 0).UTC()}}})
	// A move resets the list of recent edits, which a checkpoint omits.
	apply(Change{Moves: []Move{{Region: "ams", To: 1, FirstEpoch: epoch + 1, Number: 2}}})
	return c
}

// A field that is added to Catalog fails this test until the checkpoint has it.
func TestCheckpointRestoresEveryField(t *testing.T) {
	expected := newFullCatalog(t, archiveInterval+100)
	for _, value := range []reflect.Value{reflect.ValueOf(*expected), reflect.ValueOf(expected.roster)} {
		for field, content := range value.Fields() {
			if kind := content.Kind(); content.IsZero() || (kind == reflect.Map || kind == reflect.Slice) && content.Len() == 0 {
				t.Errorf("newFullCatalog leaves the field %s empty", field.Name)
			}
		}
	}
	parts, err := expected.EncodeCheckpoint()
	testkit.RequireNoError(t, err)
	actual, err := DecodeCheckpoint(parts)
	testkit.RequireNoError(t, err)
	// Equal trees can have different nodes.
	extractTrees := func(c *Catalog) []any {
		contents := []any{c.edges.Keys(), c.edges.Values(), c.edgeIDs.Keys(), c.edgeIDs.Values(), c.rosterEpochs.Keys(), c.labels.Keys(), c.labels.Values(), c.apiTokens.Values()}
		c.edges, c.edgeIDs, c.rosterEpochs, c.labels = nil, nil, nil, nil
		c.apiTokens = nil
		return contents
	}
	if !reflect.DeepEqual(extractTrees(actual), extractTrees(expected)) {
		t.Error("the restored trees differ")
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Error("the restored catalog differs")
	}
	for name, damaged := range map[string][][]byte{
		"no part": nil, "a missing part": parts[:len(parts)-1], "a truncated part": slices.Concat(parts[:2], [][]byte{parts[2][:100]}, parts[3:]),
		"another format": slices.Concat([][]byte{fmt.Appendf(nil, `{"Format":0,"PartCount":%d}`, len(parts))}, parts[1:]),
	} {
		if _, err := DecodeCheckpoint(damaged); err == nil {
			t.Errorf("a checkpoint with %s decodes, expected an error", name)
		}
	}
}
