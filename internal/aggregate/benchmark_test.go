package aggregate_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/aggregate"
	"github.com/rivermark/sketchmon/internal/meter"
	"github.com/rivermark/sketchmon/internal/sketch"
	"github.com/rivermark/sketchmon/internal/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/workload"
)

// sealSteadyEpoch returns one epoch of the steady fleet at about its planned rates, in a random order.
func sealSteadyEpoch(b *testing.B) (config aggregate.Config, summaries []*summary.Summary) {
	fleet, err := workload.Load(workload.Spec{Scenario: workload.Steady, Seed: 1})
	if err != nil {
		b.Fatal(err)
	}
	customers, err := fleet.BuildCustomerMap()
	if err != nil {
		b.Fatal(err)
	}
	config.Schema = sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions(), CustomerMapDigest: customers.Digest()}
	random := rand.New(rand.NewPCG(1, 2))
	var edges []traffic.Edge
	var recorder meter.Recorder
	for index, edge := range fleet.Edges {
		id, weight, quantum := traffic.EdgeID(index+1), 10.0, 22.0
		if fleet.Packets(index, 0).Count() > 1e7 {
			weight, quantum = 53, 477
		}
		settings := meter.Settings{Probability: 1 / weight, Schema: config.Schema, Customers: customers}
		fleet.StartRecording(&recorder, settings, index, 0).Advance(traffic.EpochDuration, 1<<62)
		options := summary.Options{Edge: id, Schema: config.Schema, Quantum: quantum, ByteLimit: summary.MaxBytes}
		sealed, err := summary.Parse(summary.Seal(options, recorder.Measure(), random))
		if err != nil {
			b.Fatal(err)
		}
		edges, summaries = append(edges, traffic.Edge{ID: id, Name: edge.Name, Region: edge.Region}), append(summaries, sealed)
	}
	config.Roster = aggregate.NewRoster(edges)
	random.Shuffle(len(summaries), func(i, j int) { summaries[i], summaries[j] = summaries[j], summaries[i] })
	return config, summaries
}

// BenchmarkMergeEpoch merges an epoch in equal rounds. last-ms is the time from the last
// summary until the top source prefixes are ranked.
func BenchmarkMergeEpoch(b *testing.B) {
	config, summaries := sealSteadyEpoch(b)
	for _, roundCount := range []int{1, 5} {
		b.Run(fmt.Sprintf("rounds=%d", roundCount), func(b *testing.B) {
			var lastRound time.Duration
			for b.Loop() {
				merged, start := aggregate.New(config), time.Now()
				for round := range slices.Chunk(summaries, len(summaries)/roundCount) {
					for _, sealed := range round {
						_ = merged.Add(sealed.Edge, sealed) // the roster lists every edge
					}
					start = time.Now()
					if err := merged.Merge(); err != nil {
						b.Fatal(err)
					}
				}
				view, _ := merged.View(aggregate.Scope{}, traffic.SrcPrefix) // Merge would have failed
				view.Rank(aggregate.Selection{}, traffic.Packets, 100, 0)
				lastRound += time.Since(start)
				b.ReportMetric(float64(len(view.Entries)), "prefixes")
			}
			b.ReportMetric(lastRound.Seconds()*1e3/float64(b.N), "last-ms")
		})
	}
}
