package aggregate

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestFleetSumIsUsedOnlyIfItHasEachRegionOnce(t *testing.T) {
	type addition struct {
		region   string
		revision uint64
	}
	for name, test := range map[string]struct {
		additions []addition
		isWhole   bool
	}{
		"both regions":          {[]addition{{"east", 1}, {"west", 1}}, true},
		"a repeated scan":       {[]addition{{"west", 1}, {"west", 1}, {"east", 1}}, true},
		"one region":            {[]addition{{"east", 1}}, false},
		"one region twice":      {[]addition{{"east", 1}, {"east", 1}}, false},
		"an earlier revision":   {[]addition{{"east", 0}, {"west", 1}}, false},
		"an outdated whole sum": {[]addition{{"east", 0}, {"west", 0}}, false},
	} {
		var f fleetSum
		one := summary.Counts{Packets: interval.Estimate{Value: 1}}
		blocks := [][]summary.Entry{{{Key: traffic.Key{Value: 443}, Counts: one}}, {{Key: traffic.Key{Value: denseValueLimit}, Counts: one}}}
		id := fleetTableID{epoch: &epochState{}}
		for _, added := range test.additions {
			id.revision = added.revision
			f.addRegion(id, added.region, 1, blocks, new(summary.Columns))
		}
		id.revision = 1
		sums := f.takeSums(id, 2)
		if (sums != nil) != test.isWhole || f.takeSums(id, 2) != nil {
			t.Fatalf("%s: the sums are %v, expected them once if %t", name, sums, test.isWhole)
		}
		if !test.isWhole {
			continue
		}
		if entries := new(Buffer).sortEntries(sums); len(entries) != 2 || entries[0].Packets.Value != 2 || entries[1].Packets.Value != 2 {
			t.Errorf("%s: the entries are %v, expected two of 2 packets", name, entries)
		}
	}
}
