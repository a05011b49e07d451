package bundle_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const testEpoch = 7

var testSchema = sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.Customer, traffic.CustomerDstPort}, CustomerMapDigest: 9}

var singleSchema = sketch.Schema{Kind: testSchema.Kind, Dimensions: testSchema.Dimensions[:1], CustomerMapDigest: testSchema.CustomerMapDigest}

// flow is packetCount packets of one customer and one length.
type flow struct{ customer, packetCount, length uint64 }

type testEdge struct {
	id     traffic.EdgeID
	weight float64
	flows  []flow
	// The zero values of the following fields give one direction, testSchema, and no watch, rounding or cut.
	directions traffic.DirectionSet
	schema     *sketch.Schema
	watched    []traffic.Key
	allowance  bundle.Allowance
	maxError   float64
	// exporterRate samples before weight does. threshold compacts the table of customers. 0 is neither.
	exporterRate, threshold uint64
	// shortFactor, unless it is 0, is that of a plan with a byte target.
	shortFactor float64
}

// drawBinomial takes time in proportion to its result.
func drawBinomial(random *rand.Rand, trialCount uint64, probability float64) (count uint64) {
	if probability == 1 {
		return trialCount
	}
	for position := 0.0; ; count++ {
		if position += 1 + math.Floor(random.ExpFloat64()/-math.Log1p(-probability)); position > float64(trialCount) {
			return count
		}
	}
}

func (e *testEdge) measure(direction traffic.Direction, random *rand.Rand) *sketch.Measurement {
	m := &sketch.Measurement{Epoch: testEpoch, Direction: direction, Probability: 1 / e.weight, Schema: testSchema}
	if e.schema != nil {
		m.Schema = *e.schema
	}
	rate := max(e.exporterRate, 1)
	m.ExporterRate, m.MaxPacketBytes, m.IsPacketCountEstimated, m.IsByteCountEstimated = uint32(rate), 1500, rate > 1, rate > 1
	var customers, pairs []sketch.Entry
	for index, f := range e.flows {
		m.PacketCount, m.ByteCount = m.PacketCount+f.packetCount, m.ByteCount+f.packetCount*f.length
		count := rate * drawBinomial(random, f.packetCount, m.Probability/float64(rate))
		if count == 0 {
			continue
		}
		m.Merge(sketch.Statistics{SampledCount: count, MinSampledBytes: uint32(f.length), MaxSampledBytes: uint32(f.length)})
		// The flows of a customer are adjacent.
		if len(customers) == 0 || customers[len(customers)-1].Key.Value != f.customer {
			customers = append(customers, sketch.Entry{Key: traffic.Key{Value: f.customer}})
		}
		last := &customers[len(customers)-1]
		last.Count, last.Bytes = last.Count+count, last.Bytes+count*f.length
		pairs = append(pairs, sketch.Entry{Key: traffic.Key{Group: uint32(f.customer), Value: uint64(index%1000 + 1)}, Count: count, Bytes: count * f.length})
	}
	m.Tables = []sketch.Table{{Dimension: traffic.Customer, Threshold: 1, Entries: customers}, {Dimension: traffic.CustomerDstPort, Threshold: 1, Entries: pairs}}[:len(m.Schema.Dimensions)]
	if e.threshold > 0 {
		table := &m.Tables[0]
		table.Entries, table.Threshold, table.CompactionVariance = nil, e.threshold, float64(e.threshold*(e.threshold-1))
		for _, entry := range customers {
			if count := max(entry.Count, e.threshold); random.Uint64N(count) < entry.Count {
				table.Entries = append(table.Entries, sketch.Entry{Key: entry.Key, Count: count, Bytes: entry.Bytes / entry.Count * count})
			}
		}
	}
	return m
}

// seal returns the edge's summary and its feed.
func (e *testEdge) seal(t testing.TB, random *rand.Rand) (encoded, feed []byte) {
	var parts []bundle.Part
	for _, direction := range max(e.directions, traffic.IngressOnly).List() {
		m := e.measure(direction, random)
		options := summary.Options{Edge: e.id, Schema: m.Schema, Quantum: e.allowance.Quantum, UnroundedKeys: map[traffic.Dimension][]traffic.Key{traffic.Customer: e.watched}}
		options.HasFineLengths, options.ShortFactor = e.shortFactor > 0, e.shortFactor
		own := summary.Seal(options, *m, random)
		if encoded != nil {
			var err error
			own, err = summary.Join(encoded, own)
			testkit.RequireNoError(t, err)
		}
		encoded = own
		parts = append(parts, bundle.Part{RecordPart: summary.RecordPart{Measurement: m, MaxError: e.maxError, Quantum: e.maxError / 4}, Allowance: e.allowance})
	}
	return encoded, bundle.EncodeFeed(encoded, parts, random)
}

func parseFeeds(t testing.TB, edges []testEdge, random *rand.Rand) (feeds []*bundle.Feed) {
	for index := range edges {
		_, encoded := edges[index].seal(t, random)
		feed, err := bundle.ParseFeed(encoded)
		testkit.RequireNoError(t, err)
		feeds = append(feeds, feed)
	}
	return feeds
}

// sealReports returns what a coordinator reads from the bundles of edges.
func sealReports(t testing.TB, edges []testEdge, random *rand.Rand) (reports []aggregate.Report) {
	for _, group := range bundle.Partition(parseFeeds(t, edges, random)) {
		members, err := bundle.Decode(bundle.Seal(group, random))
		testkit.RequireNoError(t, err)
		for _, member := range members {
			reports = append(reports, aggregate.Report{Edge: member.Edge, Summary: member.Summary})
		}
	}
	return reports
}

func formatName(id traffic.EdgeID) string { return fmt.Sprint("edge-", id) }

func listRoster(edges []testEdge) (roster []traffic.Edge) {
	for _, edge := range edges {
		roster = append(roster, traffic.Edge{ID: edge.id, Name: formatName(edge.id), Region: "site"})
	}
	return roster
}

func mergeReports(t testing.TB, roster []traffic.Edge, reports []aggregate.Report) *aggregate.Aggregate {
	merged := aggregate.New(aggregate.Config{Epoch: testEpoch, Schema: testSchema, Roster: aggregate.NewRoster(roster), IgnoresUnlistedEdges: true})
	testkit.RequireNoError(t, merged.Update(reports...))
	return merged
}

func readView(t testing.TB, merged *aggregate.Aggregate, scope aggregate.Scope, dimension traffic.Dimension) *aggregate.View {
	view, err := merged.View(scope, dimension)
	testkit.RequireNoError(t, err)
	return view
}

func selectCustomer(id uint64) traffic.KeyRange {
	return traffic.KeyRange{First: traffic.Key{Value: id}, Last: traffic.Key{Value: id}}
}

// newExactEdges returns edges that count every packet. Edge i has 100 i packets of customer 1, and i of customer 1 + i.
func newExactEdges(edgeCount int) (edges []testEdge) {
	for id := range uint64(edgeCount) {
		id++
		edges = append(edges, testEdge{id: traffic.EdgeID(id), weight: 1, maxError: 50, flows: []flow{{1, 100 * id, 1000}, {1 + id, id, 60}}})
	}
	return edges
}
