package responder

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// hotProbability is near the rate of a hot edge in the steady scenario.
const hotProbability = 0.018

// hotEdge replays one epoch of a hot edge's samples, so that generating them is not measured.
type hotEdge struct {
	samples  []traffic.Sample
	recorder meter.Recorder
	memory   *samples.Memory
	random   *rand.Rand
}

func newHotEdge(b *testing.B, hasMemory bool) *hotEdge {
	w, err := workload.Load(workload.Spec{Scenario: workload.Steady, Seed: 1})
	testkit.RequireNoError(b, err)
	e := &hotEdge{random: rand.New(rand.NewPCG(1, 1))}
	e.recorder.ObserveSamples = func(batch []traffic.Sample) { e.samples = append(e.samples, batch...) }
	customers, err := w.BuildCustomerMap()
	testkit.RequireNoError(b, err)
	settings := meter.Settings{Probability: hotProbability, Schema: sketch.Schema{Kind: traffic.SketchKeyed}, Customers: customers}
	w.StartRecording(&e.recorder, settings, 0, 0).Advance(traffic.EpochDuration, math.MaxUint64)
	e.recorder.ObserveSamples = nil
	if hasMemory {
		e.memory, err = samples.NewMemory(samples.Config{}, 1, 1)
		testkit.RequireNoError(b, err)
	}
	return e
}

func (e *hotEdge) runEpoch(epoch traffic.Epoch) {
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions()}
	e.recorder.Reset(meter.Settings{Epoch: epoch, Probability: hotProbability, Schema: schema, Samples: e.memory}, uint64(epoch))
	for _, sample := range e.samples {
		e.recorder.Add(sample)
	}
	measurement := e.recorder.Measure()
	encoded := summary.Seal(summary.Options{Schema: schema, Quantum: 3 / hotProbability, ByteLimit: 1 << 20}, measurement, e.random)
	if e.memory != nil {
		e.memory.Commit(measurement, pull.ComputeDigest(encoded))
		e.memory.Trim(epoch)
	}
}

// BenchmarkHotEpoch has only the work on samples. An edge also spends time on every packet, and on parsing.
func BenchmarkHotEpoch(b *testing.B) {
	for name, hasMemory := range map[string]bool{"without memory": false, "with memory": true} {
		b.Run(name, func(b *testing.B) {
			e := newHotEdge(b, hasMemory)
			var epoch traffic.Epoch
			for ; epoch < 8; epoch++ {
				e.runEpoch(epoch)
			}
			for ; b.Loop(); epoch++ {
				e.runEpoch(epoch)
			}
			b.ReportMetric(float64(len(e.samples)), "samples")
		})
	}
}

func BenchmarkCountHotEpoch(b *testing.B) {
	e := newHotEdge(b, true)
	e.runEpoch(0)
	for _, name := range []string{"protocol", "protocol+src_port", "dst_addr", "src_prefix+src_port+dst_addr"} {
		dimension, _ := traffic.ParseDimension(name)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Count(e.memory, 1, &pull.Query{EpochCount: 1, Dimension: dimension}, &querypb.PullRequest{ByteLimit: 18_000}, e.random)
			}
		})
	}
}

func BenchmarkCountFilteredHotEpoch(b *testing.B) {
	e := newHotEdge(b, true)
	e.runEpoch(0)
	dimension, _ := traffic.ParseDimension("protocol+src_port")
	for name, filter := range map[string]traffic.Filter{
		"customer": {{Field: traffic.Customer.Fields()[0], Values: traffic.NewValueRange(50, 50)}},
		"ports":    {{Field: traffic.DstPort.Fields()[0], Values: traffic.NewValueRange(20, 1000)}},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Count(e.memory, 1, &pull.Query{EpochCount: 1, Dimension: dimension, Filter: filter}, &querypb.PullRequest{ByteLimit: 18_000}, e.random)
			}
		})
	}
}
