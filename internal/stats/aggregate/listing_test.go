package aggregate

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/keylist"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestKeyHasFineWeightOnlyIfEveryListIsKnownAndHasIt(t *testing.T) {
	const plain, fine, coarse = 32, 16, 256
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.DstPort}}
	current := keylist.New(keylist.Values{2: {5, 6}})
	other := keylist.New(keylist.Values{2: {5}})
	edges := []traffic.Edge{{ID: 1, Name: "a", Region: "r"}, {ID: 2, Name: "b", Region: "r"}, {ID: 3, Name: "c", Region: "r"}, {ID: 4, Name: "d", Region: "r"}, {ID: 5, Name: "e", Region: "r"}}
	merged := New(Config{Schema: schema, Roster: NewRoster(edges)})
	for index, step := range []struct {
		name         string
		list         *keylist.List
		includesList bool
		// expected is the weights of the keys 5, 6 and 7, once the edge has reported.
		expected [3]float64
	}{
		{"unknown list", current, false, [3]float64{coarse, coarse, coarse}},
		{"included list", current, true, [3]float64{fine, fine, coarse}},
		{"edge without a list", nil, false, [3]float64{plain, plain, coarse}},
		{"second list, unknown", other, false, [3]float64{coarse, coarse, coarse}},
		{"second list, included", other, true, [3]float64{plain, coarse, coarse}},
	} {
		options := summary.Options{Edge: edges[index].ID, Schema: schema, Quantum: plain}
		if step.list != nil {
			options.Listing = &summary.Listing{Holding: keylist.Holding{Lists: keylist.Lists{step.list}}, ListedQuantum: fine, CoarseQuantum: coarse}
			if step.includesList {
				options.Listing.Inclusions[keylist.RegionList] = keylist.IncludeIfUsed
			}
		}
		measurement := sketch.Measurement{Probability: 0.125, Totals: sketch.Totals{PacketCount: 10_000}, Tables: []sketch.Table{{Dimension: traffic.DstPort}}}
		sealed, err := summary.Decode(summary.Seal(options, measurement, rand.New(rand.NewPCG(1, 1))))
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, merged.Add(sealed.Edge, sealed))
		view, err := merged.View(Scope{}, traffic.DstPort)
		testkit.RequireNoError(t, err)
		for offset, expected := range step.expected {
			key := traffic.Key{Value: 5 + uint64(offset)}
			if scope := view.Lookup(traffic.KeyRange{First: key, Last: key}, traffic.Packets).Scope; scope.Weight != expected || scope.IsUnlisted() != (expected == coarse) {
				t.Errorf("%s: key %d has weight %g and is unlisted: %t; expected weight %g", step.name, key.Value, scope.Weight, scope.IsUnlisted(), expected)
			}
		}
		if actual := view.Lookup(traffic.KeyRange{First: traffic.Key{Value: 5}, Last: traffic.Key{Value: 9}}, traffic.Packets).Scope.Weight; actual != coarse {
			t.Errorf("%s: a range of keys has weight %g, expected %d", step.name, actual, coarse)
		}
	}
}

func TestOnlyCoarselyPromotedKeysOfAnEdgeAreUnlisted(t *testing.T) {
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.DstPort}}
	table := sketch.Table{Dimension: traffic.DstPort, Entries: []sketch.Entry{{Key: traffic.Key{Value: 1}, Count: 15}, {Key: traffic.Key{Value: 2}, Count: 100}}}
	for value := range uint64(50) {
		table.Entries = append(table.Entries, sketch.Entry{Key: traffic.Key{Value: 10 + value}, Count: 15})
	}
	listing := &summary.Listing{CoarseQuantum: 256}
	listing.Lists[keylist.RegionList], listing.Inclusions[keylist.RegionList] = keylist.New(keylist.Values{2: {1}}), keylist.IncludeIfUsed
	measurement := sketch.Measurement{Probability: 0.125, Totals: sketch.Totals{PacketCount: 10_000}, Tables: []sketch.Table{table}}
	sealed, err := summary.Decode(summary.Seal(summary.Options{Edge: 1, Schema: schema, Listing: listing}, measurement, rand.New(rand.NewPCG(1, 1))))
	testkit.RequireNoError(t, err)
	merged := New(Config{Schema: schema, Roster: NewRoster([]traffic.Edge{{ID: 1, Name: "a", Region: "r"}})})
	testkit.RequireNoError(t, merged.Add(1, sealed))
	view, err := merged.View(Scope{Edge: "a"}, traffic.DstPort)
	testkit.RequireNoError(t, err)
	rows := view.Rank(Selection{}, traffic.Packets, 100, 0).Rows
	for _, row := range rows {
		if expected := row.Keys.First.Value >= 10; row.Scope.IsUnlisted() != expected {
			t.Errorf("key %d with %g packets is unlisted: %t, expected %t", row.Keys.First.Value, row.Estimate.Value, !expected, expected)
		}
	}
	if len(rows) < 10 {
		t.Errorf("the edge sent %d keys, expected at least 10", len(rows))
	}
}
