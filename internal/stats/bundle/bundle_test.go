package bundle_test

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func boundKeys(view *aggregate.View, keys traffic.KeyRange, measure traffic.Measure) interval.Interval {
	row := view.Lookup(keys, measure)
	return row.Scope.Bound(row.Estimate)
}

func TestSiteOfExactEdgesIsExactInBothDirections(t *testing.T) {
	edges := newExactEdges(3)
	for index := range edges {
		edges[index].directions = traffic.BothDirections
	}
	merged := mergeReports(t, listRoster(edges), sealReports(t, edges, newRandom()))
	for _, direction := range traffic.BothDirections.List() {
		for _, scope := range []aggregate.Scope{{}, {Region: "site"}} {
			view := readView(t, merged.SelectDirection(direction), scope, traffic.Customer)
			actual := [...]interval.Interval{boundKeys(view, selectCustomer(1), traffic.Packets), boundKeys(view, selectCustomer(4), traffic.Bytes)}
			if expected := [...]interval.Interval{{Lower: 600, Upper: 600}, {Lower: 180, Upper: 180}}; actual != expected || view.Scopes.Packets.Total != 606 {
				t.Errorf("%s of %+v: bounds %v of a total of %g, expected %v of 606", direction, scope, actual, view.Scopes.Packets.Total, expected)
			}
		}
	}
}

func TestRecordHasTheFingerprintOfItsSummary(t *testing.T) {
	encoded, data := newExactEdges(1)[0].seal(t, newRandom())
	feed, err := bundle.ParseFeed(data)
	testkit.RequireNoError(t, err)
	identity, err := bundle.ReadIdentity(bundle.FindRecord(data))
	testkit.RequireNoError(t, err)
	if expected := (bundle.Identity{Edge: 1, Epoch: testEpoch, Digest: summary.ComputeDigest(encoded)}); identity != expected || feed.Identity != expected {
		t.Errorf("the identities are %+v and %+v, expected %+v", identity, feed.Identity, expected)
	}
	members, err := bundle.Decode(bundle.Seal([]*bundle.Feed{feed}, newRandom()))
	testkit.RequireNoError(t, err)
	for _, copied := range [][]byte{encoded, summary.MarkClockUnverified(encoded)} {
		if actual, expected := summary.ComputeFingerprint(members[0].Stored), summary.ComputeFingerprint(copied); actual != expected {
			t.Errorf("the member has the fingerprint %x, expected %x", actual, expected)
		}
	}
	if parsed, err := summary.Parse(members[0].Stored); err != nil || !reflect.DeepEqual(parsed, members[0].Summary) {
		t.Errorf("the stored member parses as %+v with the error %v, expected %+v", parsed, err, members[0].Summary)
	}
	if _, err := summary.Decode(members[0].Stored); !errors.Is(err, summary.ErrInvalid) {
		t.Errorf("an edge can send a stored member as its summary: error %v", err)
	}
}

func TestViewCountsWholeBundlesOnly(t *testing.T) {
	edges := newExactEdges(3)
	reports, roster := sealReports(t, edges, newRandom()), listRoster(edges)
	split := mergeReports(t, roster, reports[:2])
	testkit.RequireNoError(t, split.Update(reports[2]))
	for name, merged := range map[string]*aggregate.Aggregate{
		"without the first member": mergeReports(t, roster, reports[1:]),
		"without the last member":  mergeReports(t, roster, reports[:2]),
		"in two updates":           split,
	} {
		view := readView(t, merged, aggregate.Scope{}, traffic.Customer)
		if view.Coverage.Covered.GetCardinality() != 0 || view.Entries.Count() != 0 || view.Scopes.Packets.Total != 0 {
			t.Errorf("%s: the view covers %v with %d keys, expected nothing", name, view.Coverage.Covered, view.Entries.Count())
		}
	}
}

// A restore has left one of three members out of the roster, or in another region. Each member has 100 times its ID of customer 1.
func TestBundleThatLostAMemberBoundsTheOthersAndIsDegraded(t *testing.T) {
	edges := newExactEdges(3)
	for index := range edges {
		edges[index].directions = traffic.BothDirections
	}
	reports := sealReports(t, edges, newRandom())
	for lost, edge := range edges {
		moved := listRoster(edges)
		moved[lost].Region = "other"
		lostCount := 100 * float64(edge.id)
		for _, roster := range [][]traffic.Edge{moved, slices.Delete(listRoster(edges), lost, lost+1)} {
			for _, direction := range traffic.BothDirections.List() {
				for _, scope := range []aggregate.Scope{{}, {Region: "site"}} {
					view := readView(t, mergeReports(t, roster, reports).SelectDirection(direction), scope, traffic.Customer)
					if covered := view.Coverage.Covered; covered.GetCardinality() != 2 || covered.Contains(uint32(edge.id)) || len(view.Coverage.Degraded) != 1 || view.Scopes.Packets.Total != 606-1.01*lostCount {
						t.Errorf("without edge %d, %+v has the coverage %+v and a total of %g, expected the other two, and one as degraded", edge.id, scope, view.Coverage, view.Scopes.Packets.Total)
					}
					for measure, packetBytes := range map[traffic.Measure]float64{traffic.Packets: 1, traffic.Bytes: 1000} {
						shared, own := boundKeys(view, selectCustomer(1), measure), boundKeys(view, selectCustomer(1+uint64(edge.id)), measure)
						if expected := (600 - lostCount) * packetBytes; shared.Lower > expected || shared.Upper < expected || shared.Lower <= 0 && lost < 2 || own.Lower > 0 {
							t.Errorf("without edge %d, the %s of %+v have the bounds %v for %g, and %v for 0", edge.id, measure, scope, shared, expected, own)
						}
					}
				}
			}
		}
	}
}

func TestConflictedMemberStaysCountedAndIsDegraded(t *testing.T) {
	edges := newExactEdges(3)
	for _, conflicted := range edges {
		merged := mergeReports(t, listRoster(edges), sealReports(t, edges, newRandom()))
		readView(t, merged, aggregate.Scope{}, traffic.Customer)
		testkit.RequireNoError(t, merged.Update(aggregate.Report{Edge: conflicted.id, IsConflicted: true}))
		view := readView(t, merged, aggregate.Scope{}, traffic.Customer)
		if actual := view.Lookup(selectCustomer(1), traffic.Packets).Estimate.Value; actual != 600 || view.Coverage.Covered.GetCardinality() != 3 ||
			len(view.Coverage.Degraded) != 1 || view.Coverage.Degraded[0].Edge != formatName(conflicted.id) || view.Coverage.Degraded[0].Reason != traffic.ReasonIdentityConflict {
			t.Errorf("edge %d: %g packets with coverage %+v, expected 600 of 3 edges, and that one degraded", conflicted.id, actual, view.Coverage)
		}
	}
}

func TestCutTableBoundsWhatItOmits(t *testing.T) {
	edge := testEdge{id: 1, weight: 1, maxError: 50, flows: []flow{{1, 1000, 100}, {2, 30, 1500}, {3, 30, 1500}, {4, 30, 1500}, {5, 2, 60}}, watched: []traffic.Key{{Value: 5}}}
	edges := []testEdge{newExactEdges(2)[1], edge}
	merged := mergeReports(t, listRoster(edges), sealReports(t, edges, newRandom()))
	scope := aggregate.Scope{Edge: formatName(1)}
	view := readView(t, merged, scope, traffic.Customer)
	if actual := view.Entries.Count(); actual != 2 {
		t.Errorf("the cut table has %d keys, expected the large and the watched one", actual)
	}
	if actual := boundKeys(view, selectCustomer(2), traffic.Packets); actual.Upper < 30 || actual.Upper > 50 {
		t.Errorf("an omitted key of 30 packets has the bounds %v, expected at most 50", actual)
	}
	if actual := boundKeys(view, selectCustomer(5), traffic.Packets); actual != (interval.Interval{Lower: 2, Upper: 2}) {
		t.Errorf("a watched key of 2 packets has the bounds %v", actual)
	}
	sum := traffic.KeyRange{First: traffic.Key{Value: 2}, Last: traffic.Key{Value: 4}}
	pair := traffic.KeyRange{First: traffic.Key{Group: 1, Value: 1}, Last: traffic.Key{Group: 1, Value: 1}}
	smallPair := traffic.KeyRange{First: traffic.Key{Group: 2, Value: 2}, Last: traffic.Key{Group: 2, Value: 2}}
	if actual := boundKeys(readView(t, merged, scope, traffic.CustomerDstPort), smallPair, traffic.Packets); actual.Upper < 30 || actual.Upper > 50 {
		t.Errorf("the pair of an omitted customer has the bounds %v, expected those of that customer", actual)
	}
	for name, test := range map[string]struct {
		actual   interval.Interval
		expected float64
	}{
		"the bytes of an omitted key": {boundKeys(view, selectCustomer(2), traffic.Bytes), 45000},
		"a sum of omitted keys":       {boundKeys(view, sum, traffic.Packets), 90},
		"the bytes of that sum":       {boundKeys(view, sum, traffic.Bytes), 135000},
		"a pair":                      {boundKeys(readView(t, merged, scope, traffic.CustomerDstPort), pair, traffic.Packets), 1000},
	} {
		if test.actual.Lower > test.expected || test.actual.Upper < test.expected {
			t.Errorf("%s has the bounds %v, which exclude %g", name, test.actual, test.expected)
		}
	}
}

func TestWatchedKeyIsNotRoundedAndCountedOnce(t *testing.T) {
	edges := newExactEdges(3)
	for index := range edges {
		edges[index].allowance.Quantum, edges[index].watched = 500, []traffic.Key{{Value: 1}, {Value: 3}}
	}
	view := readView(t, mergeReports(t, listRoster(edges), sealReports(t, edges, newRandom())), aggregate.Scope{}, traffic.Customer)
	if actual := boundKeys(view, selectCustomer(1), traffic.Packets); actual != (interval.Interval{Lower: 600, Upper: 600}) {
		t.Errorf("a key that all members watch has the bounds %v, expected exactly 600", actual)
	}
	// A new watch reaches the edges one by one.
	edges[1].watched = nil
	view = readView(t, mergeReports(t, listRoster(edges), sealReports(t, edges, newRandom())), aggregate.Scope{}, traffic.Customer)
	if actual := view.Lookup(selectCustomer(3), traffic.Packets).Scope.Bound(interval.Estimate{}); actual.Upper < 500 {
		t.Errorf("a key that one member lets the site round has the bounds %v, which lack the quantum", actual)
	}
}

func TestPartitionSeparatesLayoutsAndLimitsGroups(t *testing.T) {
	edges := newExactEdges(bundle.MaxMemberCount + 5)
	otherMap := testSchema
	otherMap.CustomerMapDigest++
	edges[1].schema, edges[2].directions, edges[3].directions = &otherMap, traffic.BothDirections, traffic.BothDirections
	var actual []int
	for _, group := range bundle.Partition(parseFeeds(t, edges, newRandom())) {
		actual = append(actual, len(group))
	}
	if expected := []int{bundle.MaxMemberCount/2 + 1, bundle.MaxMemberCount/2 + 1, 1, 2}; !slices.Equal(actual, expected) {
		t.Errorf("the groups have %v members, expected %v", actual, expected)
	}
}

func TestDecodeRefusesInconsistentBundles(t *testing.T) {
	edges := newExactEdges(4)
	otherMap := testSchema
	otherMap.CustomerMapDigest++
	edges[2].schema, edges[3].flows[0].packetCount = &otherMap, 1e6
	feeds := parseFeeds(t, edges, newRandom())
	valid := bundle.Seal(feeds[:2], newRandom())
	ordinary, _ := edges[0].seal(t, newRandom())
	for name, invalid := range map[string]bundle.Bundle{
		"no member":                   {Tables: valid.Tables},
		"no tables":                   {Records: valid.Records},
		"a repeated member":           {Tables: valid.Tables, Records: [][]byte{feeds[0].Record, feeds[1].Record, feeds[1].Record}},
		"another customer map":        {Tables: valid.Tables, Records: [][]byte{feeds[0].Record, feeds[2].Record}},
		"counts beyond the totals":    {Tables: bundle.Seal(feeds[3:], newRandom()).Tables, Records: valid.Records},
		"tables with their own total": {Tables: ordinary, Records: valid.Records},
		"a summary as a record":       {Tables: valid.Tables, Records: [][]byte{ordinary}},
	} {
		if _, err := bundle.Decode(invalid); !errors.Is(err, summary.ErrInvalid) {
			t.Errorf("%s: error %v, expected summary.ErrInvalid", name, err)
		}
	}
}

// FuzzBundle checks that any accepted feed seals, and that any accepted bundle gives finite bounds.
func FuzzBundle(f *testing.F) {
	edge := testEdge{id: 1, weight: 2.5, maxError: 200, flows: []flow{{1, 5000, 100}, {2, 30, 1500}, {3, 70, 60}}, watched: []traffic.Key{{Value: 3}}}
	_, data := edge.seal(f, newRandom())
	sealed := bundle.Seal(parseFeeds(f, []testEdge{edge}, newRandom()), newRandom())
	f.Add(data, sealed.Tables, sealed.Records[0])
	f.Fuzz(func(t *testing.T, data, tables, record []byte) {
		bundles := []bundle.Bundle{{Tables: tables, Records: [][]byte{record}}}
		if feed, err := bundle.ParseFeed(data); err == nil {
			bundles = append(bundles, bundle.Seal([]*bundle.Feed{feed}, newRandom()))
		}
		for _, b := range bundles {
			members, err := bundle.Decode(b)
			if err != nil || members[0].Epoch != testEpoch {
				continue
			}
			merged := mergeReports(t, listRoster([]testEdge{edge}), []aggregate.Report{{Edge: 1, Summary: members[0].Summary}})
			for _, scope := range []aggregate.Scope{{}, {Edge: formatName(1)}} {
				for customer := range uint64(4) {
					if bounds := boundKeys(readView(t, merged, scope, traffic.Customer), selectCustomer(customer), traffic.Bytes); !(0 <= bounds.Lower && bounds.Lower <= bounds.Upper && bounds.Upper < 1e100) {
						t.Errorf("customer %d of %+v has the bounds %v", customer, scope, bounds)
					}
				}
			}
		}
	})
}

// The edges allow no rounding, and the sum of their tables exceeds summary.MaxBytes.
func TestSiteIsSplitBeforeItsTablesAreCoarsened(t *testing.T) {
	const edgeCount, keyCount = 4, 60_000
	random := newRandom()
	var edges []testEdge
	for id := range traffic.EdgeID(edgeCount) {
		edge := testEdge{id: 1 + id, weight: 1, schema: &singleSchema, maxError: 1e6, directions: traffic.BothDirections}
		for index := range uint64(keyCount) {
			edge.flows = append(edge.flows, flow{1 + uint64(id) + edgeCount*(8*index+random.Uint64N(8)), 1 + random.Uint64N(1000), 60 + random.Uint64N(1400)})
		}
		edges = append(edges, edge)
	}
	memberCount := 0
	for group, sealed := range bundle.SealGroups(parseFeeds(t, edges, random), random) {
		members, err := bundle.Decode(sealed)
		testkit.RequireNoError(t, err)
		if table := &members[0].Member.Site.Tables[0]; table.EntryCount != len(group)*keyCount || table.Quantum() > 1 {
			t.Errorf("a bundle of %d edges has %d keys at the quantum %g, expected %d exact ones", len(group), table.EntryCount, table.Quantum(), len(group)*keyCount)
		}
		memberCount += len(members)
	}
	if memberCount != edgeCount {
		t.Errorf("the bundles have %d members, expected %d", memberCount, edgeCount)
	}
}
