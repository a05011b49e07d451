package labels

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testcluster"
)

// In fra, eth0 of fra-2 inherits the provider that eth1 has by itself. In lon it has none.
func TestInterfaceThatChangesItsGroupWithItsRegionIsMarked(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, time.Minute)
		f.setLabels("fra", "", "", "provider", "lumen")
		must(f.Admin().UpdateEdges(t.Context(), []api.EdgeUpdate{{Name: "fra-2", Region: "lon"}}))
		time.Sleep(time.Minute)
		if missing, isPartial := f.listMissing(f.Admin(), "dimension=edge&label=provider=lumen&start=90s"); !isPartial || len(missing) != 1 || missing[0] != "fra-2 not_recorded" {
			t.Errorf("%v are missing, and partial is %t, expected fra-2 to be not_recorded", missing, isPartial)
		}
		// The move changes no group of these.
		for _, text := range []string{"dimension=interface", "dimension=interface+dst_port", "dimension=dst_port&interface=eth1"} {
			f.checkAnswer(f.Admin(), text+"&edge=fra-2&start=90s", false)
			time.Sleep(time.Second)
		}
	})
}
