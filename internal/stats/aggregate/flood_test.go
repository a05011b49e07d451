package aggregate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// BenchmarkFirstEpochOfAFlood merges the limited summaries of 4,000 edges into new memory, as they arrive.
func BenchmarkFirstEpochOfAFlood(b *testing.B) {
	const edgeCount, keyCount, batchSize = 4000, 900, 50
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.SrcPrefix}}
	random := rand.New(rand.NewPCG(1, 1))
	var edges []traffic.Edge
	var reports []Report
	for id := range traffic.EdgeID(edgeCount) {
		table := sketch.Table{Dimension: traffic.SrcPrefix}
		for range keyCount {
			table.Entries = append(table.Entries, sketch.Entry{Key: traffic.Key{Value: traffic.IPv6Base + random.Uint64N(1<<45)}, Count: 1})
		}
		sealed, err := summary.Parse(summary.Seal(summary.Options{Edge: id, Schema: schema}, sketch.Measurement{Probability: 1, Tables: []sketch.Table{table}}, random))
		testkit.RequireNoError(b, err)
		sealed.Budget = summary.Budget{IsSet: true, LimitBytes: sealed.EncodedSize, IsFlood: true}
		edges, reports = append(edges, traffic.Edge{ID: id}), append(reports, Report{Edge: id, Summary: sealed})
	}
	roster := NewRoster(edges)
	b.ReportAllocs()
	for b.Loop() {
		merged := New(Config{Schema: schema, Roster: roster})
		for batch := range slices.Chunk(reports, batchSize) {
			testkit.RequireNoError(b, merged.Update(batch...))
			testkit.RequireNoError(b, merged.UpdateRunningSums())
		}
	}
}
