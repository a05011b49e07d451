package history

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// MonthSeed selects the tables that SeedMonth writes.
type MonthSeed struct {
	// IsByRegion selects hours with the tables of each region, and otherwise five minutes with those of the fleet.
	IsByRegion bool
	// CustomerCount is that of each table. 0 selects the totals table, with two interfaces on each edge.
	CustomerCount int
}

// drawTable returns the table of edges in one period, at a time of day. Every key has traffic, which varies by a tenth between periods.
func (s MonthSeed) drawTable(random *rand.Rand, edges []traffic.Edge, dayShare float64) *table {
	t, dayFactor := &table{coverage: coverage.NewTally(), entries: make([]summary.Entry, 0, s.CustomerCount)}, 1+0.5*math.Sin(2*math.Pi*dayShare)
	addEntry := func(key traffic.Key, meanPackets, weight float64) {
		packets := math.Round(meanPackets * dayFactor * (0.9 + 0.2*random.Float64()))
		t.entries = append(t.entries, summary.Entry{Key: key, Counts: summary.Counts{
			Packets: interval.Estimate{Value: packets, Variance: weight * packets}, Bytes: interval.Estimate{Value: 800 * packets, Variance: 1e6 * weight * packets},
		}})
		t.scopes.Packets.Total += packets
	}
	const customerWeight = 50
	for _, edge := range edges {
		t.coverage.Covered.Add(uint32(edge.ID))
		for _, value := range slices.Sorted(slices.Values([]uint32{traffic.EncodeInterface("eth0"), traffic.EncodeInterface("eth1")})) {
			if s.CustomerCount == 0 {
				addEntry(traffic.Key{Group: uint32(edge.ID), Value: uint64(value)}, 1e6, 0)
			}
		}
	}
	for id := 1; id <= s.CustomerCount; id++ {
		addEntry(traffic.Key{Value: uint64(id)}, 3e9/float64(id), customerWeight)
	}
	weight := float64(min(s.CustomerCount, 1) * customerWeight)
	t.scopes = aggregate.Scopes{Packets: interval.Scope{Weight: weight, Total: t.scopes.Packets.Total}, Bytes: interval.Scope{Weight: 1500 * weight, Total: 800 * t.scopes.Packets.Total}}
	return t
}

// SeedMonth replaces the history in db with one level of periods, of which those of a day differ.
func SeedMonth(b *testing.B, db *pebble.DB, edges []traffic.Edge, epochs Range, customerMapDigest uint64, seed MonthSeed) {
	testkit.RequireNoError(b, db.DeleteRange([]byte{KeyPrefix}, []byte{KeyPrefix + 1}, pebble.NoSync))
	u := openFixture(b, db).startUpdate()
	u.editIndex(func(index *historypb.Index) {
		index.FirstEpoch, index.NextEpoch, index.HorizonEpoch = int64(epochs.First), int64(epochs.Last+1), int64(epochs.Last+1)
	})
	u.Policy = &Policy{FindRegionTarget: func(string) contract.Target { return contract.Target{} }} // It selects packed blocks.
	l, dimension, edgesByRegion := reportLevel, traffic.Customer, map[string][]traffic.Edge{}
	if seed.CustomerCount == 0 {
		dimension = traffic.Interface
	}
	for index := 0; index < len(edges) && seed.IsByRegion; index++ {
		l, edgesByRegion[edges[index].Region] = hourLevel, append(edgesByRegion[edges[index].Region], edges[index])
	}
	regions, random := slices.Sorted(maps.Keys(edgesByRegion)), rand.New(rand.NewPCG(4, 4))
	edgesByRegion[""] = edges
	for p := findPeriod(l, epochs.First); p.end() <= epochs.Last+1; p.first = p.end() {
		run := &historypb.EpochRun{FirstEpoch: int64(p.first), LastEpoch: int64(p.end() - 1), CustomerMapDigest: customerMapDigest}
		marker := setDimensions(&historypb.Marker{Regions: regions, Runs: []*historypb.EpochRun{run}}, []traffic.Dimension{dimension})
		testkit.RequireNoError(b, u.writePeriod(b.Context(), p, marker, idleRegions{}, func(id traffic.TableID) (*table, error) {
			return seed.drawTable(random, edgesByRegion[id.Region], float64(p.first%traffic.EpochsPerDay)/float64(traffic.EpochsPerDay)), nil
		}))
	}
	testkit.RequireNoError(b, u.commit())
	testkit.RequireNoError(b, db.Flush())
}
