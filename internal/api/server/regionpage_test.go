package server_test

import (
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestFleetViewListsAPageOfRegions(t *testing.T) {
	backend, caller := startServer(t)
	backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, PartialEpochs: []traffic.Epoch{4}})
	for parameters, expected := range map[string]struct {
		names                     string
		regionCount, unknownCount int
	}{
		"":                         {"ams fra", 2, 0},
		"limit=5":                  {"fra ams", 2, 0},
		"limit=1&epoch=4":          {"ams", 2, 1},
		"limit=1&offset=1&epoch=4": {"fra", 2, 1},
		"limit=1&offset=7":         {"", 2, 0},
		"match=RA&epoch=4":         {"fra", 1, 0},
	} {
		view := fetchReply[api.FleetView](t, caller, "/fleet?expand=plan&"+parameters)
		var names []string
		for _, region := range view.Regions {
			if names = append(names, region.Region); region.Accuracy == nil {
				t.Errorf("%s: region %s has no accuracy", parameters, region.Region)
			}
		}
		if strings.Join(names, " ") != expected.names || view.RegionCount != expected.regionCount || view.UnknownRegionCount != expected.unknownCount {
			t.Errorf("%s: the view lists %v of %d regions with %d unknown, expected %+v", parameters, names, view.RegionCount, view.UnknownRegionCount, expected)
		}
	}
}
