package allocator

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestPlanCarriesItsSiteInFieldsThatTheReleaseIgnores(t *testing.T) {
	plain := NewBuiltInPlan()
	plain.IsProvisional = false
	for _, site := range []sitePlan{{}, {needsSummary: true}, {quantum: 512, edgeCount: 1}, {quantum: 64, edgeCount: maxSiteEdgeCount}} {
		sent := *plain
		sent.site = site
		encoded := sent.Encode(Version{})
		decoded, _, err := DecodePlan(encoded)
		testkit.RequireNoError(t, err)
		if decoded.site != site || decoded.isCountSketch || decoded.Weight != plain.Weight || len(encoded) != len(plain.Encode(Version{})) {
			t.Errorf("%+v is decoded as %+v", site, decoded)
		}
		if _, canFeed := decoded.ComputeSiteLimits(1e6); canFeed == site.needsSummary {
			t.Errorf("%+v: canFeed is %t", site, canFeed)
		}
	}
	if _, canFeed := NewBuiltInPlan().ComputeSiteLimits(1e6); canFeed {
		t.Error("an edge that does not know its contract may feed")
	}
}
