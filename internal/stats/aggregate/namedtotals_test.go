package aggregate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestCountOfNamedGroupsBuildsOnlyThose(t *testing.T) {
	const interfaceCount = 500
	edges := []traffic.Edge{{ID: 1, Name: "a", Region: "east"}, {ID: 2, Name: "b", Region: "east"}}
	names := map[uint32]string{}
	var entries []summary.Entry
	for index := range interfaceCount {
		name := fmt.Sprint("eth", index)
		names[traffic.EncodeInterface(name)] = name
		for _, edge := range edges {
			key := traffic.Key{Group: uint32(edge.ID), Value: uint64(traffic.EncodeInterface(name))}
			entries = append(entries, summary.Entry{Key: key, Counts: summary.Counts{Packets: interval.Estimate{Value: float64(edge.ID)}}})
		}
	}
	slices.SortFunc(entries, func(a, b summary.Entry) int { return a.Key.Compare(b.Key) })
	view := &View{Table: &Table{Entries: NewEntries(entries)}, Coverage: coverage.Counted{Covered: roaring.BitmapOf(1, 2)}}
	for _, test := range []struct {
		grouping traffic.Grouping
		group    string
		expected float64
	}{{"edge+interface", "b+eth7", 2}, {"interface", "eth7", 3}, {"edge", "a", interfaceCount}} {
		lookupCount := 0
		selector := NewSelector(Subset{Grouping: test.grouping})
		selector.SetInterfaceNames(func(_ traffic.EdgeID, value uint32) (string, bool) { lookupCount++; return names[value], true })
		grouped := GroupTotals(view, NewRoster(edges), Scope{Selector: selector}, []string{test.group}, false)
		actual := grouped.FindTable(test.group).Lookup(traffic.KeyRange{}, traffic.Packets).Estimate.Value
		if actual != test.expected || grouped.Scopes.Packets.Total != 3*interfaceCount || len(grouped.Tables) != 1 || lookupCount > len(edges) {
			t.Errorf("%s has %g of %g packets, from %d tables and %d names, expected %g of %d from one table",
				test.group, actual, grouped.Scopes.Packets.Total, len(grouped.Tables), lookupCount, test.expected, 3*interfaceCount)
		}
	}
}
