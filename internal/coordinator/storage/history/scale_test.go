package history

import (
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// One operation is a minute of two regions with summaries, beside 20,000 without.
func BenchmarkIdleRegions(b *testing.B) {
	edges := testRoster.ListEdges(aggregate.Scope{})[:2:2]
	for index := range 20_000 {
		edges = append(edges, traffic.Edge{ID: traffic.EdgeID(3 + index), Name: fmt.Sprint("edge-", index), Region: fmt.Sprint("region-", index)})
	}
	for _, hasPolicy := range []bool{false, true} {
		b.Run(fmt.Sprint("policy=", hasPolicy), func(b *testing.B) {
			f := newFixture(b)
			f.roster = aggregate.NewRoster(edges)
			f.findSchema = func(traffic.Epoch) sketch.Schema {
				return sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions()}
			}
			if hasPolicy {
				f.setBudget(math.MaxInt64, math.MaxInt64)
			}
			f.advance(2)
			before := f.countStoredBytes()
			for b.Loop() {
				f.advance(6)
			}
			b.ReportMetric(float64(f.countStoredBytes()-before)/1e6/float64(b.N), "MB/op")
		})
	}
}

// The bill counts each of 300,000 customers, which all have traffic in each hour of 30 days. It needs 3 GB of disk.
func BenchmarkBillOfAMonth(b *testing.B) {
	const customerCount, hourCount = 300_000, 720
	db, err := pebble.Open(b.TempDir(), &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20})
	testkit.RequireNoError(b, err)
	defer db.Close()
	hour := &table{coverage: coverage.NewTally()}
	hour.coverage.Covered.AddRange(1, 3)
	var keys []traffic.KeyRange
	for id := range customerCount {
		entry := makeEntry(id, float64(1000+1e9/(id+1)))
		entry.Bytes.Value = 700 * entry.Packets.Value
		hour.entries, keys = append(hour.entries, entry), append(keys, traffic.KeyRange{First: entry.Key, Last: entry.Key})
	}
	epochs := Range{firstHour, firstHour + hourCount*levels[archiveLevel].epochCount - 1}
	u := openFixture(b, db).startUpdate()
	u.editIndex(func(index *historypb.Index) {
		index.FirstEpoch, index.NextEpoch, index.HorizonEpoch = int64(epochs.First), int64(epochs.Last+1), int64(epochs.Last+1)
	})
	for p := findPeriod(archiveLevel, epochs.First); p.first < epochs.Last; p.first = p.end() {
		marker := setDimensions(&historypb.Marker{}, []traffic.Dimension{traffic.Customer})
		testkit.RequireNoError(b, u.writePeriod(b.Context(), p, marker, idleRegions{}, func(traffic.TableID) (*table, error) { return hour, nil }))
	}
	testkit.RequireNoError(b, u.commit())
	reader := newTestShard(db, testRoster, epochs).Reader
	for b.Loop() {
		snapshot, err := reader.OpenSnapshot(b.Context(), Request{Range: epochs, Dimension: traffic.Customer, Keys: keys, IsFleetOnly: true})
		testkit.RequireNoError(b, err)
		view, err := snapshot.ViewDirection(traffic.Ingress, aggregate.Scope{}, traffic.Customer)
		testkit.RequireNoError(b, err)
		testkit.RequireNoError(b, snapshot.Close())
		if actual := view.Lookup(keys[9], traffic.Packets).Estimate.Value; actual != hourCount*hour.entries[9].Packets.Value {
			b.Fatalf("a customer has %g packets", actual)
		}
	}
}
