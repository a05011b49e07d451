package history

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// makeZipfTable returns the fleet's table for epochCount epochs of about 1 G packets, on a million
// source prefixes or on SeededCustomerCount customers.
func makeZipfTable(dimension traffic.Dimension, epochCount traffic.Epoch, edges []traffic.Edge) *table {
	keyCount := 1_000_000
	firstValue := uint64(traffic.IPv4Base)
	valueStep := uint64(13)
	if dimension == traffic.Customer {
		keyCount = SeededCustomerCount
		firstValue = 1
		valueStep = 1
	}
	t := &table{coverage: coverage.NewTally()}
	t.coverage.Covered.AddRange(1, uint64(len(edges))+1)
	for index, rank := range rand.New(rand.NewPCG(5, 6)).Perm(keyCount) {
		packets := float64(epochCount) * 9e7 / float64(rank+1)
		t.entries = append(t.entries, summary.Entry{Key: traffic.Key{Value: firstValue + valueStep*uint64(index)}, Counts: summary.Counts{
			Packets: interval.Estimate{Value: packets, Variance: 50 * packets}, Bytes: interval.Estimate{Value: 800 * packets, Variance: 5e7 * packets},
		}})
		t.scopes = t.scopes.Add(aggregate.Scopes{Packets: interval.Scope{Weight: 50, Total: packets}, Bytes: interval.Scope{Weight: 75_000, Total: 800 * packets}})
	}
	return t
}

// writeDay stores full-size tables for every period that a day's queries read, and returns that day.
func writeDay(b *testing.B, db *pebble.DB, edges []traffic.Edge) Range {
	// The range is not aligned, so that it takes 23 hours, 118 minutes and 10 epochs.
	day := Range{firstEpoch + 3, firstEpoch + 2 + traffic.EpochsPerDay + 358}
	horizon := findPeriod(minuteLevel, day.Last-180).first
	u := openFixture(b, db).startUpdate()
	u.editIndex(func(index *historypb.Index) {
		index.FirstEpoch, index.NextEpoch, index.HorizonEpoch = int64(firstEpoch), int64(day.Last+1), int64(horizon)
	})
	for l := range hourLevel + 1 {
		id := traffic.TableID{Dimension: traffic.SrcPrefix}
		source := makeZipfTable(id.Dimension, levels[l].epochCount, edges)
		var variants [8]*table
		for index := range variants {
			variants[index] = u.round(&table{}, source, precision{}.computeLimit(period{level: l}, id, 0, true), u.random)
		}
		for p := findPeriod(l, day.First); p.end() <= day.Last+1; p.first = p.end() {
			if l > epochLevel || p.first >= horizon || p.first < day.First+6 {
				testkit.RequireNoError(b, u.writePeriod(b.Context(), p, &historypb.Marker{DimensionMask: 1 << traffic.SrcPrefix}, idleRegions{},
					func(traffic.TableID) (*table, error) { return variants[u.random.IntN(len(variants))], nil }))
			}
		}
	}
	testkit.RequireNoError(b, u.commit())
	testkit.RequireNoError(b, db.Flush())
	return day
}

// BenchmarkDay writes about 2 GB to a temporary directory.
func BenchmarkDay(b *testing.B) {
	db, err := pebble.Open(b.TempDir(), &pebble.Options{CacheSize: 128 << 20, MemTableSize: 32 << 20, DisableWAL: true})
	testkit.RequireNoError(b, err)
	defer db.Close()
	edges := make([]traffic.Edge, 4000)
	for index := range edges {
		edges[index] = traffic.Edge{ID: traffic.EdgeID(index + 1), Name: fmt.Sprint(index), Region: fmt.Sprint(index / 200)}
	}
	day := writeDay(b, db, edges)
	roster := aggregate.NewRoster(edges)
	listKeys := func() []string {
		return []string{traffic.DecodePrefix(traffic.IPv4Base + rand.Uint64N(13_000_000)).String()}
	}
	runQuery := func(b *testing.B, epochs Range, request query.Request) {
		request.Dimension = traffic.SrcPrefix
		engine := query.Engine{Epoch: epochs.Last, EpochCount: epochs.EpochCount(), Schema: testSchema, Shards: []query.Shard{newTestShard(db, roster, epochs)}}
		engine.Schema.Dimensions = []traffic.Dimension{traffic.SrcPrefix}
		_, err := engine.Query(b.Context(), request)
		testkit.RequireNoError(b, err)
	}
	for name, run := range map[string]func(*testing.B){
		"top-100":         func(b *testing.B) { runQuery(b, day, query.Request{}) },
		"top-1000":        func(b *testing.B) { runQuery(b, day, query.Request{Limit: 1000}) },
		"top-100-by-16":   func(b *testing.B) { runQuery(b, day, query.Request{PrefixLength: 16}) },
		"top-10000-of-5m": func(b *testing.B) { runQuery(b, Range{day.Last - 33, day.Last - 4}, query.Request{Limit: 10_000}) },
		"count":           func(b *testing.B) { runQuery(b, day, query.Request{Keys: listKeys()}) },
		"series-by-minute": func(b *testing.B) {
			keys := listKeys()
			for p := findPeriod(minuteLevel, day.First+6); p.end() <= day.Last; p.first = p.end() {
				runQuery(b, Range{p.first, p.end() - 1}, query.Request{Keys: keys})
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run(b)
			}
		})
	}
}
