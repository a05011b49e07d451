package server

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
)

func TestRegionWithoutARowIsPartialIfTheRosterIsUnconfirmed(t *testing.T) {
	for _, isUnconfirmed := range []bool{false, true} {
		view := api.FleetView{Epoch: 2}
		arrangeRows(&view, []api.RegionLoad{{Epoch: 1, Region: "ams"}, {Epoch: 2, Region: "fra", IsRosterUnconfirmed: isUnconfirmed}}, "")
		if actual := view.Regions[0]; actual.Partial != isUnconfirmed || actual.IsRosterUnconfirmed != isUnconfirmed {
			t.Errorf("with isUnconfirmed %t, the region is %+v", isUnconfirmed, actual)
		}
	}
}
