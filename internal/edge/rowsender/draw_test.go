package rowsender

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

func TestPlanOfADirectionOutlastsPlansWithoutIt(t *testing.T) {
	const egressWeight, lastPlanEpoch = 7, 20
	sender := New(Config{})
	sender.AddPlans(&rowpb.Plans{Epoch: 1, Directions: []*rowpb.Plan{{BaseWeight: 1}, {BaseWeight: egressWeight}}})
	for epoch := int64(2); epoch <= lastPlanEpoch; epoch++ {
		sender.AddPlans(&rowpb.Plans{Epoch: epoch, Directions: []*rowpb.Plan{{BaseWeight: 1}, {}}})
	}
	plan, _ := sender.selectPlan(lastPlanEpoch, traffic.Egress)
	if weight := plan.GetBaseWeight(); weight != egressWeight || len(sender.plans) != maxPlanCount+1 {
		t.Errorf("the weight for egress is %d with %d plans, expected %d with %d", weight, len(sender.plans), egressWeight, maxPlanCount+1)
	}
}

func TestRowsKeepTheirCountUnderAPlanWithoutTheEdgesLoad(t *testing.T) {
	const sampleCount, plannedWeight, plannedCount = 20_000, 40, 500
	for name, test := range map[string]struct {
		laterPlans *rowpb.Plans
		// The second epoch has loadFactor times the samples of the first.
		loadFactor, minCount, maxCount int
	}{
		"no plan, same load":            {nil, 1, 400, 600},
		"no plan, ten times the load":   {nil, 10, 300, 750},
		"the plan of a quieter shard":   {&rowpb.Plans{Epoch: 7, Directions: []*rowpb.Plan{{BaseWeight: 1}}, LacksEdge: true}, 1, 300, 750},
		"a plan for ten times the load": {&rowpb.Plans{Epoch: 7, Directions: []*rowpb.Plan{{BaseWeight: plannedWeight}}}, 10, 4500, 5500},
	} {
		memory, err := samples.NewMemory(samples.Config{}, 1, 1)
		testkit.RequireNoError(t, err)
		sender := New(Config{DataDirectory: t.TempDir(), SpoolBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Memories: [traffic.DirectionCount]*samples.Memory{memory}})
		sender.random = rand.New(rand.NewPCG(1, 1))
		drawEpoch := func(epoch traffic.Epoch, count int) {
			var writer samples.Writer
			writer.Reset(memory, epoch, 1)
			writer.Add(slices.Repeat([]traffic.Sample{{Count: 1, Bytes: 100}}, count))
			writer.Flush(0)
			measurement := sketch.Measurement{Epoch: epoch, Probability: 1, Totals: sketch.Totals{PacketCount: uint64(count)}}
			measurement.SampledCount = uint64(count)
			memory.Commit(measurement, 0)
			sender.drawEpoch(SealedEpoch{Epoch: epoch})
		}
		sender.AddPlans(&rowpb.Plans{Epoch: 6, Directions: []*rowpb.Plan{{BaseWeight: plannedWeight}}})
		if drawEpoch(6, sampleCount); test.laterPlans != nil {
			sender.AddPlans(test.laterPlans)
		}
		drawEpoch(7, test.loadFactor*sampleCount)
		records, _, err := sender.spool.readRecords(samplerow.FindMinute(7))
		testkit.RequireNoError(t, errors.Join(err, sender.spool.closeFile()))
		if actual := countRows(records[1:], traffic.Ingress); actual < test.minCount || actual > test.maxCount {
			t.Errorf("%s: %d rows after about %d, expected %d to %d", name, actual, plannedCount, test.minCount, test.maxCount)
		}
	}
}

// The flood gives 20,000 rows in each of its epochs until the spool limits them. The later ones only need more samples than that limit.
func TestSpoolHoldsADayOfRowsOfAFlood(t *testing.T) {
	t.Parallel()
	const spoolBytes, firstEpoch = 70 << 20 / 4, traffic.Epoch(6)
	random := rand.New(rand.NewPCG(1, 1))
	flood := make([]traffic.Sample, 20_000)
	for index := range flood {
		flood[index] = traffic.Sample{Count: 1, Bytes: 64 + random.Uint64N(1400)}
		flood[index].SrcPort, flood[index].DstPort, flood[index].Customer = random.Uint32N(1<<16), random.Uint32N(1<<16), random.Uint32N(1<<20)
	}
	memory, err := samples.NewMemory(samples.Config{}, 1, 1)
	testkit.RequireNoError(t, err)
	sender := New(Config{DataDirectory: t.TempDir(), SpoolBytes: spoolBytes, Logger: slog.New(slog.DiscardHandler), Memories: [traffic.DirectionCount]*samples.Memory{memory}})
	sender.random = random
	sender.AddPlans(&rowpb.Plans{Epoch: int64(firstEpoch), Directions: []*rowpb.Plan{{BaseWeight: 1}}})
	minuteCount := maxMinuteCount
	if testing.Short() {
		minuteCount = 40
	}
	for epoch := firstEpoch; epoch < firstEpoch+traffic.Epoch(minuteCount)*samplerow.MinuteEpochCount; epoch++ {
		if epoch == 180 {
			flood = flood[:200]
		}
		var writer samples.Writer
		writer.Reset(memory, epoch, 1)
		writer.Add(flood)
		writer.Flush(0)
		measurement := sketch.Measurement{Epoch: epoch, Probability: 1, Totals: sketch.Totals{PacketCount: uint64(len(flood))}}
		measurement.SampledCount = uint64(len(flood))
		memory.Commit(measurement, 0)
		sender.drawEpoch(SealedEpoch{Epoch: epoch})
		memory.Trim(epoch)
	}
	testkit.RequireNoError(t, sender.spool.closeFile())
	if actual := len(sender.spool.minutes); actual != minuteCount {
		t.Errorf("the spool has %d minutes, expected %d", actual, minuteCount)
	}
}

// A cluster without the dimension customer has no table.
func TestPlanWithoutATableOutlastsARestart(t *testing.T) {
	memory, err := samples.NewMemory(samples.Config{}, 1, 1)
	testkit.RequireNoError(t, err)
	config := Config{DataDirectory: t.TempDir(), Now: time.Now, Logger: slog.New(slog.DiscardHandler), Memories: [traffic.DirectionCount]*samples.Memory{memory}}
	first, second := New(config), New(config)
	first.AddPlans(&rowpb.Plans{Epoch: 6, Directions: []*rowpb.Plan{{BaseWeight: 7}}})
	first.fetchTables(t.Context())
	second.loadPlan()
	if plan, _ := second.selectPlan(7, traffic.Ingress); plan.GetBaseWeight() != 7 {
		t.Errorf("the plan after a restart is %v, expected the base weight 7", plan)
	}
}
