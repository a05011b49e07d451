package query

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

type filters = map[traffic.Dimension]string

func newFlow(source string, customerID uint32, port uint16, packetCount int) flow {
	address, _ := netip.ParseAddr(source)
	return flow{traffic.Sample{SrcPrefix: traffic.EncodePrefix(address), Customer: customerID, DstPort: traffic.EncodePort(port), Bytes: 100 + uint64(port%2)}, packetCount}
}

func newExactFleet(kind traffic.SketchKind) *testFleet {
	return newFleet(kind,
		testEdge{region: "east", flows: []flow{newFlow("192.0.2.1", 1, 443, 50), newFlow("192.0.3.1", 1, 80, 20), newFlow("2001:db8:1::1", 2, 443, 9)}},
		testEdge{region: "east", flows: []flow{newFlow("192.0.2.9", 2, 443, 30), newFlow("", 0, 0, 4)}},
		testEdge{region: "west", flows: []flow{newFlow("198.51.100.1", 1, 443, 60), newFlow("2001:db8:2::1", 2, 80, 7), newFlow("192.0.2.1", 1, 80, 5)}},
	)
}

func formatResults(results []Result) string {
	var texts []string
	for _, result := range results {
		text := fmt.Sprintf("%s=%g", result.Key, result.Estimate)
		if result.Lower != result.Estimate || result.Upper != result.Estimate || !result.MeetsTarget {
			text += fmt.Sprintf("[%g,%g]", result.Lower, result.Upper)
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, " ")
}

func TestExactQueries(t *testing.T) {
	const prefix, name, port = traffic.SrcPrefix, traffic.Customer, traffic.DstPort
	for _, test := range []struct {
		request    Request
		expected   string
		needsKeyed bool
	}{
		{Request{Dimension: prefix}, "192.0.2.0/24=85 198.51.100.0/24=60 192.0.3.0/24=20 2001:db8:1::/48=9 2001:db8:2::/48=7 none=4", false},
		{Request{Dimension: name, Limit: 2, Measure: traffic.Bytes}, "acme=13610 c++ shop=4639", false},
		{Request{Dimension: port, Region: "west"}, "443=60 80=12", false},
		{Request{Dimension: port, Edge: "edge-2"}, "443=30 0=4", false},
		{Request{Dimension: prefix, Keys: []string{"192.0.2.77", "2001:0db8:1::5/48", "10.0.0.0/24", "none"}}, "192.0.2.0/24=85 2001:db8:1::/48=9 10.0.0.0/24=0 none=4", false},
		{Request{Dimension: name, Keys: []string{"initech", "nobody", "none"}}, "initech=0 nobody=0 none=4", false},
		{Request{Dimension: prefix, Keys: []string{"192.0.0.0/16", "0.0.0.0/0", "::/0"}}, "192.0.0.0/16=105 0.0.0.0/0=165 ::/0=16", true},
		{Request{Dimension: prefix, PrefixLength: 16, IPv6PrefixLength: 32}, "192.0.0.0/16=105 198.51.0.0/16=60 2001:db8::/32=16 none=4", true},
		{Request{Dimension: prefix, Filters: filters{prefix: "192.0.0.0/8"}}, "192.0.2.0/24=85 192.0.3.0/24=20", true},
		{Request{Dimension: prefix, Filters: filters{name: "acme"}}, "198.51.100.0/24=60 192.0.2.0/24=55 192.0.3.0/24=20", true},
		{Request{Dimension: prefix, Filters: filters{name: "acme"}, PrefixLength: 8}, "192.0.0.0/8=75 198.0.0.0/8=60", true},
		{Request{Dimension: port, Filters: filters{name: "c++ shop"}, Keys: []string{"80", "22"}}, "80=7 22=0", true},
		{Request{Dimension: name, Filters: filters{port: "80"}}, "acme=25 c++ shop=7", true},
		{Request{Dimension: name, Filters: filters{prefix: "192.0.0.0/16"}}, "acme=75 c++ shop=30", true},
		{Request{Dimension: name, Filters: filters{port: "443"}, Keys: []string{"c++ shop"}}, "c++ shop=39", true},
		{Request{Dimension: traffic.CustomerDstPort, Limit: 2}, "acme+443=110 c++ shop+443=39", true},
		{Request{Dimension: traffic.CustomerDstPort, Filters: filters{name: "acme"}}, "acme+443=110 acme+80=25", true},
		{Request{Dimension: traffic.CustomerSrcPrefix, Keys: []string{"c++ shop+2001:db8::/32"}}, "c++ shop+2001:db8::/32=16", true},
	} {
		for _, kind := range sketchKinds {
			for shardCount := 1; shardCount <= 3; shardCount++ {
				answer, err := newExactFleet(kind).buildEngine(t, 1, shardCount).Query(t.Context(), test.request)
				switch {
				case kind == traffic.SketchCount && test.needsKeyed:
					if !errors.Is(err, ErrBadRequest) {
						t.Errorf("%+v: the count sketch returned %v, expected ErrBadRequest", test.request, err)
					}
				case err != nil:
					t.Errorf("%+v: %v", test.request, err)
				case formatResults(answer.Results) != test.expected || answer.Partial:
					t.Errorf("%s, %d shards, %+v: results are %s, expected %s", kind, shardCount, test.request, formatResults(answer.Results), test.expected)
				case answer.MayOmitKeys != (kind == traffic.SketchCount && test.request.Keys == nil):
					t.Errorf("%s, %+v: MayOmitKeys is %t", kind, test.request, answer.MayOmitKeys)
				}
			}
		}
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	engine := newExactFleet(traffic.SketchKeyed).buildEngine(t, 1, 2)
	const prefix, name, port = traffic.SrcPrefix, traffic.Customer, traffic.DstPort
	for expected, request := range map[string]Request{
		"dimension is required":    {},
		`measure "bits"`:           {Dimension: port, Measure: "bits"},
		"exclude each other":       {Dimension: port, Region: "east", Edge: "edge-1"},
		`no region "north"`:        {Dimension: port, Region: "north"},
		`no edge "edge-9"`:         {Dimension: port, Edge: "edge-9"},
		"limit is -1":              {Dimension: port, Limit: -1},
		"limit is 10001":           {Dimension: port, Limit: MaxLimit + 1},
		"1001 keys":                {Dimension: port, Keys: slices.Repeat([]string{"80"}, MaxKeyCount+1)},
		"limit of 100":             {Dimension: port, Keys: slices.Repeat([]string{"80"}, MaxSplitKeyCount+1), SplitByRegion: true},
		"not a port":               {Dimension: port, Keys: []string{"65536"}},
		"is empty":                 {Dimension: name, Keys: []string{""}},
		"expected a CIDR":          {Dimension: prefix, Keys: []string{"192.0.2"}},
		"counted is /24":           {Dimension: prefix, Keys: []string{"192.0.2.0/25"}},
		"between its fields":       {Dimension: traffic.CustomerDstPort, Keys: []string{"acme"}},
		"unknown customer":         {Dimension: port, Filters: filters{name: "nobody"}},
		"does not count dimension": {Dimension: prefix, Filters: filters{port: "80"}},
		"more than two fields":     {Dimension: prefix, Filters: filters{port: "80", name: "acme"}},
		"single-field dimension":   {Dimension: prefix, Filters: filters{traffic.CustomerDstPort: "acme+80"}},
		"outside the filter":       {Dimension: prefix, Filters: filters{prefix: "10.0.0.0/16"}, Keys: []string{"10.0.0.0/8"}},
		"shorter than that":        {Dimension: prefix, Filters: filters{prefix: "10.0.0.0/16"}, PrefixLength: 8},
		"prefix lengths are 25":    {Dimension: prefix, PrefixLength: 25},
		"needs dimension":          {Dimension: port, PrefixLength: 16},
		"split by region":          {Dimension: port, SplitByRegion: true},
	} {
		if _, err := engine.Query(t.Context(), request); !errors.Is(err, ErrBadRequest) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected ErrBadRequest with %q", err, expected)
		}
	}
}

func TestAnswerHasTheDocumentedJSON(t *testing.T) {
	fleet := newExactFleet(traffic.SketchKeyed)
	fleet.edges[1].isSilent = true
	actual, err := json.Marshal(mustQuery(t, fleet.buildEngine(t, 1, 1), Request{Dimension: traffic.DstPort, Limit: 1, ExpandEdges: true}))
	expected := `{"epoch":100,"start":"1970-01-01T00:16:40Z","end":"1970-01-01T00:16:50Z","revision":2,"scope":"fleet","direction":"ingress",` +
		`"dimension":"dst_port","measure":"packets","confidence":0.95,"target":{"relative_error":0.05,"floor":10000},"source":"summaries","pulled":false,"total":151,"partial":true,` +
		`"coverage":{"expected_count":3,"covered_count":2,"covered_ids":"1,3",` +
		`"expected_edge_epoch_count":3,"covered_edge_epoch_count":2,"edge_epoch_share":0.6666666666666666,"estimated_traffic_share":0.6666666666666666,` +
		`"load_unknown":true,"missing":[{"edge":"edge-2","reason":"no_summary"}],"degraded":[],"covered":["edge-1","edge-3"]},` +
		`"results":[{"key":"443","estimate":119,"lower":119,"upper":119,"meets_target":true}]}`
	if err != nil || string(actual) != expected {
		t.Errorf("JSON is %s (error %v), expected %s", actual, err, expected)
	}
}

func TestCoverageNamesEveryGap(t *testing.T) {
	type modifier = func(*meter.Measurement, *summary.Options)
	fleet := newFleet(traffic.SketchKeyed)
	for _, modify := range []modifier{
		nil, nil, nil,
		func(m *meter.Measurement, _ *summary.Options) { m.Missing = traffic.ReasonDeadInput },
		func(m *meter.Measurement, _ *summary.Options) { m.LostPackets = 3 },
		func(_ *meter.Measurement, o *summary.Options) { o.Schema.CustomerMapDigest++ },
		func(m *meter.Measurement, _ *summary.Options) { m.Tables = m.Tables[:2] },
		func(m *meter.Measurement, o *summary.Options) {
			m.Tables = nil
			o.Schema.Kind = traffic.SketchCount
		},
		nil,
	} {
		fleet.edges = append(fleet.edges, testEdge{region: "east", flows: []flow{newFlow("192.0.2.1", 1, 80, 10), newFlow("", 0, 0, 10)}, modify: modify})
	}
	fleet.edges[8].isSilent = true
	engine := fleet.buildEngine(t, 1, 1)
	mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix})
	if err := engine.Shards[0].(LocalShard).Source.(*aggregate.Aggregate).Update(aggregate.Report{Edge: 3, IsConflicted: true}); err != nil {
		t.Fatal(err)
	}
	const commonGaps = "4:dead_input %s8:configuration_mismatch 9:no_summary"
	for _, test := range []struct {
		dimension                    traffic.Dimension
		key, ids, mismatch, expected string
	}{
		{traffic.SrcPrefix, "192.0.2.0/24", "1-3,5-7", "", "192.0.2.0/24=60[60,63]"},
		{traffic.Customer, "acme", "1-3,5,7", "6:configuration_mismatch ", "acme=50[50,53]"},
		{traffic.DstPort, "80", "1-3,5-6", "7:configuration_mismatch ", "80=50[50,53]"},
	} {
		answer := mustQuery(t, engine, Request{Dimension: test.dimension, Keys: []string{test.key}})
		var gaps []string
		for _, gap := range answer.Coverage.Missing {
			gaps = append(gaps, strings.TrimPrefix(gap.Edge, "edge-")+":"+string(gap.Reason))
		}
		if strings.Join(gaps, " ") != fmt.Sprintf(commonGaps, test.mismatch) || answer.Coverage.CoveredIDs != test.ids ||
			!slices.Equal(answer.Coverage.Degraded, []Gap{
				{Edge: "edge-3", Reason: traffic.ReasonIdentityConflict, IsLossEstimated: true, UnreportedPackets: 20},
				{Edge: "edge-5", Reason: traffic.ReasonCountedLoss, LostPackets: 3},
			}) ||
			formatResults(answer.Results) != test.expected || !answer.Partial || answer.Revision != 9 {
			t.Errorf("%s: answer is %+v", test.dimension, answer)
		}
	}
	if answer := mustQuery(t, engine, Request{Dimension: traffic.DstPort, Edge: "edge-5"}); !answer.Partial || len(answer.Coverage.Missing) != 0 {
		t.Errorf("a degraded edge alone has the answer %+v, expected a partial one with no missing edge", answer)
	}
}

func TestMeetsTarget(t *testing.T) {
	flows := []flow{newFlow("", 1, 1, 200_000), newFlow("", 2, 2, 12_000), newFlow("", 3, 3, 50)}
	engine := newFleet(traffic.SketchKeyed, testEdge{region: "east", weight: 20, flows: flows}).buildEngine(t, 1, 1)
	engine.Contract.Watches = []contract.Watch{{Dimension: traffic.Customer, Key: "acme", RelativeError: 0.01}}
	ports := []string{"1", "2", "3"}
	names := []string{"acme", "c++ shop", "initech"}
	// The relative errors are about 2%, 9% and 200%. The last key is far below every floor.
	for _, test := range []struct {
		request  Request
		expected []bool
	}{
		{Request{Dimension: traffic.DstPort, Keys: ports}, []bool{true, false, true}},
		{Request{Dimension: traffic.DstPort, Keys: ports, Region: "east"}, []bool{true, true, true}},
		{Request{Dimension: traffic.Customer, Keys: names}, []bool{false, false, true}},
		{Request{Dimension: traffic.DstPort, Keys: ports, Measure: traffic.Bytes}, []bool{false, false, false}},
	} {
		answer := mustQuery(t, engine, test.request)
		if !slices.EqualFunc(answer.Results, test.expected, func(result Result, expected bool) bool { return result.MeetsTarget == expected }) {
			t.Errorf("%+v: results are %+v, expected meets_target %v", test.request, answer.Results, test.expected)
		}
	}
}

func TestLargeKeyIsStrictOnlyWhereTheTargetAllows(t *testing.T) {
	engine := newFleet(traffic.SketchKeyed, testEdge{weight: 20, flows: []flow{newFlow("", 1, 1, 200_000), newFlow("", 2, 2, 200_000)}}).buildEngine(t, 1, 1)
	computeZ := func(relativeError float64) (float64, bool) {
		engine.Contract.Fleet.RelativeError = relativeError
		result := mustQuery(t, engine, Request{Dimension: traffic.DstPort, Keys: []string{"1"}}).Results[0]
		return (result.Upper - result.Lower) / 2 / math.Sqrt(19*result.Estimate), result.MeetsTarget
	}
	for relativeError, expected := range map[float64]float64{0.05: 2.326, 0.0215: 2.054} {
		if z, meetsTarget := computeZ(relativeError); math.Abs(z-expected) > 0.005 || !meetsTarget {
			t.Errorf("target %g: z is %g and meets_target %t, expected %g and true", relativeError, z, meetsTarget, expected)
		}
	}
}

func TestUnroundedKeyHasTheSmallerWeightOnlyIfEveryEdgeExemptsIt(t *testing.T) {
	exempt := testEdge{
		weight:  10,
		quantum: 1000,
		flows:   []flow{newFlow("", 2, 0, 100_000)},
		modify: func(_ *meter.Measurement, o *summary.Options) {
			o.UnroundedKeys = map[traffic.Dimension][]traffic.Key{traffic.Customer: {{Value: 1}}}
		},
	}
	for expected, edges := range map[string][]testEdge{
		"acme=0[0,39] initech=0[0,3896]":  {exempt, exempt},
		"acme=0[0,390] initech=0[0,3896]": {exempt, {region: "west", weight: 10, quantum: 100, flows: exempt.flows}, exempt},
	} {
		answer := mustQuery(t, newFleet(traffic.SketchKeyed, edges...).buildEngine(t, 1, 1), Request{Dimension: traffic.Customer, Keys: []string{"acme", "initech"}})
		if actual := formatResults(answer.Results); actual != expected {
			t.Errorf("results are %s, expected %s", actual, expected)
		}
	}
}

func TestWatchedKeyIsTighterOnlyWhileCoarseEdgesSampleNoneOfIt(t *testing.T) {
	exempt := func(_ *meter.Measurement, o *summary.Options) {
		o.UnroundedKeys = map[traffic.Dimension][]traffic.Key{traffic.Customer: {{Value: 1}}}
	}
	fine := testEdge{weight: 3, flows: []flow{newFlow("", 1, 0, 2000)}, modify: exempt}
	for name, test := range map[string]struct {
		coarse               testEdge
		minMargin, maxMargin float64
	}{
		"unsampled": {testEdge{flows: []flow{newFlow("", 2, 0, 100_000)}, modify: exempt}, 165, 175},
		"sampled":   {testEdge{flows: []flow{newFlow("", 2, 0, 100_000), newFlow("", 1, 0, 1000)}, modify: exempt}, 400, 800},
		"counted loss": {testEdge{flows: []flow{newFlow("", 2, 0, 100_000)}, modify: func(m *meter.Measurement, o *summary.Options) {
			m.LostPackets = 1
			exempt(m, o)
		}}, 235, 255},
		"not watched": {testEdge{flows: []flow{newFlow("", 2, 0, 100_000)}}, 235, 255},
	} {
		test.coarse.region = "west"
		test.coarse.weight = 60
		for shardCount := 1; shardCount <= 2; shardCount++ {
			engine := newFleet(traffic.SketchKeyed, fine, test.coarse).buildEngine(t, 1, shardCount)
			result := mustQuery(t, engine, Request{Dimension: traffic.Customer, Keys: []string{"acme"}}).Results[0]
			if margin := result.Upper - result.Estimate; margin < test.minMargin || margin > test.maxMargin {
				t.Errorf("%s, %d shards: result is %+v, expected a margin of %g to %g", name, shardCount, result, test.minMargin, test.maxMargin)
			}
		}
	}
}

func TestIdleEdgeAddsNoWeight(t *testing.T) {
	fleet := newFleet(traffic.SketchKeyed, testEdge{flows: []flow{newFlow("", 1, 80, 5), newFlow("", 1, 81, 5)}}, testEdge{weight: 1000})
	answer := mustQuery(t, fleet.buildEngine(t, 1, 1), Request{Dimension: traffic.DstPort, Keys: []string{"80"}})
	if actual := formatResults(answer.Results); actual != "80=5" {
		t.Errorf("results are %s, expected 80=5", actual)
	}
}

func TestUnlimitedEngineListsEveryKey(t *testing.T) {
	var edge testEdge
	for index := range 2 * MaxLimit {
		edge.flows = append(edge.flows, newPrefixFlow(index, 1, 64))
	}
	engine := newFleet(traffic.SketchKeyed, edge).buildEngine(t, 1, 1)
	engine.IsUnlimited = true
	results := mustQuery(t, engine, Request{Dimension: traffic.SrcPrefix}).Results
	for index := range edge.flows {
		if expected := (Result{Key: formatPrefix(index), Estimate: 1, Lower: 1, Upper: 1, MeetsTarget: true}); results[index] != expected {
			t.Fatalf("result %d is %+v, expected %+v", index, results[index], expected)
		}
	}
}

func FuzzParseKeyRange(f *testing.F) {
	for _, text := range []string{"192.0.2.0/24", "::/0", "::ffff:1.2.3.4", "fe80::1%eth0", "c++ shop+443", "none+none", "80+10.0.0.0/8"} {
		f.Add(text)
	}
	customers := newFleet(traffic.SketchKeyed).customers
	f.Fuzz(func(t *testing.T, text string) {
		for _, dimension := range traffic.PushableDimensions() {
			if expected, err := ParseKeyRange(dimension, text, customers); err == nil {
				if actual, err := ParseKeyRange(dimension, formatKeyRange(dimension, expected, customers), customers); actual != expected || err != nil {
					t.Errorf("%s %q: its canonical text parses to %v (error %v), expected %v", dimension, text, actual, err, expected)
				}
			}
		}
	})
}
