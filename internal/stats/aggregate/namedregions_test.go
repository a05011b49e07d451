package aggregate

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestCountOfOneRegionReadsTheOthersOnlyIfTheFleetCoversMore(t *testing.T) {
	const regionCount = 100
	var edges []traffic.Edge
	for id := range traffic.EdgeID(regionCount) {
		edges = append(edges, traffic.Edge{ID: id + 1, Name: fmt.Sprint("edge-", id), Region: fmt.Sprint("region-", id)})
	}
	roster := NewRoster(edges)
	// Each edge has one packet, except that edge-9 is missing. The table of outdatedRegion lacks its edge too.
	for outdatedRegion, expected := range map[string]struct{ viewCount, missingCount int }{"": {2, 1}, "region-7": {2 + regionCount, 2}} {
		var viewCount atomic.Int64
		grouped, err := ViewRegions(roster, Scope{Selector: NewSelector(Subset{Grouping: traffic.RegionAttribute})}, []string{"region-7"}, func(scope Scope) (*View, error) {
			viewCount.Add(1)
			tally := coverage.NewTally()
			for _, edge := range roster.ListEdges(scope) {
				if edge.Name != "edge-9" && (scope.Region == "" || scope.Region != outdatedRegion) {
					tally.Covered.Add(uint32(edge.ID))
				}
			}
			table := &Table{Scopes: Scopes{Packets: interval.Scope{Total: float64(tally.Covered.GetCardinality())}}}
			return &View{Table: table, Coverage: tally.Prove(roster.Expect(scope), true)}, nil
		})
		if err != nil || int(viewCount.Load()) != expected.viewCount || grouped.Coverage.MissingCount != expected.missingCount ||
			grouped.Scopes.Packets.Total != float64(regionCount-expected.missingCount) || grouped.FindTable("region-7").Scopes.Packets.Total != float64(2-expected.missingCount) {
			t.Errorf("with the outdated region %q, %d views give %+v, %v, expected %+v", outdatedRegion, viewCount.Load(), grouped, err, expected)
		}
	}
}
