package query

import (
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// newAmbiguousEngine returns an edge with 10 packets of own, 300 undecided ones, and lostCount lost ones. Only host and guest share an address.
func newAmbiguousEngine(t *testing.T, lostCount uint64) *Engine {
	f := newFleet(traffic.SketchKeyed, testEdge{
		region: "east",
		flows:  []flow{newFlow("192.0.2.1", 3, 443, 10), newFlow("192.0.2.1", traffic.None, 0, 300)},
		modify: func(m *meter.Measurement, _ *summary.Options) {
			m.LostPackets, m.LostSamples, m.AmbiguousSamples = lostCount, 300, 300
		},
	})
	var err error
	f.customers, err = customer.ReadCSV(strings.NewReader("192.0.2.1/32,guest,8080\n192.0.2.1/32,host,\n192.0.2.2/32,own,\n"), nil)
	testkit.RequireNoError(t, err)
	f.schema.CustomerMapDigest = f.customers.Digest()
	return f.buildEngine(t, 1, 1)
}

func expectResults(t *testing.T, engine *Engine, request Request, expected string) *Answer {
	t.Helper()
	answer, err := engine.Query(t.Context(), request)
	testkit.RequireNoError(t, err)
	if actual := formatResults(answer.Results); actual != expected {
		t.Errorf("the results of %+v are %q, expected %q", request, actual, expected)
	}
	return answer
}

func TestUndecidedPacketsWidenOnlyTheirPossibleCustomers(t *testing.T) {
	engine := newAmbiguousEngine(t, 0)
	byCustomer := Request{Dimension: traffic.Customer, Keys: []string{"guest", "host", "own"}}
	expectResults(t, engine, byCustomer, "guest=0[0,300] host=0[0,300] own=10")
	expectResults(t, engine, Request{Dimension: traffic.DstPort, Filters: filters{traffic.Customer: "own"}}, "443=10")
	expectResults(t, engine, Request{Dimension: traffic.DstPort, Filters: filters{traffic.Customer: "host"}, Keys: []string{"443"}}, "443=0[0,300]")
}

// Customer own shared no address in the epoch, but only the newest map is decoded.
func TestLimitEarlierMapGivesUndecidedPacketsToEveryCustomer(t *testing.T) {
	engine := newAmbiguousEngine(t, 0)
	var err error
	engine.Customers, err = customer.ReadCSV(strings.NewReader("192.0.2.1/32,host,\n"), engine.Customers)
	testkit.RequireNoError(t, err)
	expectResults(t, engine, Request{Dimension: traffic.Customer, Keys: []string{"guest", "host"}}, "guest=0[0,300] host=0[0,300]")
	if actual := formatResults(mustQuery(t, engine, Request{Dimension: traffic.Customer, Keys: []string{"own"}}).Results); actual != "own=10[10,310]" {
		t.Errorf("the result is %q; if it is an exact 10, the documented limit no longer holds", actual)
	}
}

func TestRangeIsNarrowedOnlyUnderOneMap(t *testing.T) {
	engine := newAmbiguousEngine(t, 0)
	engine.EpochCount = 2
	first := coverage.CustomerMap{FirstEpoch: engine.Epoch - 1}
	later := coverage.CustomerMap{FirstEpoch: engine.Epoch}
	for _, test := range []struct {
		maps         []coverage.CustomerMap
		expectedLoss float64
	}{{[]coverage.CustomerMap{first}, 0}, {[]coverage.CustomerMap{first, later}, 300}, {[]coverage.CustomerMap{later}, 300}} {
		engine.Catalog.CustomerMaps = test.maps
		answer := mustQuery(t, engine, Request{Dimension: traffic.Customer, Keys: []string{"own", "host"}, IncludesRows: true})
		if answer.Results[0].Upper != 10+test.expectedLoss || answer.Rows[0].Scope.Loss.Value != test.expectedLoss || answer.Rows[1].Scope.Loss.Value != 300 {
			t.Errorf("under the maps %v, the answer is %+v, expected an allowance of %g for own and 300 for host", test.maps, answer, test.expectedLoss)
		}
	}
}

func TestLossBesideAmbiguityIsReportedAlone(t *testing.T) {
	answer := expectResults(t, newAmbiguousEngine(t, 8), Request{Dimension: traffic.DstPort, Keys: []string{"443"}}, "443=10[10,18]")
	if gaps := answer.Coverage.Degraded; len(gaps) != 1 || gaps[0].LostPackets != 8 || gaps[0].LostSamples+gaps[0].UnsampledPackets != 0 {
		t.Errorf("the degraded edges are %+v, expected one with only 8 lost packets", gaps)
	}
}

// A further segment has the key of its buffer, and no buffer has port 53.
func TestLimitUncountedSegmentsWidenEveryKey(t *testing.T) {
	engine := newFleet(traffic.SketchKeyed, testEdge{
		region: "east",
		flows:  []flow{newFlow("192.0.2.1", traffic.None, 443, 100)},
		modify: func(m *meter.Measurement, _ *summary.Options) { m.LostPackets, m.AmbiguousPackets = 25, 25 },
	}).buildEngine(t, 1, 1)
	answer, err := engine.Query(t.Context(), Request{Dimension: traffic.DstPort, Keys: []string{"53"}})
	testkit.RequireNoError(t, err)
	if actual := formatResults(answer.Results); actual != "53=0[0,25]" || answer.Partial {
		t.Errorf("the results are %q, and Partial is %t; if they are a complete 0, the documented limit no longer holds", actual, answer.Partial)
	}
}
