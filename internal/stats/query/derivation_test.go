package query

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/testkit/geotest"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// buildDatabases gives the /24s that have the indexes below prefixCount the results of describe.
func buildDatabases(t testing.TB, prefixCount int, describe func(index int) (asn uint32, country string)) geo.Databases {
	records := make([]geotest.Record, prefixCount)
	for index := range records {
		records[index].Network = formatPrefix(index)
		records[index].ASN, records[index].Country = describe(index)
	}
	data := geotest.Build(t, records...)
	databases, err := geo.Files{ASNFile: "asn", CountryFile: "country"}.Load(func(string) ([]byte, error) { return data, nil })
	testkit.RequireNoError(t, err)
	return databases
}

// describeTestPrefix interleaves runs of different lengths, and leaves some prefixes without a record.
func describeTestPrefix(index int) (asn uint32, country string) {
	return uint32(index / 3 % 5), []string{"DE", "", "FR", "US"}[index/7%4]
}

func setDatabases(engine *Engine, databases geo.Databases) {
	engine.Databases = databases
	for _, shard := range engine.Shards {
		if remote, isRemote := shard.(*remoteShard); isRemote {
			remote.databases = databases
		}
	}
}

func TestDerivedAnswersMatchExactSums(t *testing.T) {
	const prefixCount = 700
	random := rand.New(rand.NewPCG(1, 2))
	fleet := newFleet(traffic.SketchKeyed, testEdge{region: "a"}, testEdge{region: "b"}, testEdge{region: "c"})
	fleet.schema.Dimensions = traffic.PushableDimensions()
	var flows []flow
	for index := range 3000 {
		f := newPrefixFlow(random.IntN(prefixCount), 1+random.IntN(9), 100)
		f.sample.Customer = random.Uint32N(4)
		f.sample.DstPort = random.Uint32N(3)
		flows = append(flows, f)
		fleet.edges[index%3].flows = append(fleet.edges[index%3].flows, f)
	}
	formatField := func(f flow, field *traffic.Field) string {
		value := f.sample.Tuple(field.ID)[0]
		asn, country := describeTestPrefix(int(f.sample.SrcPrefix - traffic.IPv4Base))
		if field.ID == traffic.SrcASN && asn != 0 {
			return fmt.Sprint(asn)
		} else if field.ID == traffic.SrcCountry && country != "" {
			return country
		}
		return field.Format(traffic.ValueRange{First: value, Last: value}, fleet.customers)
	}
	engine := fleet.buildEngine(t, 1, 2)
	databases := buildDatabases(t, prefixCount, describeTestPrefix)
	engine.RankingCache = new(RankingCache)
	setDatabases(engine, databases)
	type filters = map[traffic.Dimension]string
	for _, test := range []struct {
		dimension string
		filters   filters
	}{
		{"src_asn", nil}, {"src_country", nil}, {"src_country+src_asn", nil}, {"customer+src_asn", nil}, {"src_country+dst_port", nil},
		{"src_asn+src_prefix+customer", nil}, {"src_asn", filters{traffic.SrcASN: "4"}},
		{"src_asn", filters{traffic.SrcCountry: "FR"}}, {"src_asn", filters{traffic.SrcCountry: "none"}},
		{"src_asn", filters{traffic.Customer: "acme"}}, {"src_country", filters{traffic.SrcPrefix: "0.1.0.0/16"}},
		{"src_prefix", filters{traffic.SrcASN: "2"}}, {"customer", filters{traffic.SrcASN: "3", traffic.SrcCountry: "US"}},
		{"dst_port+src_prefix", filters{traffic.SrcCountry: "DE"}},
	} {
		dimension, err := traffic.ParseDimension(test.dimension)
		testkit.RequireNoError(t, err)
		expected := map[string]float64{}
		for _, f := range flows {
			isSelected := true
			for field, text := range test.filters {
				// A /16 matches by its first two octets.
				isSelected = isSelected && strings.HasPrefix(formatField(f, field.Fields()[0]), strings.TrimSuffix(text, "0.0/16"))
			}
			var texts []string
			for _, field := range dimension.Fields() {
				texts = append(texts, formatField(f, field))
			}
			if isSelected {
				expected[strings.Join(texts, "+")] += float64(f.packetCount)
			}
		}
		keys := slices.Sorted(maps.Keys(expected))
		for _, request := range []Request{{Limit: MaxLimit}, {Keys: keys[:min(len(keys), MaxKeyCount)]}} {
			request.Dimension = dimension
			request.Filters = test.filters
			answer := mustQuery(t, engine, request)
			if len(answer.Databases) == 0 || len(answer.Results) == 0 || len(request.Keys) == 0 && len(answer.Results) != len(expected) {
				t.Errorf("%+v: %d results from %v, expected %d and a database", test, len(answer.Results), answer.Databases, len(expected))
			}
			for _, result := range answer.Results {
				if count := expected[result.Key]; count == 0 || result.Estimate != count || result.Lower != count || result.Upper != count {
					t.Fatalf("%+v: result is %+v, expected exactly %g", test, result, count)
				}
			}
		}
		checkStoredKeys(t, engine, Request{Dimension: dimension, Filters: test.filters, Keys: keys[len(keys)-1:]})
	}
}

// checkStoredKeys compares a count from the whole table with one from the keys that history would read.
func checkStoredKeys(t *testing.T, engine *Engine, request Request) {
	p, err := engine.buildPlan(&request)
	testkit.RequireNoError(t, err)
	view, err := engine.Shards[0].(LocalShard).ViewDirection(traffic.Ingress, aggregate.Scope{}, p.Dimension)
	testkit.RequireNoError(t, err)
	keys, selection := p.SelectStoredKeys()
	stored := slices.DeleteFunc(view.Entries.List(), func(entry summary.Entry) bool {
		if len(keys) == 0 {
			return selection.HasGroup && entry.Key.Group != selection.Group
		}
		return !slices.ContainsFunc(keys, func(r traffic.KeyRange) bool { return r.Contains(entry.Key) })
	})
	actual := p.deriveTable(&aggregate.Table{Entries: aggregate.NewEntries(stored), Scopes: view.Scopes}).Lookup(p.Keys[0], traffic.Packets)
	if expected := p.deriveTable(view.Table).Lookup(p.Keys[0], traffic.Packets); actual.Estimate != expected.Estimate || actual.Scope != expected.Scope {
		t.Errorf("%+v: the stored keys give %v, expected %v", request, actual, expected)
	}
}

// Each system's prefixes are far below the quantum, so rounding drops most of them, and all of a
// small system's. At the promised 95%, fewer than 93% of 2,400 intervals hold with probability 1e-5.
func TestDerivedIntervalsCoverDroppedPrefixes(t *testing.T) {
	const systemCount, trialCount = 12, 200
	// System n has 2^(n-1) prefixes.
	describe := func(index int) (uint32, string) { return uint32(len(fmt.Sprintf("%b", index+1))), "DE" }
	databases := buildDatabases(t, 1<<systemCount-1, describe)
	fleet := newFleet(traffic.SketchKeyed, testEdge{region: "a", weight: 4, quantum: 100}, testEdge{region: "b", quantum: 30}, testEdge{region: "b", weight: 20})
	fleet.schema.Dimensions = []traffic.Dimension{traffic.SrcPrefix}
	packetCounts := map[string]float64{}
	for index := range 1<<systemCount - 1 {
		asn, _ := describe(index)
		edge := &fleet.edges[index%3]
		edge.flows = append(edge.flows, newPrefixFlow(index, 1+index%11, 700))
		packetCounts[fmt.Sprint(asn)] += float64(1 + index%11)
	}
	keys := slices.Sorted(maps.Keys(packetCounts))
	requests := []Request{{Keys: keys}, {Keys: keys, Measure: traffic.Bytes}, {}}
	heldCounts := make([]float64, len(requests))
	resultCounts := make([]float64, len(requests))
	for seed := range uint64(trialCount) {
		engine := fleet.buildEngine(t, seed, 2)
		setDatabases(engine, databases)
		for i, request := range requests {
			request.Dimension = traffic.SrcASN
			for _, result := range mustQuery(t, engine, request).Results {
				expected := packetCounts[result.Key]
				if request.Measure == traffic.Bytes {
					expected *= 700
				}
				if resultCounts[i]++; result.Lower <= expected && expected <= result.Upper {
					heldCounts[i]++
				}
			}
		}
	}
	for i, request := range requests {
		share := heldCounts[i] / resultCounts[i]
		t.Logf("%d keys, measure %q: %.4f of %g intervals hold", len(request.Keys), request.Measure, share, resultCounts[i])
		if share < 0.93 {
			t.Errorf("request %d: %.3f of the intervals hold, expected at least 0.95", i, share)
		}
	}
}

func TestDerivedQueryNeedsOneDatabase(t *testing.T) {
	engine := newFleet(traffic.SketchKeyed, testEdge{region: "a"}, testEdge{region: "b"}).buildEngine(t, 1, 2)
	request := Request{Dimension: traffic.SrcASN}
	if _, err := engine.Query(t.Context(), request); !errors.Is(err, ErrBadRequest) || !strings.Contains(err.Error(), "asn_database_file") {
		t.Errorf("error without a database is %v, expected a bad request that names the setting", err)
	}
	for _, remoteDatabases := range []geo.Databases{nil, buildDatabases(t, 20, describeTestPrefix)} {
		setDatabases(engine, remoteDatabases)
		engine.Databases = buildDatabases(t, 21, describeTestPrefix)
		if _, err := engine.Query(t.Context(), request); !errors.Is(err, ErrDatabaseMismatch) {
			t.Errorf("error with another database on a shard is %v, expected ErrDatabaseMismatch", err)
		}
	}
}

// BenchmarkDeriveTable times the first top of src_asn in an epoch. Later ones read its cached table.
func BenchmarkDeriveTable(b *testing.B) {
	const prefixCount, systemCount = 1_000_000, 80_000
	entries := make([]summary.Entry, prefixCount)
	for index := range entries {
		entries[index].Key.Value = traffic.IPv4Base + uint64(index)
		entries[index].Packets = interval.Estimate{Value: float64(1 + index%1000), Variance: 1}
	}
	indexed := aggregate.NewEntries(entries)
	for _, runLength := range []int{2, 16} {
		databases := buildDatabases(b, prefixCount, func(index int) (uint32, string) {
			return 1 + rand.New(rand.NewPCG(1, uint64(index/runLength))).Uint32N(systemCount), "DE"
		})
		request := ShardRequest{Dimension: traffic.SrcPrefix, Derivation: Derivation{Dimension: traffic.SrcASN}, Databases: databases}
		b.Run(fmt.Sprintf("%d prefixes per network", runLength), func(b *testing.B) {
			for b.Loop() {
				request.deriveTable(&aggregate.Table{Entries: indexed}).Rank(aggregate.Selection{}, traffic.Packets, DefaultLimit, 0)
			}
		})
	}
}

// All traffic of a /24 was in both bounds of the value with the most addresses in it, and in no other's.
func TestBoundsAllowForEachRecordOfASplitPrefix(t *testing.T) {
	data := geotest.Build(t,
		geotest.Record{Network: "0.0.0.0/22", ASN: 1, Country: "DE"},
		geotest.Record{Network: "0.0.1.0/26", ASN: 2, Country: "DE"},
		geotest.Record{Network: "0.0.4.0/25", ASN: 3, Country: "FR"},
		geotest.Record{Network: "0.0.5.0/25", ASN: 4, Country: "US"}, geotest.Record{Network: "0.0.5.128/25", ASN: 4, Country: "AT"})
	databases, err := geo.Files{ASNFile: "asn", CountryFile: "country"}.Load(func(string) ([]byte, error) { return data, nil })
	testkit.RequireNoError(t, err)
	fleet := newFleet(traffic.SketchKeyed,
		testEdge{region: "a", flows: []flow{newPrefixFlow(0, 100, 100), newPrefixFlow(2, 200, 100), newPrefixFlow(4, 7, 100), newPrefixFlow(5, 9, 100)}},
		testEdge{region: "b", flows: []flow{newPrefixFlow(1, 50, 100)}})
	fleet.schema.Dimensions = traffic.PushableDimensions()
	engine := fleet.buildEngine(t, 1, 2)
	setDatabases(engine, databases)
	inSystem2 := map[traffic.Dimension]string{traffic.SrcASN: "2"}
	for _, test := range []struct {
		request Request
		// expected has the key, lower bound, estimate and upper bound of each result.
		expected string
	}{
		{Request{Dimension: traffic.SrcASN}, "[1 300 350 350][4 9 9 9][3 0 7 7]"},
		{Request{Dimension: traffic.SrcASN, Keys: []string{"2"}}, "[2 0 0 50]"},
		{Request{Dimension: traffic.SrcASN, Keys: []string{"2"}, Measure: traffic.Bytes}, "[2 0 0 5000]"},
		{Request{Dimension: traffic.SrcASN, Keys: []string{"none"}}, "[none 0 0 7]"},
		{Request{Dimension: traffic.SrcCountry, Keys: []string{"DE", "US"}}, "[DE 350 350 350][US 0 0 9]"},
		{Request{Dimension: traffic.SrcCountry, Keys: []string{"DE"}, Filters: inSystem2}, "[DE 0 0 50]"},
		{Request{Dimension: traffic.SrcPrefix, Keys: []string{"0.0.1.0/24", "0.0.2.0/24"}, Filters: inSystem2}, "[0.0.1.0/24 0 0 50][0.0.2.0/24 0 0 0]"},
		{Request{Dimension: traffic.SrcASN, Keys: []string{"3"}, IsAlert: true}, "[3 7 7 7]"},
		{Request{Dimension: traffic.SrcASN, Keys: []string{"none"}, IsTotalOnly: true}, "[none 0 0 0]"},
	} {
		actual := ""
		for _, result := range mustQuery(t, engine, test.request).Results {
			actual += fmt.Sprint([]any{result.Key, result.Lower, result.Estimate, result.Upper})
		}
		if actual != test.expected {
			t.Errorf("%+v: the results are %s, expected %s", test.request, actual, test.expected)
		}
		if len(test.request.Keys) > 0 {
			checkStoredKeys(t, engine, test.request)
		}
	}
}

// buildSplitFleet returns two edges and a database in which system 2 owns a quarter of 0.0.1.0/24, whose rest is system 1's, and all of 0.0.4.0/24.
func buildSplitFleet(t *testing.T, shardCount int) *Engine {
	return buildSplitEngine(t, shardCount,
		testEdge{region: "a", flows: []flow{newPrefixFlow(0, 100, 100), newPrefixFlow(1, 50, 100), newPrefixFlow(5, 90, 100)}},
		testEdge{region: "b", flows: []flow{newPrefixFlow(4, 20, 100), newPrefixFlow(6, 60, 100)}})
}

// buildSplitEngine is buildSplitFleet with other edges.
func buildSplitEngine(t *testing.T, shardCount int, edges ...testEdge) *Engine {
	data := geotest.Build(t, geotest.Record{Network: "0.0.0.0/22", ASN: 1, Country: "DE"}, geotest.Record{Network: "0.0.1.0/26", ASN: 2, Country: "DE"},
		geotest.Record{Network: "0.0.4.0/24", ASN: 2, Country: "DE"}, geotest.Record{Network: "0.0.5.0/24", ASN: 3, Country: "DE"},
		geotest.Record{Network: "0.0.6.0/24", ASN: 4, Country: "DE"})
	databases, err := geo.Files{ASNFile: "asn"}.Load(func(string) ([]byte, error) { return data, nil })
	testkit.RequireNoError(t, err)
	fleet := newFleet(traffic.SketchKeyed, edges...)
	fleet.schema.Dimensions = traffic.PushableDimensions()
	engine := fleet.buildEngine(t, 1, shardCount)
	engine.RankingCache = new(RankingCache)
	setDatabases(engine, databases)
	return engine
}

func TestRankingStatesWhatASplitPrefixCanHide(t *testing.T) {
	inSystem2 := map[traffic.Dimension]string{traffic.SrcASN: "2"}
	for _, shardCount := range []int{1, 2} {
		engine := buildSplitFleet(t, shardCount)
		// The systems have 150, 20, 90 and 60 packets, and system 2 may have 70.
		for _, test := range []struct {
			request            Request
			expectedMaxOmitted float64
		}{
			{Request{Dimension: traffic.SrcASN, Limit: 2}, 0},
			{Request{Dimension: traffic.SrcASN, Limit: 3}, 70},
			{Request{Dimension: traffic.SrcASN, Limit: 3, Measure: traffic.Bytes}, 7000},
			{Request{Dimension: traffic.SrcASN, Limit: 3, IsAlert: true}, 70},
			{Request{Dimension: traffic.SrcASN}, 0},
			{Request{Dimension: traffic.SrcASN, Region: "a"}, 50},
			{Request{Dimension: traffic.SrcPrefix, Filters: inSystem2}, 50},
			{Request{Dimension: traffic.DstPort, Filters: inSystem2, Region: "a"}, 50},
		} {
			// The third answer is from the cache.
			for range 3 {
				if answer := mustQuery(t, engine, test.request); answer.MaxOmittedEstimate != test.expectedMaxOmitted || answer.MayOmitKeys != (test.expectedMaxOmitted > 0) {
					t.Errorf("%d shards, %+v: the answer is %+v, expected omitted keys of up to %g", shardCount, test.request, answer, test.expectedMaxOmitted)
				}
			}
		}
	}
}

func TestAlertHasTheSplitPrefixesBesideItsBounds(t *testing.T) {
	results := mustQuery(t, buildSplitFleet(t, 2), Request{Dimension: traffic.SrcASN, Keys: []string{"1", "2"}, IsAlert: true}).Results
	if formatResults(results) != "1=150 2=20" || results[0].SplitExcess != 50 || results[1].SplitLoss != 50 || results[1].Uncounted != 0 {
		t.Errorf("the results are %+v, expected the majority's bounds, and 50 packets that may move from system 1 to system 2", results)
	}
}

func TestFullRankingStatesThatASplitPrefixCanReplaceItsRow(t *testing.T) {
	for _, shardCount := range []int{1, 2} {
		engine := buildSplitEngine(t, shardCount,
			testEdge{region: "a", flows: []flow{newPrefixFlow(1, 500, 100)}}, testEdge{region: "b", flows: []flow{newPrefixFlow(5, 10, 100)}})
		if answer := mustQuery(t, engine, Request{Dimension: traffic.SrcASN, Limit: 1}); !answer.MayOmitKeys || answer.MaxOmittedEstimate != 500 {
			t.Errorf("%d shards: the answer is %+v, expected omitted keys of up to 500", shardCount, answer)
		}
	}
}

func TestAlertAllowsForTheSamplingOfASplitPrefix(t *testing.T) {
	engine := buildSplitEngine(t, 1, testEdge{region: "a", weight: 100, flows: []flow{newPrefixFlow(1, 20_000, 100), newPrefixFlow(4, 1000, 100), newPrefixFlow(5, 50_000, 100)}})
	request := Request{Dimension: traffic.SrcASN, Keys: []string{"2"}}
	expected := mustQuery(t, engine, request).Results[0].Upper
	request.IsAlert = true
	if result := mustQuery(t, engine, request).Results[0]; result.Upper >= expected || result.Upper+result.SplitLoss != expected {
		t.Errorf("the result is %+v, expected Upper and SplitLoss to sum to a count's upper bound of %g", result, expected)
	}
}

// splitFailingShard fails the requests with AddsSplitLoss.
type splitFailingShard struct{ Shard }

func (s splitFailingShard) Query(ctx context.Context, request *ShardRequest) (*ShardReply, error) {
	if request.Derivation.AddsSplitLoss {
		return nil, ErrUnavailable
	}
	return s.Shard.Query(ctx, request)
}

func TestShardThatFailsAfterTheRankingMayHideAnyKey(t *testing.T) {
	for _, shardCount := range []int{1, 2} {
		engine := buildSplitFleet(t, shardCount)
		engine.Shards[0] = splitFailingShard{engine.Shards[0]}
		if answer := mustQuery(t, engine, Request{Dimension: traffic.SrcASN, Limit: 2}); answer.Partial || answer.MaxOmittedEstimate != answer.Total {
			t.Errorf("%d shards: the answer is %+v, expected a complete one that may omit keys of up to its total", shardCount, answer)
		}
	}
}
